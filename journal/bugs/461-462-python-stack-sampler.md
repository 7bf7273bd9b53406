# 461 and 462: sampling Python's stacks deadlocked the job, and changed its results

**Found by** a tester of the clients (a model), with `library/python_stack_sampler_deadlocks` and `library/python_stack_sampler_changes_results`.
On Python 3.11.2, six of six jobs froze for good. On every version, about 1% of the files that a function had written were still empty after it returned.

**Causes.** `sys._current_frames` holds the lock of the interpreter's list of threads. From 3.11 on it allocates frame objects under that lock, and in 3.11
an allocation can start a collection (CPython's issue 106883). Freeing a `threading.local` then needs the same lock. Secondly, the sampler kept the frames
while other threads ran, and a frame that outlives its call keeps the call's locals. The PyTorch and Dask adapters did the same.

**Fix.** One function, `stacks_of`, now serves all three. It turns the collector off, takes the frames, copies each one's code and line, drops the frames and
restores the collector. All of that is a chain of built-in iterators, which a single call runs. No bytecode runs in between, so no other thread or signal
handler does either. Turning the collector off with ordinary statements was rejected: the job could see it off, or have its own `gc.disable()` undone.
`faulthandler` was rejected too, as it stops at 100 threads and 100 frames.

Two more forms of the same mistake were fixed. A Python without the interpreter's lock is not sampled, since reading a running frame there is a use after free
(CPython's issue 152355; that was not run). And a job that joins every thread in `threading.enumerate()` waited for the sampler for ever, so its thread is no longer listed.

**Test.** `test_threads_are_unharmed_by_having_their_stacks_sampled`. Its program was run on Python 3.9 to 3.14. Before the fix, `garbage` hung on 3.11,
`locals` found live locals on all six, and `joins-all` hung on all six. All 18 runs pass now. My first `garbage` case did not hang: its threads made
no new calls between samples, so there were few frames to allocate.

**Cost.** The interpreter's lock is held for the whole walk of the watched threads. A tester of this fix (a model) found that reading `f_code` runs a job's audit hooks, which let
other threads in again. Reading the code through `ctypes` mended that up to 3.13, but 3.14 audits those calls too. A frame's `repr` has its file, line and function, and is not audited, so the sampler now keeps that.
The case `audited` failed on 3.14 before, and all four cases pass on 3.9 to 3.14.
