# Eviction outran a rescue

**Found by** upkeep seed 41009408, of a fresh run of 20,000. It fails in the same way at 5aa9f38. It is open, and has not been seen on real processes.

**How it showed.** A disk was lost at Healthy, and a second peer was then paused for most of the next 11 s, for 0.3 to 1.5 s at a time. The third peer was full.
It evicted the last copy of some raw events that were 30 s old. No report was lost. The cluster was Degraded meanwhile, and Healthy afterwards.

**Cause.** A rescue lists each window at every peer that answers pings, so each short pause held it up. The full peer's older logs were mostly earlier repairs' copies, one of them ten windows wide,
and it evicted 37 windows in 8 s. The rescue was eight windows ahead at first, and reached the window about half a second after that log had gone.

**Why it stays.** It takes a lost disk and a second peer that keeps stopping. Eviction would have to wait for the rescue, and a full peer would then turn new events away for the sake of old ones.
A quicker rescue would only move the race. Neither was built. Eighteen scripted runs of a lost disk beside such pauses, with a small peer that had made no repairs, lost nothing.

**Test.** `sim_open_rescue_outrun` is expected to fail.

## Two more, after a budget was lowered

The same run found these, and both fail at 5aa9f38 too. In each, a peer whose budget had gone from 1 GiB to about 3 MB had one earlier log that held most of its windows. Both are open, and no fix was built.

| seed | what happens | cause | test |
|---|---|---|---|
| 41013092 | One disk is lost at Healthy, with no other fault, and raw events that are 50 s old go with it. | The peer's next eviction was a log of 71 windows. Its handover had reached the 40th, and Healthy asks only that nothing has been evicted too soon. The rescue began again at the first, and was at the 55th when the log went, under 2 s later. | `sim_open_large_log_outruns_rescue` |
| 41016108 | Events of the fifth of 53 windows have one copy under Healthy. Nothing is lost. | The peer handed its large log over to one with an equal budget, which then evicted its own oldest events. That one had a single heir, and so did not hand them over. | `sim_open_large_log_crowds_an_equal` |

For the first, Healthy could wait until the handover has passed a log that was written under a larger budget. It was found too late to play the seeds again with such a change.
The second is within the oldest sixth, for which the manual promises no second copy. The simulation's count is stricter there, and was left so.
