# 1862: a newly started TaskManager drew advice to restart

**Found by** a tester (`flink_new_taskmanager_draws_advice_to_restart.py`), in five of six replacements. Following the advice repeats the fault.

**Cause.** Its workers waited for a core, which its own compiler's threads had. The library measured only the workers' threads, so the judge could not tell those from a rival.

**Fix.** The library samples the whole process's CPU time, as `process_cpu_ns`, from a call that it already made. A process is its own rival if its other threads took a tenth of a core more than other processes' did, and it had at least a core, and as much as they had. Where the sign is lacking, as with the library of 0.6, a wait for a core counts as warming up in a worker's first slow spell and in the first 20 s of a relaunch.

**Tests.** `Blame.AProcesssOwnCompiler*`, and the sampler's `FollowsTheThreadThatRecords*`. The tester's recording, which lacks the sign, had 13 windows with that advice and now has none. Its script, on real Flink with the new library, had none in three replacements.

**What failed.** Counting the wait as a newcomer's was not enough for the recording. After a relaunch, a worker leaves the newcomers in its first window as quick as its like, and that came before the compiler got busy.

**Cost.** About three bytes in a worker's vital signs. With an older library, advice to move a process from a real rival comes up to 20 s later after a relaunch.
