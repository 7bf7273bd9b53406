# 1184 and 1185: The sampler's thread took signals, and a rank's own checkpoint pages

**Found by** a tester of the clients (a model), on real programs.

## 1184: fixed

A Python job that had called `sample_stacks()` blocked SIGTERM while it wrote a checkpoint. The signal killed it at once, and left half a checkpoint.

**Cause.** The library's C++ threads block all signals, but the Python binding's thread did not, so the kernel gave it the signal. The PyTorch adapter's watcher is started by the same function.

**Fix.** `start_unlisted` blocks all signals while it starts the thread. It reads the old mask in a call of its own, since a handler that raises in the blocking call would otherwise leave all signals blocked.
`test_the_sampler_takes_no_signal_that_the_job_has_blocked` failed before the fix. The fix has no cost.

The find lay unfixed for an hour, because each of us took it for another's. It came to light when the README's list was compared with the testers' reports.

## 1185: open

Rank 0 pickles its weights to slow storage after each epoch, and the job pages. That time is `script code`, which the other ranks run too, so the finding accuses rank 0, and `follow_recess` makes no habit of a finding that accuses a worker.
With `torch.save` it is the `checkpoint` operator, and passes. No fix was tried. `OpenBug.ARanksOwnCheckpoint*` expects it to fail. A habit that may accuse a worker would also excuse a machine that stalls punctually.

A script can now [mark such a save as planned work](../planned-work.md), which mends it. An unmarked one is as above.
