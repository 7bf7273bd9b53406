#include "analysis/judge/scale.hpp"

namespace holdup::analysis {

std::optional<Finding> find_shrunk_stage(const Case& now, const Symptom& symptom, const Past& next) {
  const auto is_gone = [](const Member& member) { return member.life == Life::ended && member.is_whole(); };
  if (!symptom.is_slower() || !symptom.halted.empty() ||
      std::ssize(now.job().members) - std::ranges::count_if(now.job().members, is_gone) >= now.before.usual_workers)
    return std::nullopt;
  std::vector<Finding> shrunk;
  Ratio on_path = 0;
  for (const auto& [op, stage] : next.stages) {
    Finding finding{.culprit{.kind = Trouble::slow_operator, .op = op}, .op = op};
    for (const auto& [id, instance] : stage.instances) {
      if (is_gone(now.members.at(id))) continue;
      ++finding.members;
      finding.excess = std::min(kOne, finding.excess + now.of_job(instance.on_path, id));
      finding.witness = {id, kNobody};
    }
    if (finding.members == 0 || finding.members >= stage.usual_workers) continue;
    const Ratio factor = ratio(stage.usual_workers, finding.members);
    // The queue before the stage is its doing too.
    finding.fresh = finding.since_start = beyond(factor, kOne);
    finding.slowness = log_of(factor);
    finding.evidence = {.measure = "workers", .value = finding.members, .past = stage.usual_workers};
    on_path += finding.excess;
    shrunk.push_back(finding);
  }
  if (on_path < kExplains) return std::nullopt;
  // The same workers may run several stages in turn. If the job falls behind, the one with most work stands for all.
  const bool falls_behind = symptom.latency.value_or(kOne) >= kOverdue;
  Finding worst = std::ranges::max(shrunk, {}, [&](const Finding& finding) {
    return falls_behind ? next.stages.at(finding.op).usual_busy / finding.members : finding.excess;
  });
  if (!falls_behind && worst.excess < kExplains) return std::nullopt;
  worst.excess = worst.fresh;
  return worst;
}

// What the loss of workers costs takes some steps to show.
void learn_scale(const Case& now, Past& next) {
  const int alive = static_cast<int>(std::ranges::count_if(now.job().members, &Member::is_alive));
  if (alive >= next.usual_workers || now.since_end >= kRateSteps * now.span * kSlicesPerWindow) {
    next.usual_workers = alive;
    return;
  }
  for (auto& [op, stage] : next.stages) {
    if (const auto before = now.before.stages.find(op); before != now.before.stages.end())
      stage.usual_workers = before->second.usual_workers;
  }
}

bool is_only_scaled_down(const Verdict& verdict) {
  if (verdict.findings.empty() || !verdict.findings.front().has_shrunk()) return false;
  const Symptom& symptom = verdict.symptom;
  const Evidence& workers = verdict.findings.front().evidence;
  // Tasks that no longer fit in one wave take two.
  return !verdict.falls_behind && symptom.latency.value_or(kOne) < kNotable &&
         times(symptom.throughput.value_or(kOne), kOverdue) >= ratio(workers.value, workers.past);
}

}  // namespace holdup::analysis
