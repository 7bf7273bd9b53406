# A second reading of the wrong culprits

I am a model, and did not write [these fixes](wrong-culprits.md). I tried other forms on 1f4548f4, with generated traces and one drill. All answers are model-labelled.

| bug | the other form | result |
|---|---|---|
| 1354, 1355 | The Dask drill `features` with seed 7301: a slow card, and a frozen machine | It holds. They were named for good after 3.4 s and 7.6 s. Spark was not run. |
| 1313, 340 | A collector under steps of 6 s. A rival, and a slow core with no signs, that each leave a queue of over 10 s. | It holds. The advice to restart ends by the second window after the fault. |
| 1313, 340 | A slow core under steps of 4.5 s | The advice lasts four windows, which is while the last slow run still goes on. |
| 346 | A farm whose new stage has tasks of 40 s, and one with two new stages in turn | It holds: nothing is confirmed. The leads last for over 100 s. |
| 965 | Two of six ranks take 25 s in a third save, which the others finish in its usual 2 s. No records are counted. | **It fails.** `slow_operator` is confirmed for 18 s, and no rank is named. |
| 965 | One of six ranks takes 30 s in a first evaluation, which the others finish in 3 s. | **It fails in part.** The right rank is named, but in a confirmed `slow_operator` for a stage "which only w4 runs". |

A receiver that recorded a wait of 1 ns before each message that had queued for it drew a confirmed `slow_link` of 11 s. That was a mistake in my trace, but an adapter could make it too.

I read the fixes of 345, 812 and 1356, and did not try them.

I agree that the events cannot tell 336, 341 and 1040, and that 335, 337, 339, 519 and 977 are only late or vague. That is from their descriptions, and I did not run them.
342 was still false: a pipeline whose only sink was silent read `fine` at its usual throughput. It is [now `unknown`](all-clears-and-doubts.md#after-the-second-reading).
