#include "analysis/window/host_pairs.hpp"

#include "base/hash.hpp"

namespace holdup::analysis {

std::map<std::uint32_t, HostPair> pairs_of_hosts(const Observation& seen) {
  const auto host_of = [&](WorkerId id) -> const std::string& { return seen.workers[id].names.host; };
  std::map<std::uint64_t, std::optional<WorkerId>> owners;  // nothing for an address that several hosts have
  for (const Sending& sending : seen.sendings) {
    if (host_of(sending.worker).empty()) continue;
    std::optional<WorkerId>& owner = owners.try_emplace(sending.from, sending.worker).first->second;
    if (owner && host_of(*owner) != host_of(sending.worker)) owner.reset();
  }
  std::map<std::uint32_t, HostPair> pairs;
  for (const Sending& sending : seen.sendings) {
    const auto owner = owners.find(sending.to);
    if (owner == owners.end() || !owner->second) continue;
    WorkerId first = sending.worker, second = *owner->second;
    if (host_of(first).empty() || host_of(first) == host_of(second)) continue;
    const bool goes_back = host_of(second) < host_of(first);
    if (goes_back) std::swap(first, second);
    const auto key = static_cast<std::uint32_t>(hash(host_of(first) + '\n' + host_of(second)));
    HostPair& pair = pairs.try_emplace(key, HostPair{{{first, second}, {second, first}}}).first->second;
    pair[goes_back ? 1 : 0].figures.add(sending.figures);
  }
  return pairs;
}

}  // namespace holdup::analysis
