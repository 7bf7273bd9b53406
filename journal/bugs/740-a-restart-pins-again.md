# 740: A restart pinned again what the quota had evicted

**Found by** a developer (a model), rerunning `upkeep/restart_evicts_old_pins` on crowded cores. Two runs of four lost one old pin, one of them with no other change to the product.

**Cause.** A restarted peer guessed that an onset had been evicted if its job had a later pin. With many jobs, a job's last incident is evicted too. It was then pinned again, and displaced an older pin whose events had gone.

**Fix.** A peer keeps an empty file for each of the last 4,096 pins that it has deleted, and lists them with its shelf. No peer pins such an onset again. The guess remains for pins that an earlier release deleted.

**Test.** `AgedOut.ARestartDoesNotPinAgainWhatTheQuotaHasEvicted`, which fails without the rule.
