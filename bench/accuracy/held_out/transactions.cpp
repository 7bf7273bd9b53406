// A sharded database with two-phase commit. Each coordinator has one transaction open at a time: it asks two shards,
// drawn at random, to prepare, forces its own log, and tells them to commit. The loop is closed, so a slow shard leaves
// the others idle, and no link carries more than a small part of the traffic.
#include <algorithm>

#include "../shapes.hpp"

namespace holdup::accuracy {
namespace {

constexpr double kPrepareCost = 2.0 * kMillisecond, kCommitCost = 0.3 * kMillisecond, kLogCost = 0.6 * kMillisecond;
constexpr std::uint32_t kPrepare = 0, kShardVote = 1, kCommit = 2, kRowsTouched = 40;

Task<> coordinate_commits(Worker& coordinator, Stage shards) {
  for (;;) {
    const Nanos began = coordinator.now();
    co_await coordinator.run(Op::parse, 1, kLogCost / 2);
    std::vector<WorkerId> involved(1, route(coordinator, shards));
    if (const WorkerId second = route(coordinator, shards); second != involved.front()) involved.push_back(second);
    for (const WorkerId shard : involved) coordinator.send(shard, kPrepare);
    co_await gather(coordinator, involved.size(), 0, kShardVote);
    co_await coordinator.run(Op::sink, 1, kLogCost);
    for (const WorkerId shard : involved) coordinator.send(shard, kCommit);
    coordinator.output(began);
    coordinator.complete(began);
  }
}

Task<> keep_shard(Worker& shard) {
  const Filter any;
  for (;;) {
    const Message request = *co_await shard.take(Op::work, any);
    if (request.channel == kPrepare) {
      co_await shard.run(Op::work, kRowsTouched, kPrepareCost, 0.5);
      shard.send(request.from, kShardVote);
    } else {
      co_await shard.run(Op::update, kRowsTouched, kCommitCost);
    }
  }
}

}  // namespace

// The shards are few, or one of them would hardly move the mean latency.
Job transactions(WorkerId size) {
  const Stage shards{Op::work, 0, 0, std::clamp<WorkerId>(size * 2 / 3, 4, 16)};
  Job job = alike(shards.width, static_cast<Nanos>(3 * kPrepareCost), keep_shard);
  for (WorkerId i = 0; i < shards.width / 2; ++i)
    job.add_apart([shards](Worker& worker) { return coordinate_commits(worker, shards); });
  job.in_steps = false;
  return job;
}

}  // namespace holdup::accuracy
