// The functions that the recorder defines, without their prefix.
#pragma once

// clang-format off
#define HOLDUP_MPI_FUNCTIONS(X) \
  X(Allgather) X(Allgatherv) X(Allreduce) X(Alltoall) X(Alltoallv) X(Alltoallw) X(Barrier) X(Bcast) X(Bsend) \
  X(Bsend_init) X(Cancel) X(Cart_create) X(Cart_sub) X(Comm_create) X(Comm_create_group) X(Comm_disconnect) \
  X(Comm_dup) X(Comm_dup_with_info) X(Comm_free) X(Comm_idup) X(Comm_split) X(Comm_split_type) X(Dist_graph_create) \
  X(Dist_graph_create_adjacent) X(Exscan) X(Finalize) X(Gather) X(Gatherv) X(Graph_create) X(Iallgather) \
  X(Iallgatherv) X(Iallreduce) X(Ialltoall) X(Ialltoallv) X(Ialltoallw) X(Ibarrier) X(Ibcast) X(Ibsend) X(Iexscan) \
  X(Igather) X(Igatherv) X(Improbe) X(Ineighbor_allgather) X(Ineighbor_allgatherv) X(Ineighbor_alltoall) \
  X(Ineighbor_alltoallv) X(Ineighbor_alltoallw) X(Init) X(Init_thread) X(Intercomm_create) X(Intercomm_merge) \
  X(Iprobe) X(Irecv) X(Ireduce) X(Ireduce_scatter) X(Ireduce_scatter_block) X(Irsend) X(Iscan) X(Iscatter) \
  X(Iscatterv) X(Isend) X(Issend) X(Mprobe) X(Neighbor_allgather) X(Neighbor_allgatherv) X(Neighbor_alltoall) \
  X(Neighbor_alltoallv) X(Neighbor_alltoallw) X(Probe) X(Recv) X(Recv_init) X(Reduce) X(Reduce_scatter) \
  X(Reduce_scatter_block) X(Request_free) X(Request_get_status) X(Rsend) X(Rsend_init) X(Scan) X(Scatter) \
  X(Scatterv) X(Send) X(Send_init) X(Sendrecv) X(Sendrecv_replace) X(Ssend) X(Ssend_init) X(Start) X(Startall) \
  X(Test) X(Testall) X(Testany) X(Testsome) X(Wait) X(Waitall) X(Waitany) X(Waitsome)
// clang-format on

// And this one, which Open MPI's Fortran bindings call just before they use a communicator.
#define HOLDUP_FORTRAN_SIGN(X) X(PMPI_Comm_f2c)
