# Where the bugs of 0.5.0 stand

## Closing the list

At f14ede62 I took part 1 of the list as closed, and let work on speed begin. Each bug in it was fixed, or had stopped saying the false thing with a second reader's agreement, or was only late or vague: see [relaunches](relaunches.md), [all-clears](all-clears-and-doubts.md), [pages](needless-pages.md) and [culprits](wrong-culprits.md). That was a judgement, and these are its weak points.

- 1301's successor that only receives still leaves `complete` true in the JSON, beside `had_ended`. I agree that no event can show it.
- A paused server in a trace with no vital signs is a confirmed `slow_network` on the right worker, whose text gives both causes (335).
- A trace that records a wait of 1 ns before each queued message draws a confirmed `slow_link`.
- A job that is faster in its first seconds has a confirmed finding for 20 steps, which does not page.
- Nobody else had yet tried other forms of 1302, 1305, 1352, 345 and 812.
- The same eight traces still miss their grades, on unconfirmed leads or for want of a measurement.

The rest of this file is of f7a2ee40.

## Recordings

Of the 118 graded traces, 8 fail, against 24 with 0.5.0. No window is firmly wrong.

| trace | result | why |
|---|---|---|
| `user-pay-checkpoints-fail`, `user-ddp-slow-card`, `user-pay-flat-out-packet-loss` | 0 right | They lack the new measurements. New recordings of each fault are named. |
| `user-sql-mild-quota` | 13 of 21 right, 8 all-clears | 0.5.0 had 5 right, 13 wrong and no all-clear. The work on the place of a harm alone gave 20 right, and the new measure of throughput took that to 17 and then 13. It is not traced. |
| `user-etl-slow-host-from-the-start` | 42 of 51 right, 9 all-clears | |
| `user-pay-warm-up-*`, `user-sql-healthy-*` | 3 false alarms each | |
| `dask-long-task-has-seceded` | 72 false alarms | It is as in 0.5.0. |

## Goals of size that were missed

`src/` was to lose 1,500 lines for the roster, the exits and the stored data together, and lost about 240: the deletions were real, but the launcher, the paging rule and the roster's statements took their place.
The judge was to end under 10,800 lines, and has 12,620. Of 26 rules that were switched off in turn, only four could go.

## The gate and the soak

The gate's first whole run was at e96637a4, on 28 cores that builds and other tests shared. It took 24 minutes and 419 of CPU, and 34 of 6,826 tests failed.
All but three of those had a cause that was mended. Of the three, one needed a flood to arrive within the grace, and that assertion went to the soak. In `test_a_split_job_loses_a_holder` the starved peers shed.
`test_a_source_whose_splits_are_paused_waits_for_no_system[1.20.1]` timed out, and its trace had been overwritten. It was not traced.

`scripts/soak --short releases seeds faults` ran at a4359498, on ten busy cores.

| part | result |
|---|---|
| `releases` | 16 of 17. The upgrade from 0.5.0 expected 60 s of listing, but that library states its process's id, so the relaunch proves its exit. The test now allows that for 0.5.0 alone. |
| `seeds` | 897 of 900. The list of bugs has the three. |
| `faults` | It was stopped for the gate after 7 of 24 scenarios, which all passed. |

The parts `live`, `timed`, `tsan`, `files`, `fuzz` and `drills` have not been run.

The second whole run was at f7a2ee40, from a clean clone on 28 cores, with the compiler's cache of the first. All 6,872 tests passed, in 16 minutes 37 s and 390 minutes of CPU. No run has had an empty cache and a quiet machine.
