# 1260, 1261: Exports through a peer that is cut off

**Found by** the tester of the operator's tools (a model), who cut one peer off from the other two and listed all three in `--cluster`. 2a8abeb7 has both bugs.

**How they showed.** `holdup export --refused` exited with 0 and 59 of 4,857 lines, or said that the job had no second launch (1260).
An export of a pin that only the other two peers had failed with "the reports have aged out" (1261).

**Cause.** Both are the mistake of [an earlier bug](a-cut-off-peer-says-aged-out.md): silence was taken for absence, and a client takes 404 and 410 as final.
The route for second launches ignored `Coverage::out_of_reach`. The search for pins left out the peers that did not answer, and did not count them.

**Fix.** All readers of coverage now go through `known_coverage`, which answers 503. If the export has begun, it breaks off, and the client starts again at another peer.
A peer also answers 503, in place of 404 or 410, if at least half the peers did not list their pins and those could have all the copies of one.
The half is there so that two peers that died long ago do not keep a large cluster from ever saying that events have aged out.

**Tests.** `Export.OfASecondLaunchSkipsWhatHasAgedOutButNotWhatIsOutOfReach` and `Export.OfWhatOnlyAPinMayHaveIsLeftToAnotherByAPeerThatIsCutOff` were seen failing. Both of the tester's scripts pass.

A tester of the fix (a model) found one more such path, with `cut_off_peer_exports_silence_for_a_pin`: of a crashed job, the peer exported the silent reports that it had, with no events. It now answers 503 there too.
`Export.OfACrashedJobIsItsPinOnceOnlyItsSilenceIsLeft` has that case, which failed first.

**Cost.** If a client reaches only peers that are cut off, an export of what really has aged out tries for 30 s before it fails.

**What is left.** By reading, `/pins` at such a peer lists only the pins that it can reach, and does not say so.
