# 1180 and 1181: steal time of a sleeping thread, and ranks that are slow in turn

**Found by** a tester of the clients (a model), on real PyTorch jobs. Both tests below failed before their fixes.

## 1180: a rank that saved a checkpoint was told to move

On a virtual machine with about 45% steal time, rank 0's `torch.save` to slow storage was a confirmed `slow_core`, and paged.

**Cause.** Steal time is read for the cores that a thread may use. All of it was counted as the thread's loss, ahead of `blocked`, though the thread was asleep.

**Fix.** A thread can have lost to the hypervisor at most ten times what it ran or was queued. `is_short_of_machine` had the same mistake.
The test is `Causes.TheHypervisorTakesNothingFromAThreadThatIsAsleep`.

**Not chosen.** Scaling the steal by the thread's CPU time is right only for a busy core. On an idle one, steal accrues only while the thread wants to run, so all of it can be the thread's.
Capping every worker's steal would also have lowered that of the culprit's idle peers, and so made common steal look like the culprit's own.

**Cost.** A thread that gets under a tenth of its core is called `blocked`. A save that computes for a tenth of its time can still read as a slow core beside heavy steal.

## 1181: "No rank holds the others up", beside steps that took four times as long

**Cause.** The summary of a profile compared each rank's totals with the median rank's. A straggler that changes at each step adds the same to every total, and three slow ranks of four are the median.

**Fix.** With no finding, the summary compares each step's slowest rank with that step's median, and the quickest rank with the median. It then says what it saw, and names no culprit, as a profile cannot tell one.
The test is `Profiles.RanksThatAreSlowInTurnOrTogetherGetNoAllClear`. The summaries of the three public profiles are unchanged.
My first fix changed only the closing sentence, which the JSON does not have. A second tester found that, and it is a note now.
