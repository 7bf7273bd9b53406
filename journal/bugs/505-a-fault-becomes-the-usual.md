# A new fault becomes the usual (505, and part of 343)

**Found** by testers, which are models, with `answers/checkpoints_make_a_straggler_usual`, `answers/rescale_makes_a_straggler_usual` and a Spark stream with a long trigger.
A job at 27% of its pace was `fine`, and its straggler was `standing`.

**Checkpoints.** From its second time on, a checkpoint was not a harm, so its windows joined the past. The past's range then covered any loss, and the job's step became the checkpoint's length.
Each checkpoint also ended the straggler's test and its incident. A habitual stop in operators of its own is now an *interlude* (`judge/recess.cpp`). It is recognised by the path, from its first window.
Nothing is learnt in it, the tests stand still, and a fault that goes on stays the verdict.

**A relaunch with more workers** kept the incident only if the launch's very last report was harmed. A launch that ends cleanly has a last report with no finding. An incident that was the verdict up to three windows before now counts.
The tester's guess, that dropping the workers' pasts was the cause, was wrong.

**The long trigger.** A harm beside a standing finding counted only after eight steps, and those were the steps that the fault had made 37 s long. They are now the usual steps. The wrong kind in that recording was fixed with 512.

**Tests:** `Interlude.AStragglerStaysTheVerdictThroughCheckpoints`, `Interlude.ASlowStageIsNotLearntBesideCheckpointsAndEndsWithItsFault` and `Relaunch.MoreWorkersDoNotMakeAStragglerTheUsual` failed before the fix.

**Cost.** A fault that ends during a checkpoint is named until that is over. A job that is harmed before its first checkpoint has no habit yet, so its checkpoints are reported as stops.

**What failed.** The first version took the first long run of a job that was two seconds old for a recess, and confirmed a false finding in one of 1,200 random jobs. A recess now has operators of its own only after six steps.
