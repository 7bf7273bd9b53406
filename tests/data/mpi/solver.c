// A library that uses MPI, for a program that does not.
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>

int start(void) { return MPI_Init(NULL, NULL); }  // a tail call, so MPI cannot see who made it

int solve(void) {
  char version[MPI_MAX_LIBRARY_VERSION_STRING];
  int rank = 0, size = 0, got = 0, sum = 0, length = 0;
  MPI_Get_library_version(version, &length);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Sendrecv(&rank, 1, MPI_INT, (rank + 1) % size, 7, &got, 1, MPI_INT, MPI_ANY_SOURCE, 7, MPI_COMM_WORLD,
               MPI_STATUS_IGNORE);
  dlopen("libabsent.so", RTLD_NOW);
  MPI_Allreduce(&size, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  const char* why = dlerror();
  if (why == NULL || strstr(why, "libabsent.so") == NULL) puts("the loader's error is gone");
  if (rank == 0) printf("%.5s got %d sum %d\n", version, got, sum);
  fflush(stdout);
  return MPI_Finalize();
}
