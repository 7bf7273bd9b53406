// Processes that are stopped, throttled, collected or kept waiting for a core more than the others are.
#include <fmt/format.h>

#include "analysis/judge/measures/overtime.hpp"
#include "analysis/report/phrases.hpp"
#include "analysis/report/suspects/change.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kUsualCoresKept = 32;

struct Halt {
  segment::Sign segment::Vitals::*sign;
  const char* words;
};
constexpr std::array kHalts{Halt{&segment::Vitals::stopped_ns, "is stopped"},
                            Halt{&segment::Vitals::throttled_ns, "is throttled by its CPU quota"},
                            Halt{&segment::Vitals::runtime_pause_ns, "is paused by its garbage collector"}};

struct ProcessSigns {
  const std::string* name = nullptr;
  const ProcessRows* rows = nullptr;
  std::array<Ratio, kHalts.size()> halted{};  // of the window
  Nanos cpu = 0, queued = 0;
  Ratio busiest = 0;  // of its threads
  Ratio weight = 0;   // how much of the job's time depends on it

  Ratio crowding() const { return ratio(queued, queued + cpu); }
  bool wants_a_core() const { return of_window(queued + cpu) >= kLeastActive; }
};

// What the hypervisor takes shows as a stop and as a wait for a core, and so does a quota in that wait.
ProcessSigns signs_in(const Case& now, const std::vector<Ratio>& shares, const ProcessRows& rows) {
  ProcessSigns process{.rows = &rows};
  Ratio on_path = 0;
  for (const WorkerId id : rows.workers) {
    if (!now.members[id].is_whole()) continue;
    const segment::Vitals& signs = now.seen.workers[id].vitals;
    const Nanos stolen = signs.steal_ns.value_or(0);
    for (std::size_t i = 0; i < kHalts.size(); ++i) {
      const Nanos halted = (signs.*kHalts[i].sign).value_or(0) - (i == 0 ? stolen : 0);
      process.halted[i] = std::max(process.halted[i], std::min(kOne, of_window(halted)));
    }
    if (signs.cpu_ns && signs.run_queue_ns) {
      process.cpu += *signs.cpu_ns;
      process.queued += std::max<Nanos>(0, *signs.run_queue_ns - signs.throttled_ns.value_or(0) - stolen);
    }
    on_path += shares[id];
    process.busiest = std::max(process.busiest, now.members[id].busy);
    process.weight = std::max(process.weight, times(now.members[id].busy, claim_of(now, id)));
  }
  process.weight = std::min(kOne, std::max(process.weight, on_path));
  return process;
}

void add_halts(const std::vector<ProcessSigns>& all, PlaceChanges& changes) {
  for (std::size_t i = 0; i < kHalts.size(); ++i) {
    std::vector<Ratio> parts;
    parts.reserve(all.size());
    for (const ProcessSigns& process : all) parts.push_back(process.halted[i]);
    const Ratio typical = low_median(std::move(parts));
    for (const ProcessSigns& process : all) {
      const Ratio own = process.halted[i];
      if (own - typical < kLeastChange || process.busiest + process.weight == 0) continue;
      changes.push_back({PlaceChange::Level::machine, process.rows->place, own - typical, [=] {
                           return fmt::format("{} {} {} of the time, against {} for the other processes.",
                                              process.rows->label(), kHalts[i].words, in_percent(own),
                                              in_percent(typical));
                         }});
    }
  }
}

// Threads that get more done crowd one another more, so a process is allowed to wait as much longer as it has more CPU
// time, squared. What all processes wait longer is no change in any of them.
Ratio expected_crowding(const ProcessSigns& process, const UsualCores& usual, Ratio typical) {
  const Ratio more = std::clamp(ratio(process.cpu, usual.cpu), kOne, kManyRuns * kOne);
  const Ratio odds = times(times(ratio(usual.crowding, std::max<Ratio>(kOne - usual.crowding, 1)), more), more);
  return std::max(typical, ratio(odds, kOne + odds));
}

void add_crowding(const Case& now, const Verdict& verdict, const std::vector<ProcessSigns>& all, SuspectsPast& past,
                  PlaceChanges& changes) {
  std::vector<Ratio> crowdings, cpus;
  for (const ProcessSigns& process : all) {
    if (!process.wants_a_core()) continue;
    crowdings.push_back(process.crowding());
    cpus.push_back(process.cpu);
  }
  const bool is_alone = crowdings.size() < 2;
  const UsualCores typical{low_median(std::move(crowdings)), low_median(std::move(cpus))};
  for (const ProcessSigns& process : all) {
    if (!process.wants_a_core()) continue;
    UsualCores& usual = past.cores.try_emplace(*process.name, typical).first->second;
    const Ratio own = process.crowding(), expected = expected_crowding(process, usual, is_alone ? 0 : typical.crowding);
    const Ratio excess = times(process.weight, beyond(kOne - expected, kOne - own));
    const bool has_changed = excess >= kLeastChange && now.has_past();
    if (has_changed) {
      changes.push_back({PlaceChange::Level::machine, process.rows->place, excess, [=, before = usual] {
                           return fmt::format("The threads of {} wait for a core {} of the time, against {} {}.",
                                              process.rows->label(), in_percent(own), in_percent(before.crowding),
                                              before.lessons > 0 ? "before" : "in the other processes");
                         }});
    }
    if (!is_ordinary(now, verdict)) continue;
    // A change that lasts without harm becomes the usual, but slowly.
    const int memory = has_changed ? kMemory * now.span : std::min(usual.lessons + 1, kLearning * now.span);
    usual = {usual.crowding + (own - usual.crowding) / memory, usual.cpu + (process.cpu - usual.cpu) / memory,
             std::min(usual.lessons + 1, kMemory)};
  }
}

void keep_most_crowded(const std::map<std::string, ProcessRows>& processes, SuspectsPast& past) {
  std::vector<std::pair<std::string, UsualCores>> kept(past.cores.begin(), past.cores.end());
  std::erase_if(kept, [&](const auto& entry) { return entry.second.lessons == 0 || !processes.contains(entry.first); });
  keep_first(kept, kUsualCoresKept, [](const auto& a, const auto& b) {
    return std::tie(a.second.crowding, a.first) > std::tie(b.second.crowding, b.first);
  });
  past.cores = {kept.begin(), kept.end()};
}

}  // namespace

void add_vital_changes(const Case& now, const Verdict& verdict, const std::map<std::string, ProcessRows>& processes,
                       SuspectsPast& past, PlaceChanges& changes) {
  const std::vector<Ratio> shares = now.path.worker_shares(now.members.size());
  std::vector<ProcessSigns> all;
  for (const auto& [name, rows] : processes) all.emplace_back(signs_in(now, shares, rows)).name = &name;
  add_halts(all, changes);
  add_crowding(now, verdict, all, past, changes);
  keep_most_crowded(processes, past);
}

}  // namespace holdup::analysis
