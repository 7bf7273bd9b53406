# 1833 and 1405: a restart of the peers lost events that the jobs still had

**Found by** a model tester, with `second_restart_loses_the_backlog`. 1405 was a stated limit of 0.6.0.

**How it showed.** Every restart of all peers left two reports partial (1405). A second restart during an outage's backlog left 47 of them partial, and over two million events were refused (1833).

**Cause.** A span names the peers' boots, and a later boot took nothing for it. One span covers a whole outage.

**Fix.** A later boot [inherits the seat](../inherited-seats.md), and its enrolment fails every seal that is under way.

**Tests.** `RestartsOfAll.*`, `Restarts.*`, `simulate --restarts`, `tests/model/seats.pml`, and the fault scenario `two_holders_restart_at_once`, which now allows no partial report.

**Cost.** One more key in the ledger, and one more condition in each seal. See the design's entry for what it costs in availability.
