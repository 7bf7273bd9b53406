# A give-up that fell short of the present

**Found by** seed 57030686 of the simulation, in the last check.

**How it showed.** Two peers were lost and the rest paused. One was given up just as they resumed, and reports stopped again five windows later.

**Cause.** The order covered five windows past the last span. After an outage that span is behind, and the one that was being planned had eight windows and still seated that peer.

**Fix.** The five windows count from the present, if that is later. Outside an outage it never is.

**Test.** `sim_give_up_as_an_outage_ends` plays that seed, and was seen failing. It has not been shown on real processes, and no tester has tried the fix.

**Cost.** None.
