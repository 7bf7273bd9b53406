# `feed` and `analyze` differed on a worker that comes back

**Found by** the second tester of the clients, with random traces: four of fifty differed.

**How it showed.** If a later life began with an `output`, `analyze` put 80% of a complete window's path on `unknown`, where `feed` had `input`. Around a change of names, the rows of `workers` differed.

**Cause.** The library now sends empty segments for a later life, back to the end of the one before. `analyze` began that life at its first event, so a walk back from there met slices with no segment, and took them for a gap.

**Fix.** In a trace too, a life that follows an `end` waits from the slice after it. A life that follows a crash still begins at its first event, since the time before is missing.
The first attempt went back only to the start of the window, which mended the path and left the names. Keeping the old names in the analysis instead would have blamed the old process for a successor's silence.
So both show a worker's next names while it is between lives.

**Test.** `test_the_time_between_two_lives_is_not_unknown`, which failed first on the path. The tester's fifty traces now agree, and the grades of the recorded traces are unchanged. **Cost:** none measured.
