#include "analysis/judge/backlog.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kDebtsRemembered = 16;
constexpr Ratio kFlatOut = percent(85);
constexpr Nanos kSlack = kWindowLength / 50;
constexpr Ratio kMostDebt = 60 * kOne, kLeastDebt = percent(10);

// How one worker keeps up with its like.
struct Pace {
  Ratio load = kOne;    // its work over theirs
  bool behind = false;  // it had no time to spare or left messages unread, so work that it did not do is waiting for it
};

// A worker that waits for a slow link is idle, but what others send it piles up all the same.
bool leaves_mail(const WorkerFacts& worker) {
  constexpr std::int64_t kFewMessages = 10;
  return worker.is_whole() && worker.deficit() >= kFewMessages + worker.total(&WorkerSummary::received) / 4;
}

// Its operators count by the time that they take its like. The load is 0 for a worker that is busy with something that
// nobody else does, such as restoring its state.
std::vector<Pace> measure_paces(const Case& now, const Workload& load) {
  const std::size_t workers = now.members.size();
  std::vector<Nanos> done(workers), due(workers);
  std::vector<bool> awaits_input(workers);  // its like do
  for (const auto& [op, stage] : load.stages) {
    if (load.fillers.contains(op)) continue;
    std::vector<std::int64_t> idle, works;
    for (const Instance& instance : stage.instances) {
      idle.push_back(now.seen.workers[instance.worker].total(&WorkerSummary::idle));
      works.push_back(instance.work);
    }
    // Of two instances, each is set against the other.
    const std::int64_t cost = stage.typical_cost(), upper = median(works), lower = quantile(works, percent(49));
    const bool paced = median(idle) >= kSlack;
    for (const Instance& instance : stage.instances) {
      done[instance.worker] += time_for(instance.work, cost);
      due[instance.worker] += time_for(instance.work >= upper ? lower : upper, cost);
      if (paced) awaits_input[instance.worker] = true;
    }
  }
  const std::vector<int> instances = now.seen.instances();
  std::vector<Pace> paces(workers);
  for (WorkerId id = 0; id < workers; ++id) {
    const WorkerFacts& worker = now.seen.workers[id];
    const OpUse* use = worker.main_use();
    if (use == nullptr) continue;
    const auto habit = now.before.habits.find(now.seen.ops[use->op]);
    const bool shared = instances[use->op] > 1 || (habit != now.before.habits.end() && habit->second.instances > 1);
    paces[id].load = !shared ? 0 : due[id] > 0 ? ratio(done[id], due[id]) : kOne;
    paces[id].behind = of_window(worker.total(&WorkerSummary::busy)) >= kFlatOut || leaves_mail(worker) ||
                       (awaits_input[id] && worker.total(&WorkerSummary::idle) == 0 &&
                        now.members[id].absence == Member::Absence::none);
  }
  return paces;
}

Ratio next_debt(Ratio debt, Pace pace) {
  // Back-pressure holds its like back too, so it fell further behind than they show.
  if (pace.load >= percent(110)) return debt - (pace.load - kOne) / 2;
  if (!pace.behind) return debt / 4;
  return pace.load < percent(85) ? std::min(kMostDebt, debt + kOne - pace.load) : debt - debt / 8;
}

// Debts are relative, so they miss what all workers fell behind by when a whole stage slowed. The one with the largest
// backlog takes longest to clear it. In a job that waits for input, that shows as having no time to spare.
bool is_backlogged(const Case& now, const Workload& load, const History& next) {
  const auto slowed_stage = [](const Track& track) {
    return track.accused && track.count(5, Strength::weak) > 0 &&
           track.finding.culprit.kind == Culprit::Kind::slow_operator && track.finding.evidence.front().past > 0;
  };
  if (std::ranges::any_of(next.tracks, slowed_stage)) return true;
  return now.before.backlogged && now.before.paced && std::ranges::max(load.busy) >= percent(97);
}

}  // namespace

void reckon_backlogs(const Case& now, const Workload& load, History& next) {
  const std::vector<Pace> paces = measure_paces(now, load);
  std::vector<std::pair<Ratio, WorkerId>> debts;
  for (WorkerId id = 0; id < paces.size(); ++id) {
    const Member& member = now.members[id];
    const bool frozen = member.silent_slices == kSlicesPerWindow && member.voice == Voice::regular;
    const Ratio debt = next_debt(now.before.debt_of(id), frozen ? Pace{0, true} : paces[id]);
    if (debt >= kLeastDebt) debts.emplace_back(debt, id);
  }
  keep_first(debts, kDebtsRemembered, std::greater());
  next.backlogged = is_backlogged(now, load, next);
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
