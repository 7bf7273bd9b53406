# One change of engine in an upgrade

## The problem

Windows are dealt to peers in turn, so a cluster with engines 3 and 4 published 3, 4, 4, 3. An engine takes no past from another's report.
In `upgraded_slowly`, engine 3 then said `none` of a 3x straggler after each report of engine 4: every third report, for as long as the
cluster was mixed. The released code cannot change.

## Options

The first three were judged by reading the released code, and were not run.

| option | outcome |
|---|---|
| Keep old peers from publishing after a new report, with one that they cannot read | The block would be in the ledger, so a cluster that is rolled back would stall for good. |
| Say in the manual that verdicts flicker | It leaves wrong answers. |
| New peers only stand back | An old peer waits 0.7 s for each peer before it in line, and 10 s more from the fourth place on. The last of three would spend 2.1 s of every 3 s waiting. With four peers or more, some windows would wait over 12 s. |
| New peers stand back, and leave the old peers' line | Chosen. |

## What was built

- Pings carry the engine. It is not in the ledger's record of a peer, as 0.3.0 drops the fields that it does not know when it rewrites one.
- Each engine has its own line. Sealing, planning and trimming are then tried by one peer of each, and the ledger takes one.
- 0.3.0 knows nothing of that. It passes over a far, lossy or starved peer only if most others are not, so none of those can take a majority out of
  its line. That leaves `following`, which new peers report as false to a caller that gives no engine.
- Its planner reads that field too, and would seat only old peers and at most one more. So new peers plan 0.6 s earlier while one is enrolled.
  If it does plan a span, that window's load is uneven, and nothing is lost. How often it does was not measured.
- Only a peer of the same engine can answer a question, so the last old peer does all the analysis. New peers therefore take a window that has
  waited 4 s. That is counted from each window's seal, so that the waits do not add up.
- An old peer counts as present for 2 s after its last reply. The usual 250 ms of `responsive` would let one late ping change the engine twice.

## Numbers

At 3.6M events a second, sent 2 s late, on three cores of a busy machine. One run each.

| scenario | changes of engine | median delay | worst delay |
|---|---|---|---|
| `upgraded_six_peers`, before | 31 | 2.27 s | 2.76 s |
| `upgraded_six_peers` | 1 | 2.35 s | 2.74 s |
| `upgraded_slowly`, with no wrong verdict | 1 | 2.33 s | 2.88 s |
| `upgraded_half_way_with_peers_failing_and_rolled_back` | 2, when the only old peer lost its disk and came back | 2.29 s | 3.70 s |

## What is left

An old peer that comes back takes the reports back, and its first may be a wrong `none`. Old peers that need about 4 s for a window race the new
ones, and the engines may alternate again. That was not run with real processes, and neither was an upgrade at peak load.
