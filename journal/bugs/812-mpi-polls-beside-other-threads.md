# 812: an MPI rank that polls while another thread works drew false findings

**Found by** a tester of the clients (a model), with the job `funneled` of `twelve`. One rank became five times as slow, and 45 of 59 reports said `starved` or `slow_link`. **It is mended only in part.**

**Cause.** The polling loop was recorded as a wait, and the working thread is not seen. So every rank seemed to wait all the time.

**Fix.** A loop that has only polled, and goes on though nothing came, was not waiting for MPI. When that has happened twice in a rank that declared threads, its polls are recorded as gaps. All 59 reports are now `unknown`.

I rejected two ways of naming the rank, without trying them. The other threads' CPU time misses work that blocks, and would take OpenMP's spinning for work. Guessing from a rank's messages where its step
begins cannot tell a peer that is always late from a worker that awaits its task, and would then accuse the quicker ranks.

**Test.** `test_polls_beside_another_threads_work_are_not_called_waits` failed before.

**Cost.** Such a job is not diagnosed, even while healthy, and no longer pages when it slows down. Its reports give the general advice for missing events.

**Left.** Under `MPI_THREAD_MULTIPLE` nothing has changed, since mpi4py asks for that level with or without threads. The test's case `multiple` shows that, and is expected to fail.
