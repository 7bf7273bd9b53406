# 1223: A test forbade a true note about an heir

**Found by** a fixer (a model), who ran tests that had [failed by chance](tests-that-failed-by-chance.md) on crowded cores. `test_a_process_that_takes_over_is_not_blamed_for_the_gap` failed in one of four cases.

**Cause.** The test was wrong. It allowed no mention of the heir in the verdict of a window with missing workers. The verdict rightly charged the gap to the old process, and had an unconfirmed note that the heir's step had stopped for 76 ms.
The stored events show that step, which should have slept for 10 ms.

**Fix.** A note may name the heir only if it is unconfirmed, and that worker's own events since the launch show a step of over 20 ms. Any other mention fails as before.
A second reader (a model) saw that a note which charged the heir with the whole gap would then pass too. So no time in the note may exceed that step, beyond rounding.

**Test.** On the events of the failed run, the check finds the stall in workers 0 and 1, and none in the other two. Then 32 of 32 cases passed, eight at once on three cores. Whether any had such a note was not recorded.

**Cost.** None.
