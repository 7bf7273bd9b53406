# 1067: more than a slice's limit was acknowledged

**Found by** a run of the whole suite. `test_a_slice_past_the_limit_is_refused_before_it_is_acknowledged` had 70 million events acknowledged, where the limit is 67,108,864. It passes in most runs.

**Cause,** by reading and from the sizes of the holders' logs. Each holder counts only what it took, and any two acknowledge a segment. When the spare holder takes a few segments in another's place, both have room for a few more.

**It was left open in 0.5.0.** Making one holder's refusal final would let a single small peer refuse what the two others can take. A count in the library would hold for one process only.

**The test** has the same load and assertions as before. With three holders, an excess is now an expected failure, after the report has been checked for every acknowledged event.
A new case kills one holder first. The same two must then acknowledge everything, and the limit is demanded exactly.

A second reader (a model) agreed on the cause, and found the case of three holders weaker than before: any excess is now excused, even if nothing is refused. The ceiling is one and a half times the limit, which this load cannot reach.
The test now also demands that each holder keeps within the limit, and the manual says that the limit is each holder's.

## Closing it

Any two of three holders acknowledge, and they share no count. If each takes C, between C and 1.5 C are acknowledged, depending on which pairs the segments go to. No single number can be both what is always taken and the most that is.

| option | outcome |
|---|---|
| Each holder takes two thirds of 67,108,864 | That number is then never passed. But a slice of 45 to 67 million events, which 0.5.0 promised to take, is refused whenever the same two holders get all of it, as they usually do. Rejected. |
| The holders share a count | A round trip between holders before each acknowledgement, to enforce a limit that protects only memory. Rejected. |
| **State both numbers, and size everything downstream by the larger** | Chosen. 67,108,864 are always taken, and holders ÷ quorum times that are the ceiling: 100,663,296, or 111,848,106 with five holders. |

Looking for what was sized by the wrong number found two things, both for `--tolerate 2`. A holder took two thirds of the memory for slices, where five holders with quorums of three need three fifths. And `replay` refused a slice of over three holders' limits, though five can seal one.

**Tests.** `SliceLimit.NoMoreThanTheCeilingIsAcknowledgedAndAllOfThatIsReported` sends each segment to the next pair, so it reaches the ceiling every time, which the flood on real processes did only by chance. It passes on 0.5.0 too, as that behaviour has not changed.
`WhatFiveHoldersAcknowledgeFitsInTheMemoryOfOne` checks the bound with five holders. It was never seen to fail with two thirds, at four sizes from 64 to 900 MiB. The estimate has a fixed part of about 64 MiB, which the union counts only once, and the test's events take few bytes. So the three fifths rest on arithmetic alone.

**Replaced.** `test_a_slice_past_the_limit_is_refused_before_it_is_acknowledged[3]` excused any excess as an expected failure. It now demands at least 67 million and at most the ceiling, beside the same checks of the report and of each holder.
