# Healthy training jobs that page (510, 515, 962)

The first and the last were expected failures. A developer, a model, found 962 while trying other forms of them.

| how it showed | cause | fix | test |
|---|---|---|---|
| A first checkpoint or evaluation of over a minute paged (510). | A stop is a habit only from its second time. | The first stop in a new operator has `may_be_routine`, which the clock of harm passes over. That ends once the stop is too long to become a habit. | `Interlude.AJobsFirstCheckpointDoesNotPage`, `HarmClock.AFirstCheckpoint*` |
| A job that evaluates and saves at different times was `stopped` at every save (962). | The past had room for one habit. | It has room for four, which are told apart by their operators. | `Interlude.AJobMayHaveSeveral*` |
| Larger batches were a confirmed slow stage for good (515). | Throughput counted steps. | In lock step, a step counts for as much as the runs of its least grown stage have grown. | `Batches.LargerOnesAreNoHarmAndHideNone` |

**Cost.** A first checkpoint that hangs is named and confirmed as soon as before, but pages up to five minutes later. Reports and the index of incidents have one more optional field.

**What failed.** I first made that stop a lead. Its events are those of the fault `serial-phase`, so faults that were confirmed within 10 s fell from 294 of 325 to 284.
A first checkpoint is therefore still `stopped`, and `OpenBug.AJobsFirstCheckpointIsAStop` stays.

**A changed test.** `Usual.AHarmThatLengthensTheStepsOutlastsARestart` called the very events of 515 a harm. Its job now also has a stage whose records do not grow. Another developer found it as strict.
A job of one stage whose records multiply is no longer a harm, as it cannot be told from larger batches.
