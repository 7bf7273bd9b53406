# 1808: the launcher was not where jobs run

**Found by** a model's review of the code.

**Cause.** It was only a command of `holdup`, which comes with etcd and loads 33 libraries. The files that a pod copies from the image lacked it, so a killed pod did not page.

**Fix.** The same code is also the program `holdup-run`, which loads only what the library loads. It is in the `libholdup` package, in the client component of `cmake --install`, and in the image's `/usr/share/holdup`.

**Still open.** YARN's kill for memory and the kubelet's for a failed liveness probe read as stops. They are [the same signals](../the-launcher.md#what-supervisors-send) as an operator's stop, so only the resource manager could say.

**Test.** `test_the_packages_and_pkg_config`.
