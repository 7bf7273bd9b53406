# 309: a new coordinator's vouch was answered by the block's earlier user

**Found by** the developer of [the first fix](309-422-424-whose-a-vouch-is.md), who held that it could not be fixed.

**How it showed.** A coordinator was replaced, and its successor gave a block to a new process while the block's earlier user still ran. If the new process was cut off, reports were `complete` without it.

**Cause.** The seal took every such vouch for a repeat. But the manual has always told a coordinator to vouch for the existing processes first and to call `coordinate` afterwards, and no statement carried that order.

**Fix.** A vouch states when its coordinator began to coordinate, if that came first. A vouch that is answered by a process with an earlier vouch is now *in doubt* in three cases.

| case | how long |
|---|---|
| It was made after `coordinate`, and the earlier vouch before. A coordinator that keeps no state and numbers its processes afresh does this. | Until a new process takes it. |
| The two blocks differ. | The same. |
| The earlier coordinator closed the job, which frees its blocks for reuse. | 20 s. |

Reports list a vouch in doubt as `replaced`, so they are partial and accuse nobody. The table keeps a dead coordinator's vouch for as long as its process runs; it used to forget it after 60 s.
The same mistake was in the rule for stand-ins: once the new process had expired, the earlier user answered for it. It no longer does.

**Tests.** Four `Coordinated` stories from `AProcessThatANewCoordinatorDidNotKnow*` on failed before the fix. The simulation's oracle no longer excuses the first two cases, and accepts a listing in all three.
`Attend.AVouchIsOwedAgainIfItsBlocksEarlierUserIsStopped` had demanded one of these false reports, and now demands the listing.

**Cost.** A coordinator that closes, or gets SIGTERM, and is restarted while its processes run on has 20 partial reports. A program that calls `coordinate` first and vouches for survivors afterwards, against the manual,
has partial reports until those processes leave or open new job handles. By default Spark and Dask give each coordinator its own `run`, so they are not affected.

**A later fix.** A vouch that came before `coordinate`, with the very same numbers, was still taken for a repeat at once after a coordinator's crash. It is now in doubt for 60 s, as long as any silent process is listed,
and passes to a new process that is heard meanwhile. `AVouchThatRepeatsAnEarlierOneMayStillMeanAnotherProcess` and `ItPassesToThatProcessOnceThatIsHeard` failed before.
A correct failover after a crash now costs 60 partial reports, which accuse nobody. It already did if the successor ran on another machine. `ASuccessorDoesNotHideWhatTheLastCoordinatorVouchedFor` and the oracle now accept that listing.

**What is left.** The new process is unlisted if it stays unheard after the doubt, or after the earlier user has said goodbye, unless that comes within 5 s of the vouch. The first of those tests ends with that expected failure.
No complete fix is possible: every statement is that of a correct failover, as in `AProcessMayFinishUnderANewCoordinator`, so listing it would make every job partial for good after one.
A new call that names the process would help no existing program, and a new program can say the same by vouching after `coordinate`, so none was added.

**What failed.** The doubt after a close first lasted 60 s, and 4 of 300 `--elastic` seeds then had no complete report within the simulation's limit for recovery.
Seven more failed because a process whose dismissal was in doubt counted as replaced, though nobody had its workers. It now has its ordinary lease.
