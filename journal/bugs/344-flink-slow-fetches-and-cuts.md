# 344: a mildly slow fetch with no timestamps gets an all-clear

It comes from the project's own records, and was left open at first. [A later fix](783-343-348-all-clears-without-evidence.md) lowered the bound for steady input.

A source that tells no backlog, and whose records have no timestamps, records the same events whether it fetches a quarter more slowly or has a quarter less to read. The judge says `unknown` from a fall of a third on.
A lower bound would make ordinary changes of load `unknown`, so it was left. `NoBacklog.AFetchThatLosesAQuarterOfTheInputIsNotFine` showed the bug.

The other two parts were not tried: a cut between TaskManagers in an SQL job, and a stop under high availability.
