# The present comes first

**Problem.** Early answers were made strictly in window order, and only while the reports were at most ten windows behind. Two bugs followed.

- 1306: a job that was relaunched after a crash read as crashed for 8 s. The chain stood at the first silent window, which has nothing to analyse, until that was sealed 6 s later.
- 1330: after an outage of 300 s a straggler was named 59 to 271 s after the peers' return.

## A relaunch

When a window is not worth analysing, the chain now also drafts the newest one. If that is, the windows between are analysed as they are, or passed over. Passing over a window for its age alone was rejected: a job whose telemetry is always 4 s late would then never be analysed.

**Wrong guess:** that this was the whole cure. The new launch's result lists the old processes as `replaced` unless they are proved dead, so it was not shown. A result that stands alone, because the last report is of another launch or long past, is now shown with the verdict `unknown`.
