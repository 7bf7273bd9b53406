# After an export, drains and repair copied nothing

**Found by** a tester of the newest changes to the peers, with no fault.

**How it showed.** A download of all of a job's events was cancelled. Half a minute later two of five peers were `drained` in 2 s, and with them went most of the older events, under Healthy.

**Cause.** An export's hold makes full stores evict newer logs in place of the held ones. That moved the mark of what a store has evicted to about 12 s ago, and a peer is sent no copies of anything before its mark.
So every older window counted as aged out, though all of it was still there.

**Fix.** A log that goes while an older one could have gone moves a second mark. Copies go by the first. Exports use both to find the end of a hole, and a peer that hands over must have passed both.

**Test.** `Upkeep.ADrainCopiesWhatAnExportHasKeptPastLaterEvents`.

**Cost.** One more field in a listing. An export from a peer of an older release is not told of such a hole by upgraded peers, and an older peer's own mark still jumps.

**Left.** The hole itself: a hold outlives a cancelled download by 30 s, and newer events go in its stead. Segments at a hole's edges can have one copy until the next repair.
