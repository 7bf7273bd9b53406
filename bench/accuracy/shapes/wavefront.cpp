// A transport sweep: waves of blocks cross a grid from each corner in turn, and a reduction ends the step. While a wave
// fills and drains most workers wait, and the corners are on every critical path.
#include "../shapes.hpp"

namespace holdup::accuracy {
namespace {

constexpr std::uint32_t kCorners = 4, kBlocks = 6;

struct Grid {
  WorkerId rows, columns;

  // The workers next to `id` in the direction away from `corner`.
  std::vector<WorkerId> downwind(WorkerId id, std::uint32_t corner) const {
    const bool east = (corner & 1U) == 0, south = (corner & 2U) == 0;
    std::vector<WorkerId> next;
    if (id % columns != (east ? columns - 1 : 0)) next.push_back(east ? id + 1 : id - 1);
    if (id / columns != (south ? rows - 1 : 0)) next.push_back(south ? id + columns : id - columns);
    return next;
  }
};

Task<> sweep(Worker& worker, Grid grid, double block_cost) {
  for (;;) {
    const Nanos began = worker.now();
    for (std::uint32_t corner = 0; corner < kCorners; ++corner) {
      const std::size_t upwind = grid.downwind(worker.id(), corner ^ 3U).size();
      for (std::uint32_t block = 0; block < kBlocks; ++block) {
        co_await gather(worker, upwind, block, corner);
        co_await compute(worker, block_cost);
        for (const WorkerId next : grid.downwind(worker.id(), corner)) worker.send(next, corner, block);
      }
    }
    co_await worker.collective(Op::exchange, 1, grid.rows * grid.columns);
    worker.output(began);
    worker.complete(began);
  }
}

}  // namespace

Job wavefront(WorkerId size) {
  const auto rows = static_cast<WorkerId>(std::sqrt(size));
  const Grid grid{rows, size / rows};
  size = grid.rows * grid.columns;
  const Nanos step = std::max<Nanos>(100, Nanos{3} * size) * kMillisecond;
  const WorkerId blocks_on_path = kCorners * kBlocks + 2 * (grid.rows - 1) + 4 * (grid.columns - 1);
  const double block_cost = 0.9 * static_cast<double>(step) / blocks_on_path;  // jitter takes the rest
  return alike(size, step, [=](Worker& worker) { return sweep(worker, grid, block_cost); });
}

}  // namespace holdup::accuracy
