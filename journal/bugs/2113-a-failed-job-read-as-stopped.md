# 2113: a failed job read as stopped on purpose

**Found by** a tester (a model), with `endings.py 'only=rendezvous|trap|timeout'` in [second-look.tar.gz](../unlanded/second-look.tar.gz).

**How it showed.** torchrun lost its store, a script with an EXIT trap lost a helper, or `timeout` ran out. Each stopped its ranks with SIGTERM and failed, and nothing paged. 0.6.0 paged for all three.

**Cause.** The fix of 1810 excused any command's failure if a process above the rank handled SIGTERM. The launcher also took a signal that the command sent to its own group for an operator's.

**Fix.** A command's failure is a stop only if a signal came from outside it, or if torchrun itself says that it had one. What was told of a rank while the command went on is amended when the command ends. [The design](../the-launcher.md#a-word-that-can-be-amended) has the options.

**The same mistake elsewhere.** A rank that takes SIGTERM as an order to save and exits with 0 was told as finished, with the same result. So was `timeout --preserve-status`, and a script with `trap 'kill 0' EXIT`, which 0.6.0 missed too.

**Tests.** In `test_run.py`, `test_a_script_that_stops_its_job_as_it_fails_pages`, `test_a_supervisor_that_fails_*` and `test_a_script_that_sweeps_*`. `test_torchrun_stops_its_ranks_and_exits_with_1`, `DeclaredEnding.*` and `tests/launcher/endings_test.cpp`.

**Cost.** These page, as nothing tells them from a failure: a SIGTERM to one of torchrun's ranks, to a torchrun that a script runs without `exec`, to `timeout`, or to a script that answers with `kill 0`. The last two did not page in 0.6.0. The command's environment has one more variable.
