# A second reading of the known bugs

**Problem.** Work on speed waits for bugs 201 to 244, and for the known issues of 5d27c27 that lose data or give wrong answers. A claim that the events cannot tell, and a test that replaces another, each need a reader who did not write them.
The reader was a model, and all known answers are model-labelled.

**Result.** The fixes and the exceptions hold. One thing is lacking: a pass of `test_real_faults_draw_no_mistake_in_any_window`, which is skipped on a busy machine.

The reader ran the analysis tests, the recorded programs, the 18 traces that show the bugs, and the bugs' seeds. It ran nothing live. For bugs 201 to 210 and 241 to 244 it found each test, and read the results of others' runs.

## Wrong answers

All 18 traces are right in every graded window, and none has a wrong confirmed finding or wrong advice to restart. The hot key in SQL went from 17 to 21 right windows of 21.

| claim that nothing can tell | finding |
|---|---|
| A slow network with one link in use (36) | Accepted for its first four windows, which name that link as a lead. The six later ones are now right. |
| Uncounted work, and an unnamed wait (31, 69) | Accepted narrowly. The advice says what cannot be told, and no alert names the host. The headline still says "Slow worker", and gives the host as its place. |
| A slow fetch with no timestamps (33) | Accepted. A fall by a third is `unknown` for as long as it lasts. A smaller one still gets an all-clear. |
| A flat-out stage that loses workers (221) | Accepted. It is the only one of the 18 traces that needs the exception. |
| [Workers that start in different windows](late-starters.md) | Accepted. A late start and an unheard process send the same bytes. |

Twenty healthy minutes each of LAMMPS and `hpcc` advised no restart and sent no page. LAMMPS had a finding in 85 of 1,199 reports, and reached 43 of the 60 harmed seconds that page.
Both runs were on a busy machine, and preceded the last changes to the judge.

## Tests that had become weaker

| test | what was wrong | now |
|---|---|---|
| `accuracy_30_cause_of_lone_messages` | It passed with the bug. With `--show`, the grader prints no summary and ignores its limits. | It fails with the bug. The fix was real: 19 windows went from no cause to `latency`. |
| `test_real_faults_draw_no_mistake_in_any_window` | It excused a lead on contention even where no other work was measured. | The excuse needs a measurement. |
| `test_mpi_harmless.py` | A launcher that hung three times running no longer failed it. | That fails again. |
| PyTorch's restart | It lost its check of SIGTERM, and one of its two ranks. | The check is back. It has one rank, so no survivor joins the new generation. |

The first shows why a test that passes when a pattern is absent must be run on the old program. The other changed tests are as strict, or were eased for a sound reason.

## The simulation's oracle

These excuses were found by reading, and are wider than their reasons. The last hid [a false `complete`](elastic-jobs.md) that was found on real processes, and has been fixed. Only the first excuse has been narrowed.

| excuse | what it could hide | remedy |
|---|---|---|
| A window is `given_up` if the product says so. | Lost acknowledged events, in a partial report | Done: some peer must have been given up. |
| A process may expire early if any other has ever run its worker. | A false `complete` after a failover | Demand that the latest life is another's. |
| An old dismissal covers a block that is used again. | The early expiry of its new process | Tie the dismissal to its launch and time. |
| `missed` is owed only for workers that a source names. | A library that forgets an unheard worker | Take the workers from the history. |
| A hole in the spans needs no long outage. | A missing partial report | Check it against the faults. |
| A block with two processes owes no listing, even if the second belongs to a later vouch. | A false `complete` when a lost process's block is used again | Count only the processes of that vouch. |

## The ten elastic seeds that still failed

None of them hid a false `complete` about any event.

- In 90000201, 90003227 and 90003334 a coordinator vouched for a process that never started, and then its launch was replaced. The worker was listed until then. It was written off without
  being listed as expired, since only the analysed launch's write-offs were. The simulation noticed when that launch came back. Write-offs of every launch are now listed.
- In 90000290, 90002481, 90002550, 90003194 and 90003927 a worker is listed as silent in a window where the simulation finds no cause. That errs on the safe side, and is not yet explained.
- In 90000897 and 90001808 a vouched process opened within 30 ms after a window's close, and was dismissed in the same instant. It is listed for that window, which is also on the safe side.
