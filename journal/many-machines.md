# Runs on many machines

Each question was written down before its cluster was started.

## 1. Does one job of 16,384 workers get whole reports within 2 s at 330M events/s?

On eight cores of one machine, six peers and the load together managed 16,384 workers only at 8M events/s, with reports 5 s late. Generating the full rate alone takes over 20 cores.
So one machine cannot say whether the design is the limit there, or the cores. Twelve peers and sixteen machines for the load, with four cores each, should be enough to tell.

All machines are AMD EPYC virtual machines without AVX-512, whose speeds differ by up to twice. Their network is a user-space tunnel on their own cores, with round trips of 2 ms. Every run had TLS and three zones.

**At `65da2da0`, where a walker gathers its whole slice.**

| load | whole reports | close to report, median and worst | the straggler was named after |
|---|---|---|---|
| 67M events/s | 19 of 19 | 2.9 s, 5.2 s | 5.0 s |
| 330M events/s | 24 of 38 | 30 s, 36 s | never |

The second run also showed that we had given the load too few cores: it fell up to 17 s behind. But the peers were 55% idle, and their logs of each window's steps gave three causes.
Gathering took 5 to 6 s a slice. A seal took 0.6 to 1.0 s, mostly on the main loop, and seals are serial, so a backlog could not clear. And stalled loops made two or three other peers repeat each window.
That led to the pulling walk, the seal from flat lists, and a head start for the first peer in line.

## 2. Do those three changes suffice?

The same peers, with eight cores for each machine of the load.
