# Peers crashed on a slice that was too large for them

**Found by** the tester of the workers' lives: under a job of 7,000 workers, peers of 512 MB died of SIGSEGV with no fault, two of three at once in one run.

**Cause.** A question to a slice that is over the budget is answered without waiting for anything. Its end began the next round of the queue, inside the round that had
started it, and settled questions which that one still had in its list.

**Fix.** A round that is asked for during another follows it. It costs nothing.

**Test.** `TooLarge.QuestionsThatHaveQueuedForSuchASliceAreAllAnswered`, which died of SIGSEGV without it.
