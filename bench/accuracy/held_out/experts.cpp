// Training a mixture of experts, one on each worker. In each layer a worker sends its tokens to a few experts, serves
// those that come to its own, and sends them back. The layers route to different workers, and an expert's popularity
// holds for a few steps, so somebody always has a fifth more records than the rest.
#include <algorithm>

#include "../shapes.hpp"

namespace holdup::accuracy {
namespace {

constexpr std::uint32_t kLayers = 3, kPopularSteps = 3;
constexpr double kAttentionCost = 8.0 * kMillisecond, kExpertCost = 18.0 * kMillisecond, kTokens = 2048;
constexpr std::uint32_t kDispatch = 0, kCombine = 1;

// The workers at this layer's distances, ahead of it or behind.
std::vector<WorkerId> routed(WorkerId id, WorkerId size, std::uint32_t layer, bool ahead) {
  const WorkerId count = std::min<WorkerId>(size - 1, 4);
  std::vector<WorkerId> workers;
  for (WorkerId i = 0; i < count; ++i) {
    const WorkerId distance = 1 + (layer + i * (size - 1) / count) % (size - 1);
    workers.push_back((id + (ahead ? distance : size - distance)) % size);
  }
  return workers;
}

Task<> train_experts(Worker& worker, WorkerId size) {
  double popularity = 1;
  for (std::uint32_t step = 0;; ++step) {
    const Nanos began = worker.now();
    if (step % kPopularSteps == 0) popularity = worker.random().between(0.75, 1.25);
    for (std::uint32_t layer = 0; layer < kLayers; ++layer) {
      const std::vector<WorkerId> experts = routed(worker.id(), size, layer, true);
      const std::vector<WorkerId> clients = routed(worker.id(), size, layer, false);
      co_await worker.run(Op::parse, static_cast<std::uint32_t>(kTokens), kAttentionCost, 0.05);
      co_await swap(worker, experts, clients.size(), step * kLayers + layer, kDispatch);
      const double load = popularity * worker.key_share(worker.id());
      co_await worker.run(Op::work, static_cast<std::uint32_t>(kTokens * load), kExpertCost * load, 0.05);
      co_await swap(worker, clients, experts.size(), step * kLayers + layer, kCombine);
    }
    co_await worker.collective(Op::exchange, 0, size);
    worker.output(began);
    worker.complete(began);
  }
}

}  // namespace

Job experts(WorkerId size) {
  return alike(size, 90 * kMillisecond, [size](Worker& worker) { return train_experts(worker, size); });
}

}  // namespace holdup::accuracy
