#include "cluster/context.hpp"

#include <algorithm>

namespace holdup::cluster {
namespace {

constexpr std::ptrdiff_t kQueuedWindows = 4;
// A job that is stuck also has a queue, but leaves the peers idle.
constexpr Nanos kBusyWait = 200 * kMillisecond;
constexpr int kRestFactor = 9;

}  // namespace

Nanos Context::rest_after(Nanos worked) const {
  const auto queued = [](const auto& each) {
    const Job& job = each.second;
    return std::distance(job.manifests.upper_bound(job.head), job.manifests.end()) >= kQueuedWindows;
  };
  const bool behind = roll.health(self.peer)->decoding_wait >= kBusyWait && std::ranges::any_of(ledger().jobs, queued);
  return behind ? kRestFactor * worked : 0;
}

}  // namespace holdup::cluster
