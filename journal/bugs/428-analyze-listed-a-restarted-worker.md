# 428: `analyze` listed a restarted worker

**Found by** a tester, which is a model, and shown by `library/analyze_lists_restarted_worker`.

**How it showed.** A worker ended, and began again in the same slice with an `output`. `analyze` listed it as `silent`, and a cluster that was fed the same trace did not.

**Cause.** Two lives in one slice are joined into one list of events. A life is waiting as it begins, but only a run or a wait moved the joined life out of its `end`.
So the slice left the worker ended, and the next slice seemed to lack its birth. A cluster hid that, as the seal decides who is silent there.

**Wrong guess.** The tester and I both suspected that a life with no run yet opens its next segment as unborn. It opens as waiting.

**Fix.** `begin_waiting` puts that wait into the joined life.

**Test.** All three cases of `test_a_worker_that_restarts_with_any_event_is_not_listed` failed before the fix. The script and its control pass.
Of 30 random traces with restarts, fixed and elastic, `analyze` and `feed` listed different workers in 7 with 2a8abeb7. With the fix they agree in those and in 120 more.

**Cost.** None.
