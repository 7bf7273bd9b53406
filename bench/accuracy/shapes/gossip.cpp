// Training by gossip, with no barrier and no hub. After each step a worker pushes its model to one other, at a distance
// that changes with the step, and mixes in the one that was pushed to it a step earlier. So a healthy message wakes
// nobody, and a delay spreads only a hop or two in each step.
#include "../shapes.hpp"

namespace holdup::accuracy {
namespace {

constexpr Nanos kGossipStep = 50 * kMillisecond;
constexpr WorkerId kDistances[] = {1, 2, 5};

Task<> push_and_mix(Worker& worker, WorkerId size) {
  for (std::uint32_t step = 0;; ++step) {
    const Nanos began = worker.now();
    co_await compute(worker, 0.9 * kGossipStep);
    const WorkerId distance = 1 + (kDistances[step % std::size(kDistances)] - 1) % (size - 1);
    worker.send((worker.id() + distance) % size, 0, step);
    if (step > 0) co_await gather(worker, 1, step - 1, 0);
    co_await worker.run(Op::update, 1, 0.1 * kGossipStep, 0.1);
    worker.output(std::nullopt);
    worker.complete(began);
  }
}

}  // namespace

Job gossip(WorkerId size) {
  Job job = alike(size, kGossipStep, [size](Worker& worker) { return push_and_mix(worker, size); });
  job.layout = uneven_hosts(size);
  return job;
}

}  // namespace holdup::accuracy
