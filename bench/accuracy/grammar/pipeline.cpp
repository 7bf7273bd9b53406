// Training with pipeline parallelism. Micro-batches go forward through the stages and back, one of each in turn, and
// then the replicas of a stage add up their gradients.
#include <fmt/format.h>

#include <algorithm>

#include "plan.hpp"

namespace holdup::accuracy::grammar {
namespace {

constexpr std::uint32_t kActivations = 0, kGradients = 1;  // channels
constexpr double kBackwardCost = 2;                        // times the forward pass's

// A stage's replicas have neighbouring numbers.
struct Pipeline {
  WorkerId stages = 0, replicas = 0;
  std::uint32_t batches = 0;  // in a step
  std::vector<double> costs;  // of a forward pass, by stage
  double loss_cost = 0, jitter = 0;
};

Task<> train_stage(Worker& worker, Pipeline job) {
  const WorkerId id = worker.id(), stage = id / job.replicas;
  const bool first = stage == 0, last = stage + 1 == job.stages;
  const std::uint32_t ahead = job.stages - 1 - stage;
  for (;;) {
    const Nanos began = worker.now();
    for (std::uint32_t turn = 0; turn < job.batches + ahead; ++turn) {
      if (turn < job.batches) {
        co_await gather(worker, first ? 0 : 1, turn, kActivations);
        co_await worker.run(Op::work, 32, job.costs[stage], job.jitter);
        if (last) co_await worker.run(Op::score, 32, job.loss_cost, job.jitter);
        if (!last) worker.send(id + job.replicas, kActivations, turn);
      }
      if (turn < ahead) continue;
      co_await gather(worker, last ? 0 : 1, turn - ahead, kGradients);
      co_await worker.run(Op::update, 32, kBackwardCost * job.costs[stage], job.jitter);
      if (!first) worker.send(id - job.replicas, kGradients, turn - ahead);
    }
    if (job.replicas > 1) co_await worker.collective(Op::exchange, stage, job.replicas);
    if (first) worker.output(std::nullopt);
    worker.complete(began);
  }
}

}  // namespace

void draw_pipeline(Plan& plan, Random& random) {
  Pipeline job{.stages = 3 + random.below(4), .replicas = 1 + random.below(4), .jitter = random.scale(0.01, 0.08)};
  job.batches = job.stages + random.below(job.stages + 1);
  const WorkerId workers = job.stages * job.replicas;
  const double step =
      std::max(random.scale(60, 600) * kMillisecond, 7.0 * workers * job.batches / kEventsPerSecond * kSecond);
  const double cost = step / (job.batches + job.stages - 1) / (1 + kBackwardCost);
  for (WorkerId stage = 0; stage < job.stages; ++stage) job.costs.push_back(cost * random.between(0.93, 1.07));
  job.loss_cost = cost * random.scale(0.05, 0.3);

  plan.roles = {{Op::work, 0, workers}, {Op::update, 0, workers}, {Op::score, workers - job.replicas, job.replicas}};
  plan.words.push_back(fmt::format("{} replicas of a pipeline of {} stages take {} micro-batches in {:.0f} ms",
                                   job.replicas, job.stages, job.batches, step / kMillisecond));
  plan.family = "pipeline";
  plan.collectives = job.replicas > 1;
  plan.job.step = static_cast<Nanos>(step);
  plan.job.programs.assign(workers, [job](Worker& worker) { return train_stage(worker, job); });
}

}  // namespace holdup::accuracy::grammar
