// A job of requests that a hub scatters to shards, for tests of the verdict.
#pragma once

#include <set>
#include <utility>

#include "analysis/script.hpp"

namespace holdup::analysis::scattering {

inline constexpr WorkerId kShards = 8, kHub = kShards;
inline constexpr Nanos kFlight = 100 * kMicrosecond;

struct Piecework {
  Nanos time = ms(4);
  std::uint64_t records = 100;
};

// A hub gives each shard a task, and merges their results. Shards are two to a process.
struct Scatterer {
  std::function<Piecework(WorkerId, Nanos now)> task = [](WorkerId, Nanos) { return Piecework(); };
  std::function<Nanos(WorkerId, Nanos now)> oversleep = [](WorkerId, Nanos) { return 0; };
  Nanos merge = 50 * kMicrosecond;
  Nanos period = 0;                 // between requests; or 0 if there is always another
  std::set<WorkerId> compacting{};  // those that fill their waits with other work
  std::set<WorkerId> silenced{};    // those whose events never arrive
  bool hosts = false;               // processes are two to a host
  Nanos start = 0;                  // until then the hub only ticks

  std::vector<Json> play(int windows) const { return reports(write(windows), windows); }

  Script write(int windows) const {
    Script script(kShards + 1);
    std::vector<Nanos> free(kShards);
    for (WorkerId id = 0; id < kShards; ++id) script[id].names.process = "p" + std::to_string(id / 2);
    for (WorkerId id = 0; id < kShards && hosts; ++id) script[id].names.host = "h" + std::to_string(id / 4);
    for (const WorkerId id : silenced) script[id].silent_from = 0;
    for (Nanos tick = 0; tick < start; tick += ms(200)) script.wait(kHub, tick);
    for (Nanos now = start; now < windows * kSecond;) {
      const Nanos asked = now;
      script.run(kHub, asked, "plan");
      std::set<Nanos> results;
      for (WorkerId id = 0; id < kShards; ++id) results.insert(serve(script, id, asked, free[id]) + kFlight);
      for (const Nanos arrival : results) script.wait(kHub, std::exchange(now, arrival) + 1);
      script.run(kHub, now, "merge", 100);
      script.add(kHub, now += merge, Kind::output);
      if (now < asked + period) script.wait(kHub, std::exchange(now, asked + period));
    }
    return script;
  }

  Nanos serve(Script& script, WorkerId id, Nanos asked, Nanos& free) const {
    const Nanos begun = asked + kFlight + oversleep(id, asked);
    const Piecework work = task(id, asked);
    if (!compacting.contains(id)) script.wait(id, free);
    for (; compacting.contains(id) && free < begun; free += ms(1)) script.run(id, free, "compact", 10);
    script.message(kHub, asked, id, begun);
    script.run(id, begun, "task", work.records);
    free = begun + work.time + id * kMicrosecond;
    script.message(id, free, kHub, free + kFlight);
    return free++;
  }
};

// Worker 3 takes three times as long in the spells for which `slow` holds.
inline Scatterer with_straggler(const std::function<bool(Nanos)>& slow) {
  return {.task = [slow](WorkerId id, Nanos now) { return Piecework{id == 3 && slow(now) ? ms(12) : ms(4)}; }};
}

inline Scatterer slow_from_the_sixth_window() {
  return with_straggler([](Nanos now) { return now >= ms(6000); });
}

// For each window, "kind worker-or-process", or "" if there is no finding.
inline std::vector<std::string> culprits_in(const std::vector<Json>& all) {
  std::vector<std::string> culprits;
  for (const Json& report : all) {
    const Json& verdict = report["verdict"];
    const std::string who = verdict.contains("worker") ? verdict["worker"].dump() : verdict.value("process", "");
    culprits.push_back(verdict["kind"] == "none" ? "" : verdict["kind"].get<std::string>() + " " + who);
  }
  return culprits;
}

inline std::set<std::string> all_culprits(const std::vector<Json>& all) {
  const std::vector<std::string> culprits = culprits_in(all);
  std::set<std::string> distinct(culprits.begin(), culprits.end());
  distinct.erase("");
  return distinct;
}

}  // namespace holdup::analysis::scattering
