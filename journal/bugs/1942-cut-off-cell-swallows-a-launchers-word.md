# 1942: a cell that was cut off swallowed a launcher's word

**Found by** the tester of the core, with `cut_off_cell_swallows_launchers_word.py`. The first cell in `HOLDUP_CLUSTER` was cut off from the others, and a process of another cell's job was stopped. Its workers stayed `silent` for good.

**Cause.** For a name that it had not heard of, a cell answered that the word was filed. That ended the telling at every address.

**Fix.** A cell that is not the job's defers the word, so the launcher goes on asking, there and at its other addresses. To place the name, as a hello does, would have tied a job that was never admitted to a cell that may be full.

**Test.** `SeveralCells.OneThatIsCutOffDoesNotTakeALaunchersWordForAnothersJob`.

**Cost.** In a cluster of several cells, the launcher of a job that no cell ever took waits out its time, and says that it could not tell the cluster.
