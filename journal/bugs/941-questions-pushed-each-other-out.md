# 941: questions pushed each other's slices out for 30 s

**Found by** a developer (a model), when `too_much_is_refused_or_only_counted` failed on busy cores. A small peer's loop stalled twice for 30 s, and a neighbour's reports were 28 s late.

**Cause.** A question takes two steps: its slice is loaded, and then it is answered. Segments that are still in memory load without any wait, so the round went on to the next question, which pushed the first slice out to make room. Each round undid the last until the questions timed out. If all of them loaded without a wait, the loop never ran meanwhile.

**Wrong guess.** The busy cores and the memory limit were suspected. The stalls had the length of a question's time-out.

**Fix.** A round begins again whenever a step ends inside it, so the first question keeps its slice. It costs nothing that was measured.

**Test.** `OneSliceAtATime.QuestionsDoNotPushEachOthersSlicesOutForEver` got one answer of seven before. A first form used empty slices, which are read from the disk, and passed.
