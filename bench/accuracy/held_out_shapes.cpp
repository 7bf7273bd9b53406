// Shapes kept out of tuning. Whoever tunes the engine should neither read this file nor look into its cases.
#include <algorithm>
#include <bit>

#include "shapes.hpp"

namespace holdup::accuracy {
namespace {

// Reduces up a ternary tree, then broadcasts down it.
Task<> tree_exchange(Worker& worker, std::uint32_t number, WorkerId size) {
  const WorkerId first = std::min(size, 3 * worker.id() + 1);
  const std::vector<WorkerId> children = numbers(first, std::min<WorkerId>(3, size - first));
  co_await swap(worker, numbers(0, 0), children.size(), number, 0);
  if (worker.id() > 0) {
    worker.send((worker.id() - 1) / 3, 0, number);
    co_await swap(worker, numbers(0, 0), 1, number, 1);
  }
  co_await swap(worker, children, 0, number, 1);
}

Job tree(WorkerId size) {
  return stepped(size, 35 * kMillisecond,
                 [size](Worker& worker, std::uint32_t number) { return tree_exchange(worker, number, size); });
}

Task<> butterfly_exchange(Worker& worker, std::uint32_t number, WorkerId size) {
  for (std::uint32_t round = 0; (1U << round) < size; ++round) {
    co_await swap(worker, numbers(worker.id() ^ (1U << round), 1), 1, number, round);
    co_await worker.run(Op::audit, 200, 300.0 * kMicrosecond);
  }
}

Job butterfly(WorkerId size) {
  size = std::bit_floor(size);
  return stepped(size, 70 * kMillisecond,
                 [size](Worker& worker, std::uint32_t number) { return butterfly_exchange(worker, number, size); });
}

constexpr WorkerId kDepth = 4;
constexpr std::uint32_t kMicrobatches = 6;
constexpr double kMicrobatchCost = 25.0 * kMillisecond;

// Pipeline-parallel training: microbatches go forward and back through a replica, then each stage's replicas reduce.
Task<> train(Worker& worker, WorkerId replicas) {
  const WorkerId id = worker.id(), stage = id % kDepth;
  for (;;) {
    const Nanos began = worker.now();
    for (std::uint32_t batch = 0; batch < kMicrobatches; ++batch) {
      if (stage > 0) co_await swap(worker, numbers(0, 0), 1, batch, 0);
      co_await compute(worker, kMicrobatchCost);
      if (stage + 1 < kDepth) worker.send(id + 1, 0, batch);
    }
    for (std::uint32_t batch = 0; batch < kMicrobatches; ++batch) {
      if (stage + 1 < kDepth) co_await swap(worker, numbers(0, 0), 1, batch, 1);
      co_await worker.run(Op::update, 5000, kMicrobatchCost, 0.05);
      if (stage > 0) worker.send(id - 1, 1, batch);
    }
    co_await worker.collective(Op::exchange, stage, replicas);
    if (stage == 0) worker.output(began);
    worker.complete(began);
  }
}

Job training(WorkerId size) {
  const WorkerId replicas = std::max<WorkerId>(2, size / kDepth);
  const Program program = [replicas](Worker& worker) { return train(worker, replicas); };
  Job job = placed(std::vector(replicas * kDepth, program), false);
  job.suspects = numbers(0, replicas * kDepth);
  job.step = static_cast<Nanos>(2 * (kMicrobatches + kDepth - 1) * kMicrobatchCost);
  return job;
}

Task<> serve_shard(Worker& worker, double cost) {
  const Filter any;
  for (;;) {
    const std::optional<Message> query = co_await worker.take(Op::work, any);
    co_await compute(worker, cost);
    worker.send(query->from, 0, query->tag);
  }
}

// Queries arrive at random, go to every shard, and are answered when the last shard has.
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

// Five stages of different widths.
Job deep(WorkerId size) {
  const WorkerId unit = std::max<WorkerId>(2, size / 7);
  const auto stages = in_a_row({{Op::source, 0.3, 0, unit},
                                {Op::parse, 0.6, 0, unit + 1},
                                {Op::work, 0.45, 0, 2 * unit},
                                {Op::update, 0.5, 0, unit + 1},
                                {Op::sink, 0.2, 0, unit}});
  return streaming({{stages, true, Pressure::waits, 0, 5 * kMillisecond}});
}

constexpr Shape kHeldOutShapes[] = {
    {"tree", tree}, {"butterfly", butterfly}, {"training", training}, {"scatter-gather", scatter_gather},
    {"deep", deep},
};

}  // namespace

std::span<const Shape> held_out_shapes() { return kHeldOutShapes; }

}  // namespace holdup::accuracy
