#include "analysis/backlog.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kDebtsRemembered = 16;
constexpr Ratio kFlatOut = percent(85);
constexpr Ratio kMostDebt = 60 * kOne, kLeastDebt = percent(10);

// Each worker's work in its main operator over its like's. It is 0 for one that is busy with something that nobody else
// does, such as restoring its state.
std::vector<Ratio> relative_loads(const Case& now, const Workload& load) {
  const std::vector<int> instances = now.seen.instances();
  std::map<std::string, std::int64_t> typical;
  for (const auto& [op, stage] : load.stages) typical[op] = stage.typical(&Instance::work);
  std::vector<Ratio> loads(now.members.size(), kOne);
  for (WorkerId id = 0; id < loads.size(); ++id) {
    const OpUse* use = now.seen.workers[id].main_use();
    if (use == nullptr) continue;
    const auto stage = load.stages.find(now.seen.ops[use->op]);
    const Instance* instance = stage == load.stages.end() ? nullptr : stage->second.find(id);
    if (instance != nullptr) loads[id] = ratio(instance->work, typical[stage->first]);
    const auto habit = now.before.habits.find(now.seen.ops[use->op]);
    const bool shared = habit != now.before.habits.end() && habit->second.instances > 1;
    if (instances[use->op] == 1 && !shared) loads[id] = 0;
  }
  return loads;
}

Ratio next_debt(Ratio debt, Ratio load, Ratio busy) {
  // Back-pressure holds its like back too, so it fell further behind than they show.
  if (load >= percent(110)) return debt - (load - kOne) / 2;
  if (busy < kFlatOut) return debt / 4;
  return load < percent(85) ? std::min(kMostDebt, debt + kOne - load) : debt - debt / 8;
}

}  // namespace

void reckon_backlogs(const Case& now, const Workload& load, History& next) {
  const std::vector<Ratio> loads = relative_loads(now, load);
  std::vector<std::pair<Ratio, WorkerId>> debts;
  for (WorkerId id = 0; id < loads.size(); ++id) {
    const Member& member = now.members[id];
    const bool frozen = member.silent_slices == kSlicesPerWindow && member.voice == Voice::regular;
    const Ratio busy = of_window(now.seen.workers[id].total(&WorkerSummary::busy));
    const Ratio debt =
        frozen ? next_debt(now.before.debt_of(id), 0, kOne) : next_debt(now.before.debt_of(id), loads[id], busy);
    if (debt >= kLeastDebt) debts.emplace_back(debt, id);
  }
  keep_first(debts, kDebtsRemembered, std::greater());
  next.debts.clear();
  for (const auto& [debt, id] : debts) next.debts[id] = debt;

  for (const Track& track : next.tracks) {
    const int worker = track.finding.culprit.worker;
    if (track.windows > 0 && worker != kNobody && next.recovering.size() < kDebtsRemembered)
      next.recovering.emplace(worker, track.finding.op);
  }
  std::erase_if(next.recovering, [&](const auto& entry) { return load.busy.at(entry.first) < kFlatOut; });
}

}  // namespace holdup::analysis
