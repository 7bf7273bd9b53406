/* The main thread polls, and sends when the work is done.  Usage: funneled HOW
   Another thread works `beside` it, or it polls `afterwards`. The rest use MPI_THREAD_MULTIPLE: `multiple` is as
   `beside`, `pool` has a thread that is older than MPI, and `alone` has no thread and only watches the clock.
   `undeclared` is as `beside`, after a plain MPI_Init. */
#include <mpi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <string.h>
#include <unistd.h>

static atomic_int done = 1;

static void* work(void* unused) {
  usleep(50000);
  done = 1;
  return unused;
}

static void* serve(void* unused) {
  for (;; usleep(100)) {
    if (!done) work(NULL);
  }
  return unused;
}

int main(int argc, char** argv) {
  const int afterwards = strcmp(argv[1], "afterwards") == 0, beside = strcmp(argv[1], "beside") == 0;
  const int pool = strcmp(argv[1], "pool") == 0, alone = strcmp(argv[1], "alone") == 0;
  int rank, level;
  pthread_t thread;
  if (pool) pthread_create(&thread, NULL, serve, NULL);
  if (strcmp(argv[1], "undeclared") == 0)
    MPI_Init(&argc, &argv);
  else
    MPI_Init_thread(&argc, &argv, afterwards || beside ? MPI_THREAD_FUNNELED : MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 10; ++step) {
    const double begun = MPI_Wtime();
    done = 0;
    if (!pool && !alone) pthread_create(&thread, NULL, work, NULL);
    if (afterwards) pthread_join(thread, NULL);
    if (rank == 1) usleep(10000);
    for (int sent = 0, got = 0; !sent || !got;) {
      if (alone) done = MPI_Wtime() > begun + 0.05;
      if (done && !sent++) MPI_Send(NULL, 0, MPI_INT, 1 - rank, step, MPI_COMM_WORLD);
      int there;
      MPI_Iprobe(1 - rank, step, MPI_COMM_WORLD, &there, MPI_STATUS_IGNORE);
      if (there) MPI_Recv(NULL, 0, MPI_INT, 1 - rank, step, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      got |= there;
      usleep(200);
    }
    if (!pool && !alone && !afterwards) pthread_join(thread, NULL);
  }
  return MPI_Finalize();
}
