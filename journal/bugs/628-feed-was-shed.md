# 628: `feed` dropped events when its job shed

**Found by** a tester (`feed_is_shed`). Over a link that carries 70% of a trace's rate, `feed` dropped about 5 of 13 million events, though the manual says that it waits.

**Cause.** Every courier shed its backlog when the span said so.

**Fix.** `feed`'s courier insists: it sends the shed slices too. In the script all 13 million events are acknowledged.

**What no fix can do.** A trace is played in real time, and a window waits only for its grace. A long trace that is too heavy for its link must therefore lose events. Sending everything would then have most of it refused, and leave its workers `silent`. So after the first refusal, `feed` sheds like any source.

**Test.** `Backlog.OfASourceThatInsistsIsShedOnlyOnceWaitingHasFailed`. It calls the new function, so it was not run without the fix. Only the script shows that `feed` makes that call.

**Cost.** The reports are still shed, 18 of them in the script, and were about 9 s late. Until its first refusal, a feed gives an overloaded cluster relief from analysis, but none from traffic or writes.
