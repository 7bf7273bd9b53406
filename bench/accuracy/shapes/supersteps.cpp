// A graph search in supersteps, under a coordinator. The frontier swells and shrinks, so one superstep is forty times
// as long as another, and it falls on the partitions unevenly, so each has a different worker last.
#include <algorithm>

#include "../shapes.hpp"

namespace holdup::accuracy {
namespace {

// The size of each superstep of one search, against the mean.
constexpr double kFrontiers[] = {0.08, 0.2, 0.7, 2.0, 3.2, 2.4, 1.2, 0.6, 0.3, 0.16, 0.08};
constexpr double kFrontierSpread = 0.2;  // between the workers of one superstep
constexpr double kMeanSuperstepCost = 70.0 * kMillisecond, kMeanVertices = 20000;
constexpr std::uint32_t kEdges = 0, kVote = kDataChannels, kProceed = kDataChannels + 1;

double frontier(std::uint32_t superstep) { return kFrontiers[superstep % std::size(kFrontiers)]; }

// The partitions that share edges with that of `id`.
std::vector<WorkerId> adjacent_partitions(WorkerId id, WorkerId size) {
  std::vector<WorkerId> adjacent;
  for (const WorkerId distance : {1U, 1 + size / 7, 1 + size / 3}) {
    adjacent.push_back((id + distance) % size);
    adjacent.push_back((id + size - distance) % size);
  }
  return adjacent;
}

// Each buffer of messages leaves when it is full, in no fixed order.
Task<> search_partition(Worker& worker, WorkerId size) {
  std::vector<WorkerId> adjacent = adjacent_partitions(worker.id(), size);
  for (std::uint32_t superstep = 0;; ++superstep) {
    const double load = frontier(superstep) * worker.key_share(worker.id()) * worker.random().jitter(kFrontierSpread);
    const double part = load / static_cast<double>(adjacent.size());
    std::ranges::rotate(adjacent, adjacent.begin() + worker.random().below(adjacent.size()));
    for (const WorkerId next : adjacent) {
      co_await worker.run(Op::work, static_cast<std::uint32_t>(kMeanVertices * part), kMeanSuperstepCost * part, 0.15);
      worker.send(next, kEdges, superstep);
    }
    co_await gather(worker, adjacent.size(), superstep, kEdges);
    co_await worker.run(Op::update, static_cast<std::uint32_t>(kMeanVertices * frontier(superstep)),
                        0.1 * kMeanSuperstepCost * frontier(superstep), 0.1);
    worker.send(size, kVote, superstep);
    co_await gather(worker, 1, superstep, kProceed);
  }
}

// Progress is counted in vertices, since supersteps are no measure of it.
Task<> coordinate_search(Worker& worker, WorkerId size) {
  for (std::uint32_t superstep = 0;; ++superstep) {
    const Nanos began = worker.now();
    co_await gather(worker, size, superstep, kVote);
    co_await worker.run(Op::merge, size, 0.08 * kMeanSuperstepCost, 0.1);
    worker.output(std::nullopt);
    worker.complete(began, frontier(superstep));
    for (const WorkerId to : numbers(0, size)) worker.send(to, kProceed, superstep);
  }
}

}  // namespace

Job supersteps(WorkerId size) {
  Job job = alike(size, 115 * kMillisecond, [size](Worker& worker) { return search_partition(worker, size); });
  job.hub = job.add_apart([size](Worker& worker) { return coordinate_search(worker, size); });
  return job;
}

}  // namespace holdup::accuracy
