#include "cluster/redundancy.hpp"

#include "cluster/mirror.hpp"

namespace holdup::cluster {

Redundancy::Redundancy(const LedgerState& ledger) {
  Zones zones;
  std::vector<wire::Address> staying;
  int wanted = 1, present = 0;
  for (const auto& [peer, record] : ledger.peers) {
    if (record->duty == Duty::removed) continue;
    ++present;
    wanted = std::clamp(record->tolerate, wanted, wire::kMostTolerated);
    if (!record->zone.empty()) zones[peer] = record->zone;
    if (record->is_to_stay()) staying.push_back(peer);
  }
  *this = {present >= wire::holders_to_tolerate(wanted) ? wanted : 1, std::move(zones), staying};
  wanted_ = wanted;
}

}  // namespace holdup::cluster
