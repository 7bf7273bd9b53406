# Tests that asked for too little (70, 74, 76)

**Found** by reading the tests and their history.

## Real incidents (70)

The test now demands that the benchmark finishes, and that its exit code agrees with the grades. Beside it, on the same recordings, `test_real_faults_are_explained_in_every_window` demands
undisturbed cores, at least one owed window for each fault, the right cause in all of them, no mistake and exit code 0. Other tests on the same cores are real faults too, so it is a
non-strict expected failure. It passed in its one run, and the benchmark got 8 windows of 8 in another, both on a busy machine.

Since then that test has been split. `scripts/test` runs these tests by themselves, and the right cause and advice in every owed window is a test that must pass. It is skipped if other work took over 3% of a machine's core,
which the benchmark now measures. Five runs had all 40 owed windows right. In one of them a stranger held a core for 39 ms, and the worker that it delayed was named in a window that was owed `none`.
No total can rule that out, so "no mistake in any window, and exit code 0" stays a non-strict expected failure: `test_real_faults_draw_no_mistake_in_any_window`.

## Scenarios that had been retimed (74)

| first form | now | result |
|---|---|---|
| The poison comes at any moment | `poison_at_any_moment`; `poison_on_both_sides_of_a_windows_close` is its worst case | Both passed once, with 4 and 7 deaths of the 9 allowed. |
| The pins' filler runs for 35 s | `pins_outlive_a_shorter_filler` | It passed once. It barely fills the budget, so "raw events have not aged out" would be a fault of its set-up. |
| The overloaded peers share one core | `overload_on_one_core` | With 130 workers it fell 39 s behind, kept under 600 MB and caught up in 26 s. With its own 240, three busy cores could not catch up even unconfined, so it failed. On five cores it passed once: 24 s behind, caught up in 6.3 s, 836 MB, nothing dropped. Its 36M events a second need about 1.5 cores for the peers, beside the sources' own. |

The last keeps its demands on the product: flat memory, catching up, and whole reports afterwards. It no longer demands that events are dropped, which depends on the machine; `overload` does.

## Skips (76)

With `CI=true`, `scripts/test` fails if pytest skips a test, or if a GoogleTest case passes in none of the unit stage's programs, as when the newer etcd cannot be fetched. Too few cores and a
shallow clone are excused. Both guards were tried on real skips. What a sanitizer cannot run is run by the unit stage.

This machine mounts cgroup v2, but its CPU controller belongs to v1. `Sampling.ReadsThisMachinesOwnGroupOfVersion2` reads the real group, which has no quota. Throttling under v2 is still tested only on written files.
