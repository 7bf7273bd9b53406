# 2114: a job that was killed between tasks only warned, and an unnamed Spark query was forgotten

**Found by** a tester (a model), with `endings.py only=between` and `spark_dead_query_*.py` in [second-look.tar.gz](../unlanded/second-look.tar.gz).

## Between tasks

**Cause.** Silence after all workers had ended was `excused`, like a refusal, and objectives do not page for that.

**Fix.** It is `vanished`, like any silence with no word. It stays `excused` if the process is refused, or while another is heard.

Two more forms turned up in reading the rule, and neither needed objectives:

- Under `holdup run`, a kill between two tasks had no running life to fail, so the job read as finished. The life that ended last now fails.
- If two hosts were lost a second apart between tasks, the first was excused as the second was heard, and that answer stood. A source that falls silent now reopens it.

**Tests.** `Ending.ProcessesThatLeaveWithoutAGoodbye*`, `AKillBetweenTwoTasks*`, `HostsThatAreLostInTurn*` and `AJobThatIsRefusedBetweenTwoTasks*`.

**Cost.** A job with objectives and no launcher that ends its workers and leaves by `_exit(0)` pages, as in 0.6.0. It leaves the same trace as the kill.

## Unnamed queries

**Cause.** Two missing names counted as one name, so any later query took a dead one's place.

| option | result |
|---|---|
| Match only by id | A query with no checkpoint of its own gets a new id at each start, so a restart would page for good. |
| Match by plan | The tester's three queries have one plan, and differ only in their checkpoints. |
| The name, else the id if the user chose the checkpoint, else the sink and the plan | Chosen. No event has the checkpoint or the plan, so `StreamIdentity` asks the default session for the query. |

**Test.** `test_another_query_with_no_name_does_not_take_a_failed_ones_place`, with a plan that differs on Spark 3.5 and a checkpoint that differs on 4.1.

**Cost.** An unnamed query that is started again with another checkpoint of its own goes on paging. So does one with no checkpoint that runs in another session than the default, or that ended before the listener saw its start. Two unnamed queries with no checkpoint, whose plans differ only in numbers, still count as one.
