// A plugin that uses MPI while it is being loaded, from the loading thread and from one that this waits for. As a
// program, it starts MPI and then loads itself.
#include <dlfcn.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>

static void start(void) {
  int started = 0, provided = 0;
  MPI_Initialized(&started);
  if (!started) MPI_Init_thread(NULL, NULL, MPI_THREAD_SERIALIZED, &provided);
}

#ifdef PROGRAM
int main(void) {
  start();
  int (*finish)(void) = (int (*)(void))dlsym(dlopen("./libconstructor.so", RTLD_NOW), "finish");
  return finish();
}
#else
static int rank, got;

static void* exchange(void* unused) {
  MPI_Sendrecv(&rank, 1, MPI_INT, 1 - rank, 0, &got, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  return unused;
}

__attribute__((constructor)) static void load(void) {
  start();
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  pthread_t thread;
  pthread_create(&thread, NULL, exchange, NULL);
  pthread_join(thread, NULL);
  MPI_Barrier(MPI_COMM_WORLD);
}

int finish(void) {
  printf("got %d\n", got);
  fflush(stdout);
  return MPI_Finalize();
}
#endif
