# 511: a healthy job paged when its adapter stopped seeing the work

**Found by** a reader of the engines' source and a tester of the connectors, both models. Each test was seen to fail first, unless it says otherwise.

## PyTorch

A job whose optimizer step became compiled had no more outputs (`engines/torch_compiled_step_pages`). The compiler traces the optimizer's hooks away.

A step that runs no hook still changes the weights in place, which raises their version counters. Once anything has been compiled, the adapter reads a few of those at the start of
each phase. A backward pass stands for a forward pass that was not seen, and also shows the device. So such an output is recorded at the next phase, and not at the step's end.
`test_a_compiled_step_is_an_output_like_any_other` had 4 outputs for 12 steps.

The replay of a CUDA graph now repeats the steps that its capture saw, and the clock follows the stream of the backward pass or the replay.

## Spark

After Spark had dropped listener events, an idle application was `stopped` (`engines/spark_dropped_events_page`), as a start never got its end.

The plugin now reads its queue's count of dropped events. After a gap it records the loss, and forgets what is under way until the queue has drained. `statusTracker` was rejected, since it is
fed by a queue that drops events too. The cost is that an action which spans the gap has no backlog. The test is `test_an_application_rests_though_its_listener_missed_events`.

## Dask

A long task that had seceded, or a coroutine, was a confirmed `starved` (`engines/dask_seceded_task_pages`). It counted as backlog, and no worker recorded it.

Workers now say in their heartbeats how many of their tasks are recorded. While only others run, the scheduler records lost events. I expected that to be enough, but the job still paged:
the engine took a stop of outputs for a stall even where those had been dropped. It now says `unknown` if the workers that put out results lose events and nothing else runs.
`LostSight` failed without that rule. `test_reports_say_when_only_unrecorded_tasks_run` checks the adapter's part, and was not run without it.

The cost is that such reports are partial, and that a seceded task which hangs pages nobody.
