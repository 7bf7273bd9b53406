The work that this entry describes is not in the product.

# Getting the cause right

With vital signs, the cause was right in 91.8% of 1,500 random jobs' right answers. Bandwidth was thought to be the weak spot. It was under a quarter of the
misses, and most of the rest had one root.

## Random jobs

| change | what it mended |
|---|---|
| A worker that has always been slow loses time against its like, and not against its own past | Against its past it lost nothing, so 4 ms in the run queue "explained" it, and a restart was advised. This was most of the gain, to 97.4%. |
| The like are the workers furthest from the witness | A quota on a process with most of a stage's instances was what its like had too, so the run queue got the blame. Without names, equal stops show who shares a process. |
| Twice the CPU time for a run, with no records, is `more_work` | An MPI rank with more atoms had `unknown`. The slow cores that we have seen were under 2x. It is a prior, and the advice says "most likely". |
| A link that was seen to queue, or whose delay grows, stays `bandwidth` | A queue that has filled delays all messages alike. |

Together they gave 98.1%, and `restart_helps` rose from 99.2% to 100.0%. Most of what is left cannot be told: a link that carries one message
at a time is just as late for lack of bandwidth as for latency, and no event has a size.

**Wrong guesses.** Judging evenness by the mean delay, and not the longest, mended 8 windows and broke 13. Keeping `bandwidth` from the first
window on made a real 40 ms delay `bandwidth` for good, since the window in which any delay begins is uneven.

## Real machines

- **Steal.** On rented machines with 7 to 25% stolen, the network was blamed for long stretches. The kernel's own sending is late there, which no
  thread's sign shows. A link is now clear if some messages are as quick as ever and one end lost more time than any message did. Giving its excess
  to that end was tried first, and kept a harmless machine accused for 30 windows. Stolen time also shows as run-queue delay and as a late shipper,
  so it is taken off both; but only what exceeds the others', or a rival on a host with 60% steal everywhere became a slow core.
- **All ranks starved.** Four LAMMPS ranks that each got 3 to 25% of a core drew `slow_network` in 735 of 1,250 windows, and "move it" in 144. No rank
  stood out, so none was discounted. A thread that gets one part in n of a core waits n turns, and a delay within that is no link's. That left no
  network verdict, and 4 windows of "move it".
- **Lost packets** showed in three disguises: a run that blocks on a socket for the rest of a message, a back-off of seconds that looks like a dead link, and
  time inside a collective, whose messages no event shows. While a lossy network is accused, the first two count for it. The third needs a slower job,
  retransmissions, and no member that lacks CPU, as that also makes the others send again.
- **A collection under a quota** takes as long as the quota makes it, and was named once in nine windows. The quota goes first if it took more.

## The hour of health that was lost

The first long healthy run put the cluster on the same three cores as ten cgroups of jobs. It got a tenth of each, and was 50 minutes behind when we
first looked; seven in ten reports were partial. The ranks were in cgroups of their own, across which `sched_yield` gives nothing back, so a step
took 15 times as long as it should. The benchmark now gives the cluster a weight, and puts the ranks in one group. That run is the starved LAMMPS above.

## A rival that looked like a database

A thread that sleeps on a query loses its turn, so nearly all of a rival's time fell between the answer and the thread's waking: inside the outside wait.
Only stops used to count there. Run-queue delay now does too, if it is one machine's.

## Two more from fresh recordings

- The host behind loss in a collective was at first the one with most retransmissions in the window, which was another in 4 of 13. Keeping the first
  choice was worse: it was the wrong one, for the whole fault. It is now the highest of sums that fade.
- A worker that had been held up minutes earlier still "owed" that work, so its hot key read as catching up. A debt that a healthy job leaves unpaid now fades.
