#include "analysis/judge/crowd.hpp"

#include "analysis/judge/measures/overtime.hpp"

namespace holdup::analysis {
namespace {

// One other slow machine is a second fault, and no crowd.
constexpr std::size_t kNextInLine = 3;

// Its host has taken at least half of the time that it lost, and enough to account for its longest run.
bool is_robbed(const Case& now, const Witness& worker) {
  const WorkerFacts& facts = now.seen.workers[worker.id.first];
  const Nanos busy = facts.total(&WorkerSummary::busy), stolen = facts.vitals.steal_ns.value_or(0);
  return worker.slowness > 0 && stolen > worker.pause &&
         (2 * stolen >= busy || log_of(ratio(busy, busy - 2 * stolen)) >= worker.slowness);
}

Ratio slowness_of_next_in_line(const Case& now, const std::vector<Witness>& workers) {
  std::map<int, Ratio> machines;
  for (const Witness& worker : workers) {
    if (!now.members[worker.id.first].is_live()) continue;
    Ratio& worst = machines[now.machine_of(worker.id.first)];
    if (is_robbed(now, worker)) worst = std::max(worst, worker.slowness);
  }
  if (std::ssize(machines) < kLeastCrowd) return 0;
  std::vector<Ratio> ranked;
  ranked.reserve(machines.size());
  for (const auto& [machine, slowness] : machines) ranked.push_back(slowness);
  keep_first(ranked, kNextInLine, std::greater());
  return ranked.back();
}

}  // namespace

void allow_for_the_crowd(const Case& now, const Symptom& symptom, std::vector<Witness>& workers, Past& next) {
  Ratio& usual = next.work.next_in_line;
  const bool has_a_fault = now.before.harmed && now.before.incident.finding.confirmed;
  if (!has_a_fault && symptom.halted.empty() && !now.mostly_missing())
    usual = now.learn(usual, slowness_of_next_in_line(now, workers), now.before.age);
  if (usual == 0) return;
  for (Witness& worker : workers) {
    if (!worker.finding || !is_robbed(now, worker)) continue;
    const WorkerId id = worker.id.first;
    const Ratio behind =
        is_in_overtime(now, id) ? beyond(now.members[id].overtime, std::max(kLeastBurst, now.usual_burst)) : 0;
    const Ratio own = std::max(beyond(worker.slowness, usual), behind);
    for (const auto field : {&Finding::excess, &Finding::fresh, &Finding::since_start, &Finding::off_path})
      (*worker.finding).*field = times((*worker.finding).*field, own);
  }
}

bool has_a_crowd(const Case& now) { return now.before.work.next_in_line >= log_of(kMarked); }

bool is_in_the_crowd(const Case& now, WorkerId id) {
  const WorkerFacts& worker = now.seen.workers.at(id);
  return has_a_crowd(now) && worker.vitals.steal_ns > times(worker.total(&WorkerSummary::busy), kAllowance);
}

bool is_of_the_crowd(const Case& now, const Finding& finding) {
  return has_a_crowd(now) && finding.cause == Cause::slow_core && finding.cause_part > 0;
}

}  // namespace holdup::analysis
