# 358: five excuses of the simulation's oracle

**Found by** [a second reader of the known bugs](../second-reading-of-the-known-bugs.md), a model. Each excuse was wider than its reason, and the last had hidden a false `complete`.

| the oracle allowed | it now demands |
|---|---|
| An early expiry, if any other process had ever run the worker. | Another process of the launch has run each worker since this one last spoke, and this one is really dead. |
| Any old dismissal of the block to end a process's listing. | The dismissal is of the same launch, and came after the process began or can be meant for it. |
| No `missed` for a worker that its source never named. | `missed` for every worker in the history, once the source closes a later window. |
| Any hole in the spans. | The hole's windows were five minutes old when the next span was made. |
| No listing of a block that had two processes. | A process that the vouch can mean has been heard, and lacks nothing. This holds in launches that are not analysed too. |

`tests/sim/tenancy.cpp` says from the history which processes a vouch can mean.

Each excuse has a mutant in `scripts/simulate-mutants`:

| mutant | the new oracle notices it in | the old oracle, on the same run |
|---|---|---|
| a replacement's needing a later life | `--lives 5` | passes |
| an old dismissal's sparing a new process | `--elastic 38` | passes that window, and objects to another matter later |
| keeping an unheard life | `Owing.SoIsOneThatCameAndWentWhileItsProcessWasCutOff` | was not run |
| the spans' reach after an outage | `--lives 1` | passes |
| a dismissed process's not answering again | `--elastic 78` | passes that job, and objects to another matter in the next |

The simulation now also draws reused, shifted, widened and narrowed blocks, doubled coordinators, buffers that fill before a hello, and replaced processes that run on.
With those, fresh seeds all passed: 1,000 of `--elastic`, 500 of `--lives`, and 200 of each in a fleet. The aim was 20,000 of each, for which there was no time.

The check for needless listings was changed in both directions. It used to allow a vouch to be listed in any window that its process had not closed, so it could not see 424. It now counts a clean goodbye as an answer, and a dismissal as an end.
It allows a listing in the window of the goodbye if the vouch came after that goodbye, and beside a process that was dismissed before the vouch or started after its end. In each of these, the same statements arise when the vouch means an unheard process, and then the listing is owed.

Two other demands changed with the product. A window need no longer wait 6 s for a minute after a block's reuse, since the block's new process must now be listed itself.
A worker in a stopped block need not be `terminated` if another vouch can mean its process, or if it belongs to a process that started there after the dismissal. A second reader found that excuse at first covering the whole block.
