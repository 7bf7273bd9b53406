# An independent check of the budget, launches, membership and engine 4

**Problem.** The memory budget, backlogs, membership, launches, exports, segment format 2 and the judge all changed at once. Each came with tests
by its author. This check began from the documents, and asked what the [harness](../tests/faults/README.md) would not notice.

All runs were on 3 to 11 cores of a shared 32-core virtual machine, at load averages of 30 to 104. Each figure is one run unless it says otherwise.

## What is promised, and what checks it

| promise | rule or scenario | before |
|---|---|---|
| Acknowledged events are reported; reports are final, in order and replayable; missing workers and drops are listed; reports are prompt | `lost`, `revised`, `order`, `chain`, `replay`, `unlisted`, `counters`, `late` | covered |
| A peer that returns answers nothing stale | `behind`, `stuck` | covered |
| Healthy, ready and drained mean that another failure is safe | `disk_lost_after_*` | covered |
| A peer keeps to its memory, and refuses before it acknowledges | `memory_faults.py` | covered |
| Killing a peer never costs a right answer | `unanalysed`; `quarter_killed_again_and_again_in_a_backlog` | the checker passed a window that was only counted |
| Another launch is listed, and not mixed in | `unlisted` and `wrongly-listed` for launches; `launch_faults.py` | a stray's workers were never looked at, and no test, simulated or real, checked this while peers failed |
| An upgrade goes one peer at a time, can be rolled back, and each engine replays its reports | `upgraded_*` | no history of one was recorded |
| An export's events are kept until it is done | nothing in the harness, which lets an export break off if it says so | the same |

## Faults found

| what happened | state when this was written |
|---|---|
| Eight `kill -9` of all peers in a backlog published 18 of 60 windows as `unanalysed: fault`. | Fixed; see [the budget](memory-budget.md). |
| After all peers restarted, a refused launch was summed with the job for 11 windows. | Fixed. |
| Around an outage, a report was `complete` while a refused launch ran all through its window, in three windows of two runs. | Fixed. |
| When two launches met, the next report called the job's own workers `silent`. | A fix came; no rule here checks the reason. |
| While a cluster has both engines, each report of engine 3 that follows one of engine 4 says `none` of a 3x straggler: every third report, in 4 runs of 4. | Open: `upgraded_slowly` fails. |
| A job that opens over TLS in the last 100 ms of a second has that window's events refused, and no report of it: 24 of 24 jobs at 0.90 to 0.96 s. It seems to join before it has cut a segment, and to ask for the next window. It failed `forgotten_job_outlives_every_disk` in 3 runs of 3, which 0.3.0 passes; starved cores were the first, wrong guess. | Open: `jobs_open_just_before_a_second_ends` fails. |
| At 400 workers with 42 readers, 3 of 3 exports of the last 3 s failed with "aged out faster than they could be fetched". The reports were complete and within 3.7 s. | A limit, which remains: the stores were too small for so slow an export. See [exports](exports.md#overtaken-in-spite-of-the-hold). |
| `pins_keep_to_their_quota_and_outlive_any_peer` fails before it tests its pins, in 3 runs of 3: twice raw events had not aged out, and once nine stragglers made eight incidents. 0.3.0 passes. | Open. |

No run lost an acknowledged event from a report, revised a report or broke their order. About 80 different scenarios were played, most of them before engine 4.
The `peak_*` ones, the soak and the outage of five minutes were not.

A backlog no longer feeds itself: at 70% load, one of 20 s cleared in 37 to 40 s. But windows are analysed in order, so a straggler that began as it ended
was named only after 17.0, 17.6 and 18.9 s. Under 10 s would take late windows that cost less than fresh ones.

## Failures that were not the product's

- With cores starved, reports came after 4.9 s against a limit of 3 (load 103), and generators fell 10 to 12 s behind, which made reports partial (load 49 and 76).
  One large job did not send enough to age anything out (load 47); that scenario passed on more cores.
- The first scenario with disks lost in a mixed cluster believed any peer that said Healthy, and lost 41 windows of raw events. 0.3.0 says so too early. Asking an upgraded
  peer, it passed 3 runs of 3. During an upgrade, trust only upgraded peers' status.
- Two runs lost all their peers while those were paused, at the instant at which the shell that had started the harness exited.
- `too_much_is_refused_or_only_counted` failed once in four runs (load 91) at its last line, which demands a missing worker after a refusal. Its window was `too_large`, so
  probably every refused segment had reached one holder. That was not confirmed.

## Tests that were changed

| test | judgement |
|---|---|
| `test_pins.py` | Stricter: two copies at the moment of readiness, where it used to wait. |
| The simulation's second disk loss | Stricter: a replaced peer used to end disk faults. It checks launches only in runs with no peer faults. |
| `worker_number_shared` gives a `run`; the checker's shared window; the page's words; versions, engines and renamed types | As strict, or they follow a documented change. |
| The hand-written suite's truth | `unexplained` and a frozen member's `stalled` follow from the new kinds. A release counted from recovery is looser, but the job is harmed until then. |
| Either of two random faults is right if it costs a fifth | Looser, and changed after the judge had been run on it; it fits the bound for a finding. |
| The poison falls in one window | Narrower. Poison for 1 s across two windows cost 5 deaths, and for 30 s 12 deaths; the other job's promises held. |
| `starved`, `others`, standing findings, notes, incident names | They follow from the new verdicts. |
| `accuracy_quick` and `accuracy_long_steps` | **Weaker.** They allowed no wrong window, and now allow the 22 and 9 that there are. The case that guards against taking a slow network for a dead link does so again. |
| A stop of the receiver, and a late message or two | **Weaker.** They now demand that the link be accused. |
| Pauses of 200 and 90 ms became 400 and 150; a harmless 18.5% became 14%; a release one window later; reports of 110,000 bytes for 80,000 | **Weaker.** |
| Three tests of "nobody is accused" exclude only one kind; two of a widening fault look at one window; passing spells and a mild standing skew are not tested | **Weaker.** |
| `test_old_answers.py` | **Weaker.** It no longer checks which worker the page shows, as two faults 10 s apart now share an incident. |

## The check repeated, after the last fixes

Someone who had written none of the code ran it once, at 94305f7, with a load average of 7 to 33. All 24 fault scenarios passed, `upgraded_slowly` and
`jobs_open_just_before_a_second_ends` among them, so faults 5 and 7 above are closed. No run lost an acknowledged event, revised or reordered a report, or was silently partial.
Two of eight stress runs failed:

- After 20 s of starved CPU at 70% load, the cluster caught up in 36.6 s with all 2.5 billion events. A straggler that began meanwhile was named after 18.1 s, against a limit of 10.
- With 42 readers, 53 of 55 exports failed with an error. For 52, reports were 3 to 5 s behind, so `--last 3s` held none. One was overtaken by eviction.

The only later change to the product is in how the judge tells one incident from the next.
