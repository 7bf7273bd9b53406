# 3, 110, 114 and 115: pins that were lost, and exports that did not replay

**Found by** the tester of the operator's tools; 3 was known from a measurement.
The first fixes were made in a sitting whose notes were lost. This is written from its commits, so its wrong guesses are not known.

**110.** A file's name counted as a copy, so a drain spread a damaged pin and let the sound one go. Now the source drops a pin that fails its checksums, and the copier refuses it and tries another source.
A new tester of the core got round that with a file that gives EIO, which was never dropped. Dropping it on any error was the first fix, and the next tester lost a pin by it: one keeper's disk was gone, and the other's reads failed for a moment.
Such a pin is now only set aside. It counts as no copy, is read again for a hundredth of the time at most, and its file goes only for a sound copy or for the quota (`TheLastCopyOfAPinOutlastsAFaultThatPasses`).
Reading it ever more rarely came first, and the tester's script then got Healthy and a failed export 12 s before the pin was back. If no other peer has it, the cluster is now also Degraded for a minute.
It was also set aside in memory only, and the next tester found it counted again after a restart. Its file is now renamed.
The first saw by reading that a peer which evicts a pin told nobody for up to 60 s. Counting the copies at once was tried, and undone: a peer evicts just as the other keeper is writing the same new pin, so a third peer copied it,
and `test_the_latest_pins_outlive_every_disk` failed in CI. [Pins at their quota](pins-at-their-quota.md) has the fix.
The same tester flipped a bit of a pin's version, and it was copied unchecked as one of a later release. A file whose first record is sound in this version is now damaged if it names another.

**114.** Keepers were chosen without regard to quotas. Peers with none are now passed over, and the next two step in if no pin turns up in 40 s. An onset whose events are out of reach is tried
again for an hour, and a pin keeps to one engine, since no release replays two.

**3.** Pins were written at the lowest priority, so on busy cores their events aged out first. They now keep to their pace of 100 MiB a second at the usual priority. `Pinner.WritesAtThePriorityOfTheRestOfThePeer` fails with the old priority. The measurement was not repeated.

**115.** A bundle took its horizon from its first window, and one that was given up has none. It now has what the later ones look back at.

**A lead.** An emptied peer twice stayed not ready for 60 s, which is how often peers list each other's pins. A peer that knows of a missing copy now says so after 10 s, and the others then list every 5 s.
The stall was never reproduced, so this cause is a guess.

**Tests.** In `pins_test.cpp`: `ADamagedPinIs...`, `APinThatCannotBeRead...`, `PeersWithNoQuota...`, `StepsInFor...`, `TriesAgainAfterAnOutage` and `KeepsToTheEngine...`; and `Export.FromAWindowThatWasGivenUp...`. The scripts pass.

**Cost.** A pin competes with analysis for a core.
