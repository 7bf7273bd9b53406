# Relaunches, and what was left of a false `complete`

This follows [the rule for `complete`](one-rule-for-complete.md).

## A successor that no event shows

A process ends cleanly, and its successor cannot reach the cluster and sends nothing (1301).

| option | why not |
|---|---|
| Count a collective's members | `holdup_wait_group` has a group and a sequence number, and no size. A group's members may change, so a size would need a new call in every adapter, and a program of one's own would not make it. |
| Take a collective that ends late for a hidden member | A slow network looks exactly the same. |
| List an ended worker that is sent to | A send does not show that anybody ran. A consumer that restarts behind a queue would make reports partial, which it did not in 0.5.0. |
| **Say what is known** | Chosen. |

The report counts the workers that `had_ended`, and `why` says "complete: 6 of 8 workers delivered, and 2 had ended". While the job sends to such a worker there is no all-clear, as a slow receiver behind a queue would show in nothing else.
Beside a collective the all-clear stays, because a slow hidden member slows every other. A finding about the network then stays unconfirmed, and names the other explanation.

## A launch that passes while a job is cut off

A new launch took the old one's members off the roster, and they were forgotten (1302). When some returned, the rest were not listed.

| option | why not |
|---|---|
| Never let a new launch take members off | Every relaunch in another container would need an operator. |
| Keep reports partial once a forgotten source returns | It needs no memory, but they would stay partial when all have returned. |
| **Keep them in the table, unlisted** | Chosen. Each has the window in which it was outlived, so a return brings back its own launch and no earlier one. |

In a declared job the passing launch had also ended the workers, which made it their successor. A return now drops those lives.
The memory is bounded at four launches and 1,024 processes, since a job in a crash loop would otherwise carry all its past in the ledger.

## An end that is taken back late

A worker's latest life stayed that of a double which had ended first, so the older process's later failure looked stale (1352). An end that is newly heard and later by the clocks now becomes the latest life, as a failure already did. Taking it back then touches that life.

## Ordinary restarts, beside 0.5.0

The same scripted stories ran on the simulated cluster of each version, which counted the partial reports until 70 s after the relaunch. A job of three processes was declared, elastic, elastic with new worker numbers, or coordinated. It had no `run`, the same one or a new one. All its processes closed, all were killed, or only the first closed. It was launched again 0.2, 0.8, 5, 20 or 75 s later, on the same machine or on others. That makes 360 stories.

| cause | stories with more partial reports than 0.5.0, before | after |
|---|---|---|
| The first report of a job that had closed listed the launch before it | 61 | 0 |
| A relaunch in the window of the stop was not taken for one, or a coordinator's with the same `run` was not | 10 | 0 |
| A coordinator gives the same blocks out in the window in which their processes closed, with the same `run` or none | 4 | 4, by one window |
| No coordinator, the same `run`, and new worker numbers | 12 | 12: ten until `holdup dismiss`, and two by one window |

Nine stories have fewer partial reports than in 0.5.0. No declared job, and no job with a new `run`, now has more. The real engines were not run again.

The second row is mended by the coordinator's word. Its watermark already says that it names every process with work. So if it began while no member was heard, and adopts none, they have left.
The last row stays, because its `run` says that it is the same launch. To override that would drop a cut-off process whenever another joined.

## The simulation

**Blocks are reused again,** under `--reused`, so that the other options' seeds keep their stories. The oracle lets no earlier process answer a later vouch if the cluster has had both. With the product's check for a contested block switched off, 2 of the first 45 seeds fail.

**Slow links** (1353). To send all queues at the end of an overload had been tried and reverted as too gentle, and was refused again. Now a request is dropped, and its link freed, when it has timed out and the link has been silent for 2 s, as the real dialer does. Requests that are still awaited keep their slow times.

**Fresh seeds on b25fa565.** Of 4,350 `--elastic`, 650 `--lives` and 300 plain seeds, from 5800001, 5900001 and 6000001 in shuffled batches of 50, 27 failed, all elastic.

| seeds | failure | cause |
|---|---|---|
| 2 | A process left the roster with no right to. | The product's. A coordinator's close was known in hindsight, and took a replaced process off a window early, which could have given a false `complete`. Fixed, with `sim_release_in_hindsight`. |
| 15 | A stopped worker was listed as if it had failed. | The oracle's, in the five seeds that I read. |
| 8 | No complete report came. | The simulated operator's, in the two that I read. |
| 1 | A worker was listed as `replaced` for no cause (5805440). | Open. It follows five windows that were given up. |
| 1 | A job shed with no overload (5803974). | Open, in the shedder. |

**Fresh seeds on the product as of the commit that split the audit,** with the slow links and the reuse of blocks as they then were. So far 4,450 `--elastic`, 800 `--lives` and 350 plain seeds of the same 20,000 have run, and none gave a false `complete`. Three fail: 5805440, 5803974 and 5803634. In the last, a dead process stays listed. By reading, its dismissal was in a window that was given up, which the simulated operator does not allow for.
Of 180 `--reused` seeds one failed, through the simulated operator, and passes now.

### Checks that were changed

Somebody else should read these.

| old | new |
|---|---|
| A silent process was listed in the report that announced its leaving. | Not if no process was awaited as that window began. Its right to leave is checked as before. |
| A launch was anew only if no member filed a word in the window. | A goodbye does not count if the member had stopped when the newcomer began. A named run is anew too once a coordinator speaks. |
| A process that had left could not be listed. | It can if it left by a new launch, and a silent process of its own launch has spoken since. |
| Every silent worker of a block that was stopped on purpose had to be marked `terminated`. | Not if it had failed by its own word and its process had exited, if the block had several processes of which one had exited, or if a later coordinator adopts it. These concern the mark, and never the listing. |
| The simulated operator left alone any process in a dismissed block. | It dismisses one whose block is shared or reused, which the manual says a coordinator does not speak for. |

## The testers' scripts

These ran once each on real processes, at the commit that split the audit.

| script | result |
|---|---|
| `replacement_that_is_cut_off_is_complete`, `cut_off_process_is_forgotten`, `new_coordinator_hides_a_process`, `dates_step steps=15,0` | They pass. |
| `disk_images_lose_reports`, `failed_disk_is_never_drained`, `ordinary_stops_page`, `job_that_ends_in_an_outage_pages` | They pass. |
| `token_rotation_blinds_jobs` | It fails. Nothing pages, but the job is unwatched until it restarts. |
| `upgrade_blinds_and_pages`, a few commits later | It passes, with a next release that I linked, as its helper cannot link a unity build. Each source had 600 events refused beside no partial report, and I did not compare the counts. |
| `same_name.sh`, a few commits later | The two jobs still displace each other. It names both with `--job`, so neither name is a default. |

## Size

I found no inference that could go without losing a case that a test holds. This work added about 140 lines to the assembler, so the goal of 1,500 fewer is further off than before.

## What the gate's seeds found afterwards

Admission gave every seed a new story, and two of the gate's then broke the third promise.

- **A process that said hello after it was outlived still left with its launch** (`sim_two_coordinators`). Only a watermark counted as a return, though a hello shows just as well that it runs. Now either does.
- **An adoption that was known in hindsight undid an earlier dismissal** (`--reused 23`, `Coordinated.NorOneThatWasLostUnheardBeforeThatAdoption`). The vouch then seemed to begin with the adoption, so the window in which its process may have run did not list it. Such an adoption now waits for its own window.
- **A worker that ended cleanly was listed as heard after its end** (`--fleet 33`). Its first window had more receives than sends, so the count of its messages in flight stayed one short for good. Such a start now counts as one that was not seen.
- **A double failed while the first process ran the worker to its end unheard** (seed 94). The worker stays listed, as no clock may order the two, and the oracle allows that. But the simulated operator did not dismiss it, as the manual says to, so the run waited in vain. It now does, in that case alone.

On c7accbee, 8,450 of the 20,000 fresh seeds ran before the cores were needed. None gave a false `complete`. Two listed a worker needlessly, one shed needlessly, and one waited in vain. The two failures at the top of this section came after that, so the count must be run again.
