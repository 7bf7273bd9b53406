# 308, 347 and 627: workers that were named for no cause

**Found by** the simulation (308 and 347), and by the tester of the core, a model (627).

**How they showed.** A shedding elastic job named each new worker under `missed`, though its process had been registered throughout. About one `--elastic` seed in 700 listed a worker needlessly, and two seeds failed on a branch that was lost.

**Cause of 627.** A statement has one `unacknowledged_from` for all its workers, and any shed or unsettled segment moves that back. The seal then named every worker that was new to it, as a statement has only each worker's latest life, and there might have been an earlier one.
`--elastic 310025271`, one of 308's seeds, failed in the same way with no shedding.

**Fix.** A life states the window in which its worker was first opened. A worker is not missed if that is the present window, or if its source's last watermark is in, since that named every worker that had run.

**Tests.** `Owing.AWorkerIsMissedOnlyIfItHadBegunBeforeTheReportThatHearsOfIt`, and the oracle, which now refuses `missed` for a worker that had not begun.

**What failed.** The field was made optional, so that a stored statement without it still gives `missed`. The library then left it out of first lives too, which the test caught.

**Cost.** One byte for each worker in a statement.

**347** had no single cause that could be traced, since its five seeds tell other stories now, and pass. The modes were searched afresh with [a stricter oracle](358-the-oracles-excuses.md), and [the needless listings that this found](309-422-424-whose-a-vouch-is.md) were fixed.
308's other seed passes too, which for the same reason shows little.
