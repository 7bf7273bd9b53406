# A restarted peer inherits its seats

**Problem.** A restarted peer took nothing for the spans that named its earlier boot. It had forgotten its fences, and could have acknowledged a segment that a seal was about to leave out. So a restart of two peers lost the two windows that were planned ahead (1405), and a second restart lost all of an outage's backlog, which has one span (1833).

## Options

| option | why not |
|---|---|
| After SIGTERM, finish the planned windows before stopping | It was built for 1405, and took 2 of 20 partial reports to 0 of 22. But it does nothing for a power cut or a backlog, and makes each stop 2 s longer. |
| Plan a backlog a few windows at a time | Each restart still loses those few. The present would have no span until the backlog had one. |
| Write a new span over the unsealed windows | Spans are shared by all jobs, which have sealed different windows. The seal would have to fence the old holders and the new. A 0.6.0 library counts copies by their place in the span, so it could add one of the old set to one of the new. |
| Store fences on disk | A sync for each fence, and an old disk forgets them all the same. |
| **The later boot takes the seat, and its enrolment fails the seals under way** | Chosen. |

A source knows holders only by address, so nothing changes for it, and the 0.6.0 library gains as much as the new one. Spans still never change, and the earlier holders are the present ones, so a seal cannot miss any.

## The rules

`tests/model/seats.pml` has one segment, three holders, one lost disk, a sealer with a stale mirror, and a commit that may come at any time. With four restarts it has 25.2 million states and no violation, which took 3 minutes. The gate searches it with two. Each of these looser rules loses an acknowledged segment:

| looser rule | how it fails |
|---|---|
| A seal ignores enrolments | Two fenced holders restart and acknowledge, and the old seal then commits. |
| A boot takes segments before it has enrolled | The same, with the commit before the enrolments. |
| A seal counts an answer from a boot that has been superseded | The sealer reads the enrolments between its fence and its commit, so its condition holds. |
| A later boot votes | Its disk may be empty. |
| A seat that was left before the job opened votes unasked | That was the rule of 0.6.0, and was safe only because nobody could take such a seat. |

The last was not in the first design, which took `vacant` to be none of its business. A job's record now names the *heir*, the boot that had the seat when the job opened. No earlier boot can have a segment of that job, so the heir votes. Without that, a job that opened just after one peer's restart could not have lost another peer.

Seals compare against one key, `boots`, and not against each holder's record. A window of a rotating job has up to 30 holders, and commits with over 32 conditions are not batched. `plan` would not do, as it changes every second.

## What the model leaves out

- **A peer that was given up** inherits nothing for those windows, because their seals do not wait for it.
- **A sealer of 0.6.0** does not compare against `boots`. One that is paused during an upgrade could commit late. So seats in spans from before the upgrade are inherited only once every peer has enrolled with the new format, or was removed or given up. Until then the holder answers "not now".
- **During a restore** a peer's backup may have a report that the ledger lacks, so the holder answers "not now" then too.
- **Limits on a slice** are counted in memory, so a job that is at a limit can get past it once for each restart. A slice that is then too large is only counted.

## Statements on disk

A poll told only of the statements that the present boot had taken. With inherited seats the window is deliverable, so it would have waited the whole grace for watermarks that were on the disk. A holder now reads those back when a window is first polled or drafted.

## What it costs

- Windows in which two holders have restarted need answers from all three, as before. But they now stay open until their backlog is delivered, so a peer that dies for good in that time holds their reports up until it is given up. The cluster is not Healthy meanwhile.
- A restarted peer that answers but cannot enrol no longer counts as an answer.
- Each enrolment makes the seals under way fence again, which is two round trips.
