# 1191: data on the stack was taken for a call of `exit`

**Found by** a tester of the clients (a model), with `holdup_end_is_taken_for_an_exit`. Three of four healthy C jobs that open a worker for each task could not open it again within 1,200 tasks.
Reports then said `stopped`, advised a restart and paged. [The fix of 466](464-466-exit-hooks.md) caused it, so no release has it.

**Cause.** That fix looks on the stack for a word that points into `exit`, and puts the end off until the exit's status is known. A struct's padding kept the upper bytes of an old pointer into the C library,
and a 16-bit field supplied the rest. We had reasoned that such a word is there only during an exit, which holds for return addresses and not for data.

**Fix.** On a thread's own stack the word is now only a hint, and unwinding decides, as it did in 2a8abeb7. Nothing is unwound on a coroutine's stack, where that crashed.

**Test.** `ExitDetector.DataThatPointsIntoExitIsNoExit` failed before the fix, on the main thread and on another. The tests of exits from a signal's handler still see no use of the allocator.

**Cost.** An exit handler that lacks unwinding tables hides a failing status again, as in 2a8abeb7.

**What failed.** A tester of the fix (a model) crashed 12 of 24 such jobs on a coroutine's stack, with `end_on_coroutine_crashes_again`. I had taken any frame just below the thread's descriptor for the thread's own,
but `malloc` maps a large block just below the main thread's. The descriptor now counts only for other threads, and only if no guard page lies between. `ExitDetector.ACoroutinesStack*` crashed before that, and the script passes.

A second tester (a model) crashed it again, on a coroutine whose stack is an array within the thread's own. Unwinding now stops at the frame that holds the word. `ExitDetector.OneInALocalArray*` crashed before that, and the script passes.

**Rejected.** Demanding the exact return address, or a second word beside it, only makes the mistake rarer, and rests on how the C library is compiled. A time limit on the put-off end would end workers during a slow exit.

**Left.** On a coroutine's stack, or below the first 1 MiB of a thread's, such a word is still believed, and the tester's job on a coroutine still cannot open its worker again. `ExitDetector.DataDeepInAStackIsNoExit` is its expected failure.
By reading, a coroutine in such an array still crashes if its stack ends in a dummy address and the word lies in its outermost frame or beyond. In 2a8abeb7 it crashed with no such word.
