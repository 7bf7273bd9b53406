# A window whose sealing failed stopped its job for good

**Found by** a reviewer (a model), by reading. No input is known that reaches it.

**Cause.** Sealing was inside the guard against crash loops, but had nothing to fall back on, since a guess at who was there could give a false `complete`. The poll before the fence matched vouches with the same code, outside the guard.

**Fix.** After three like failures or two crashes, a second function takes attendance, and shares no code with the first. It lists every worker that it knows of, and the window's events are counted from their headers.
It keeps what sources do not state again: new sources, goodbyes, stops, vouches and dismissals. So the next windows list whoever may be missing, and the job keeps its generation.
The poll is inside the guard too, and falls back on waiting the whole grace.

**Tests.** `Undecodable.SoIsOneWhoseSealingHasCrashedPeers` failed before the fix. Six `Attend` tests, from `ABareAttendanceListsEveryone*` on, cover the new function.
No test makes the first function throw, so only crashes are shown to lead to the fallback.

**Cost.** Such a window waits 6 s. A process that starts and finishes within it, and is vouched for, is listed until it is dismissed.

**What was not done.** Leaving the table as it was would have been shorter, but loses the window's hellos, which can give a false `complete`, and its goodbyes, which accuses processes that ended.
