# 350 and 538: an edited export note, and the count of a job's series

## 350: `"unanalysed":5` was not refused

**Found by** a fuzzer. A window's description was checked field by field, and the reason for which it was unanalysed was left out.
The same note had a wider mistake: any number that was too large for its field wrapped around, so 256 read as "analysed".

**Fix.** The reason is checked, for bundles too. Each field of the note must also read back as it was written. That converts each window's description once more.

**Test.** `Bundle.ItsJsonLinesAreRefusedIfAWindowIsUnanalysedForNoKnownReason`, which failed without the fix.

## 538: a job had 64 series, and the manual said 39

**Found by** the tester of answers (a model), with `answers/job_has_too_many_series`.

**Cause.** The manual contradicted itself. The count was written before the four gauges for each of eight operators were added, and the same page lists those gauges.

**Fix.** The text now says 71. Removing the gauges would have broken the released dashboard and the released table of metrics, so the product is unchanged.
`Metrics.AJobHasAtMost71Series` makes a job that has every series, so the number cannot drift again. It did not fail before, as only the text was wrong.
