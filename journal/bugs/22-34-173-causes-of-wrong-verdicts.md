# 22, 32, 34, 69, 173: causes of wrong verdicts

**Found by** reading the worst misses of 5,500 random jobs and two rounds of the suite, and by the testers of the clients and of the connectors.
The gains are in windows of those jobs, which were tuned on. [Accuracy](../../bench/accuracy/README.md) has figures from unseen seeds.

| how it showed | cause | fix | gain | test |
|---|---|---|---|---|
| `none` while a stage was twice as slow, in long steps. | Longer steps were taken for a young job's, and its past was wiped. | Not while something is suspected of lengthening them. | 38 false `none` | `accuracy_fault_that_lengthens_*` |
| A healthy job whose step has several long runs had a slow stage for good. | Its usual rate came from part of a step. | A rate needs two thirds of its horizon. | 54 false findings | `accuracy_step_of_several_*` |
| Input at 3% flickered between `starved` and `none`. | Timers kept the workers over 12% busy. | Either the work or the flow must collapse, and the other halve. | with the next two, about 50 false `none` | `accuracy_input_that_trickles` |
| `none` every other window of a quiet source. | Its worker's other stages still sent, which passed for a batch of input. | Outputs must come too. | | `accuracy_quiet_source_*` |
| A pause made the step 4 s. | The pause let seldom-woken workers count again. | Those that do next to nothing count only up to twice the path's step. | | `accuracy_pauses_beside_*` |
| A host that was 1.2 times slower cost "97%". | In long steps its workers' losses were added up, though they ran side by side. | The sum is bounded by the worst one's slowness. | 9 wrong machines | `accuracy_mild_host_*` |
| A mildly slow machine, or a skew, was accused after another's fault. | It was credited with the backlog's latency. | No such accusation begins while the job catches up. | 18 wrong machines | `accuracy_slow_core_while_*` |
| A slow network stayed one link. | Links timed at the onset had learnt some of the fault, and no longer seemed alike. | A link that is as slow, and twice its usual, shares the fault. | 21 wrong windows of the suite | none of its own |
| A fading accusation moved to a trifling operator. | The latest window always described it. | Not with under half of the allowance. | about 10 of the suite | none of its own |
| 34: a slow stage read `fine` after a change of engine. | The past is another engine's. | The stage is held to the cost in the last verdict's evidence, from 1.5 times on. | | `Kinds.ASlowStageIsNotForgotten*` |
| 173: `none` between one rank's saves. | Each return was released at once. | The gap before a return is bridged from then on, unless the stop is habitual. | its trace 13 of 15, from 9; costs about 18 stale windows | none of its own |
| Workers opened for each task were `restarting`, and paged. | Most workers beginning again counted, however they had ended. | It takes a failure, a silence or a halt. | | `Kinds.WorkersThatAreOpenedForEachTask*` |
| With one finished worker, a loss of telemetry advised a restart. | Any ended worker showed that an engine had ended the rest. | It must have ended since the silence began. | | `Kinds.AWorkerThatFinishedEarlier*` |
| A blocked worker was told to get more cores. | Only its like's waits for a core were looked at. | It must wait half as long itself. | | `Causes.AWorkerThatIsHardlyOnACore*` |
| A program of phases whose batches grew had a stage "new to the job", and paged. | The phase that had just ended still counted as measured. | Only the new one does, and a stage that had a turn is not new. | | `test_batches_may_grow_*` |
| Once a worker had finished, a stall never ended in a job without messages. | It seemed to have been ended while stopped. | Runs that finish are a recovery. | | `test_a_stall_ends_*` |
| A job that finished during a cut had "lost its process". | Its repeated end counted as a new life. | A new life must work, or stay. | | `Kinds.AnEndThatIsToldAgain*` |
| A cut behind the sources was blamed on the input. | They sent nothing. | A source that reads half of its usual is not quiet. The verdict is `unexplained`. | | `test_a_source_that_reads_*` |
| A second outage was `fine`. | Any stop that recurred was a habit. | Not an unexplained one of over 8 s. Two long lacks of input still are. | | `test_a_second_outage_*` |

## Tried and dropped

- Taking the time between outputs for the step mended the same false findings, but held accusations for 47 more windows.
- Three times the noise for a worker whose stage is accused gained 3 windows of a rotating straggler.
- Calling any collapse of the flow `starved` gave 35 false windows in programs of phases.

## 69

Two widenings are undone: a frozen member must be `silent_worker` in the suite, and the lesser of two faults is again only a near answer.
These stand: `unexplained` during a fault is a miss and no accusation; the release counts from the job's recovery; the simulator freezes only workers that would be missed; and the three answers of the real incidents.

## What the traces cannot give

- **173.** Its two wrong windows lie between the first save and the second. Nothing in them says that there will be another.
- **169.** All six instances of the join are fully busy before the onset and in most windows after it, and the hot key's records are cheap. Seven seconds after the onset the job is at its usual rate. It stays at 0 of 21.
- **164.** The card costs 12%, one point over the allowance, and is named one window late.
