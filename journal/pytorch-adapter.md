# Recording PyTorch without changing it

## The problem

A prototype of 60 lines found a straggler in DDP and FSDP, but it changed the job. It took DDP's only communication hook, put a global hook on every module,
replaced functions that `torch.compile` knows by identity, and imported PyTorch before the script could set its variables. With samples as records it called
long sequences a slow core; with tokens it said `skew` in 9 of 9 windows.

## Options

These were chosen by reading PyTorch's source. Only the chosen ones were built.

| need | chosen | rejected, and why |
|---|---|---|
| Start | Run the script in the launcher's process, and attach after its own `import torch`. | `sitecustomize` displaces the site's own and reaches every child. `runpy.run_path` restores `__main__` before exit handlers pickle. |
| DDP's wait | A callback queued from the root of the backward pass. The reducer queues its own, which waits, when the last bucket is ready, and callbacks run in order. | A communication hook: there can be only one, and it moves the division by the number of ranks. |
| Collectives | The methods of `ProcessGroup` and `Work`, and the function inside each functional operator. | `dist.all_reduce` and its like are remapped by identity in the compiler, and are imported by name. The backends' sequence numbers were not relied on, as members need not share their point-to-point calls. |
| Forward | A wrapper of `Module.__call__`, which nested calls pass straight through. | A global hook slows every module and makes `torch.compile` warn. A hook that is armed between steps cannot see a pass end. Hooks on the model are pickled with it. |
| The launch's name | One `compare_set` in the group's store. | torchrun's id is "none" with a static rendezvous, and each agent counts restarts for itself. |
| Evaluation | No outputs. | It has about three times the records a second, so it would become the usual and training would seem harmed. |

**Held waits.** Gloo cannot say whether a receive will block, and moves a message only once both ends have asked. If every receive were a wait, a late receiver
would make the message's whole time in the queue a slow link. So a wait is recorded only after it has lasted a while, with its true start. The adapter's thread does
that just before each slice ends, as the rank itself is blocked.

**Asynchronous collectives.** With an entry only at the wait, a slow rank that computes between issue and wait enters after the others have left, and their paths are
`unknown`. A rank now enters at the issue, and again if it blocks. In the hand-written and tensor-parallel shapes, `unknown` was 0.05% and 0.16% of one window's path.

**Pipeline stages.** I first gave all stages the same operators. The last stage, twice as heavy by design, was then a `slow_worker` in most healthy windows, and was told
to restart in 4 windows after other faults. With the stage's weights in the operator's name, that fell to 1 window in a similar run, and every fault was still named in 12 of 12.

## What failed

- PyTorch 2.3.1 on Python 3.12 died with a segmentation fault under the adapter. The cause was not traced, and 2.3 is outside the range.
- The pipeline hung on 2.7 and aborted on 2.9. It aborts on 2.9 without the adapter too, and 2.7's schedule drops all but one of Gloo's requests.
- Reading the code showed that a forked loader would have freed the parent's CUDA events. The child now keeps them.
- With 12 ranks and a cluster on two cores, SIGTERM once left a job's ranks `silent` and not `terminated`, which would page. It was right when the job ran alone. The likely
  cause is the library's half second for a goodbye, which is now 2 s.

## Versions

`tests/data/torch/calls.py` ran with and without the adapter on conda-forge's CPU builds of 2.4 to 2.10 and 2.12 to 2.14, with Python 3.11 to 3.13. Weights, compiled graphs, pickles,
warnings and tracebacks were the same. FSDP was run from 2.8, and the pipeline on 2.8 and from 2.10. No build of 2.11, or for Python 3.14, could be had.

## Verdicts

[The manual](earlier-measurements.md#pytorch) has the table: 440 of 465 owed windows, or 94.6%, against a goal of 95%. The truths are the injected faults. nanoGPT and the FSDP2 example
were edited only to run on a CPU and for longer.

- A slow link under collectives was first right in 0 of 72 windows: the verdict was `unexplained` or `none`. The judge then learnt to call slow collectives a slow network, and the same traces gave
  63 of 72. The benchmark accepts that with no rank named. Only the pipeline, which has messages, names the rank.
- A killed rank's windows are right, but its reports wait 6 s for it, so the answer misses the 3 s.
- In the image job, a rank that strayed into a barrier let another through its broadcast. All three then waited in different calls, and none was named.
- The image job's loader processes share their ranks' cores, and 10 of its first 57 healthy windows had a confirmed `slow_dependency`.
- nanoGPT's 30 s of compilation read as `stopped`, and its first 9 owed healthy windows as slower than a usual that was learnt before it trained. A first evaluation of 25 s was `slower` throughout.
  The judge has since learnt to take such work for no harm.
- A rank that raised was named as `silent_worker`. One that ran out of batches was `stalled`: "ended without entering".

## Overhead

Whole runs by turns, in ms a step, show mostly the host's noise.

| job | without | with |
|---|---|---|
| DDP | 73, 92, 91, 88, 85 | 89, 86, 80, 95, 89 |
| FSDP2 | 120, 114, 82, 132 | 116, 125, 126, 133 |

Timing the observers from inside gave 0.5 to 0.6% of DDP's time, in 13 calls a step, and 1.4 to 1.5% of FSDP2's, in 65. That is 30 to 38 µs a call, ten times my guess. Cold caches and Gloo's threads
on the same cores are the likely reasons. The adapter's thread took 0.13 to 0.19% of a core, and the library's 0.32 to 0.44%. So DDP probably loses about 1.2%, and an FSDP job this small about 2%.
A blocking collective takes four observer calls and could take two; that was not tried.

## CUDA

No GPU could be had, so none of the CUDA path has run on one. `tests/e2e/test_torch_device.py` checks its arithmetic against a model of a device.
`bench/torch/cuda.py` is ready for a real one, and has itself never run. It is meant to check the recorded times against the program's own events, that nothing synchronises,
that graph capture survives the polling thread, the cost, and verdicts with NCCL. The largest doubts are these.

- FSDP's collectives run in other streams, and their entries are stamped in the model's stream, which may be later.
- Vital signs are the main thread's, which sleeps through the backward pass, so a slow device may get the cause `blocked`.
- Polling takes the interpreter's lock 250 times a second.
