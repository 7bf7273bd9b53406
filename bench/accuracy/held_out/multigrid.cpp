// A multigrid solver. A cycle smooths on the fine grid, hands the residual to every second worker, which does the same
// on a coarser one, and so on down to one worker; then the corrections come back up. So the links reach further at each
// level, half of the workers sit out each, and the lowest numbers are on the critical path of every cycle.
#include "../shapes.hpp"

namespace holdup::accuracy {
namespace {

constexpr double kSmoothCost = 22.0 * kMillisecond, kCoarseCost = 3.0 * kMillisecond;
constexpr std::uint32_t kBoundary = 0, kResidual = 1, kCorrection = 2;

// At each level, the workers that take part are `stride` apart, and it is the tag of their messages.
Task<> smooth(Worker& worker, WorkerId size, WorkerId stride) {
  if (stride == 1) {
    co_await compute(worker, kSmoothCost);
  } else {
    co_await worker.run(Op::update, 600, kCoarseCost, 0.1);
  }
  std::vector<WorkerId> beside;
  if (worker.id() >= stride) beside.push_back(worker.id() - stride);
  if (worker.id() + stride < size) beside.push_back(worker.id() + stride);
  co_await swap(worker, beside, beside.size(), stride, kBoundary);
}

Task<> descend(Worker& worker, WorkerId size, WorkerId stride) {
  co_await smooth(worker, size, stride);
  if (stride >= size) co_return;
  if (worker.id() % (2 * stride) != 0) {
    worker.send(worker.id() - stride, kResidual, stride);
    co_await gather(worker, 1, stride, kCorrection);
  } else {
    const bool paired = worker.id() + stride < size;
    co_await gather(worker, paired ? 1 : 0, stride, kResidual);
    co_await descend(worker, size, 2 * stride);
    if (paired) worker.send(worker.id() + stride, kCorrection, stride);
  }
  co_await smooth(worker, size, stride);
}

Task<> solve_in_cycles(Worker& worker, WorkerId size) {
  for (;;) {
    const Nanos began = worker.now();
    co_await descend(worker, size, 1);
    worker.output(began);
    worker.complete(began);
  }
}

}  // namespace

Job multigrid(WorkerId size) {
  return alike(size, 75 * kMillisecond, [size](Worker& worker) { return solve_in_cycles(worker, size); });
}

}  // namespace holdup::accuracy
