// A parallel discrete-event simulation. Each worker owns a region, and may simulate only as far as its neighbours have
// promised to send nothing earlier. The regions form a sparse, irregular graph, and their events come in bursts, so
// workers advance by unequal strides, take what has come between two of them, and wait only when they have no room.
#include <algorithm>

#include "../shapes.hpp"

namespace holdup::accuracy {
namespace {

constexpr Nanos kTickCost = 6 * kMillisecond;
constexpr std::uint32_t kLookahead = 4, kLongestStride = 3;  // ticks

// A ring, in which every third region also borders on one across it.
std::vector<WorkerId> borders_of(WorkerId id, WorkerId size) {
  const auto borders = [size](WorkerId a, WorkerId b) {
    return b == (a + 1) % size || (a % 3 == 0 && b == (a + size / 2) % size);
  };
  std::vector<WorkerId> others = numbers(0, size);
  std::erase_if(others, [&](WorkerId other) { return other == id || !(borders(id, other) || borders(other, id)); });
  return others;
}

Task<> simulate_region(Worker& region, WorkerId size) {
  const std::vector<WorkerId> neighbours = borders_of(region.id(), size);
  const Filter any;
  std::vector<std::uint32_t> reached(size);
  const auto horizon = [&] {
    return reached[std::ranges::min(neighbours, {}, [&](WorkerId id) { return reached[id]; })] + kLookahead;
  };
  for (std::uint32_t tick = 0;;) {
    const Nanos began = region.now();
    for (;;) {
      const Nanos deadline = horizon() > tick ? region.now() : kNever;
      const std::optional<Message> promise = co_await region.take(Op::exchange, any, deadline);
      if (!promise) break;
      reached[promise->from] = promise->tag;
    }
    const std::uint32_t stride = std::min<std::uint32_t>(horizon() - tick, 1 + region.random().below(kLongestStride));
    const double load = stride * region.key_share(region.id()) * region.random().jitter(0.4);
    co_await region.run(Op::work, static_cast<std::uint32_t>(500 * load), kTickCost * load, 0.1);
    tick += stride;
    for (const WorkerId neighbour : neighbours) region.send(neighbour, 0, tick);
    region.output(std::nullopt);
    region.complete(began, stride);
  }
}

}  // namespace

Job event_simulation(WorkerId size) {
  return alike(size, kLookahead * kTickCost, [size](Worker& worker) { return simulate_region(worker, size); });
}

}  // namespace holdup::accuracy
