#include "analysis/judge/lateness.hpp"

#include <functional>

#include "analysis/judge/wait_graph.hpp"

namespace holdup::analysis {
namespace {

// A process that stops takes its open slice with it, and what it sent in that one arrives in the next.
constexpr Nanos kLastWords = 2 * kSliceLength;
// Waits that begin further from the start of a silence are more often a coincidence than its effect.
constexpr Nanos kSameMoment = 3 * kSliceLength;

class LateWaits : WaitGraph {
 public:
  using WaitGraph::WaitGraph;

  std::set<WorkerId> find() const {
    std::set<WorkerId> late;
    std::map<std::pair<int, WorkerId>, std::vector<WorkerId>> quiet;  // by process; one with no name stands alone
    for (const WorkerId id : seen_.ids()) {
      if (seen_.is_among(seen_.spec.late, id)) late.insert(id);
      if (!seen_.is_among(seen_.spec.quiet, id) || silence(id) == 0) continue;
      const int process = now_.members[id].process;
      quiet[{process, process == kNobody ? id : 0}].push_back(id);
    }
    for (const auto& [process, workers] : quiet) {
      const auto any = [&](auto test) { return std::ranges::any_of(workers, std::bind_front(test, this)); };
      if (!any(&LateWaits::halted_then) && (any(&LateWaits::is_heard_since) || !any(&LateWaits::is_awaited_since)))
        continue;
      for (const WorkerId id : workers) late.erase(id);
    }
    return late;
  }

 private:
  Nanos silence(WorkerId id) const { return now_.members[id].silent_slices * kSliceLength; }

  bool is_heard_since(WorkerId id) const {
    const Rhythm& heard = now_.members[id].heard;
    return heard.known && heard.since() + kLastWords < silence(id);
  }

  bool began_with_silence(WorkerId id, Nanos lasted, Nanos lead) const {
    return lasted > silence(id) - kSameMoment && lasted < silence(id) + std::max(lead, kSameMoment);
  }

  // A halt counts from the end of the job's last step, which may be a whole step before the worker stopped.
  bool halted_then(WorkerId id) const {
    return halted(id) && began_with_silence(id, symptom_.halted_for, now_.before.usual_step + kSliceLength);
  }

  bool is_awaited_since(WorkerId id) const {
    const auto waited = awaited_.find(id);
    return waited != awaited_.end() && began_with_silence(id, waited->second, 0);
  }
};

}  // namespace

std::set<WorkerId> find_late(const Case& now, const Symptom& symptom) {
  return now.seen.spec.late.empty() ? std::set<WorkerId>() : LateWaits(now, symptom).find();
}

void doubt_if_cut_off(const Case& now, std::vector<Finding>& silent) {
  std::set<int> machines;
  for (const WorkerId id : now.seen.ids()) {
    if (now.seen.is_among(now.seen.spec.quiet, id)) machines.insert(now.machine_of(static_cast<int>(id)));
  }
  for (Finding& finding : silent)
    finding.guessed = machines.size() > 1 && now.seen.is_among(now.seen.spec.late, finding.witness.first);
}

}  // namespace holdup::analysis
