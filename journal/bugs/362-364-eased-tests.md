# 362 and 364: tests that had been eased

**Found by** a reading of 2a8abeb7's records.

| test | how it was eased | now |
|---|---|---|
| `upgraded_*`, `kept_through_upgrading_*` | They went with rolling upgrades. Their replacement has 40,000 events a second, not 3.6 million. | `upgrade_faults.py` has five scenarios at the old load, from 2a8abeb7. CI does not play them. |
| `Recovery.WorkThatWasMissedLongAgoDoesNotHideAHotKey` | Its first fault lasted 13 s, not 14. | It lasts 14 s. The judge failed that until [a later fix](963-965-changes-in-random-jobs.md). The case of 13 s is a test of its own. |
| PyTorch's restart | It had one rank, since Gloo could read a dead rank's address from torchrun's store. | It has two, and rank 1 is killed. With the `c10d` rendezvous and `TORCH_DISABLE_SHARE_RDZV_TCP_STORE`, each attempt has a new store. |
| `scripts/simulate-mutants` | Patterns went stale unnoticed, as CI does not run it. Seventeen of 159 had again. | They are mended, and `test_mutants.py` demands that each matches exactly once. |

The `Passing`, `NarrowAnswers` and `Lookalikes` expectations, and the time for the largest slice, were not looked at here.

## The upgrades

Each scenario passed once, on three shared cores. No acknowledged event was lost, and every report replayed with its own release. They used an optimised 2a8abeb7 that was already built, so `scripts/build-previous 2a8abeb7 Release` has not itself been run to its end.

They cannot demand all that the old ones did. A rolling upgrade kept every report complete, and today's refuses the old library. So the windows from 3 s before the peers stop until 2 s after the relaunch may be partial or late, which was 7 s for a plain upgrade.
The old launch is then listed as `replaced` until it expires. No scenario rolls back, as the formats no longer allow that.

`kept_through_upgrading` at first compared an export by the old program with one by the new, which has one more field. Both are now by the new program, as in the old scenario.
