# A job of 4,000 workers fell behind for good

**Found by** a fixer, who asked why the script of bug 118 had twice said only that its job did not settle. Busy cores had been taken for the reason.

**How it showed.** Three peers on four cores published a report about every 3 s for a synthetic job of 4,000 workers and 2.3M events a second. Release 0.3.0 kept up on the same cores.

**Cause.** A fix of this round asks of each skew whether a slow link diverted the work. It worked out the whole stage's medians again for every one, and a large stage has thousands.

**Fix.** That is done once for a stage. No verdict changes, and it costs nothing.

**Test.** `SkewsCostAboutAsMuchAsSlowWorkers` allows 3 times the CPU time, by the least of three timings. On busy cores it took 5.4 to 5.7 times without the fix, and 0.7 to 1.2 with it. A comparison with a job of one skew was too noisy, and let the bug through once in two runs. The script of bug 118 now settles and passes, with a peak of 538 MB of 1,024.

**Left.** The evidence of each finding still takes a pass over its stage, as in 0.3.0. With 3,900 skews among 8,000 workers, that doubles what a report costs.
