# 302: A window could not be exported after an upgrade with full stores

**Found by** CI, where `test_full_stores_of_the_last_release_open_with_their_holes_and_get_second_copies` failed twice by chance. It looked like a loss, perhaps by 401's cause.

**Cause.** It is not a loss in the upgrade. The test's steps were run 30 times, five at once on four busy cores, with a second survey under 5d27c27 before the upgrade.
In four runs the second survey lacked the oldest one or two windows of the first. So 5d27c27 itself goes on evicting after it has said Healthy, while the test takes its reference.
One of those runs failed as CI had, and lacked just the window that the second survey lacked. In the other three the floor rose past it anyway.
No run lacked a window above the floor that the second survey had.

**Fix.** The test repeats its survey of the old release until two agree. Its assertions are unchanged.
