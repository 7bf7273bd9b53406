/* A loop polls in vain for a while, and then goes on as it is told.  Usage: after_polls probe|test NEXT */
#include <mpi.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { kData, kControl };

static void work(int ms) {
  for (const clock_t end = clock() + ms * (CLOCKS_PER_SEC / 1000); clock() < end;) {
  }
}

int main(int argc, char** argv) {
  const int probes = strcmp(argv[1], "probe") == 0;
  const char* next = argv[2];
  int rank, level, found;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &level);
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Comm_rank(world, &rank);
  for (int step = 0; step < 6; ++step) {
    MPI_Request data, control = MPI_REQUEST_NULL;
    if (rank == 1) {
      MPI_Send(NULL, 0, MPI_INT, 0, kData, world);
      if (strcmp(next, "same") == 0) usleep(80000);
      if (strcmp(next, "same") != 0) MPI_Barrier(world);
      MPI_Send(NULL, 0, MPI_INT, 0, kControl, world);
      continue;
    }
    const int receives = strcmp(next, "receive") == 0;
    if (!receives) MPI_Irecv(NULL, 0, MPI_INT, 1, kData, world, &data);
    if (!probes) MPI_Irecv(NULL, 0, MPI_INT, 1, kControl, world, &control);
    found = 0;
    for (int poll = 0; poll < 20 && !found; ++poll, usleep(1000)) {
      probes ? MPI_Iprobe(1, kControl, world, &found, MPI_STATUS_IGNORE)
             : MPI_Test(&control, &found, MPI_STATUS_IGNORE);
    }
    if (strcmp(next, "work") == 0) work(3);
    if (strcmp(next, "long-work") == 0) work(150);
    if (receives) MPI_Recv(NULL, 0, MPI_INT, 1, kData, world, MPI_STATUS_IGNORE);
    if (strcmp(next, "wait") == 0) MPI_Wait(&data, MPI_STATUS_IGNORE);
    if (strcmp(next, "same") != 0) MPI_Barrier(world);
    probes ? MPI_Recv(NULL, 0, MPI_INT, 1, kControl, world, MPI_STATUS_IGNORE) : MPI_Wait(&control, MPI_STATUS_IGNORE);
    if (!receives) MPI_Wait(&data, MPI_STATUS_IGNORE);
  }
  return MPI_Finalize();
}
