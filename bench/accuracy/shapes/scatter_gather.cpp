// Queries arrive at random, go to every shard, and are answered when the last shard has.
#include <algorithm>

#include "../shapes.hpp"

namespace holdup::accuracy {
namespace {

Task<> serve_shard(Worker& worker, double cost) {
  const Filter any;
  for (;;) {
    const std::optional<Message> query = co_await worker.take(Op::work, any);
    co_await compute(worker, cost);
    worker.send(query->from, 0, query->tag);
  }
}

Task<> serve_queries(Worker& worker, WorkerId shards, double gap) {
  const Filter any;
  std::vector<std::pair<Nanos, WorkerId>> queries;  // when each came, and its answers so far
  for (Nanos next = 0;;) {
    const std::optional<Message> answer = co_await worker.take(Op::merge, any, next);
    co_await worker.run(answer ? Op::merge : Op::parse, 10, 0.2 * gap / shards);
    if (!answer) {
      for (WorkerId shard = 0; shard < shards; ++shard) worker.send(shard, 0, queries.size());
      queries.emplace_back(next, 0);
      next += static_cast<Nanos>(gap * worker.random().exponential());
    } else if (auto& [came, answers] = queries[answer->tag]; ++answers == shards) {
      worker.output(came);
      worker.complete(worker.now());
    }
  }
}

}  // namespace

Job scatter_gather(WorkerId size) {
  const double gap = std::max(8.0, 0.4 * size) * kMillisecond;
  const Program shard = [gap](Worker& worker) { return serve_shard(worker, 0.35 * gap); };
  Job job = placed(std::vector(size, shard), false);
  job.suspects = numbers(0, size);
  job.hub = job.add_apart([size, gap](Worker& worker) { return serve_queries(worker, size, gap); });
  job.step = static_cast<Nanos>(gap);
  job.staged = true;
  return job;
}

}  // namespace holdup::accuracy
