# 2062: one slow, unready or cut-off peer spoke for its cell

**Found by** the tester of the core (`one_slow_peer_stops_new_jobs.py`, `unready_peer_speaks_for_its_cell.py`, `cut_off_cell_answers_for_the_others.py`).

**Cause.** A cell's contact changed only when a visit failed, and a slow one passed every visit and failed every claim to a name. Readers were relayed to a cell's first live peer, ready or not. Commands stopped at the first ready peer, though its cell was cut off from the job's.

**Fix.** A claim or a placement that times out moves the contact on. A cell lists its ready peers first. A command goes on to other addresses while an answer lacks the job's cell.

**Test.** `SeveralCells.OneSlowPeerStopsNoOtherCellsNewJobs`. The commands have only their script. The unready peer's fix is not shown: its script no longer made the peer unready.

**Cost.** A command about a job of a lost cell tries all its addresses first.
