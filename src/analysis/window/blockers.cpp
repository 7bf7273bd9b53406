#include "analysis/window/blockers.hpp"

namespace holdup::analysis {

WorkerId waited_for(const WorkerSummary& slice) {
  if (slice.expected.is_told()) return slice.expected.from;
  return slice.activity == segment::Activity::wait_on ? slice.peer : kNoPeer;
}

bool only_waits(const WorkerSummary& slice) {
  return slice.sent + slice.received + slice.outputs + slice.entries == 0 && slice.busy < kSliceLength / 10;
}

Blockers find_blockers(const Observation& seen, Nanos least) {
  Blockers blockers(seen.workers.size());
  for (WorkerId id = 0; id < blockers.size(); ++id) {
    const WorkerFacts& worker = seen.workers[id];
    const WorkerId on = waited_for(worker.last());
    if (on >= blockers.size()) continue;
    const auto latest = std::span(worker.slices).last(least / kSliceLength + 1);
    const auto is_for_it = [on](const WorkerSummary& slice) { return waited_for(slice) == on; };
    const bool has_waited = seen.waiting_for(worker) >= least || std::ranges::all_of(latest.subspan(1), only_waits);
    if (has_waited && std::ranges::all_of(latest, is_for_it)) blockers[id] = on;
  }
  return blockers;
}

std::vector<std::vector<WorkerId>> find_cycles(const Blockers& blockers) {
  std::vector<std::vector<WorkerId>> cycles;
  std::vector<WorkerId> visited_from(blockers.size(), kNoPeer);
  for (WorkerId first = 0; first < blockers.size(); ++first) {
    std::optional<WorkerId> at = first;
    for (; at && visited_from[*at] == kNoPeer; at = blockers[*at]) visited_from[*at] = first;
    if (!at || visited_from[*at] != first) continue;
    std::vector<WorkerId>& cycle = cycles.emplace_back();
    for (WorkerId on = *at; cycle.empty() || on != *at; on = *blockers[on]) cycle.push_back(on);
    std::ranges::rotate(cycle, std::ranges::min_element(cycle));
  }
  return cycles;
}

bool is_named(const Observation& seen, const Undelivered& message) {
  const Expected& expected = seen.workers.at(message.to).last().expected;
  return expected.from == message.from && expected.ch == message.ch &&
         (expected.seq == segment::kNextSeq || expected.seq <= std::max(message.seq, message.last_seq));
}

}  // namespace holdup::analysis
