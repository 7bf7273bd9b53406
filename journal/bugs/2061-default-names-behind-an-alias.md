# 2061: with cells, a job with a default name was never recorded behind an alias

**Found by** the tester of the core (`default_name_behind_an_alias_is_never_recorded.py`).

**Cause.** Under a name that is not its own, a peer answered only `Hello` and `Locate`. With cells, a `Locate` with no job names no peers, so `ClaimName` never reached a true address.

**Fix.** Any peer answers `ClaimName`. I did not redirect a nameless `Locate`, as that would tie the job to one cell, which may be cut off.

**Test.** `Network.UnderAnotherNameAPeerOnlyLeadsASourceToTheCluster`. **Cost.** None.
