/* The main thread polls, and sends when another has done the work.  Usage: funneled beside|multiple|afterwards */
#include <mpi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <string.h>
#include <unistd.h>

static atomic_int done;

static void* work(void* unused) {
  usleep(50000);
  done = 1;
  return unused;
}

int main(int argc, char** argv) {
  const int afterwards = strcmp(argv[1], "afterwards") == 0, multiple = strcmp(argv[1], "multiple") == 0;
  int rank, level;
  MPI_Init_thread(&argc, &argv, multiple ? MPI_THREAD_MULTIPLE : MPI_THREAD_FUNNELED, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 10; ++step) {
    pthread_t thread;
    done = 0;
    pthread_create(&thread, NULL, work, NULL);
    if (afterwards) pthread_join(thread, NULL);
    if (rank == 1) usleep(10000);
    for (int sent = 0, got = 0; !sent || !got;) {
      if (done && !sent++) MPI_Send(NULL, 0, MPI_INT, 1 - rank, step, MPI_COMM_WORLD);
      int there;
      MPI_Iprobe(1 - rank, step, MPI_COMM_WORLD, &there, MPI_STATUS_IGNORE);
      if (there) MPI_Recv(NULL, 0, MPI_INT, 1 - rank, step, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      got |= there;
      usleep(200);
    }
    if (!afterwards) pthread_join(thread, NULL);
  }
  return MPI_Finalize();
}
