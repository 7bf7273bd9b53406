#include "analysis/judge/same_work.hpp"

namespace holdup::analysis {
namespace {

// A worker that never waits, and has neither steps nor tasks, may have its runs cut by a timer. They are then smaller
// because it is slower.
bool is_given_its_runs(const Case& now, WorkerId id) {
  return now.members[id].busy < percent(97) || now.members[id].entries.known || !now.seen.workers[id].tasks.empty();
}

// Sizes and costs are as in Instance.
bool is_smaller_and_no_longer(std::int64_t size, std::int64_t cost, std::int64_t other_size, std::int64_t other_cost) {
  return times(size, kGross) < other_size &&
         scale(size, cost, 1'000'000) <= times(scale(other_size, other_cost, 1'000'000), kNotable);
}

}  // namespace

bool has_only_smaller_runs(const Case& now, const Symptom& symptom, WorkerId id, const Stage& stage, const Like& like) {
  const Instance& instance = stage.instances.at(id);
  const bool is_harmless =
      now.has_past() && !symptom.is_slower() && instance.dearer.first < kNotable && !now.accuses(PieceId(id, kNobody));
  return (is_given_its_runs(now, id) || is_harmless) &&
         is_smaller_and_no_longer(instance.size, instance.cost, like.quick_size, like.cost.typical);
}

bool has_only_smaller_runs(const Case& now, const Stage& stage, const Like& like) {
  return stage.lessons > 0 &&
         is_smaller_and_no_longer(like.size.typical, ratio(like.cost.typical, kNotable), stage.usual_size,
                                  stage.usual_cost) &&
         std::ranges::all_of(stage.instances, [&](const auto& one) { return is_given_its_runs(now, one.first); });
}

bool rests_on_few_runs(const Finding& slow, const std::map<std::string, Stage>& stages) {
  const auto stage = stages.find(slow.op);
  if (!slow.evidence.measure.starts_with("ns_") || stage == stages.end() || stage->second.restless) return false;
  int runs = 0;
  for (const PieceId& piece : slow.pieces) {
    const auto instance = stage->second.instances.find(piece.first);
    runs += instance == stage->second.instances.end() ? 0 : std::clamp(instance->second.slow_runs, 0, kTrustAfter);
  }
  return runs < kTrustAfter;
}

}  // namespace holdup::analysis
