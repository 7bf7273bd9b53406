# What the simulation found

**Problem.** The model check covered one slice. Spans, grace, generations, copies of reports, full disks and membership had only been
reasoned about, and their bugs need three or four things to go wrong in the right order.

## How it is built

The real peers, stores, couriers and engine run in one thread on simulated parts; [the manual](../tests/sim/README.md) lists the faults and
checks. A seed takes about 0.1 s.

- **Each seed draws one to eight kinds of fault**, not a little of all. A run with only wipes and cuts gets deep into those.
- **A crash must fall inside a store's call**, though offloaded work is one event. So the disk counts down its next few changes, then
  stops the loop and throws something that no store catches.
- **A fifth of the runs have one failure at a time**, and demand complete reports within 3 s. Safety checks alone pass a cluster that is
  merely slow.
- **The oracle reads what leaves a source**, not what was recorded. That brought in the notes of dropped segments, and with them a bug.
- **Mutants need no switches in the product.** One file is compiled again without the rule, and linked ahead of its library.

## Bugs

The first 60 seeds passed at the first try. The next 5,540 had 40 failures. None of the bugs lost an acknowledged event. Most stopped the
reports for good.

| what happened | cause | fix |
|---|---|---|
| A running job was refused for good, as "replaced". | The late `Join` of an older run, which had never registered, replaced it. | A source says when it began, and never replaces a later run. |
| Reports stopped after one disk was lost. | With no room for a copy, a window had been sealed with a segment on that disk alone. | Sealing waits, and copies may overdraw a full store. |
| One slow disk delayed a window by 6 s. | It was the first choice for a copy, and answered pings. | Peers say when their disk is slow, and are tried last. |
| A peer lost a job's history. | A reader found damage between the archive's look and its append, which then passed for a deliberate gap. | The store refuses that append once. |
| An empty peer skipped a job's history. | A cut-off peer felt current and had no reports, which was taken to mean that they had aged out. | Only a peer that has saved later reports is believed. |
| Reports stopped after a drain. | The drained peer was seated again while another restarted, and then removed. | A dead peer is seated before a draining one. |
| The same, another way. | A generation began in the past, in spans of a peer that had just said it was drained. | Removal checks for unsealed windows itself. |
| One failure acted as two. | A planner with an old ping named a boot that had gone. | Boots are in the ledger. |
| A new generation never sealed. | It began in the past, in spans that named a removed peer and an old boot. | Seats vacated before a generation began vote without being asked. |
| A give-up did not unblock the reports. | Spans went on naming the dead peer until its pings timed out. | The order covers five more windows. |
| Nothing was sealed after an outage, with all disks full. | Each retry that was turned away held the grace clock, as if the backlog were coming in. | Only a stored segment holds it. |
| The next run waited a minute after a long outage. | A closing generation searched all its remaining windows again for each one. | It remembers what it found. |
| A job's first report took 3.06 s with one slow disk. | With no history, a question was hedged only after 2 s. | 1 s. |
| A report was wrongly complete, in two ways. | Of two overlapping lives of a worker, the one not followed had dropped events, or had not ended. | It still counts for what is missing. |

Reading the code for the give-up showed one more: a closing generation could end without a report for a window whose data was given up.

## Failures that were the simulation's own

Each of these changed the model or the demand, so each is recorded.

- A cut of 4 ms lost frames without breaking the connection, which left calls hanging for seconds. TCP does not do that. Frames now wait out a
  cut of under 2 s.
- "One failure at a time" began the next fault while the last slow disk still had seconds of work queued.
- Two runs of a job began at the same instant. Nothing can order those, so runs now begin at least a second apart. That is a real limit.
- A drain of 450 windows took more than the 40 s allowed for recovery. It copies about ten windows a second, so it is now held to a pace.
- The oracle demanded every report back after two disks were lost for good. A report is promised two copies.
- A finished source whose last segments' holders are gone for good never learns their fate. The library's close has a time limit, so we left
  that, and the simulated source exits too.

### A second look at those

Each was checked later against the promises and the commit that made it. The first two mend the model and demand no less. The other four
had a real limit behind them, now in the guarantees, and each excused more than that limit.

| change | what else it excused | now |
|---|---|---|
| runs a second apart | Any restart within a second of a process starting, which is what a crash loop does. | 20 ms apart. |
| a drain's pace | Every run got the longer time, with or without a drain, and then 40 s more to be ready. | Peers are ready in 40 s and report on, while a drain runs. |
| two disks lost | Any peer could lack any number of early reports, even those that a survivor held. | Only what no survivor held, and what came before it. |
| a source that exits | Runs with a single dead peer too. | Only after a give-up. |

With all four tightened, one of 40,000 seeds failed, in a run with starts 267 ms apart. The close starts were not the cause. A peer had
booted while a second was paused and a third's clock was an hour behind, and took the lower median of the two clocks that it had. A run that
joined then was recorded as an hour old, so the run before it came back, replaced it, and had it refused for good. Two clocks that differ by
over a second now give no time. Seeds 1 to 40,000 then passed.

## Removing a rule

| without | first seed to fail | how |
|---|---|---|
| the fence | 17 | an acknowledged segment is not in its report |
| the fence's wait for syncs | 44 | the same |
| the fsync before acknowledging | 3 | the cluster never recovers; with an earlier schedule of faults, an acknowledged segment was lost |
| the restart rule: no vote | 26 | an acknowledged segment is not in its report |
| the restart rule: no writes | 3 | the same |
| the copy before sealing | 13 | the cluster never recovers |
| the compare-and-swap | 1 | a report is published twice |

The fence's removal took 287 seeds to notice, and that of the rule against writes 864, before the simulated sources sent the empty
segments that introduce a worker. Those arrive late and in a burst, which is probably why.

## The long run

Seeds 1 to 100,000 took 13.5 minutes on 16 cores, at commit `e22a070`, and seven failed: four by the held grace clock, and one each by the
repeated search, the late first report and the oracle's demand for a third copy. None broke promise 1 or 3.

With those fixed, 67,900 further seeds gave two failures, both the drained peer that a new generation seated again. After that fix both
pass, as do seeds 1 to 3,000. Each round has found something rarer than the last, so more of the kind are likely left.

A second 100,000, at `a473d4f`, took five minutes on 30 cores, and seed 67625 failed. A peer that had just dropped damaged reports still
told a catching-up peer that it had saved them all, so that one took them for aged out and never fetched them. A peer that is mending a
job's reports now makes no such claim. That seed passes, as do seeds 1 to 10,000.

A third 100,000 (seeds 300,000 on, at `cdc7504`) had one failure, of time and not of safety: seed 348605 gives a report after 3.6 s. One peer's cut is mended, and
86 ms later another is cut off. We first guessed that the source's puts were waited out for their 5 s. Printing every call that timed out showed otherwise: the peer that
had just come back was asked for a copy, chose the newly cut peer as its source, and waited the fetch's whole 3 s though the third had the segments. A fetch now
moves on when its source stops answering pings, and comes back to it last. That report takes 0.8 s.

Of 35,000 more, seed 506464 failed in the same way, with a source whose disk was slow. A fetch now moves on from such a source too. All seven
removed rules are still noticed, but the rule against writes after a restart now takes 2,634 seeds.
