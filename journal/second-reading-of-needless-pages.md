# A second reading of the needless pages

I did not write [those fixes](needless-pages.md). I read them, and scripted 19 other forms of their causes. All answers are model-labelled, and the build was 887fca97 with a few later changes.

| cause | other forms | result |
|---|---|---|
| A fast start | A fall over 20 s and over 55 s; a told backlog that shrinks | None counts toward a page. |
| | Costs that swing fourfold among the workers | Short leads on workers, and 14 harmed windows of 130. No page. |
| 1027 | Eight and 64 runs in a step; one more every 30 s | No page. With 64, the stage is confirmed for 18 s with `may_be_routine`. |
| 1311 | Input at a half, a fifth and a sixtieth of the capacity, behind 20 s and 200 s | Five of six are clean. At a sixtieth behind 200 s, **one window has a confirmed `starved`,** as the backlog ends. It does not page. |
| 1185 | Saves whose gaps and lengths vary; 70 s every 200 s on rank 5; two ranks; 400 ms every 2 s | At most one harmed window each, and no advice to restart. |
| 331, 332, the evaluation under FSDP | | Only read. |

**I agree that the events cannot tell** a fast start from an early fault, or accumulated gradients from repeated work, and with moving 224, 334 and the two traces' leads to the late or vague answers. But the excuse is wider than its reason in two ways.

- **It has no limit in size.** A stream whose records cost 30 times as much from its twelfth second never pages, and its health is `fine` from the 32nd, at 3% of its first throughput. The drill that the rule is for fell to 30%.
- **It renews itself.** A stream that halved at 8 s, and lost another 43% at 35 s, was excused both times, though the second is past its first 20 s. A steady decline was excused three times, down to 21%.

Where the events cannot tell, `fine` also says more than is known. The verdict's text is right.
