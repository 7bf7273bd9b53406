// A job of rounds whose tasks a driver deals to whichever worker is free, for tests of the verdict.
#pragma once

#include <numeric>
#include <queue>

#include "analysis/jobs.hpp"
#include "analysis/numbers.hpp"

namespace holdup::analysis::jobs {

// How many times the usual a task's records and its time for each are, in percent.
struct Task {
  int size = 100, cost = 100;
};

// Worker 0 is the driver. The others are each a process on a host of its own.
struct Tasks {
  enum class Counts { never, first, last };

  std::function<Task(int partition, WorkerId, Nanos now)> task = [](int, WorkerId, Nanos) { return Task(); };
  std::function<bool(WorkerId, Nanos now)> is_there = [](WorkerId, Nanos) { return true; };
  WorkerId workers = 4;
  int partitions = 8;
  Nanos usual = ms(100);
  Counts counts = Counts::first;  // when a task's records are told
  bool labels = false;            // whether its partition is
  std::string op = "join";
  Nanos planning = 1;      // the driver's, before each round
  std::uint64_t rows = 0;  // that each round tells

  Script write(int windows) const {
    Script script(workers + 1);
    for (WorkerId id = 1; id <= workers; ++id) {
      script[id].names.process = "executor-" + std::to_string(id);
      script[id].names.host = "host-" + std::to_string(id);
    }
    Nanos now = 0;
    for (int round = 0; now < windows * kSecond; ++round) now = write_round(script, round, now);
    for (WorkerId id = 0; id <= workers; ++id)
      std::erase_if(script[id].lines, [&](const Line& line) { return line.time >= windows * kSecond; });
    return script;
  }
  std::vector<Json> play(int windows) const { return reports(write(windows), windows); }

  Nanos write_round(Script& script, int round, Nanos now) const {
    using Result = std::pair<Nanos, WorkerId>;
    std::priority_queue<Result, std::vector<Result>, std::greater<>> results;
    std::vector<WorkerId> order(workers);
    std::iota(order.begin(), order.end(), 1);
    std::ranges::sort(order, {}, [&](WorkerId id) { return mix(id, round); });
    int next = 0;
    const auto deal = [&](WorkerId id) {
      if (next < partitions && is_there(id, now)) results.emplace(write_task(script, id, next++, round, now), id);
    };
    script.run(0, std::exchange(now, now + planning), "plan");
    std::ranges::for_each(order, deal);
    while (!results.empty()) {
      const auto [sent, id] = results.top();
      results.pop();
      script.wait(0, now + 1);
      now = std::max(sent + kHop, now + 2);
      script.message(id, sent, 0, now);
      deal(id);
    }
    script.output(0, ++now, rows);
    return now + 1;
  }

  Nanos write_task(Script& script, WorkerId id, int partition, int round, Nanos now) const {
    const auto [size, cost] = task(partition, id, now);
    const Nanos begun = now + kHop, jitter = usual * (mix(partition, round) % 100) / 1000;
    const Nanos ended = begun + (usual + jitter) * size / 100 * cost / 100;
    script.wait(id, now + kHop / 2);
    script.message(0, now, id, begun);
    script.run(id, begun, op, counts == Counts::first ? 10 * size : 0);
    if (labels) script.task(id, begun, partition, round);
    if (counts == Counts::last) script.add(id, ended - 1, Kind::records, 0, std::uint64_t{10} * size);
    script.wait(id, ended + 1);
    return ended;
  }
};

}  // namespace holdup::analysis::jobs
