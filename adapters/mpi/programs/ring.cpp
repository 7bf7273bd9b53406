// Passes small messages round a ring, with a given amount of work for each, and prints the steps a second.
// Usage: mpi_ring SECONDS MULTIPLICATIONS_PER_STEP
#include <mpi.h>

#include <cstdint>
#include <cstdio>
#include <string>

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  const double seconds = std::stod(argv[1]);
  const int multiplications = std::stoi(argv[2]);
  constexpr int kStepsBetweenChecks = 1000;
  MPI_Init(&argc, &argv);
  int rank = 0, size = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);

  std::uint64_t value = rank + 3, received = 0, steps = 0;
  double elapsed = 0;
  for (const double began = MPI_Wtime(); elapsed < seconds; steps += kStepsBetweenChecks) {
    for (int step = 0; step < kStepsBetweenChecks; ++step) {
      for (int i = 0; i < multiplications; ++i) value = value * value + 1;
      MPI_Sendrecv(&value, 1, MPI_UINT64_T, (rank + 1) % size, 0, &received, 1, MPI_UINT64_T, (rank + size - 1) % size,
                   0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      value += received;
    }
    elapsed = MPI_Wtime() - began;
    MPI_Bcast(&elapsed, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD);
  }
  if (rank == 0) std::printf("%.0f steps/s\n", static_cast<double>(steps) / elapsed);
  MPI_Finalize();
}
