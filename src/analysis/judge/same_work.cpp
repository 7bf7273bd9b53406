#include "analysis/judge/same_work.hpp"

#include "analysis/window/fetches.hpp"

namespace holdup::analysis {
namespace {

// A run's size and its cost, as in Instance.
struct Batch {
  std::int64_t size = 0, cost = 0;

  Nanos time() const { return scale(size, cost, 1'000'000); }
  bool is_smaller_and_no_longer(const Batch& other, Ratio slack = kNotable) const {
    return times(size, kGross) < other.size && time() <= times(other.time(), slack);
  }
  bool is_shorter(const Batch& other) const { return times(time(), kNotable) < other.time(); }
};

Batch usual_batch(const Stage& stage) { return {stage.usual_size, stage.usual_cost}; }

// Its runs are tasks, or leave no input unread. So their size is not its own doing.
bool takes_all_it_is_given(const WorkerFacts& worker) { return !worker.tasks.empty() || worker.vitals.backlog == 0; }

bool has_more_to_do(const Case& now, WorkerId id) {
  const WorkerFacts& worker = now.seen.workers[id];
  const bool never_waits = now.members[id].busy >= percent(97) && !now.members[id].entries.known;
  return !takes_all_it_is_given(worker) && (never_waits || worker.vitals.backlog > records_read(worker));
}

}  // namespace

bool has_only_smaller_runs(const Case& now, const Symptom& symptom, WorkerId id, const Stage& stage, const Like& like) {
  const Instance& instance = stage.instances.at(id);
  const Batch own{instance.size, instance.cost}, others{like.quick_size, like.cost.typical};
  if (!own.is_smaller_and_no_longer(others)) return false;
  const bool is_harmless =
      now.has_past() && !symptom.is_slower() && instance.dearer.first < kNotable && !now.accuses(PieceId(id, kNobody));
  return is_harmless || takes_all_it_is_given(now.seen.workers[id]) ||
         (own.is_shorter(others) && !has_more_to_do(now, id));
}

bool has_only_smaller_runs(const Case& now, const Symptom& symptom, const Stage& stage, const Like& like) {
  const Batch typical{like.size.typical, like.cost.typical};
  if (stage.lessons == 0 || !typical.is_smaller_and_no_longer(usual_batch(stage), kMarked)) return false;
  // A job that has halted has no work to give.
  const bool gets_less = typical.is_shorter(usual_batch(stage)) || !symptom.halted.empty();
  return std::ranges::all_of(stage.instances, [&](const auto& one) {
    return takes_all_it_is_given(now.seen.workers[one.first]) || (gets_less && !has_more_to_do(now, one.first));
  });
}

bool may_be_unlike_work(const Case& now, const Finding& slow, const std::map<std::string, Stage>& stages) {
  const auto found = stages.find(slow.op);
  if (!slow.evidence.measure.starts_with("ns_") || found == stages.end() || found->second.restless) return false;
  const Stage& stage = found->second;
  int runs = 0;
  for (const auto& [id, receiver] : slow.pieces) {
    const auto instance = stage.instances.find(id);
    if (instance == stage.instances.end()) continue;
    const Batch own{instance->second.size, instance->second.cost};
    if (!own.is_smaller_and_no_longer(usual_batch(stage)) || has_more_to_do(now, id))
      runs += std::clamp(instance->second.slow_runs, 0, kTrustAfter);
  }
  return runs < kTrustAfter;
}

}  // namespace holdup::analysis
