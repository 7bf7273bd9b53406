// One thread uses MPI_COMM_WORLD, as it has promised, while others each use a communicator of a session.
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>

enum { kThreads = 3, kRounds = 3000, kAtOnce = 16 };

static void* exchange(void* given) {
  const MPI_Comm comm = *(MPI_Comm*)given;
  int rank = 0, got[kAtOnce];
  long sum = 0;
  MPI_Comm_rank(comm, &rank);
  for (int round = 0; round < kRounds; ++round) {
    MPI_Request requests[2 * kAtOnce];
    for (int i = 0; i < kAtOnce; ++i) MPI_Irecv(&got[i], 1, MPI_INT, rank, i, comm, &requests[i]);
    for (int i = 0; i < kAtOnce; ++i) MPI_Isend(&round, 1, MPI_INT, rank, i, comm, &requests[kAtOnce + i]);
    MPI_Waitall(2 * kAtOnce, requests, MPI_STATUSES_IGNORE);
    sum += got[round % kAtOnce];
  }
  printf("%ld\n", sum);
  return NULL;
}

int main(void) {
  MPI_Init(NULL, NULL);
  MPI_Info info;
  MPI_Info_create(&info);
  MPI_Info_set(info, "thread_level", "MPI_THREAD_MULTIPLE");
  MPI_Session session;
  MPI_Session_init(info, MPI_ERRORS_ARE_FATAL, &session);
  MPI_Group self;
  MPI_Group_from_session_pset(session, "mpi://SELF", &self);
  MPI_Comm comms[kThreads], world = MPI_COMM_WORLD;
  pthread_t threads[kThreads];
  for (int i = 0; i < kThreads; ++i) {
    const char tag[] = {(char)('a' + i), 0};
    MPI_Comm_create_from_group(self, tag, MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &comms[i]);
  }
  for (int i = 0; i < kThreads; ++i) pthread_create(&threads[i], NULL, exchange, &comms[i]);
  exchange(&world);
  for (int i = 0; i < kThreads; ++i) pthread_join(threads[i], NULL);
  for (int i = 0; i < kThreads; ++i) MPI_Comm_free(&comms[i]);
  MPI_Group_free(&self);
  MPI_Session_finalize(&session);
  return MPI_Finalize();
}
