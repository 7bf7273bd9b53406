# 922, 923: A give-up and a full disk cut the history

**Found by** the simulation, in [one seed each](920-fresh-seeds-of-upkeep.md).

**922.** After a restore, the manual has the operator give up peers that are running. In a fleet, all groups then moved away from such a peer, and it deleted its reports. Six seconds later it counted again, and fetched them back.
Meanwhile the other keepers had retired their oldest to make room, so those were gone. The restore itself had lost nothing.

No group now moves while a peer that was given up in the last 30 s answers. No peer deletes a moved group's reports while any given-up peer answers, or for 10 s afterwards. Stand-ins for another peer can so be half a minute later.
`FleetHistory.APeerThatIsGivenUpWhileItRunsDeletesNoReport` failed before the fix, and the seed is now a test.

The check after a restore was wrong too. It excused what the ledger's record says that a peer has retired, but that holds only the last retirement. It now gathers all of them since the restore.

**923.** A peer whose disk had filled shed its oldest events. When it had room again, it took copies of them only if it was under half full, and what it had shed but not deleted counted towards that.
If a second disk then filled, only one peer could keep those windows, so the floor rose past them.

The limit is now 70%, which is where a peer begins to be short of room. `Upkeep.SoDoesOneThatIsStillOverHalfFull` failed before the fix.
The first seed no longer tells its story. Runs whose only fault was a filling disk gave the same violation in one seed of about 250, and this cause comes from that one.
