# Not waiting for the dead

This attempt sealed a window early, and was never merged: a wrong guess would have cost a report its events for good. [Early answers](early-answers.md) use its three signs, *quiet*, *unheard* and *missed*,
for an answer that may change, and leave the seal alone. The rest, from "After the first window" on, describes only that attempt.

**Problem.** A window waited 6 s for any missing worker, so a frozen one was named 6.7 s after it froze: the slowest answer for the plainest fault. Every later report then waited 1 s more.
The grace exists for telemetry that is late, and from one holder the two look the same: no segments.

## What tells the cases apart

| case | its source speaks | others hear its workers | others miss them |
|---|---|---|---|
| dead, frozen, cut off | no | no | yes |
| a collector's pause, or a feed that waits for input | **yes** | no | yes |
| telemetry held back | **yes** | **yes** | no |
| only the way to the cluster is lost or slow, or a relay is frozen | no | **yes** | no |
| the same, for a sink or a worker that seldom sends | no | no | **no** |
| one peer cut off | **yes, to the others** | yes | no |
| the whole job has lost the cluster, or its only process is frozen | no | nobody to ask | nobody to ask |

No one column is enough, so all three must agree. In the last row a frozen job and a partition cannot be told apart. Sealing early would name nobody, and would lose a partitioned job's events, so it waits.

## Quiet

- *A heartbeat of its own* would be 20,000 more requests a second from 10,000 sources, and most of them under overload, when segments are held back.
- *A closed connection* is quick for a killed process, but says nothing of a frozen one, and a proxy that restarts closes all of a healthy job's.
- *The request for the time*, which every source already sends twice a second, now carries five bytes that name the source, and so does each Put. We chose this. A peer pays one hash-table write for each.

Those requests go to three peers in turn, so all peers are asked what they have heard, and one may be deaf. The longest gap of a running source is then 1 s, and the limit is 1.5 s. A shorter limit would
gain nothing at worst: the judge needs 0.8 s of silence at a window's end, which is up to 1.8 s after the onset. A peer counts only if its grace clock has run at full speed throughout. The model
shows that without this a pause of all peers makes every source look dead.

The library of 0.3 is not named in its requests. A live one sends a segment every 100 ms, but a paced one that waits for input does not, and the two cannot be told apart. It keeps its grace.

## Missed

Holders do not decode what they take, so the sealer asks for the surveys of the eight latest slices, as an analysis would. If the worker is gone those slices are final, and their reports reuse the surveys. The newest is asked first, so a
worker that is alive costs one survey in 0.8 s.

Our first rule was only "nobody has received from it". That gives up on every sink whose telemetry is delayed. So something must also have changed: the same witnesses did it in both halves of the window before, and do it no more.
Surveying that window *without the other workers' segments* matters. Otherwise a job that is cut off but for one bystander would count as missed, since its workers used to hear from each other. It also makes late witnesses harmless:
they are left out on both sides.

All absent workers are judged as one. The window needs them all, and a dead process's workers may have talked only to each other.

## After the first window

A silent worker that had sent nothing for 2 s used to get 1 s in every window. That second only helped when the holders had been away themselves, and it is kept for that.

## Results

Three peers and the real synthetic job of eight workers, on three cores of a machine with a load average near 90; one run each. The simulation checks the 3 s in every phase of the window, also with a peer away.

| | before | now |
|---|---|---|
| one process frozen: onset to `silent_worker` | 6.7 s | 2.1 s |
| killed | | 2.2 s |
| half the job frozen | | 1.5 s |
| median delay of reports in that run | 1.1 s | 0.2 s |
| a straggler, with another worker's telemetry 5 s late | | 6.6 s, all reports whole |
| a relay frozen for 4.5 s in every 6, while its worker is heard | | all reports whole |

## Crashed jobs

A job that died without a word got 60 empty reports, each as dear as a real one. With five such jobs a second, 257 were running at once, new ones were refused, and a steady job was up to 114 s behind.

- *Close every silent job soon.* A lone job that loses the cluster for ten seconds would begin a new generation, and so count as restarted.
- *Keep the generation, and stop sealing it.* It would still hold one of the 256 places, and its windows must be fenced some time.
- *Close soon only in a crowd.* Four jobs may be silent for the whole minute, and with more each gets two empty reports. We chose this.

| 300 jobs that live 2 s and are killed | before | now |
|---|---|---|
| reports | 16,167 | 2,269 |
| the steady job's worst delay | 114 s | 0.6 s |
| a new job's first report | 37 s | 1.4 s |

## Found on the way

With other seeds the simulation showed a report 10 s late after one failure. A holder lost power with a question under way, and was back before any ping had failed, so the question was never put again.
The asker now notices the new boot.
