#include "analysis/window/crews.hpp"

#include <numeric>

namespace holdup::analysis {

std::vector<WorkerId> join_crews(const Observation& seen, std::vector<WorkerId> before) {
  std::vector<WorkerId> parents(seen.workers.size());
  std::iota(parents.begin(), parents.end(), 0);
  const auto root = [&](WorkerId worker) {
    while (parents[worker] != worker) worker = parents[worker] = parents[parents[worker]];
    return worker;
  };
  const auto join = [&](WorkerId a, WorkerId b) {
    if (std::max(a, b) >= parents.size()) return;
    a = root(a);
    b = root(b);
    parents[std::max(a, b)] = std::min(a, b);
  };
  for (WorkerId worker = 0; worker < before.size(); ++worker) join(worker, before[worker]);
  for (const auto& [ends, delays] : seen.links) join(ends.first, ends.second);
  for (const LinkId& link : seen.in_use) join(link.from, link.to);
  std::map<std::uint32_t, WorkerId> groups;
  for (WorkerId worker = 0; worker < parents.size(); ++worker) {
    for (const WorkerSummary& slice : seen.workers[worker].slices) {
      join(worker, slice.partner);
      if (slice.group != kNoPeer) join(worker, groups.try_emplace(slice.group, worker).first->second);
    }
  }
  for (WorkerId worker = 0; worker < parents.size(); ++worker) parents[worker] = root(worker);
  return parents;
}

}  // namespace holdup::analysis
