# Saying why a Flink subtask is held up

The agent knew three states: running, back-pressured and idle. One slow fetcher of four, under watermark alignment, cut a job's
throughput to a quarter while every source looked idle, so every report said `none`. A chain was one operator, and nothing showed a
collector, a quiet partition or a checkpoint that never ended. Hook points came from the source of 1.20.1, 2.0.0 and 2.2.0.

`bench/flink/record.py` gave these, from 12 healthy seconds and 17 with the fault, on three busy cores. Waits are in seconds a
second, summed over the subtasks.

| fault | sources' records a second, from 2,000 | what the events show | while healthy |
|---|---|---|---|
| one slow fetcher | 1,699 | 0.99 waiting for `orders` | 0 |
| the same, with alignment | 821 | 1.1 for `orders`, and 2.8 for alignment | 0 |
| all fetchers slow | 796 | 4.0 for `orders` | 0 |
| no input | 0 | no outside wait | 0 |
| slow asynchronous calls | 1,990 | 3.9 for `stock` | 0 |
| a poison record | 1,999 | 169 samples in one frame, and 3.7 waiting for barriers | 0.04 for barriers |
| slow blocking look-ups | 1,993 | 634 samples in `look up` | 109 |
| a full heap | 1,848 | paused 90% of the time | 0.1% |
| an exception at the first record | 344 | 14 new generations in 20 s, and 15 failures with their frame | none |

In the full heap the sources also waited 1.9 for `orders`, since their fetchers were paused too. So a pause must be weighed before an
outside wait.

## A slow fetch, or no input

A fetcher sits in `fetch()` either way, so timing that call tells nothing, and it is not hooked. The connector's `pendingRecords` tells
them apart: idle with records pending is a wait for the system. It costs a blind spot where there is no gauge, which was preferred to
calling every quiet topic a slow dependency.

## What has no wait of its own

A watermark that is held back and an upload that does not end go on while the subtask works.

| option | verdict |
|---|---|
| Record a subtask's idle time as a wait on the channel with the lowest watermark | Not built. A healthy join with a slow-moving side would always seem blocked. |
| Add a worker on the JobManager for checkpoints, and one for watermarks | Not built. Workers would no longer be Flink's subtasks, and a JobManager that cannot reach the cluster would make every report late. |
| Signs: `watermark_ms`, `upload_ns` and `failures` | Chosen. They change no path, and older readers pass over them. |

Barrier alignment is a true wait, and is recorded from its start. Waiting until it is overdue would miss a subtask that never wakes again.

For watermark alignment the JobManager keeps only the lowest watermark, not whose it is. The report and the answer each get one more
field. Both classes have a fixed `serialVersionUID`, as the deployment descriptor has.

## Stacks

`Thread.getStackTrace` stops every thread in Java 17, and one long counted loop would then hold all subtasks. JVMTI's `GetStackTrace`
stops only its target from Java 16 on, and gives classes instead of names, so a lambda can be matched to its operator. The frames of
Flink's chaining outputs cut a stack into operators, which also tells apart two with the same class. Naming runs after the sampled
operator was not built: runs would stop being comparable, and records are counted for the chain.

**Wrong guess:** that a hashing loop would show as its own frame. Under the parallel collector it has no safepoint, and of 1,735
samples that it drew, 1,531 were in Flink's method around the function and none in the loop. The operator was right, so the test asks
for that.

JVMTI also gives a pause's start and end as they happen. The management beans give only totals afterwards, from a thread that is itself paused.

**Failure:** the first version read the chain from the task's configuration, which Flink clears after start-up. The hook swallowed
the exception, and every subtask seemed to restore for ever. It reads each operator's own configuration now, and a failure there is
logged and ends the recording.

## Versions

Compiled against 1.20.1, 2.1.0 and 2.2.0, the agent's 56 classes were identical, so one jar links on all three. The one call that differs
is made by reflection. The end-to-end tests passed on all three, and on 1.20.1 with Java 11. No build of 2.0 was at hand; against 2.1.0,
its hooked classes lose no member that the agent uses. Flink 1.20 may run on Java 8, where an agent of newer classes stops the JVM from
starting, so the entry point alone is compiled for Java 8 and says that the agent is off.

## Cost

Seven rounds of `bench/flink/overhead.py typical` on two cores, at a load average of 55, gave 270 to 389 thousand records a second without
the agent and 272 to 401 with it: a loss of -3.4% ± 5.7, and of 7.7% ± 3.1 with the analyzer down. That cannot show 2% either way.
So the agent's threads were read from `schedstat`, over 20 s of each job flat out, as a share of the two TaskManagers' 2.3 cores:

| job | stacks | counts | backlog | shipper |
|---|---|---|---|---|
| `typical` | 0.41% | 0.12% | 0.04% | 0.68% |
| `trivial` | 0.32% | 0.10% | 0.03% | 0.67% |

That leaves out the hooks, and the time that a subtask stands while its stack is read. For each of the six subtasks, the three samplers
come to 0.2% of a core. In the paced job, where most subtasks are idle and so are not read, it was under 0.01%.
