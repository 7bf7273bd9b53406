// Pipeline-parallel training: microbatches go forward and back through a replica, then each stage's replicas reduce.
#include <algorithm>

#include "../shapes.hpp"

namespace holdup::accuracy {
namespace {

constexpr WorkerId kDepth = 4;
constexpr std::uint32_t kMicrobatches = 6;
constexpr double kMicrobatchCost = 25.0 * kMillisecond;

Task<> train(Worker& worker, WorkerId replicas) {
  const WorkerId id = worker.id(), stage = id % kDepth;
  for (;;) {
    const Nanos began = worker.now();
    for (std::uint32_t batch = 0; batch < kMicrobatches; ++batch) {
      if (stage > 0) co_await gather(worker, 1, batch, 0);
      co_await compute(worker, kMicrobatchCost);
      if (stage + 1 < kDepth) worker.send(id + 1, 0, batch);
    }
    for (std::uint32_t batch = 0; batch < kMicrobatches; ++batch) {
      if (stage + 1 < kDepth) co_await gather(worker, 1, batch, 1);
      co_await worker.run(Op::update, 5000, kMicrobatchCost, 0.05);
      if (stage > 0) worker.send(id - 1, 1, batch);
    }
    co_await worker.collective(Op::exchange, stage, replicas);
    if (stage == 0) worker.output(began);
    worker.complete(began);
  }
}

}  // namespace

Job pipeline_training(WorkerId size) {
  const WorkerId replicas = std::max<WorkerId>(2, size / kDepth);
  const Program program = [replicas](Worker& worker) { return train(worker, replicas); };
  Job job = placed(std::vector(replicas * kDepth, program), false);
  job.suspects = numbers(0, replicas * kDepth);
  job.step = static_cast<Nanos>(2 * (kMicrobatches + kDepth - 1) * kMicrobatchCost);
  return job;
}

}  // namespace holdup::accuracy
