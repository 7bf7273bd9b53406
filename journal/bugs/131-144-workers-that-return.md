# 131, 134, 143, 144: workers that return, or are late, were refused for good

**Found by** the testers of histories, of the core and of the clients, each on their own. A worker that had ended and came back 1.3 to 5 s late was refused for ever, under `complete` reports (131).
So was a late second process (134). A worker that had once missed the grace stayed `silent` (144), and one that reconnected slowly after an outage lost its backlog (143).

**Cause.** A window did not wait for a worker that had ended, and only a sealed segment could revive it. Refusals were forgotten at once. A silent worker had 1 s of grace unless it had been
heard within 2 s, but a source that is told `sealed` sends nothing until it comes to an open window. Windows that no peer could take marked every worker silent.

**Fix.** Every absent worker has the grace, ended or not. A live process says each second that its ended workers are still ended, and then nothing waits. A refused segment, or a source's word that it
gave one up, keeps its worker heard for the whole grace, and goes to the sealer with the next fence. If the window's manifest neither counts nor lists that life, the next report has the worker under `missed`, and it is
awaited and listed from then on. A Join that reaches into sealed windows does the same. Windows that nobody could deliver to leave `silent` as it was.

**Why nothing stronger is possible.** Take two runs that are the same until a report is published. In one, a process that has sent nothing yet has recorded events in that window; in the other it does not exist. The cluster
cannot tell them apart, the second must get a `complete` report within 10 s, and reports are final. So only a later report can tell.

**A second round**, from the tester of the lifecycles, on the fix above:

| what showed | cause | fix |
|---|---|---|
| A worker moved to a prompt process, and its late forerunner was refused within the grace. | The empty segments that introduce a life counted as the worker's arrival. | They do so only if they are from the process that last had its events. |
| With no `run`, a worker that went from A to B to A was taken for a second launch. | Reports were 6 s behind, so A's next introduction was there, and looked like A running. | A life counts as running only from its first event. |
| A successor that had overlapped was refused for 7 s after the old process ended, not 1 s. | The window waited for the ended worker, whose successor it was shutting out. | It does not wait for such a worker. |
| A crashed worker's successor that ended during a cut was silent for ever. | Its repeated end was taken for a stale one, as none of its events had been counted. | News of its late segments makes it the worker's last life. |
| After a cut of 25 s, `missed` was left out. | The window's manifest had been trimmed, and another worker had ended since. | An ended worker's unknown life is then reported. |
| After all workers had rested for 9 s, reports were 6.3 s late for good. | The idle process spoke of its ended worker only to the closed generation. | Holders apply that to the generation that inherited the end. |
| An ended worker that returned as all peers restarted lost 2 s of events with no word. | The source told nobody of segments that holders refused as no longer theirs. | It tells of those too. |

**Tests.** `tests/peer/lives_test.cpp`; the simulation's `check_lives` and `check_missed`; the scenarios `lives_come_and_go_while_peers_fail` and its twin with no `run`.
Of nine rules taken out one at a time, the simulation noticed three within 500 seeds, and the unit tests five more. The ninth, a new generation's inherited ends, is made good by the next Join.
Of 6,875 fresh seeds, six failed. Two pass since. Seeds 1005563, 1006159 (an ended worker is not listed where the oracle wants it, among many launches with no `run`), 1006030 (no `missed`) and 1002316
(a partial first report after two faults in a row) still failed at 94cc8eb. [The second round](lives-second-round.md) explains them.

**Cost.** Where nobody speaks for an ended worker (its process has exited, is paced, or has an older library), every report comes about 6.3 s after its close. So does a job's last one, and the one in which a crashed worker is replaced.
With nine fed workers of which one had finished, a threefold straggler was named 8.1 to 8.5 s after its onset, against 3.1 to 3.9 s with none finished (three onsets each, on a busy machine).
Fed by the programs of 12ef6d5 and 5e0184b, it took 8.2 and 8.0 s, and every event was acknowledged.
Two scripts that look for a report within 5 s or less now miss it, and pass with a longer look: `replaced_run_never_returns.py` and `relay_and_reopen_false_conflict.py`.

**What failed.** Calling a job ended as soon as its last end was reported gained only a second, as the last window is itself the one that waits. The wait is named instead, where `why` says what a report is waiting for.
