# A peer that was cut off said that events had aged out

**Found by** the tester of the core, who cut one peer off from the other two and began an export 1.2 s later.

**How it showed.** `holdup export` exited with 2, saying that the events "have aged out, or are out of reach". The other two peers had them all, and were listed in `--cluster`.

**Cause.** The peer still counted as current when the request came. Its search then heard from nobody else, and it answered 410, which a client takes as final.

**Two fixes failed.** The first checked again, after the search, that the peer was current. The second checked that it still had a live neighbour. Each passed its unit test and failed the tester's script.
Our explanation is that the search ends when the connections break, and the status that the routes read is a copy from just before.

**Fix.** The search itself says whether any other peer answered. If none did and events are lacking, the answer is 503, and the client asks another peer.

**Test.** `Export.ThroughAPeerThatIsCutOffIsLeftToAnother`, seen failing. The script passes.

**Cost.** None. A peer that reaches one other, but not the holders, can still answer 410; that takes two failures.
