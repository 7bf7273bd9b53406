#include <mpi.h>
#include <stdio.h>

int MPI_Finalize(void) {
  puts("profile written");
  fflush(stdout);
  return PMPI_Finalize();
}
