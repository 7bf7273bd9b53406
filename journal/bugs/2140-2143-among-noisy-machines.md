# 2140 to 2143, and 2096: among noisy machines

**Found by** a model that ran the main job on 400 machines (2140, 2142), and one that played it [in virtual time](../next-in-line.md) (2141, 2143).

| bug | how it showed | cause | fix | test |
|---|---|---|---|---|
| 2140 | A third of healthy windows accused a noisy machine, and such machines took the verdict from links and lost packets (2096). | Its excess was measured from the median, and then doubled. | It is measured from [the next in line](../next-in-line.md). | `Crowd.TheSlowest*`, `noisy_2096_*` |
| | A hot key with 64% of the path was no suspect in its first window. | Probably the work that noisy machines had left excused it, as it does in the test. | The crowd's is usual. | `Crowd.TheWorkThatItLeaves*` |
| | The stage became restless now and then. | The past keeps only the oddest instances, which were the crowd. | Their moves do not count. | `Crowd.ItDoesNotMake*` |
| | Over 1,024 workers, the rules for bursts never held. | A focus did not copy the usual burst. | It does. | `Crowd.AFocus*` |
| 2141 | Lost packets stayed the confirmed verdict for over 10 s after they had ended. | Any delay at an accused host inherited the cause `packet_loss`, and that exempts it from being put down to a machine that lacks CPU. | A delay inherits it only if a message may have been sent again. | `noisy_2141_*` |
| 2142 | A paced job whose workers were 30% busy was "at the limit of its enrich stage", and needed more workers. | Its results overlap, so its path never pauses, which was taken for flat out. | A job is not saturated by its path while its sources tell next to no backlog and its workers are mostly idle. | `noisy_2096_*` |
| 2143 | Lost packets became a confirmed deadlock, with advice to restart the whole job. | While TCP backs off it sends nothing. The network stayed accused then only if the job had halted, and the losses had drawn out the step by which a halt is measured. | It also stays accused while the job is slower and no pair of hosts carries anything. | `noisy_2143_*` |

Of 48 losses on 16 workers, ten had a window of `stalled`, and one still has a single window. The rig counts a packet's retransmissions when it is first sent, so its TCP is silent sooner than a real one. 2143 has not been seen on real machines.

**2096 is open in a job of under 32 machines.** A link yields to a confirmed slow machine at its end, whichever has the path. `noisy_open_2096_*` shows it.

**2144 is open.** A slow link among noisy machines, and a worker that pauses in a restless stage, can be named late. [The design](../next-in-line.md#what-stands-in-the-way) has the figures and the causes.
