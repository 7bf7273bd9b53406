# 309, 422 and 424: whose a vouch is

**Found by** the tester of the clients, a model. 309 had been noted when coordinators were designed.

**How it showed.** When a coordinator reused a block or a part of one, the earlier process answered for the new one, and reports were `complete` without it.
Conversely, processes that had stopped cleanly were listed or accused after a block's reuse or a coordinator's restart.

**Cause.** The table kept one vouch for each first number, and any source with a worker in the block answered it. A new vouch erased the old one's dismissal, and the search for a worker's block assumed that blocks never overlap.

**Fix.** Each vouch has its own entry, and is matched with one job handle, which it remembers. `assembler/vouching.hpp` has the rules. A dismissal applies to the matched process.
An old dismissal also covered any process that later started in the block with no vouch yet, which then expired in its first silent window. It no longer does.

**Tests.** The new `Coordinated` stories in `tests/peer`. The six scripts and their controls pass.

**Cost.** A process that is dismissed and then vouched for again is listed until it opens a new job handle, since nothing tells it from one that is finishing its last task. No adapter was seen to do that.
Reusing a block no longer makes a minute of reports wait.

**What cannot be fixed.** A process does not know of its vouch. So a new coordinator's vouch for a block in which a process still runs may mean that process, or one that is unheard, and every statement is the same in both cases.
That was too pessimistic: [most such histories do differ](309-vouches-in-doubt.md).

**What failed.** With the first attempt, 27 of 500 `--elastic` seeds failed. Five were [the oracle's mistake about handovers](310-a-replaced-process-that-runs-on.md). Those of the others that were traced had these causes:

| seed | cause | remedy |
|---|---|---|
| 22 | A vouch that was known only in hindsight hid the fact that a lost process's block had been reused. | Only vouches up to the window's close count. |
| 98, 243 | A process that started just after its coordinator closed, or 4 ms before its dismissal, was given to a vouch that was made seconds later. | In those two cases the later vouch must precede the process's start. |
| 167 | A new coordinator vouched for a process that had just finished. | This is listed on purpose. `TheGoodbyeOfABlocksLastUserDoesNotAnswerForItsNext` shows why a goodbye before a new coordinator's vouch cannot answer it. Under a coordinator that ran throughout, such a vouch is now answered. |
| 1336 | A dismissal was kept for as long as its process ran on, so the process had the short grace for good. | After 60 s the dismissal only says whose the old vouch was. |
| 2430 | A run forgot its answered vouches when its coordinator was replaced, and listed one when the coordinator returned and stated it again. | Answered vouches are kept. |

Once the simulation also reused the blocks of healthy jobs, three seeds in 1,000 listed a process that had started just after its dismissal and finished before its block's next vouch. It now answers its own vouch.

The first attempt had widened the oracle's excuses to pass. They were [written afresh](358-the-oracles-excuses.md) instead.
