# 1843 and 1807: a cell that took no events drew new jobs, and paged nobody

**Found by** the tester of capacity (`new_jobs_go_to_a_cell_that_takes_no_events.py`, `cell_that_takes_no_events_pages_nobody.py`) and a review (`unscraped_cell_raises_no_alert.sh`).

**How it showed.** With one cell's disks full, a third of new jobs were unwatched and listed nowhere, and only a warning fired. Nothing fired for a cell that Prometheus could not scrape.

**Cause.** A cell offered room by its CPU alone, and counted as lost only if it did not follow its ledger. `HoldupAbsent` looks at all cells together.

**Fix.** A cell *serves* while its spans reach the present and a peer is ready. One that does not has no room, is not drawn, takes no name, and is shown as not ready. `HoldupCellLost` also fires for a cell with no ready peer, and while fewer cells are scraped than there are.

**Tests.** `SeveralCells.OneThatCanTakeNoEventsTakesNoJobs`, and a case in `rules_test.yml`.

**Cost.** A cell that is not serving is visited four times a second.
