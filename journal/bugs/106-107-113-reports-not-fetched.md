# 106, 107 and 113: peers did not fetch the reports that they lacked

**Found by** the tester of the operator's tools (106, 107), the tester who followed up leads (106 by a second path) and the tester of the core (113).
The first fixes were made in a sitting whose notes were lost. This is written from its commits, so its wrong guesses are not known.

**106.** A peer that had once been given up was written off for ever, and a peer that has just started has heard from nobody. So a new disk took no replies for a full answer, and replacing
disks in turn erased the history. A write-off now ends when the peer enrols again, and needs 3 s of silence. An emptied or mending disk says that it is no witness.

**107.** A new disk copied the first history that it was offered. After each change of disks every peer now lists the others' reports and puts earlier ones in front of its own. Healthy and `drained` wait for that.
Reports are dropped for a gap only once every peer has answered.

**113.** Only jobs that the ledger remembered were mended. Now all are, and the peer answers 503 meanwhile.

**A job that ran again** after all its reports had aged out could not export its first windows, as replay needs the report before. The ledger still has that one, and peers now save it again with the next.
Putting only its digest in the bundle was considered, and would be wrong: a new generation takes over part of the old one's past. Cost: that one old report is served again.

**A peer of another cluster** at an address that this one still names was asked for reports and counted as a disk. This was a suspicion from reading. A new tester of the core showed it meanwhile:
a sound peer saved the stray reports and then refused its own ledger. A recall now names its ledger, and so does a ping's reply; such a peer counts as dead, and `status` says why.

**Tests.** `forgotten_job_test.cpp`, `Reports.TakesEarlierOnes...`, `simulate --upkeep`, and `kept_through_giving_up_peers_that_return`. The scripts pass.

**Cost.** Fields were added at the ends of messages and of a peer's record. Older peers neither fetch earlier reports nor say which ledger they are of.
