# Eviction outran a rescue

**Found by** upkeep seed 41009408, of a fresh run of 20,000. It fails in the same way at 5aa9f38. It is open, and has not been seen on real processes.

**How it showed.** A disk was lost at Healthy, and a second peer was then paused for most of the next 11 s, for 0.3 to 1.5 s at a time. The third peer was full.
It evicted the last copy of some raw events that were 30 s old. No report was lost. The cluster was Degraded meanwhile, and Healthy afterwards.

**Cause.** A rescue lists each window at every peer that answers pings, so each short pause held it up. The full peer's older logs were mostly earlier repairs' copies, one of them ten windows wide,
and it evicted 37 windows in 8 s. The rescue was eight windows ahead at first, and reached the window about half a second after that log had gone.

**Why it stays.** It takes a lost disk and a second peer that keeps stopping. Eviction would have to wait for the rescue, and a full peer would then turn new events away for the sake of old ones.
A quicker rescue would only move the race. Neither was built. Eighteen scripted runs of a lost disk beside such pauses, with a small peer that had made no repairs, lost nothing.

**Test.** `sim_open_rescue_outrun` is expected to fail.
