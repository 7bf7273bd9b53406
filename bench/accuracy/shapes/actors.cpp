// Reinforcement learning. Actors step their environments, and after each step ask an inference server for an action.
// A server holds a request for a moment in the hope of a batch. A learner trains once it has every actor's rollout, and
// meanwhile they all wait.
#include "../shapes.hpp"

namespace holdup::accuracy {
namespace {

constexpr std::uint32_t kRollout = 12;  // steps
constexpr WorkerId kActorsPerServer = 16;
constexpr double kStepCost = 8.0 * kMillisecond, kInferenceCost = 0.8 * kMillisecond, kTrainCost = 25.0 * kMillisecond;
constexpr Nanos kBatchWait = kMillisecond;
constexpr std::uint32_t kObservation = 0, kAction = 1, kTrajectory = 2, kWeights = 3;

Task<> act(Worker& actor, WorkerId server, WorkerId learner) {
  for (std::uint32_t rollout = 0;; ++rollout) {
    for (std::uint32_t step = 0; step < kRollout; ++step) {
      const double load = actor.key_share(actor.id());
      co_await actor.run(Op::work, static_cast<std::uint32_t>(64 * load), kStepCost * load, 0.35);
      actor.send(server, kObservation);
      co_await gather(actor, 1, 0, kAction);
    }
    actor.send(learner, kTrajectory, rollout);
    co_await gather(actor, 1, rollout, kWeights);
  }
}

Task<> infer_actions(Worker& server) {
  const Filter any;
  for (;;) {
    std::vector<WorkerId> batch;
    Nanos deadline = kNever;
    while (const std::optional<Message> request = co_await server.take(Op::update, any, deadline)) {
      batch.push_back(request->from);
      deadline = std::min(deadline, server.now() + kBatchWait);
    }
    co_await server.run(Op::update, batch.size(), kInferenceCost * (1 + 0.05 * static_cast<double>(batch.size())), 0.1);
    for (const WorkerId actor : batch) server.send(actor, kAction);
  }
}

Task<> learn(Worker& learner, WorkerId actors) {
  for (std::uint32_t rollout = 0;; ++rollout) {
    const Nanos began = learner.now();
    co_await gather(learner, actors, rollout, kTrajectory);
    co_await learner.run(Op::merge, actors * kRollout, kTrainCost, 0.05);
    for (WorkerId actor = 0; actor < actors; ++actor) learner.send(actor, kWeights, rollout);
    learner.output(began);
    learner.complete(began);
  }
}

}  // namespace

Job actors(WorkerId size) {
  const WorkerId servers = (size + kActorsPerServer - 1) / kActorsPerServer, learner = size + servers;
  Job job = alike(size, 170 * kMillisecond,
                  [=](Worker& worker) { return act(worker, size + worker.id() % servers, learner); });
  for (WorkerId i = 0; i < servers; ++i) job.add_apart(infer_actions);
  job.hub = job.add_apart([size](Worker& worker) { return learn(worker, size); });
  return job;
}

}  // namespace holdup::accuracy
