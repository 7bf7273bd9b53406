# 4: a slow export is overtaken (open)

**Found by** a load test, and known since. Not fixed.

A store has a fixed size, the job never waits, and acknowledged events must be kept until they are reported. If those and the unread rest of an export do not fit together, one must go.
Holds already evict the export's events last; `journal/exports.md` has what else was weighed. Spooling the bundle on the peer only moves the limit to another budget, and the
spool that `export` has does nothing for a slow link. So no fix is possible for every reader. Nothing new was built. The export fails, or says what it lacks.

**Test.** `test_an_export_outlasts_a_slow_link`, expected to fail. Its first form stalled the command's output, and passed because of that spool.
