# 1190: a straggler that leaves its tasks to the others was never named

**Found by** CI, where `scripts/demo spark` failed twice: an executor six times slower, and "no culprit" in every window. The README's first example could give a false all-clear.

**Cause.** Spark deals twelve tasks to whichever of three executors is free. The slow one takes a single task of about 650 ms, and the other two do the remaining eleven in about 700 ms.
Whenever it finished first, no path led through it, so its excess was next to nothing. A worker off the path counts only as far as the job shows harm, and the job showed none:
it was still warming up, and had been at 1.3 times its usual throughput just before the fault. So the windows were taken for healthy ones, and the executor's slowness was learnt as its usual.
Which of the two finished first was a matter of a few milliseconds, and that is why the demo failed only now and then.

**Fix.** A worker of tasks whose records have become three times dearer than its like's, and who gets half their load or less, has left its tasks to them. Its share of the path is then its share of the stage's
busy time, applied to the whole stage's time on the path. That is what the stage would gain: about a fifth of the job's time here, and a few percent among 24 workers. It is believed without a symptom, as a grossly late link is.

**Test.** `LeftTasks.AWorkerWhoseOneTaskEndsBeforeTheOthersHaveDoneTheRestIsNamed`. Without the fix it named nobody in any of 22 windows, at three speeds. The demo itself is unchanged.
Of 16 recordings of the demo, the old judge missed one and took seven or eight windows in three more. The new one names the executor in all, within four windows, and says the same in their healthy windows.

**Cost.** None showed. On 400 random jobs of tasks, the faults named, the wrong machines and the false spells are the same. A finding has one more field.

**Wrong guesses.** I first blamed [new names for Spark's stages](1065-spark-lambdas-and-tables.md), as the demo had missed in 6 of 11 runs with them and in none of 5 without, and undid that fix. CI then failed all the same.
Those counts were too small to mean much, and I had compared judges only on recordings of runs that passed. Recording runs until one failed took five minutes, and showed the cause at once.
My first form of the fix waited for the worker's second slow task. Meanwhile its evidence was reset and its slowness half learnt, so two recordings still took five windows.

**Left.** The usual throughput of a job that warms up is too low for a while, so the finding stays a lead with `fine` health. On four cores, two of eight runs also drew a lead while the executors were still cold, as they did before.
