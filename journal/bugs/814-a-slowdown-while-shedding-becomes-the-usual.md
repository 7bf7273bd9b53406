# A slowdown that begins while a job sheds becomes the usual (814)

**Found** by a tester, a model, with `slowdown_while_shedding_is_never_reported`. 2a8abeb7 has it.

**How it showed.** A training job with steps of 2 s became 1.5 times as slow during a minute of shedding, and its complete reports were then all-clears. A healthy job could also draw a finding.

**Cause.** A run of a second is never seen whole in 300 ms. So the job's step, and the usual gaps between its outputs, faded until a step seemed to fit in what was kept. The judge then measured the job's speed from shed windows, and learnt it.

**Fix.** Lengths are not learnt, and gaps do not fade, in a window whose kept part is shorter than they are.

**Test:** `Shed.StepsThatAreNeverSeenWholeDoNotGetShorter`. Before the fix its healthy job was `slower`; its two faulty jobs were already found. The script passed in one run, and its control was not run.

**Cost.** Of 150 jobs of `accuracy --shed 7`, one with a stalled collective is now `slower` and not `stopped`, and one fewer has the wrong machine confirmed.

**Wrong guess.** Freezing each worker's lengths once they exceeded the kept part let one pause of 340 ms hide a fault for good.

**Afterwards.** In that run the ten reports after the shedding were still all-clears, seven of them at 61 to 73% of the usual throughput, because a test of long steps takes that long.
A job that is slower than it has ever been is now `unknown` while a new suspect gains evidence. The script was not run again.
`Lapses.AJobThatStaysSlowerWhileItsSuspectIsTested*` failed before that. Without the comparison with the job's worst, healthy jobs with uneven steps were `unknown`, and three existing tests failed.
