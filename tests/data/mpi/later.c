/* Two ranks mix the calls of MPI 4 with older ones, on the same streams and communicator. Only rank 0 makes most. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

/* From large_counts.c, which only rank 0 uses. */
int MPI_Send_c(const void*, MPI_Count, MPI_Datatype, int, int, MPI_Comm);
int MPI_Recv_c(void*, MPI_Count, MPI_Datatype, int, int, MPI_Comm, MPI_Status*);
int MPI_Gather_c(const void*, MPI_Count, MPI_Datatype, void*, MPI_Count, MPI_Datatype, int, MPI_Comm);
/* No release that this is run on has it. */
int MPI_Isend_c() __attribute__((weak));

static int rank, other, sent, got;

static void ordinary(void) {
  ++sent;
  MPI_Sendrecv(&sent, 1, MPI_INT, other, 0, &got, 1, MPI_INT, other, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Barrier(MPI_COMM_WORLD);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  other = 1 - rank;
  MPI_Request request;
  for (int way = 0; way < 5; ++way) {
    got = ++sent;
    if (rank == 1) {
      PMPI_Probe(other, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE); /* rank 0 is about to wait */
      usleep(500000);
      MPI_Sendrecv(&sent, 1, MPI_INT, other, 0, &got, 1, MPI_INT, other, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    } else if (way == 0) {
      MPI_Send_c(&sent, 1, MPI_INT, other, 0, MPI_COMM_WORLD);
      MPI_Recv_c(&got, 1, MPI_INT, other, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    } else if (way == 1) {
      MPI_Isendrecv(&sent, 1, MPI_INT, other, 0, &got, 1, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD, &request);
      MPI_Wait(&request, MPI_STATUS_IGNORE);
      MPI_Isendrecv(&sent, 1, MPI_INT, MPI_PROC_NULL, 0, &got, 1, MPI_INT, other, 0, MPI_COMM_WORLD, &request);
    } else if (way == 2) {
      MPI_Isendrecv(&sent, 1, MPI_INT, other, 0, &got, 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD,
                    &request);
    } else if (way == 3) {
      MPI_Isendrecv(&sent, 1, MPI_INT, other, 0, &got, 1, MPI_INT, other, 0, MPI_COMM_WORLD, &request);
    } else {
      MPI_Isendrecv_replace(&got, 1, MPI_INT, other, 0, other, 0, MPI_COMM_WORLD, &request);
    }
    if (rank == 0 && way > 0) MPI_Wait(&request, MPI_STATUS_IGNORE);
    ordinary();
  }

  int both[2] = {0, 0};
  rank == 0 ? MPI_Gather_c(&sent, 1, MPI_INT, both, 1, MPI_INT, 0, MPI_COMM_WORLD)
            : MPI_Gather(&sent, 1, MPI_INT, both, 1, MPI_INT, 0, MPI_COMM_WORLD);
  MPI_Comm copy;
  MPI_Comm_idup_with_info(MPI_COMM_WORLD, MPI_INFO_NULL, &copy, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Sendrecv(&sent, 1, MPI_INT, other, 0, &got, 1, MPI_INT, other, 0, copy, MPI_STATUS_IGNORE);
  MPI_Allreduce_init(&sent, &got, 1, MPI_INT, MPI_SUM, copy, MPI_INFO_NULL, &request);
  for (int round = 0; round < 3; ++round) {
    MPI_Start(&request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
  MPI_Request_free(&request);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) printf("gathered %d, sum %d, absent %d\n", both[1], got, MPI_Isend_c == NULL);
  MPI_Finalize();
}
