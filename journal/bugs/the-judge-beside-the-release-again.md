# The last judge beside 2a8abeb7

Both had the same jobs and the same grading. The run of 4,000 lacks [the mends of 1027's fix](1027-1029-batches-and-slow-input.md), which change nothing in the 800. Each cell has 2a8abeb7 first.

| figure, with `--mixed --tell 50` | 800 new seeds from 140,000,000 | the manual's 4,000 from 70,000,000 |
|---|---|---|
| A right lead in 10 s | 97.8%, then 98.0% | 97.9% both times |
| Confirmed in 10 s | 93.3% both times | 92.1% both times |
| Wrong machine, in 1,000 confirmed windows | 0.35 both times | 0.69, then 0.71 |
| Wrong machine, in 1,000 windows with a finding | 2.5, then 2.3 | 2.9, then 3.1 |
| Spells that advise a needless restart | 3, then 0 | 47, then 5 |
| `none` at twofold harm | 8, then 6 | 110, then 111 |
| `restart_helps` is right | 99.9%, then 99.3% | not recorded, then 99.5% |
| Health is right in healthy jobs | 98.6%, then 98.8% | |

The release's figures for the 4,000 are those of its manual, and were not measured again. Of the 96 recordings, 25 missed the bar and 2 do now. None has fewer right windows, or more wrong ones.

**What is worse.** Useful advice to restart comes up to six reports later in 15 of the 800 jobs, which is the price of fewer needless restarts. Among the 4,000, four more jobs have a window with the wrong machine, and I did not find out which change did that.
