/* Tests or probes between pieces of work, takes many messages as they come, or waits to be stopped. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { kMany = 10000 };
static MPI_Request requests[kMany];

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  int done = 0;
  if (strcmp(arguments[1], "tests") == 0) {
    MPI_Ibarrier(MPI_COMM_WORLD, requests);
    MPI_Wait(requests, MPI_STATUS_IGNORE);
    for (int piece = 0; piece < 100; ++piece) MPI_Test(requests, &done, MPI_STATUS_IGNORE);
  } else if (strcmp(arguments[1], "probes") == 0) {
    MPI_Isend(NULL, 0, MPI_INT, 0, 0, MPI_COMM_SELF, requests);
    for (int piece = 0; piece < 100; ++piece) MPI_Iprobe(0, 0, MPI_COMM_SELF, &done, MPI_STATUS_IGNORE);
    MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE);
  } else if (strcmp(arguments[1], "buckets") == 0 || strcmp(arguments[1], "rounds") == 0) {
    for (int piece = 0; piece < 100; ++piece) {
      MPI_Request* own = requests + (arguments[1][0] == 'b' ? 2 * piece : 0);
      MPI_Irecv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_SELF, own);
      MPI_Isend(NULL, 0, MPI_INT, 0, 0, MPI_COMM_SELF, own + 1);
      MPI_Testall(2, own, &done, MPI_STATUSES_IGNORE);
    }
  } else if (strcmp(arguments[1], "starts") == 0) {
    for (int piece = 0; piece < 5; ++piece) {
      MPI_Ibarrier(MPI_COMM_WORLD, requests + piece);
      usleep(50000);
    }
    MPI_Waitall(5, requests, MPI_STATUSES_IGNORE);
  } else if (strcmp(arguments[1], "all") == 0) {
    clock_t took[2];
    for (int i = 0; i < kMany; ++i) MPI_Irecv(NULL, 0, MPI_INT, 0, i, MPI_COMM_SELF, requests + i);
    for (int watched = 0; watched < 2; ++watched) {
      took[watched] = -clock();
      for (int i = 0; i < 2000; ++i)
        (watched ? MPI_Testall : PMPI_Testall)(kMany, requests, &done, MPI_STATUSES_IGNORE);
      took[watched] += clock();
    }
    for (int i = 0; i < kMany; ++i) MPI_Send(NULL, 0, MPI_INT, 0, i, MPI_COMM_SELF);
    MPI_Testall(kMany, requests, &done, MPI_STATUSES_IGNORE);
    puts(took[1] < 3 * took[0] ? "quick" : "slow");
  } else if (strcmp(arguments[1], "many") == 0) {
    clock_t took[2];
    for (int watched = 0; watched < 2; ++watched) {
      for (int i = 0; i < kMany; ++i) MPI_Irecv(NULL, 0, MPI_INT, 0, i, MPI_COMM_SELF, requests + i);
      for (int i = 0; i < kMany; ++i) MPI_Send(NULL, 0, MPI_INT, 0, i, MPI_COMM_SELF);
      took[watched] = -clock();
      for (int i = 0; i < kMany; ++i) (watched ? MPI_Waitany : PMPI_Waitany)(kMany, requests, &done, MPI_STATUS_IGNORE);
      took[watched] += clock();
    }
    puts(took[1] < 15 * took[0] ? "quick" : "slow");
  } else {
    sleep(3);
    MPI_Barrier(MPI_COMM_WORLD);
    kill(getpid(), SIGTERM);
  }
  return MPI_Finalize();
}
