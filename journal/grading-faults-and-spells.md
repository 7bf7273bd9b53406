# Grading by faults and spells

## The problem

The judge was 98% right on its own random jobs, and failed 10 of 21 new situations from public reports. The grader could not see why.

- It had no job whose work moves among its workers, no rescale, and only one rare element with a long fault.
- It excused any accusation of a machine that really was slow for a moment, and did not count those. In a crowd that is a quarter of the healthy windows.
- It counted windows, so one long fault outweighed dozens of short ones. Sets of 1,000 jobs ranged from 96.5% to 98.6% right.

## Decisions

| question | choice | rejected |
|---|---|---|
| Where do new jobs go? | In grammars of their own, and `--mixed` draws a grammar for each seed. | Adding to the plain grammar gives most seeds another job, and about 30 tests name a seed. |
| Who tells the optional fields? | A stream of draws of its own, under `--tell`, so a seed is the same job with and without them. | Drawing them with the plan, after which two engines could not be compared on one job. |
| How is an older engine scored? | `--program` pipes each trace through that build's `holdup analyze`. On 90 seeds of three grammars it gave the marks of the linked engine. | Building the new grader against old sources, which ties it to both. |
| Which message does a wait name? | Only one that the simulated program could know: the next from a sender that it gathers from. Streams and servers name none. | Taking it from the receive that ends the wait. That knows the future, and has no answer for the waits that matter. |
| What is the wrong machine among confirmed windows? | That mark, and also any false finding that names a machine. | The mark alone, which leaves healthy windows out. |

## What it showed of engine 5

On 100 seeds each: 24% of a crowd's healthy windows accuse a machine, in 264 spells an hour, and the old tables showed none of them. A hot partition got a right answer within 10 s in 18% of jobs,
and a stage that was scaled down in none of 15.

## Limits

A rescale happens within one trace, so the handover between generations is not simulated. Told latency is the simulator's exact figure, which also defines the truth, and so flatters the judge.
A hot partition is sized so that its task ends several times during the fault; one long task that never moves is only in the recordings.

## Engine 6 beside engine 5

The first run of 4,000 mixed seeds from 50,000,000, in four parts. Half of the jobs told each optional field to engine 6. [Accuracy](../bench/accuracy/README.md#results) has the tables.

| figure | aim | engine 5 | engine 6 |
|---|---|---|---|
| A right lead in 10 s, of 2,434 new faults | 99% | 94.5% | 97.6% |
| Confirmed by then | 95% | | 91.0% |
| Delay of leads: median, and each part's 90th percentile | no later | 1.8 s; 3.1 to 4.3 s | 1.8 s; 2.8 to 3.2 s |
| Confirmed windows with the wrong machine | under 1 in 1,000 | | 47 of 47,000 |
| False confirmed spells an hour | under 1 | | 0.84 |
| False spells an hour, leads included | | 5.6 | 6.7 |

Nearly all of the gain in leads is in jobs of tasks and in rescales. Plain jobs and crowds moved by under half a point. False windows rose from 274 to 395, and stale ones from 53 to 96.
In `past-outage` jobs, two of the 13 with a confirmed wrong machine, a worker is accused for the whole of an outage that stops all (seeds 50000456 and 50001334).
Two reports contradicted themselves, with `stopped` beside the usual throughput (seeds 50000616 and 50003440), where engine 5 had none.

Those two were mended, and so were three false stalls of slots that waited for their first trigger. With that and one later change to the work's suspects, a second run gave 97.7% and 91.1%,
47 of 47,027 confirmed windows, 0.84 and 6.4 false spells an hour, and no contradiction. The manual has the second run.
