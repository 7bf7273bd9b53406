# 1844, 1845, 2080 to 2083: open bugs of cells and default names

**Found by** testers (models) in 0.6.0, on real processes. Each repeated, and passed with its trigger left out. The causes were read, and no fix has been tried. Paths are under `src/`.

## 2080: a replaced peer joins the wrong cell

**Trigger** (`peer_joins_the_wrong_cell.py`, 3 of 3). A founder of cell 1 is drained, removed and emptied. Its machine replaces a dead peer of cell 2, and so becomes an etcd member there. Another peer of cell 1 then starts on an empty disk, with `--founders` that still name that machine. It joins cell 2 for good, and says that it is ready. Cell 1 has two members left, so whoever goes by `/readyz` and restarts the next peer stops it. It is a race, and did not show in ten replacements while the moved machine was no member.

**Cause.** A peer with no identity believes whichever founder answers with a quorum (`Gossip::hear`, `RoutingService::follow_at`), and never compares the ledger's cell with `--cell`.

**Proposed fix.** Refuse a ledger of another cell, and wait while founders disagree.

## 2081: another cell refuses the `give-up` that `status` advises

**Trigger** (`give_up_across_cells.py`, 2 of 2). Cell 2 loses two peers, and they are removed. With cell 1's addresses first, the order says "there is no peer".

**Cause.** Orders are routed by `CellEntry::peers`, which leaves out removed peers (`merged` in `cells/membership.cpp`, `pass_order_on` in `api/cell_routes.cpp`).

## 2082: a restarted process cannot find its cut-off cell

**Trigger** (`cut_off_cell_accuses_restarted_process.py`, 2 of 2). A job has the addresses of cells 1 and 2, and lives in cell 3, which is cut off from them but not from the job. A process that restarts has nothing acknowledged, and its healthy workers are `silent` while the cut lasts.

**Cause.** `Routing::place` and `Routing::redirection` name only the owner's `live` peers, which are none.

**Proposed fix.** Name the owner's last known peers when it does not answer.

## 2083: beside a cut-off cell, a few short jobs are never recorded

**Trigger** (`cut_off_cell_loses_short_jobs.py`, 2 of 2). Cell 1 of three is cut off. One or two of 60 jobs of a second give up with nothing delivered. The fix of 1837 lets a close wait for a job that is in line, and the script has not been run since.

**Cause.** The cut-off cell's answer has `waits`, so the library rests as if the cluster were full (`client/delivery/registrar.cpp`), and then often asks that cell again.

**Proposed fix.** Ask another cell at once after such an answer.

## 1845: `reports --follow` never sees a job of another cell

**Trigger.** It is started before the job, which then lands in another cell. Seven of eight followers printed nothing.

**Cause.** The cell is chosen once, as the request begins (`api/report_routes.cpp`).

**Proposed fix.** End the stream when its job comes to belong to another cell, as is done when its keepers change.

## 1844: default names

| how it shows | cause | proposed fix |
|---|---|---|
| Of 90 programs called `train`, 58 were refused while other cells had room. | A cell owns a name's whole stem (`cluster/cells.hpp`, `Namer::claim`). | Let that cell only hand out the forms, and place each as a job of its own. |
| Refused programs all get one name, and displace each other once there is room. | A refused job asks less often than the 1.5 s after which it counts as gone (`cluster/hearing.hpp`). | Check the claim again at admission. |
| After one overlap, launches that run alone become `etl~3`, `etl~4` and so on. | Once a second form exists, only the same `program` may reuse one (`peer/namer.cpp`). | Derive the name from the program alone, with no guess from who is heard. |
| Of two Flink SQL jobs that insert into a table called `sink`, one is never analysed. | The agent's `Names.java` lacks the default prefix `insert-into_`. | Add it. |
| Two Open MPI containers with one host name are one job. | The adapter's `lifecycle.cpp` hashes only the host's name and mpirun's id. | Add something unique to the launch. |
