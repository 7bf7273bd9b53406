# An independent check of the present first, and of admission

This goes on from [the first check](independent-check-of-objectives-and-credentials.md), with the same sources and on the same crowded cores. The builds lie between 8b1f01a8 and a06f308a.

## The five promises under random faults

| | three peers | a fleet of five, with TLS |
|---|---|---|
| Jobs | 7, with 175 processes that close, fail and are relaunched | 96 |
| Faults | 9: pause, wipe, partition, and crashes of all for up to 25 s, some with a wiped disk | 13: kill, pause, cut, an old disk, etcd's death, and crashes of all |
| Events acknowledged | 7.7M | 24.4M |
| Reports | 1,808 | 7,084 |
| Acknowledged events that were not counted | none | none |
| Reports revised, out of order, or different on replay | none, with all replayed | none, with a part replayed |
| Reports falsely complete | none | none |
| Latest report beside one fault | 12.2 s, for five reports just after a wipe, while Flink shared the cores | 2.9 s |

In the first run, partial reports did not name the workers of processes that had not yet been heard, which the manual allows. In the second, the crowded peers refused many short jobs beyond the first 32, which got no reports.
Each ran once, with one seed. The longest recording call was not checked.

## An outage of 90 s under 41 jobs

| during the outage | after the peers' return |
|---|---|
| A worker becomes slow, in a plain, an elastic or a relaunched job, or one with objectives | It is named after 4 s. |
| The straggler changes | Only the present one is named. |
| A straggler comes and goes | The answer is an all-clear after 4 s, and nothing pages. |
| A process is killed or cut off | The answer is partial, and no all-clear. |
| The job crashes or ends | Nothing pages, as the manual says. |
| A new job begins, with a straggler | **It was refused for 22 s and named after 26 s, and 97 s of its events got no report** (1406). With a build that admits jobs behind a backlog, it was named after 2 s and lost nothing. |

No acknowledged event was lost, and all 1,880 reports of those jobs replayed.

## Cells

Three cells of three peers ran 35 jobs, on a build from just before cells landed. Each job's processes were given the addresses of different cells, and a new job began every 6 s. Eleven faults killed, paused or cut off a whole cell, cut two cells apart, or killed or wiped a peer.

All 1.2M acknowledged events were counted, no report was revised or falsely complete, and all 2,359 replayed. Every job got reports, and three programs with one default name each kept a form of their own. The four steady jobs were late or partial only while their own cell was killed or paused.
The checker also flagged lists of jobs that gave no last window. Those that I read were of a cell that was cut off, which the manual marks `unavailable`. Restoring a cell, and cells with credentials, were not tried.

## Two last runs

At a9a2a0fa, a second run on three peers had 11 faults, 6.0M acknowledged events and 1,029 reports, and the checker found nothing.

At 30f22337, a synthetic job of 2,304 workers was judged from a focus while one peer was killed, one wiped and one paused. All its 77,209,610 events were reported, no report was partial, and only the true straggler was named. The 18 windows whose events were still kept replayed.

## What 0.5.0 stored

Its peers recorded 35 jobs as a fleet, one with an incident, and were killed. The new peers served the same bytes for every job's reports, incidents and pins, also from a peer that was then wiped. In a run with one job, the old events were exported and analysed, and a new launch continued the chain of reports.

## Second readings

- **812** holds with `MPI_Test` and with wildcard probes. It did not hold after a plain `MPI_Init` (1407). Only threads that start later count there, so a library's idle pool changes nothing.
- **345** was not tried in another form.
- **20a2a8c2** was only read. `yield_to_doubt` looks at the first doubt alone, so `held` hides a later one beside a standing limit. "With no more input" is also said when the load has grown by less than the margin.
- **28de28a7** was only read, and only its change to links. I found no fault.
- **The simulated operator's dismissal of a failed double** (5196b10e) excuses only a lasting listing, and never a missing one. It is a little wider than its reason: the other life may be of another launch, and may have failed and not ended.
- **The bounds on reported events in `bench/machines/grade.py`** are the right ones. They compare totals, so a loss smaller than the unacknowledged events that were reported could hide.
