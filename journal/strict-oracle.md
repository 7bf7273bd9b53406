# An oracle with no excuses

**Problem.** The old oracle had grown the product's shape. Beside a check of acknowledged events it had seven checks of who is listed,
several of them only for certain kinds of run, and helpers such as `was_contested`, `is_introduced_in_part` and `may_go_on`, which repeated
the peers' guesses in order to excuse them. It read the job's record and its rivals from the ledger. Bug 201 (a reopened worker lost at
exit, under `complete`) could not fail it, since "that worker had ended" was one of its excuses.

## Options

| option | outcome |
|---|---|
| Port the old checks | Not built. Their excuses are the old design's. |
| Run a second copy of the seal's function on the fenced input | Not built. It would agree with any mistake in the rule, and would not judge the library at all. |
| Judge reports by what processes did, and by what the wire acknowledged | Chosen. |

The difficulty is that a statement which was sent and not acknowledged may or may not count. So each rule has two sides. What **must** be
listed follows from acknowledged statements alone. What **may** be listed follows from all that were sent. The gap between them is only what
the network left open. Every check applies to every kind of run, apart from two about time: the grace and promptness.

A tap on each process's network sees hellos and watermarks leave, and counts the holders that store them. The oracle reads a statement's
kind, windows and workers, but never its account of lives or segments, since that is what is being judged.

The 110 scripted tests used to build `Join` and `Put` requests by hand, so they tested a source that did not exist. They now drive the
simulation's processes, with the real courier, and the oracle checks each. Most assert one string with all that is amiss in all their reports,
where they used to look at one window. The expectations were written from the design before the product compiled, and 93 of 109 held at the first run.

## What it found in the new code

| what happened | cause | first seen |
|---|---|---|
| Any change in a job's number of workers stopped its reports for good. | A holder surveys slices before the seal, and guesses the launch. The cached answer's key lacked the number of workers. | seed 1 |
| Two processes of one worker were summed, also in complete reports. | The older displaced the younger only by its latest life, and only if its watermark was in. | seed 10 |
| A clean move to an older process was listed as `refused`. | The younger's final segment shared a slice with the older's first. | a story |
| Lost events were never `missed`. | A hello said that the worker had ended before the loss, and a later life was lost too. | `--lives` 129 |
| The same. | The library did not count the slice that a failed life never cut as a loss. | seed 312 |
| A job that was 7 s late expired at once. | A stray took the job for a window, and every source of another launch had a lease of one window. | `--lives` 129 |
| A report was complete though a registered process had dropped events. | The note of the drop was set aside. It had no events, so nothing listed it, and the engine never read it. | `--lives` 2724 |
| A report with data given up listed nobody. | The engine now trusts the manifest's list, and giving up after the seal did not add to it. | seed 1345 |
| Read errors that passed cost acknowledged events, in 0.4% of plain seeds. | A store hides what it cannot read, and three answers carried a fence whatever they hid. The old design did the same, but no run drew read errors. | seed 378 |
| One lost peer stopped the reports for good. | A holder never got its vote back for a slice that it had once failed to read. | seed 1000476 |
| An older process was set aside for a younger. | The younger had drawn the 20-bit process number of a dead one, and was given that one's age. | `--lives` 3003310 |

These seeds told those stories only at the commits of that day. The share of seeds that passed went from 49% (59 of 120) at the first run to
77% after the first fix, and 99% after the second and third.

For the fence we weighed three rules. Never counting a holder that cannot read is safest, but one bad sector and a power cut would then stop reports
until an operator acts. Always excusing one such holder loses events when another's disk is empty. So one is waited for a minute, and two for as long as it takes.

## Where the oracle was wrong

Each of these demanded more than the design promises, and each correction is as narrow as its cause.

- It demanded the grace of a window whose holders had restarted. Nobody can deliver to such a window, so nobody could still join it. The demand
  now stands whenever any one slice has two holders that really run.
- It called a listing causeless when an end was taken back after the window but before its seal. The life had failed, so the listing is true.
- It demanded reports for windows in a hole, after an outage of over five minutes.
- It demanded that the segments of an expired process be ranked by launch and age. Peers no longer know whose they are, so it demands only
  that their worker is listed.
- It let only an analysed segment displace another. With three processes of one worker, the second displaces the third though it is set aside itself.
- It took the lives of all launches for those of a generation that never had a segment.
- It held a prompt window to 3 s though it queued behind one that waited for the grace.
- It took a process that never stopped for one that had crashed, by an overflow.

## Addresses and watches

The simulated network has no connections, so it cannot show the bug in which a dialer kept one to the wrong peer. It shows the rest: for a while a
name leads to another peer, which answers what any peer may answer and refuses all else. Likewise a gap in a watch appears as the peers see one once
the ledger's client has noticed it, as a snapshot in place of the changes. The dialer and the client have tests of their own.

## Mutants

All 50 rules of membership and of the fence were taken out, with 200 to 500 seeds each. Seeds noticed 28, and scripted tests the other 22. At first four
were noticed by nothing, and a fifth had not linked: closing against the plan, a hello's lifting the last window, refusing windows past the last, a restarted holder's
refusing writes, and the copy before sealing. The three of closing need a commit that is seconds late or a process that dies within a window, which random runs
hardly draw. Each now has a story that fails without it.

## Seeds

Each row is of fresh seeds, about a third in each mode.

| code | first seed | played | failed |
|---|---|---|---|
| before the vote was given back | 100000, 1000000 | 16,800 | 2, with a read error and a lost peer |
| with it | 2000000, 3000000 | 24,220 | 4: the process number, the oracle's overflow twice, and 3005733 |
| `1178b07` | 4000000 | 18,860 | 2: 4001027 and `--upkeep` 4003810 |
| with [leases on pings, and lost calls written off](shedding-and-lost-calls.md) | 5000000, 6000000, 7000000 | 6,850 | 1: `--lives` 6000381, fixed since |
| with the seal in `Locate` | 8000000, 9000000 | 1,900 | 0 |

**Fixed since: seed 4001027.** Two peers were lost for good with all of a new job's first window, and given up. That window got no report to say so, because the seal
reported a given-up window only once the job had a generation.

**Fixed since: `--upkeep` 4003810 and seed 3005733.** One was Healthy with a single copy just after a peer had shed the other. The other had a report 3.2 s after its close.
[Their causes](shedding-and-lost-calls.md) have an entry of their own.

**Not mended: one slow read.** The seed that showed it now tells another story. With one peer's reads taking 4 s, no report of 60 scripted runs was over 2.3 s late, and `SlowRead.*` keeps three such
runs. With that peer's writes slow as well and a source cut off from another peer, one was 5.7 s late. It was [mended later](answer-times.md#one-slow-read).
