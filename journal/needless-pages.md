# Needless pages, and false findings about healthy jobs

All labels are model-labelled. Every figure is of a replay or a simulation, and "before" is b25fa565.

## Sorting the list

| what | what it did | outcome |
|---|---|---|
| A fast start; 1027 | Paged for good. | The events cannot tell. The report says so, and does not page. |
| 1311 with nothing told | Confirmed `starved`, and paged. | Fixed. After a long backlog it is `unknown`. |
| 1185; evaluation under FSDP | Confirmed a rank at each save; drew a lead. | Fixed. |
| "Slow operator", with `fine` and time lost, in a healthy Flink job | Counted an incident, and learnt nothing. | Fixed. |
| `dask-long-task-has-seceded` | An earlier adapter recorded nothing of the task. | The same program under today's adapter had no confirmed `starved` in 74 reports, and no harmed second. The old trace still fails. |
| 331, 332 | Advised a restart. | Fixed. |
| 224, 334 | Confirms a host that is 1.7 to 1.8 times as slow, is on the path, and does slow the job. | That is true. Its place ahead of a slow stage is part 2. |
| `user-pay-warm-up-*`, `user-sql-healthy-*` | Three standing leads each, beside `fine`, with no advice to restart. | Part 2. |

## A change of pace

The drill `leaders-rocksdb` does about 10,000 records a second for seven seconds, and about 3,000 from then on. Its usual was those seven seconds, so it was `slower` for good.
The trace `user-sql-rocksdb-stalls` is the same program with the same fall at its tenth second, and is labelled as a fault. The simulator begins its faults at 7 to 13 s too. So no measurement separates the two, and the report must not choose.
Gradients that come to be accumulated (1027) are of the same kind: four runs of `train` and one of `update` record the same as a join that repeats. If the outputs count their records, as the PyTorch adapter's do, the job was already `fine` at 4 and 16 runs.

One rule covers both (`change_of_pace.hpp`). The stage is named and confirmed as soon as before, since the job did lose that time there, but with `may_be_routine`, which does not page. After 20 steps, those steps become the baseline, and the change stays as a standing finding with its figure. A machine, an outside system, a halt, a latency or a growing backlog takes it out of the rule.

| option | result |
|---|---|
| Learn nothing in the first seconds. | Not built: it would make every early fault late. |
| Only withhold the page. | Not built: the baseline would stay wrong, so no later fault of a stage could page. |
| Start afresh, as `holdup accept` does. | The RocksDB job swings between 0 and 9,000. Its new usual was again a few lucky windows, and it was `slower` again after six. |
| Make the steps in doubt the baseline, and set the count of lessons to 0. | The job looked young, so its series were wiped and the standing finding went with them. `user-sql-rocksdb-stalls` got three all-clears. |
| The same, with those steps counted as lessons. | Kept. |
| Excuse only one change. | A stream that slowed threefold over a minute, or in two steps, paged after its first new pace. It is now excused again until it has held a pace for 12 steps, in its first five minutes. |
| Apply it to every young job. | Six tests of early faults in jobs of steps or tasks failed. Those jobs only get faster as they warm up, so the rule is for streams. |

In the RocksDB drill, confirmed healthy seconds fell from 71 of 96 to 39, and its rival, which was never named for good, is named in 4.3 s. What remains is the first 20 s, and stalls in which the job's own counter is at zero for seconds. Over all 25 recordings, confirmed healthy seconds fell from 2.1% to 1.2%. The 118 traces grade as before.

**The cost.** A real fault of a whole stage in a flat-out stream's first 20 s does not page unless its backlog is told. Nor does repeated work in a job in lock step whose outputs count no records. A stream that settles later than 20 s still pages.

## A backlog that nothing tells (1311)

Readers that have never had time to spare have shown their capacity, and not their demand. So they are not `starved` while they read anything, until the usual has followed them down.
My first form ended the excuse when the job had been seen to keep up. That took three windows, while the usual took fourteen to follow, and the page came back in between.
If the job was flat out for over 20 s, a fall to under an eighth may as well be a slow fetch, so it is `unknown` until it is accepted.

## One rank's save (1185), and FSDP

A habit could not accuse a worker, since a machine may stall punctually too. But such a machine has been so since the job began, which is what `standing` means. The habit needs a job in lock step, a punctual return, an operator that otherwise has under a ninth of the path, and no cause in the machine. The first save is still a confirmed stop of that rank, which is true and too short to page.

The adapter knew the trained model by the identity of its first weight. FSDP swaps that weight between passes, so only an evaluation's first batch matched. It now goes by the module that holds the weight.

## A limit that was not standing

A newcomer's healthy job read "Slow operator" with `Health: fine` and "Lost: 17 s in this incident". That recording is lost. I rebuilt the job and drilled it twice, with and without checkpoints, and its limit was rightly standing in both.
But the job marks no outputs, and in such a job no finding was standing once it had had a second phase, as it has if its start-up runs another operator. A script of that gave the newcomer's verdict and health. A stage that sets the pace by design is now standing in any phase (`Flow.AStageThatHasSetThePace*`). That this was the newcomer's cause is an inference.

## Noisy hosts (331, 332, 334)

Three tests asked whether slowness passes among a job's machines. One is left: after *n* recoveries, up to two, a slowness of under 1 + *n* times with no measured cause must last 20 s before a restart is advised.

| on 300 crowds from seed 591,000,000 | needless restarts | `restart_helps` is right |
|---|---|---|
| before | 2 | 99.4% |
| with the wider test | 1 | 99.0% |
| and without the other two | 1 | 99.0% |

The one that is left is a fault's own advice, two seconds after it ended (340).

For 332, a worker that now sleeps so much that it would be 1.5 times as slow with a core of its own is `blocked`, unless it waits for a core twice as long as it sleeps. In one real recording, two of the 16 windows of a mild rival changed to `blocked` for that.

For 334, I let a spell of under twofold yield to any other gross finding. Three windows became right, and five named a bystander's stage, so it was dropped.

## The simulator's false spells

They had risen from 5.94 to 6.33 in a healthy hour, which is 46 and 49 spells, and within chance. Eight are confirmed. I read three of the jobs that have those. In two the outputs really stood still for seconds, and in one the job really had an outage. The other 41 spells are leads, and are left to part 2.
On those 1,500 jobs (`--mixed --tell 50 --first-seed 170000000`), needless restarts fell from 3 to 1 with this work, and no other total changed.

## After the second reading

A second reading found three things.

- A stream that fell to 3% in its first seconds never paged. A fall to under an eighth of the first pace, at once or in steps, is now a harm (`FirstSeconds.NorACollapse*`).
- The excuse renews itself if the second fall comes within 12 steps of learning the first. That is meant, for state that fills by degrees, and the same bound now ends it.
- Input that came every 600 ms after a short backlog drew one confirmed `starved` window, by the test of a single quiet source (`Flow.NorIsThatOnOneWhichEnds*`).

## Tests that were changed

| test | was | is |
|---|---|---|
| `OpenBug.ARanksOwnCheckpoint*`, `OpenBug.BatchesThatGrow*` | expected failures | `Interlude.ARanksOwnCheckpointIsAHabit*`, which is stricter, and `Batches.ThoseThatGrowByVeryManyRuns*`, which expects the standing finding in place of an all-clear |
| `Upgrade.AUsualThatWasLearntOnABacklog*` | It made its old `starved` report with bug 1311. | It makes that report with no input after the backlog. Its assertions are the same. |

## A lead that was not followed

On 79 streams of `--interludes --tell 50 --first-seed 592000000`, the totals are the same before and after. But both have 114 false spells, 17 of them confirmed, in about one healthy hour. That is far more than in mixed jobs, and was not traced.
