# 1334: etcd was read in quadratic time

**Cause.** etcd visits every key of a range to count them, whatever the limit. A scan asked for 64 keys at a time, each time up to the end of all keys.

**Fix.** While over 4,096 keys are left, the scan first asks for that many bare keys, and then reads pages of 64 only up to the last of those. Small ledgers are read as before.

Larger pages of values were rejected, as one value can take 9 MiB. The pages of bare keys are still quadratic, with a 64th of the factor.

These are etcd's CPU seconds for the same requests through the JSON gateway of 3.4.23, with 16 keys a job, in one run on a busy machine:

| jobs | before | in sections |
|---|---|---|
| 500 | 0.5 | 0.6 |
| 2,000 | 3.1 | 2.3 |
| 6,000 | not run again; the review measured 55 | 8.2 |
| 15,000 | not run again; the review stopped it after five minutes | 22.5 |

A real member's restart at that size has not been timed.

**Tests.** `LargeEtcd.IsReadWithoutVisitingAllItsKeysForEachPage` counts the keys that a model of etcd visits. `RealEtcd.AScanOfSeveralSectionsIsWhole` reads 10,000 from a real one.
