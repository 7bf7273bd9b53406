# 1549, 1550, 1692: not in this code

Work that did not land fixed three ways in which `--report-bytes` evicted history too early. All three are about reports that waited to be packed (1549), to be archived (1550), or either just after a restart (1692).

This code has no packs, no archive and no overdraft of the budget. A report here is evicted only as the manual says, so there is nothing to port.
