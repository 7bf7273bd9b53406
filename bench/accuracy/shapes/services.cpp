// Three tiers that serve requests, lightly loaded and with heavy-tailed costs. A gateway passes each request to the
// server that owns its key, which calls a store up to twice, blocking each time, and replies. Requests do not wait for
// one another except in queues, and latency is what the gateways see.
#include <algorithm>

#include "../shapes.hpp"

namespace holdup::accuracy {
namespace {

constexpr double kRequestRate = 100.0 / kSecond;  // for each server
constexpr double kGatewayCost = 0.1 * kMillisecond, kServerCost = 2.0 * kMillisecond, kStoreCost = 0.5 * kMillisecond;
constexpr double kCostSpread = 0.7;
constexpr std::uint32_t kRequest = 0, kResponse = 1, kLookup = 2, kValue = 3;

Task<> admit_requests(Worker& worker, Stage servers, double gap) {
  const Filter any;
  std::vector<Nanos> came;  // by request
  for (Nanos next = 0;;) {
    const std::optional<Message> response = co_await worker.take(Op::source, any, next);
    co_await worker.run(response ? Op::sink : Op::source, 1, kGatewayCost, kCostSpread);
    if (response) {
      worker.output(came[response->tag]);
      worker.complete(worker.now());
    } else {
      worker.send(route(worker, servers), kRequest, came.size());
      came.push_back(std::exchange(next, next + static_cast<Nanos>(gap * worker.random().exponential())));
    }
  }
}

Task<> handle_requests(Worker& worker, Stage stores) {
  const Filter requests{channel_bit(kRequest)};
  for (;;) {
    const Message request = *co_await worker.take(Op::work, requests);
    for (std::uint32_t misses = worker.random().below(3); misses > 0; --misses) {
      worker.send(route(worker, stores), kLookup);
      co_await gather(worker, 1, 0, kValue);
    }
    co_await worker.run(Op::work, 1, kServerCost, kCostSpread);
    worker.send(request.from, kResponse, request.tag);
  }
}

Task<> look_up_values(Worker& worker) {
  const Filter any;
  for (;;) {
    const Message lookup = *co_await worker.take(Op::update, any);
    co_await worker.run(Op::update, 1, kStoreCost, kCostSpread);
    worker.send(lookup.from, kValue);
  }
}

}  // namespace

// The servers are few, or one of them would hardly move the mean latency.
Job services(WorkerId size) {
  const std::vector<Stage> tiers = in_a_row({{Op::source, 0, 0, std::clamp<WorkerId>(size / 6, 2, 4)},
                                             {Op::work, 0, 0, std::clamp<WorkerId>(size / 3, 3, 8)},
                                             {Op::update, 0, 0, std::clamp<WorkerId>(size / 2, 2, 16)}});
  const Stage gateways = tiers[0], servers = tiers[1], stores = tiers[2];
  const double gap = gateways.width / (kRequestRate * servers.width);
  std::vector<Program> programs;
  programs.resize(servers.first, [=](Worker& worker) { return admit_requests(worker, servers, gap); });
  programs.resize(stores.first, [=](Worker& worker) { return handle_requests(worker, stores); });
  programs.resize(stores.first + stores.width, look_up_values);
  Job job = placed(std::move(programs), true);
  job.suspects = numbers(servers.first, servers.width);
  job.step = static_cast<Nanos>(1 / kRequestRate);
  job.staged = true;
  job.in_steps = false;
  return job;
}

}  // namespace holdup::accuracy
