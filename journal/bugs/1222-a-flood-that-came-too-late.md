# 1222: The flood of one slice came too late on busy cores

**Found by** a fixer (a model), beside whose other runs `test_a_slice_past_the_limit_is_refused_before_it_is_acknowledged` failed once.

**Cause.** The test's set-up was wrong. Its program records 72 million events for a slice that lies 8 s ahead, which takes 5 s of a core.
With a third of a core it was just in time. With a fifth, the window closed on 25 or 41 million events, and rightly listed the workers as missing. The limit under test was never reached.

**Fix.** The slice lies 20 s ahead. The events and the assertions are unchanged. This is a wider margin and no certainty, as the time must be chosen before the recording begins.

**Test.** Each run had one core and four busy loops. Before the change, one of the two cases failed. After it, none of four did, though one showed the known excess with three holders.

**Cost.** Each of the two cases takes 12 s longer.
