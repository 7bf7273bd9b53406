/* Ranks that meet for ever. A rank calls MPI_Abort on SIGUSR1. */
#include <mpi.h>
#include <signal.h>
#include <unistd.h>

static volatile sig_atomic_t gives_up;

static void give_up(int number) { gives_up = number; }

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  signal(SIGUSR1, give_up);
  while (!gives_up) {
    usleep(10000);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  return MPI_Abort(MPI_COMM_WORLD, 3);
}
