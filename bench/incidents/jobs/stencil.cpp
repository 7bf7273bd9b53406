// An MPI program that knows nothing of holdup: each step updates a strip, swaps its edges, and sums a residual.
// Usage: stencil DIRECTORY STEPS_OF_WORK
#include <mpi.h>

#include <array>

#include "common.hpp"

// These are not static, as operators are named after them.
[[gnu::noinline]] void swap_edges(int rank, int ranks) {
  static std::array<double, 400> out, in;
  for (const int step : {1, ranks - 1}) {
    MPI_Sendrecv(out.data(), out.size(), MPI_DOUBLE, (rank + step) % ranks, 0, in.data(), in.size(), MPI_DOUBLE,
                 (rank + ranks - step) % ranks, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
}

[[gnu::noinline]] double sum_residual(double own) {
  MPI_Allreduce(MPI_IN_PLACE, &own, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  return own;
}

int main(int argc, char** argv) {
  using namespace incidents;
  MPI_Init(&argc, &argv);
  int rank = 0, ranks = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  Input input(argv[1]);
  const std::int64_t work = std::stoll(argv[2]);
  for (;;) {
    const std::int64_t began = now_ns();
    compute(input["hot"] == rank + 1 ? work * ranks * input["hot_percent"] / 100 : work);
    while (input["poison"] == rank + 1) compute(work);
    swap_edges(rank, ranks);
    sum_residual(1);
    if (rank == 0) log_progress(1, now_ns() - began);
  }
}
