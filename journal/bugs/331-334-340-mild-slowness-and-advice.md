# Advice about a mild slowness, and a fault among noisy hosts (331, 334, 340)

331 and 334 were expected failures. A developer, a model, found the form of 340 in 800 new random jobs.

| bug | how it showed | cause | fix | test |
|---|---|---|---|---|
| 331 | A job's first noisy host drew advice to restart in its second report. | Advice waited only once other machines had been seen to recover. | A slowness of under twofold with no measured cause must have been named for 6 s. | `Passing.ASlownessOfUnderTwofold*`, `accuracy_331_the_first_noisy_host` |
| 340 | A tenfold fault ended, its host had a spell of 1.6 times, and the advice to restart went on. | A stage of one instance was exempt from the rules about slowness that passes. What was left also counted as the old fault. | Such a stage is treated as its machine. A fault that has eased to a third of its worst, in logarithms, and to under twofold draws no advice. | `accuracy_340_no_restart_for_what_is_left_*` |
| 334 | When a young job's work multiplied, only noisy hosts were named. | A stage was set beside the job's progress only after six healthy windows, and a lead on a noisy host kept the job from having those. | A proven loss of 30% is enough too. | `accuracy_334_*` |

Each test failed before.

**Cost.** In 1,320 random jobs, seven real but mild faults got their advice up to three reports later. Two needless restarts went.

**Still open.** A spell of over twofold, or of over 6 s, can draw the advice: seed 130000735 of `--mixed --tell 50` has one of 2.3 times (`accuracy_open_331_*`).
In the seed of `accuracy_open_334_*` the stage is now accused too, but three hosts are 1.8 times as slow, and each costs as much as it does.
