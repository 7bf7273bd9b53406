/* Ranks that meet for ever. A rank calls MPI_Abort on SIGUSR1, and _exit(0) on SIGUSR2. */
#include <mpi.h>
#include <signal.h>
#include <unistd.h>

static volatile sig_atomic_t gives_up;

static void give_up(int number) { gives_up = number; }

static void leave(int number) {
  (void)number;
  _exit(0);
}

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  signal(SIGUSR1, give_up);
  signal(SIGUSR2, leave);
  while (!gives_up) {
    usleep(10000);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  return MPI_Abort(MPI_COMM_WORLD, 3);
}
