#include "analysis/judge/machines.hpp"

#include <numeric>

namespace holdup::analysis {
namespace {

constexpr std::size_t kMachinesKept = 32;
constexpr std::array kMachineCauses{Cause::paused, Cause::garbage_collection, Cause::cpu_quota, Cause::cpu_contention};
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
  ByCause lost{};  // of `busy`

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
  }
  Ratio part() const { return std::min(kMostLost, ratio(std::reduce(lost.begin(), lost.end()), busy)); }
  Ratio part(std::size_t cause) const { return ratio(lost[cause], busy); }
};

struct Process {
  MachineTotals totals;
  std::vector<WorkerId> workers;
};

// Those that were at work. A worker whose process has no name is one by itself.
std::map<std::string, Process> processes_of(const Case& now) {
  std::map<std::string, Process> all;
  for (const WorkerId id : now.seen.ids()) {
    const Member& member = now.members[id];
    const WorkerFacts& worker = now.seen.workers[id];
    if (!member.is_live() || !member.is_whole() || !worker.vitals.run_queue_ns) continue;
    Process& process = all[member.process == kNobody ? std::to_string(now.seen.number(id))
                                                     : member.names.host + '\n' + member.names.process];
    process.totals.add(worker);
    process.workers.push_back(id);
  }
  std::erase_if(all, [](const auto& entry) { return of_window(entry.second.totals.busy) < kLeastActive; });
  return all;
}

// More than half may share a fault, so it is the process that three quarters lose as much as. `all` has some.
MachineTotals typical_of(const std::map<std::string, Process>& all) {
  std::vector<MachineTotals> totals;
  totals.reserve(all.size());
  for (const auto& [name, process] : all) totals.push_back(process.totals);
  std::ranges::stable_sort(totals, {}, [](const MachineTotals& one) { return one.part(); });
  return totals[quantile_place(std::ssize(totals), percent(25))];
}

std::size_t main_cause(const MachineTotals& own, const MachineTotals& typical) {
  std::size_t most = 0;
  for (std::size_t cause = 1; cause < kMachineCauses.size(); ++cause) {
    if (own.part(cause) - typical.part(cause) > own.part(most) - typical.part(most)) most = cause;
  }
  return most;
}

}  // namespace

std::vector<MachineLoss> find_machine_losses(const Case& now) {
  const std::map<std::string, Process> all = processes_of(now);
  if (all.empty()) return {};
  const MachinePast& past = now.before.work.machines;
  const MachineTotals others = all.size() > 1 ? typical_of(all) : MachineTotals();
  // Processes that a slow one holds back have their cores to themselves.
  const Ratio typical = std::clamp(past.usual_loss, others.part(), kMostLost);
  std::vector<Nanos> cpus;
  cpus.reserve(all.size());
  for (const auto& [name, process] : all) cpus.push_back(process.totals.cpu);
  const Nanos typical_cpu = low_median(std::move(cpus));
  std::vector<MachineLoss> losses;
  for (const auto& [name, process] : all) {
    const MachineTotals& own = process.totals;
    const bool accused =
        std::ranges::any_of(process.workers, [&](WorkerId id) { return now.accuses(PieceId(id, kNobody)); });
    const Ratio factor = ratio(kOne - typical, kOne - own.part()), least = accused ? kNotable : kStandsOut;
    if (factor < least || of_window(times(own.busy, own.part() - typical)) < kAllowance ||
        (all.size() == 1 && !accused))
      continue;
    const std::size_t cause = main_cause(own, others);
    const auto known = past.processes.find(name);
    auto [bias, usual_cpu] = known == past.processes.end() ? MachinePast::Process{.cpu = typical_cpu} : known->second;
    if (!now.has_past()) bias = {factor, factor};
    // Some hosts are always somewhat more crowded than others.
    if (kMachineCauses[cause] == Cause::cpu_contention && factor < std::min(kGross, times(bias.first, least))) continue;
    // A rival takes CPU time from a process that has no time to spare, and gives no more to one that has.
    const bool own_rival = kMachineCauses[cause] == Cause::cpu_contention && process.workers.size() > 1 &&
                           of_window(own.cpu) >= kFlatOut &&
                           own.cpu >= times(usual_cpu, now.keeps_up ? kNotable : kFlatOut);
    for (const WorkerId id : process.workers) {
      MachineTotals one;
      one.add(now.seen.workers[id]);
      if (one.part() <= typical) continue;
      losses.push_back({id, one.part(), typical, bias, kMachineCauses[cause],
                        std::min(kOne, of_window(signs_of(now.seen.workers[id].vitals)[cause])), own_rival});
    }
  }
  return losses;
}

void learn_machines(const Case& now, Past& next) {
  const std::map<std::string, Process> all = processes_of(now);
  if (all.empty()) return;
  MachinePast& past = next.work.machines;
  const Ratio typical = typical_of(all).part();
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
