#include "analysis/judge/machines.hpp"

#include <numeric>

#include "analysis/judge/symptom.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kMachinesKept = 32;
constexpr std::array kMachineCauses{Cause::paused, Cause::garbage_collection, Cause::cpu_quota, Cause::cpu_contention};
constexpr std::size_t kQuota = 2, kQueue = 3;  // their places among those
// Processes that do the same work on like machines differ by less than this factor from one window to the next.
constexpr Ratio kStandsOut = percent(125);
// Work that gets nothing of its core is only known to be very slow.
constexpr Ratio kMostLost = percent(95);

using ByCause = std::array<Nanos, kMachineCauses.size()>;

// The time that each cause lasted in the window. The kernel counts throttled time in the wait for a core too.
// What the hypervisor takes shows in that wait and as a stop, and is neither.
ByCause signs_of(const segment::Vitals& signs) {
  const auto unless_stolen = [&](segment::Sign time) {
    return std::max<Nanos>(0, time.value_or(0) - signs.steal_ns.value_or(0));
  };
  return {unless_stolen(signs.stopped_ns), signs.runtime_pause_ns.value_or(0), signs.throttled_ns.value_or(0),
          unless_stolen(signs.run_queue_ns)};
}

struct MachineTotals {
  Nanos busy = 0, cpu = 0;
  Nanos process_cpu = 0;  // with that of the threads that are no workers; or 0
  ByCause lost{};         // of `busy`

  void add(const WorkerFacts& worker) {
    const Nanos own = worker.total(&WorkerSummary::busy);
    const auto [stopped, collected, throttled, queued] = signs_of(worker.vitals);
    const auto in_runs = [&](Nanos time, Nanos of) { return std::min(time, scale(time, own, of)); };
    // A thread that spins is awake while it waits too.
    const Nanos in_queue = in_runs(queued, queued + worker.vitals.cpu_ns.value_or(0));
    const ByCause more{in_runs(stopped, kWindowLength), in_runs(collected, kWindowLength),
                       in_runs(throttled, kWindowLength),
                       std::max<Nanos>(0, in_queue - in_runs(throttled, kWindowLength))};
    std::ranges::transform(lost, more, lost.begin(), std::plus());
    busy += own;
    cpu += worker.vitals.cpu_ns.value_or(0);
    process_cpu = std::max(process_cpu, worker.vitals.process_cpu_ns.value_or(0));
  }
  Nanos other_threads() const { return std::max<Nanos>(0, process_cpu - cpu); }
  Ratio part() const { return std::min(kMostLost, ratio(std::reduce(lost.begin(), lost.end()), busy)); }
  // The part of the time in which its threads wanted a core that they had none.
  Ratio crowding() const { return std::min(kMostLost, ratio(lost.back(), lost.back() + cpu)); }
  Ratio part_for(std::size_t cause) const { return ratio(lost[cause], busy); }
};

struct Process {
  MachineTotals totals;
  std::vector<WorkerId> workers;
};

// A worker whose process has no name is one by itself.
std::string process_name(const Case& now, WorkerId id) {
  const Member& member = now.members[id];
  return member.process == kNobody ? std::to_string(now.seen.number(id))
                                   : member.names.host + '\n' + member.names.process;
}

// Those that were at work.
std::map<std::string, Process> processes_of(const Case& now) {
  std::map<std::string, Process> all;
  for (const WorkerId id : now.seen.ids()) {
    const Member& member = now.members[id];
    const WorkerFacts& worker = now.seen.workers[id];
    if (!member.is_live() || !member.is_whole() || !worker.vitals.run_queue_ns) continue;
    Process& process = all[process_name(now, id)];
    process.totals.add(worker);
    process.workers.push_back(id);
  }
  std::erase_if(all, [](const auto& entry) { return of_window(entry.second.totals.busy) < kLeastActive; });
  return all;
}

// More than half may share a fault, so it is the process that three quarters lose as much as. `all` has some.
MachineTotals typical_of(const std::map<std::string, Process>& all, auto measure) {
  std::vector<MachineTotals> totals;
  totals.reserve(all.size());
  for (const auto& [name, process] : all) totals.push_back(process.totals);
  std::ranges::stable_sort(totals, {}, measure);
  return totals[quantile_place(std::ssize(totals), percent(25))];
}

// Its compiler, collector or the like took far more CPU time than those of other processes, and with that it had at
// least a whole core, and as much as they have.
bool is_crowded_by_helpers(const Process& process, const std::map<std::string, Process>& all) {
  const MachineTotals& own = process.totals;
  if (own.process_cpu == 0) return false;
  const Nanos more = own.other_threads() - typical_of(all, &MachineTotals::other_threads).other_threads();
  return more >= times(kWindowLength, kAllowance) &&
         own.process_cpu >=
             times(std::max(kWindowLength, typical_of(all, &MachineTotals::process_cpu).process_cpu), kFlatOut);
}

std::size_t main_cause(const MachineTotals& own, const MachineTotals& typical) {
  std::size_t most = 0;
  for (std::size_t cause = 1; cause < kMachineCauses.size(); ++cause) {
    if (own.part_for(cause) - typical.part_for(cause) > own.part_for(most) - typical.part_for(most)) most = cause;
  }
  return most;
}

class MachineJudge {
 public:
  MachineJudge(const Case& now, const std::map<std::string, Process>& all)
      : now_(now), all_(all), is_alone_(all.size() == 1) {
    if (!is_alone_) others_ = typical_of(all, &MachineTotals::part);
    if (!is_alone_) typical_crowding_ = typical_of(all, &MachineTotals::crowding).crowding();
    std::vector<Nanos> cpus;
    cpus.reserve(all.size());
    for (const auto& [name, process] : all) cpus.push_back(process.totals.cpu);
    typical_cpu_ = low_median(std::move(cpus));
  }

  void judge(const std::string& name, const Process& process, std::vector<MachineLoss>& losses) const {
    const auto is_accused = [&](WorkerId id) { return now_.accuses(PieceId(id, kNobody)); };
    const bool accused = std::ranges::any_of(process.workers, is_accused);
    // The others may have finished their part of a step, and be waiting for it.
    const auto is_under_test = [&](const Track& track) {
      return track.finding().by_signs && std::ranges::count(process.workers, track.finding().witness.first) > 0;
    };
    if (is_alone_ && !accused && std::ranges::none_of(now_.before.tracks, is_under_test)) return;
    std::optional<MachineLoss> loss = by_losses(name, process, accused ? kNotable : kStandsOut);
    const auto measure = loss ? &MachineTotals::part : &MachineTotals::crowding;
    if (!loss) loss = by_crowding(process.totals, accused ? kOverdue : kLeavesTasks);
    if (!loss) return;
    const auto cause = std::ranges::find(kMachineCauses, loss->cause) - kMachineCauses.begin();
    for (const WorkerId id : process.workers) {
      MachineTotals own;
      own.add(now_.seen.workers[id]);
      loss->worker = id;
      loss->part = (own.*measure)();
      loss->cause_part = std::min(kOne, of_window(signs_of(now_.seen.workers[id].vitals)[cause]));
      if (loss->part > loss->typical) losses.push_back(*loss);
    }
  }

 private:
  std::optional<MachineLoss> by_losses(const std::string& name, const Process& process, Ratio least) const {
    const MachineTotals& own = process.totals;
    // Processes that a slow one holds back have their cores to themselves, and then their usual loss is the measure.
    const Ratio typical = std::clamp(own.cpu > others_.cpu ? past_.usual_loss : 0, others_.part(), kMostLost);
    MachineLoss loss{.part = own.part(), .typical = typical, .cause = kMachineCauses[main_cause(own, others_)]};
    // Threads that are throttled crowd each other less, which may hide a quota in the sum.
    const MachineLoss quota{.part = std::min(kMostLost, own.part_for(kQuota)),
                            .typical = std::min(kMostLost, others_.part_for(kQuota)),
                            .cause = Cause::cpu_quota};
    if (loss.factor() < least && quota.factor() > loss.factor()) loss = quota;
    const Ratio factor = loss.factor();
    if (factor < least || of_window(times(own.busy, loss.part - loss.typical)) < kAllowance) return std::nullopt;
    const auto known = past_.processes.find(name);
    const auto usual = known == past_.processes.end() ? MachinePast::Process{.cpu = typical_cpu_} : known->second;
    loss.bias = now_.has_past() ? usual.bias : Bias{factor, factor};
    if (loss.cause != Cause::cpu_contention) return loss;
    // A rival takes CPU time from a process that has no time to spare, and gives no more to one that has.
    const Nanos full = never_kept_up(now_) ? times(usual.cpu, kFlatOut)
                                           : std::max(times(usual.cpu, kNotable), times(kWindowLength, kFlatOut));
    loss.own_rival = (process.workers.size() > 1 && own.cpu >= full) || is_crowded_by_helpers(process, all_);
    // Some hosts are always somewhat more crowded than others, and a process's own load comes and goes.
    const bool is_new = !loss.own_rival && factor >= times(loss.bias.first, least);
    return is_new || factor >= kGross ? std::optional(loss) : std::nullopt;
  }

  // Workers that are mostly blocked may be waiting for their process's other threads, such as those of a state store.
  // Those get a core no sooner than the workers do.
  std::optional<MachineLoss> by_crowding(const MachineTotals& own, Ratio least) const {
    const MachineLoss loss{.part = own.crowding(), .typical = typical_crowding_, .cause = Cause::cpu_contention};
    const bool is_slower = now_.before.harmed || now_.before.harm.evidence > 0;
    const bool stands_out = loss.factor() >= least && of_window(own.lost.back()) >= kExplains && own.cpu < typical_cpu_;
    return is_slower && stands_out ? std::optional(loss) : std::nullopt;
  }

  const Case& now_;
  const std::map<std::string, Process>& all_;
  const MachinePast& past_ = now_.before.work.machines;
  const bool is_alone_;
  MachineTotals others_;
  Ratio typical_crowding_ = 0;
  Nanos typical_cpu_ = 0;
};

}  // namespace

std::vector<MachineLoss> find_machine_losses(const Case& now) {
  const std::map<std::string, Process> all = processes_of(now);
  if (all.empty()) return {};
  const MachineJudge machines(now, all);
  std::vector<MachineLoss> losses;
  for (const auto& [name, process] : all) machines.judge(name, process, losses);
  return losses;
}

bool is_crowded_by_helpers(const Case& now, WorkerId id) {
  if (!now.seen.workers.at(id).vitals.process_cpu_ns) return false;
  const std::map<std::string, Process> all = processes_of(now);
  const auto own = all.find(process_name(now, id));
  return own != all.end() && is_crowded_by_helpers(own->second, all);
}

std::vector<Ratio> find_shared_waits(const Case& now) {
  std::vector<Ratio> waits(now.members.size());
  const std::map<std::string, Process> all = processes_of(now);
  if (all.empty() || typical_of(all, &MachineTotals::crowding).crowding() < kAllowance) return waits;
  for (const auto& [name, process] : all) {
    for (const WorkerId id : process.workers) {
      MachineTotals own;
      own.add(now.seen.workers[id]);
      const Ratio of_others = ratio(process.totals.lost.back() - own.lost.back(), process.totals.busy - own.busy);
      if (std::min(own.part_for(kQueue), of_others) >= kExplains) waits[id] = std::min(kMostLost, own.part_for(kQueue));
    }
  }
  return waits;
}

void learn_machines(const Case& now, Past& next) {
  const std::map<std::string, Process> all = processes_of(now);
  if (all.empty()) return;
  MachinePast& past = next.work.machines;
  const Ratio typical = typical_of(all, &MachineTotals::part).part();
  past.usual_loss = now.learn(past.usual_loss, typical, past.usual_loss == 0 ? 0 : next.lessons);
  for (const auto& [name, process] : all) {
    auto& [bias, cpu] = past.processes[name];
    cpu = now.learn(cpu, process.totals.cpu, cpu == 0 ? 0 : next.lessons);
    bias.usual =
        now.learn(bias.usual, std::max(kOne, ratio(kOne - typical, kOne - process.totals.part())), next.lessons);
    bias.first = next.lessons <= kLeastPast * now.span ? bias.usual : std::min(bias.first, bias.usual);
  }
  std::vector<std::pair<Ratio, std::string>> ranked;
  ranked.reserve(past.processes.size());
  for (const auto& [name, process] : past.processes) ranked.emplace_back(process.bias.usual, name);
  std::ranges::sort(ranked, std::greater());
  for (std::size_t rank = kMachinesKept; rank < ranked.size(); ++rank) past.processes.erase(ranked[rank].second);
}

}  // namespace holdup::analysis
