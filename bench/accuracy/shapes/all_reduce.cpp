// Data-parallel training on hosts of unlike sizes. Each host's first worker gathers its gradients, takes them twice
// round a ring of hosts, and hands the sum back. Worker 0 also writes a checkpoint now and then, and all wait for it.
#include "../shapes.hpp"

namespace holdup::accuracy {
namespace {

constexpr double kLoadTime = 6.0 * kMillisecond, kGradientCost = 100.0 * kMillisecond;
constexpr double kRingCost = 16.0 * kMillisecond, kOptimizerCost = 12.0 * kMillisecond;
constexpr double kSaveCost = 120.0 * kMillisecond;
constexpr std::uint32_t kSaveEvery = 30;  // steps
constexpr std::uint32_t kToLeader = 0, kRoundRing = 1, kFromLeader = 2;

// The first worker of each host, and then the number of workers.
using Leaders = std::vector<WorkerId>;

Task<> reduce_as_leader(Worker& worker, Leaders leaders, WorkerId host, std::uint32_t step) {
  const WorkerId hosts = leaders.size() - 1, hops = 2 * (hosts - 1);
  const std::vector<WorkerId> members = numbers(worker.id() + 1, leaders[host + 1] - worker.id() - 1);
  co_await gather(worker, members.size(), step, kToLeader);
  for (WorkerId hop = 0; hop < hops; ++hop) {
    co_await swap(worker, numbers(leaders[(host + 1) % hosts], 1), 1, step, kRoundRing);
    co_await worker.run(Op::exchange, 500, kRingCost / hops, 0.1);
  }
  for (const WorkerId member : members) worker.send(member, kFromLeader, step);
}

Task<> train_replica(Worker& worker, Leaders leaders, WorkerId host) {
  for (std::uint32_t step = 0;; ++step) {
    const Nanos began = worker.now();
    co_await idle_until(worker, Op::source, began + static_cast<Nanos>(kLoadTime * worker.random().jitter(0.4)));
    co_await compute(worker, kGradientCost);
    if (worker.id() == leaders[host]) {
      co_await reduce_as_leader(worker, leaders, host, step);
    } else {
      worker.send(leaders[host], kToLeader, step);
      co_await gather(worker, 1, step, kFromLeader);
    }
    co_await worker.run(Op::update, 1000, kOptimizerCost, 0.05);
    worker.output(began);
    worker.complete(began);
    if (worker.id() == 0 && step % kSaveEvery == kSaveEvery - 1) co_await worker.run(Op::snapshot, 1, kSaveCost);
  }
}

}  // namespace

Job ring_all_reduce(WorkerId size) {
  Job job{.layout = uneven_hosts(size), .suspects = numbers(0, size), .step = 155 * kMillisecond};
  Leaders leaders;
  for (const WorkerId id : job.suspects) {
    if (job.layout.host[id] == leaders.size()) leaders.push_back(id);
  }
  leaders.push_back(size);
  for (const WorkerId host : job.layout.host) {
    job.programs.emplace_back([=](Worker& worker) { return train_replica(worker, leaders, host); });
  }
  return job;
}

}  // namespace holdup::accuracy
