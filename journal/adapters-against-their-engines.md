# The Spark, PyTorch and Dask adapters, read against their engines

[The fourth first contact](first-contact-spark-pytorch-and-dask-4.md) found three faults in what the adapters measure. I also read the three adapters beside PyTorch 2.13's and Dask 2026.8's source, and looked up what Spark 3.5.5 and 4.1.2 do with `javap`. Spark's source was not to be had, so the rest of that reading rests on my memory of it. Each suspicion then got a small program on the real engine.

## Fixed

Spark's rows (1662, 1666, 1667) were fixed only in [the unlanded work](unlanded/teams-and-history.md), and are open here.

| bug | the adapter assumed | what happens | now |
|---|---|---|---|
| 1660 | Passes without gradients that take 0.25 s are an evaluation. | A slow simulator stretches a policy's rollout past that, so the fault marked itself as planned work. | Passes that were once quicker stay a part of the step, unless their records more than double. The drill's first suspect came after 0.6 s, where it had taken 5.5 s. |
| 1668 | A backward pass ends the reduction of every DDP model that has run forward. | In a GAN, the critic's pass comes in between. If the critic is then run under `no_sync` or unwrapped, the generator's wait counted as work. | With several models due, the gradient of one weight of each shows which the pass reached. |
| 1662 | A task that waits for a broadcast is running. | Behind a slow card, an MLlib executor was a confirmed `slow_worker` for 12 s. | The wait is recorded, with the end that the late fetches share. In a second drill no second had `slow_worker`. |
| 1666 | Stages with the same RDDs do the same work. | The first iteration fills a cache, and took 587 ms against 72 ms. That was `skew` or `slow_worker` for 8 healthy seconds. | It has a name of its own. |
| 1667 | A task's work is on its own thread or in Python. | Spark 3 computes Python's input in another thread. The slot showed 1.1 s of CPU time in 5.4 s. | Those threads count. |
| 1667 | The driver's Python works on its first thread. | `foreachBatch` and thread pools use others. Of 3 s of computing, 3 ms were seen. | All its threads count. |
| 1667 | A quiet driver outside a query waits for its trigger. | A batch writes its offsets before its query, and its commit afterwards. On slow storage the driver was idle, with no backlog, in 92% of samples. | The stream's own status says whether it is in a batch. |
| 1669 | A Dask worker that says it is closing was stopped on purpose, unless it failed hard. | It also says so when its heartbeat raises, and when its nanny restarts it for missed heartbeats. | Both are lost workers. |

## Options that I dropped

- **Marking no evaluation that takes a large share of each cycle** would cover long rollouts too. But a job with short epochs would then seem stopped in each validation.
- **Asking autograd whether a pass reaches a weight** needs a view of that weight, which the script's dispatch modes would see.
- **Naming a block's wait after the waiter** needs no addresses, but blames a healthy executor when the sender is frozen. Naming the one sender blames a healthy one when the waiter's card is slow, as blocks are fetched one at a time.
- **`isTriggerActive`** is also true while an idle stream polls its source, so a stream with no input would have seemed stuck.

## Left, and listed in the adapters' pages

- Rollouts and generation that always take over 0.25 s still count as evaluations. A job that only runs inference has no outputs.
- In Spark 3, a remote cached block that goes on to Python is fetched by the thread that feeds Python, whose waits are not seen. My first version of the test showed that, and it now has the JVM read the block.
- A stream that is slow to ask its source for offsets seems idle. A cached DataFrame's records are its batches. Only a Python worker's first thread is measured.
