# 533 and 534: the page at a relaunch, and in a steady incident

**Found by** a tester of the page (a model), in a browser. I watched Chromium ten times a second while a job with a straggler got SIGTERM, SIGINT or SIGKILL, and started again a second later.

| what showed | cause | fix | test |
|---|---|---|---|
| A green card said "It crashed". "The job has ended" stayed for 6 s while the next launch ran. | A job's state comes from its reports, and the old launch's last ones wait out the grace. The page did not even ask an ended job for an early answer. | It asks, and an early answer of a later generation replaces the old launch's state. | `test_a_relaunchs_early_answer_replaces_the_last_launchs_state` |
| The victim changed each second. | All workers wait for a straggler, and the path comes out of a few of those waits by chance. | The chain keeps the last report's victim while it still waits for the same worker, unless another has half of that worker's share, and twice the old victim's. | `VirtualJob.ASteadyIncidentKeepsItsVictim` |
| "43x" stood beside "44×". | The text cut factors over ten off, where the page rounds. The text also used exact figures, and the page the report's rounded ones. | The text rounds the published latency. Times in the evidence keep their fractions up to 100 µs. | `VirtualJob.TheTextRoundsTheReportsOwnFigures` |
| "Fine" stood beside "13 s lost", and "the whole job" was accused. | A standing finding's `lost_ms` is against a pace that the job never had. The last row of the suspects is the test of whether there is any harm. | A standing finding shows its share of the path, and that row says "Harmed". | `test_a_standing_finding_has_lost_nothing_and_the_job_is_not_accused` |

`why` and `top` had the same mistakes. Each test failed without its fix.

**What failed.** My first rule kept a victim only while the path still came out of its wait. A saturated straggler has few such waits in a second, so five victims took turns in ten windows.
The rule now asks the link whether the victim was woken at all.

**Not reproduced.** The dead launch's finding did not return as Live in my three runs. It stays until the next launch's first early answer, which is two seconds after SIGTERM.

**Cost.** A victim in `chain` can now have a share of 0.
