# A failure was counted without its frame

**Found by** CI on busy cores: `test_a_failure_shows_who_threw_what` met a line with `failures` and no `frame`.

**Cause,** by reading. The agent counted the failure, then described the exception, then told the frame. The first description loads classes, so the two could fall into different slices.

**Fix.** It describes the exception first, and tells both with one stamp. The race was not reproduced on purpose; the test above covers the new call.
