// Stages that have become slower, and outside systems that are waited for longer, on most of the machines at once.
#include <fmt/format.h>

#include "analysis/report/phrases.hpp"
#include "analysis/report/suspects/change.hpp"

namespace holdup::analysis {
namespace {

// One machine's use of one operator.
struct MachineUse {
  Nanos busy = 0, took = 0, due = 0;  // `took` is of whole runs, which usually take `due`
  int workers = 0;
  Ratio share = 0;  // of the job's time
};

struct StageUse {
  const Stage* usual = nullptr;
  std::map<int, MachineUse> machines;
  Ratio share = 0;  // of the job's time

  // The value that most machines reach.
  std::int64_t typical(auto measure) const {
    std::vector<std::int64_t> values;
    values.reserve(machines.size());
    for (const auto& [machine, use] : machines) values.push_back(measure(use));
    return low_median(std::move(values));
  }
};

// The part of a worker's runs that is left without its added wait for a core. That wait is the doing of whatever took
// the core, such as another stage.
Ratio own_part_of(const Case& now, const WorkerFacts& worker) {
  const segment::Vitals& signs = worker.vitals;
  const Nanos added = signs.run_queue_ns.value_or(0) - times(signs.cpu_ns.value_or(0), now.before.usual_crowding);
  return kOne - std::clamp<Ratio>(ratio(added, worker.total(&WorkerSummary::busy)), 0, kOne);
}

// A run that has not ended counts once it is longer than any usually is.
void add_use(const Case& now, WorkerId id, const OpUse& use, StageUse& stage) {
  MachineUse& sum = stage.machines[now.machine_of(static_cast<int>(id))];
  sum.busy += use.busy;
  ++sum.workers;
  if (const auto charge = now.path.charges.find({Activity::run, id, use.op}); charge != now.path.charges.end()) {
    sum.share += now.of_job(charge->second.time, id);
    stage.share = std::min(kOne, stage.share + now.of_job(charge->second.time, id));
  }
  if (stage.usual == nullptr) return;
  const std::int64_t units = stage.usual->counts_records      ? use.done_records
                             : use.done_runs > use.woken_runs ? use.done_runs - use.woken_runs
                                                              : use.done_runs;
  const WorkerFacts& worker = now.seen.workers[id];
  const Ratio own = own_part_of(now, worker);
  if (units > 0) {
    sum.took = bounded(sum.took + times(use.done_time, own));
    sum.due = bounded(sum.due + scale(units, stage.usual->usual_cost, 1000));
  }
  const Nanos running = worker.last().op == use.op ? now.seen.running_for(worker) : 0;
  if (running > std::max(times(stage.usual->usual_longest, kOverdue), kLongPause)) {
    sum.took = bounded(sum.took + times(running, own));
    sum.due = bounded(sum.due + stage.usual->usual_longest);
  }
}

std::optional<PlaceChange> change_in_cost(const std::string& op, const StageUse& stage) {
  if (stage.usual == nullptr || stage.usual->lessons < kLeastPast) return std::nullopt;
  const Ratio slowness = stage.typical([](const MachineUse& use) { return ratio(use.took, use.due); });
  if (slowness < times(kMarked, stage.usual->by_chance())) return std::nullopt;
  const Nanos usual = stage.usual->usual_cost / 1000;
  const char* unit = stage.usual->counts_records ? "record" : "run";
  // The path may lie on a machine that is as quick as ever.
  Ratio excess = 0;
  for (const auto& [machine, use] : stage.machines)
    excess += times(use.share, beyond(use.due > 0 ? std::min(slowness, ratio(use.took, use.due)) : slowness, kOne));
  return PlaceChange{PlaceChange::Level::stage, {.op = op}, std::min(excess, stage.share), [=] {
                       return fmt::format("{} takes {} as long for each {} as it used to ({}), on most machines.",
                                          stage_phrase(op, "The"), factor(slowness, kOne), unit, duration(usual));
                     }};
}

// Waits begin only once the calls that may be under way are used up, so their length says less than their sum.
std::optional<PlaceChange> change_in_waiting(const OpName& name, const StageUse& stage) {
  const Nanos usual = stage.usual == nullptr ? 0 : scale(stage.usual->usual_busy, 1, stage.usual->usual_workers);
  const Nanos waited = stage.typical([](const MachineUse& use) { return use.busy / use.workers; });
  if (waited < times(usual, kMarked)) return std::nullopt;
  const Whereabouts place{.op = std::string(name.op), .dependency = std::string(name.system)};
  return PlaceChange{PlaceChange::Level::stage, place, times(stage.share, beyond(waited, usual)), [=] {
                       return fmt::format("{} waits for {} {} of the time, against {} before, on most machines.",
                                          stage_phrase(place.op, "The"), place.dependency,
                                          in_percent(of_window(waited)), in_percent(of_window(usual)));
                     }};
}

}  // namespace

void add_stage_changes(const Case& now, PlaceChanges& changes) {
  if (!now.has_past()) return;
  const std::vector<std::string>& ops = now.seen.ops;
  std::vector<StageUse> stages(ops.size());
  for (OpId op = 0; op < ops.size(); ++op) {
    const auto usual = now.before.stages.find(ops[op]);
    if (usual != now.before.stages.end() && usual->second.usual_cost > 0) stages[op].usual = &usual->second;
  }
  for (const WorkerId id : now.seen.ids()) {
    if (!now.members[id].is_whole() || now.members[id].bystander) continue;
    for (const OpUse& use : now.seen.workers[id].uses) {
      if (!now.is_input(id, ops[use.op])) add_use(now, id, use, stages[use.op]);
    }
  }
  for (OpId op = 0; op < ops.size(); ++op) {
    if (stages[op].machines.size() < 2 || stages[op].share < kLeastChange || now.fillers.contains(ops[op])) continue;
    const OpName name = split_op(ops[op]);
    const auto change = name.system.empty() ? change_in_cost(ops[op], stages[op]) : change_in_waiting(name, stages[op]);
    if (change) changes.push_back(*change);
  }
}

}  // namespace holdup::analysis
