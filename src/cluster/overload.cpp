#include "cluster/overload.hpp"

#include "analysis/numbers.hpp"
#include "base/median.hpp"

namespace holdup::cluster {

wire::Shed shed_of(const LedgerState& ledger, StreamId stream) {
  return ledger.spans.empty() ? wire::Shed{} : ledger.spans.rbegin()->second->shed_of(stream);
}

Strain strain_of(const LedgerState& ledger, const Roll& roll, StreamId stream) {
  std::vector<Nanos> delays;
  Nanos age = kGrace;
  double busy = 0, busiest = 0;  // the first is the second busiest
  for (const auto& [peer, record] : ledger.peers) {
    const auto& health = roll.health(peer);
    if (!health || !health->strains.contains(stream)) continue;
    const Strain& strain = health->strains.at(stream);
    if (strain.delay > 0) {
      delays.push_back(strain.delay);
      age = std::min(age, strain.age);
    }
    busy = std::clamp(strain.busy, busy, busiest);
    busiest = std::max(busiest, strain.busy);
  }
  // A segment needs two holders, so of two peers the slower counts.
  const Nanos delay = delays.size() < 2 ? 0 : delays.size() == 2 ? std::ranges::max(delays) : lower_median(delays);
  return {delay, busy, age};
}

Nanos DeliveryTimes::typical(StreamId stream, Nanos now) {
  std::map<wire::SourceId, Delivery>& latest = latest_[stream];
  std::erase_if(latest, [now](const auto& each) { return now - each.second.at > kGrace; });
  std::vector<std::pair<Nanos, std::int64_t>> times;
  times.reserve(latest.size());
  for (const auto& [source, delivery] : latest) times.emplace_back(delivery.took, delivery.bytes);
  return analysis::weighted_quantile(std::move(times), analysis::percent(67));
}

Nanos DeliveryTimes::age_of(StreamId stream, Nanos took, Nanos now) const {
  Nanos age = kGrace;
  for (const auto& [source, delivery] : latest_.at(stream)) {
    if (delivery.took >= took) age = std::min(age, now - delivery.at);
  }
  return age;
}

}  // namespace holdup::cluster
