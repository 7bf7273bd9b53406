/* The last rank returns 0 without MPI_Finalize, while any others still need it. */
#include <mpi.h>

int main(int argc, char** argv) {
  int rank, size;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == size - 1) return 0;
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
