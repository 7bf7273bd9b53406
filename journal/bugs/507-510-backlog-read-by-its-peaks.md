# A backlog was read by its peaks (507, 510)

**Found** by testers, which are models, with `answers/wavy_backlog_is_all_clear` and `engines/dask_steady_loop_pages`.
A backlog that wavered as it grew to 92,000 records got an all-clear. Punctual batches every 2.1 s were "falling behind", and paged.

**Cause.** The judge read the backlog at each window's end, and counted new peaks. Four windows with no new peak forgot a climb. A sawtooth whose phase drifts against the windows gave a new peak every other window.

**Fix.** Each window now has the least backlog of its ten slices, and a climb that is worked off within a window ends. Beside that, the judge follows the troughs between peaks.
Two rising troughs make the verdict `unknown`, and three make a finding, once the growth is more than the job reads in 0.8 s. A backlog that has risen for four windows is `unknown` too, unless it is trivial.

`dask-steady-batches` had a finding in 86 of 144 windows. It now has none, and four windows are `unknown`.

**Tests:** the two `Troughs` tests in `backlog_test.cpp`.

**Cost.** Input that surges above the job's capacity and is worked off again has `unknown` windows while the backlog rises. Growth under a wave is a finding only after three waves.

**What failed.** The fix removed a false finding from the start of the recording `spark-hot-key-after-straggler`. The past then had one more window, and the hot key was no longer named.
A newly large partition needed no symptom to gain evidence, but needed one for its test to begin. It now needs none for either.
