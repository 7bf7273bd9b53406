# A deadlock is taken for a rest (785)

**Found** by a developer, a model, in seed 97400129 of `accuracy --mixed --elastic --tell 50`. The first fix of 781 took its false all-clears from 10, as in 2a8abeb7, to 15.

**Cause.** The stream's one source takes credits and told a backlog of 0, so it looked like a dispatcher with nothing to give out. A long rest ended every finding.

**Fix.** A job with a deadlock is not at rest, and a pause ends no finding that is the root of overdue waits. That costs nothing known.

**Test:** `accuracy_785_a_deadlock_is_no_rest`, which is that seed.
