// Training against sharded parameter servers with bounded staleness: a worker may run a few steps ahead of the last
// one before the servers hold back their replies. That absorbs heavy jitter, and leaves whichever worker is a few
// percent slower than the rest on the critical path for good, though replacing it would gain next to nothing.
#include <algorithm>

#include "../shapes.hpp"

namespace holdup::accuracy {
namespace {

constexpr std::uint32_t kStaleness = 3;  // steps
constexpr double kExamples = 512;
constexpr std::uint32_t kPush = 0, kParameters = 1;

Task<> push_gradients(Worker& worker, std::vector<WorkerId> shards, double cost) {
  for (std::uint32_t step = 0;; ++step) {
    const Nanos began = worker.now();
    const double load = worker.key_share(worker.id()) * worker.random().jitter(0.15);
    co_await worker.run(Op::parse, static_cast<std::uint32_t>(kExamples), 0.15 * cost, 0.4);
    co_await worker.run(Op::work, static_cast<std::uint32_t>(kExamples * load), 0.85 * cost * load, 0.3);
    co_await swap(worker, shards, 0, step, kPush);
    co_await gather(worker, shards.size(), step, kParameters);
    worker.output(std::nullopt);
    worker.complete(began);
  }
}

Task<> hold_parameters(Worker& shard, WorkerId size, double cost) {
  const Filter any;
  std::vector<std::uint32_t> steps_done(size);
  std::vector<Message> unanswered;
  for (;;) {
    const Message push = *co_await shard.take(Op::merge, any);
    co_await shard.run(Op::merge, 100, cost);
    ++steps_done[push.from];
    unanswered.push_back(push);
    const std::uint32_t newest_allowed = std::ranges::min(steps_done) + kStaleness;
    for (const Message& waiting : std::exchange(unanswered, {})) {
      if (waiting.tag < newest_allowed) {
        shard.send(waiting.from, kParameters, waiting.tag);
      } else {
        unanswered.push_back(waiting);
      }
    }
  }
}

}  // namespace

Job stale_sync(WorkerId size) {
  const Nanos step = std::max<Nanos>(50, Nanos{2} * size) * kMillisecond;
  const double cost = 0.8 * static_cast<double>(step);
  const std::vector<WorkerId> shards = numbers(size, std::clamp<WorkerId>(size / 6, 2, 4));
  Job job = alike(size, step, [=](Worker& worker) { return push_gradients(worker, shards, cost); });
  while (job.layout.workers() <= shards.back()) {
    job.add_apart([=](Worker& worker) { return hold_parameters(worker, size, 0.3 * cost / size); });
  }
  return job;
}

}  // namespace holdup::accuracy
