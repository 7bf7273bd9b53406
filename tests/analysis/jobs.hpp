// Two plain jobs, for tests of the verdict: ranks that meet in a collective, and a stream of three stages.
#pragma once

#include <set>

#include "analysis/script.hpp"

namespace holdup::analysis::jobs {

using Cost = std::function<Nanos(WorkerId, Nanos now)>;
inline constexpr Nanos kHop = 100 * kMicrosecond, kForGood = ms(100'000'000);

struct Piece {
  std::string op;
  Nanos time = 0;
  std::uint64_t records = 0;
  std::string system;  // if it is a wait for one
};

// Each rank works through its pieces, and all meet in a collective. Rank 0 marks the end of each step.
struct Ranks {
  std::function<std::vector<Piece>(WorkerId, Nanos now)> work;
  WorkerId count = 8;
  bool outputs = true;

  Script write(int windows) const {
    Script script(count);
    std::uint64_t seq = 0;
    for (Nanos now = 0; now < windows * kSecond; ++seq) {
      Nanos last = now;
      for (WorkerId id = 0; id < count; ++id) {
        Nanos time = now;
        for (const Piece& piece : work(id, now)) {
          if (piece.system.empty()) {
            script.run(id, time, piece.op, piece.records);
          } else {
            script[id].lines.push_back({time, Kind::wait, script.op(piece.op), script.op(piece.system)});
          }
          time += piece.time + id;
        }
        if (time < windows * kSecond) script.add(id, time, Kind::wait_group, 1, seq);
        last = std::max(last, time);
      }
      now = last + kHop;
      if (outputs && now < windows * kSecond) {
        script.run(0, now, "log");
        script.add(0, ++now, Kind::output);
      }
    }
    return script;
  }
  std::vector<Json> play(int windows) const { return reports(write(windows), windows); }
};

inline Ranks computing(const Cost& cost) {
  return {[cost](WorkerId id, Nanos now) { return std::vector<Piece>{{"compute", cost(id, now), 100}}; }};
}

// Worker 0 reads batches, workers 1 to `scorers` score them by key, and the next stores them. Any further workers are
// left to the test.
struct Stream {
  WorkerId scorers = 4, further = 0;
  Cost cost = [](WorkerId, Nanos) { return ms(10); };
  Nanos every = ms(20);
  std::function<WorkerId(WorkerId batch, Nanos now)> key = [](WorkerId batch, Nanos) { return batch; };
  bool outputs = true;
  Nanos lost_from = kForGood;  // what the source sends from then on never arrives

  WorkerId sink() const { return scorers + 1; }

  Script write(int windows) const {
    const Nanos end = windows * kSecond;
    Script script(sink() + 1 + further);
    for (WorkerId id = 1; id <= sink() + further; ++id) script.wait(id, 0);
    std::vector<Nanos> free(sink());
    std::map<Nanos, WorkerId> results;
    WorkerId batch = 0;
    for (Nanos now = 0; now < end; now += every) {
      const WorkerId id = 1 + key(batch++, now) % scorers;
      const Nanos sent = now + ms(1) / 2, begun = std::max(sent + kHop, free[id]);
      const bool arrives = now < lost_from && begun < end;
      script.run(0, now, "read", 100);
      script.message(0, sent, id, arrives ? begun : -1);
      script.wait(0, sent);
      if (!arrives) continue;
      if (free[id] > 0 && free[id] < begun) script.wait(id, free[id] - 1);
      script.run(id, begun, "score", 100);
      free[id] = begun + cost(id, begun) + id + 2;
      results[free[id] - 2] = id;
    }
    for (WorkerId id = 1; id < sink(); ++id) {
      if (free[id] > 0 && free[id] < end) script.wait(id, free[id]);
    }
    for (const auto& [time, id] : results) {
      if (time >= end) break;
      script.message(id, time, sink(), time + kHop);
      script.run(sink(), time + kHop, "store", 100);
      if (outputs) script.add(sink(), time + 2 * kHop, Kind::output);
      script.wait(sink(), time + 2 * kHop);
    }
    return script;
  }
  std::vector<Json> play(int windows) const { return reports(write(windows), windows); }
};

// A source flushes a buffer every 100 ms, which keeps a second worker `busy`. `mark` says how long after the flush that
// marks an output, if it does.
inline std::vector<Json> flushing(int windows, Nanos busy, const std::function<std::optional<Nanos>(Nanos now)>& mark) {
  Script script(2);
  for (Nanos now = 0; now < windows * kSecond; now += ms(100)) {
    script.run(0, now, "read", 100);
    script.message(0, now + ms(1), 1, now + ms(1) + kHop);
    script.wait(0, now + ms(1));
    script.run(1, now + ms(1) + kHop, "score", 100);
    if (const std::optional<Nanos> after = mark(now)) script.add(1, now + *after, Kind::output);
    script.wait(1, now + busy);
  }
  return reports(script, windows);
}

// The worker drops its events between these times.
inline void drop_events(Script& script, WorkerId id, Nanos from, Nanos until) {
  std::erase_if(script[id].lines, [&](const Line& line) { return line.time >= from && line.time < until; });
  script.add(id, from, Kind::lost, 0, 1);
}

// The different answers in these windows, each as its health, kind and culprit, and "standing" if it is.
inline std::set<std::string> answers(const std::vector<Json>& all, std::size_t first, std::size_t end = SIZE_MAX) {
  std::set<std::string> found;
  for (std::size_t window = first; window < std::min(end, all.size()); ++window) {
    const Json& verdict = all[window]["verdict"];
    std::string answer = all[window]["health"]["state"].get<std::string>() + " " + verdict["kind"].get<std::string>();
    if (verdict.contains("worker")) {
      answer += " " + verdict["worker"].dump();
    } else if (verdict.contains("op")) {
      answer += " " + verdict.value("dependency", verdict["op"].get<std::string>());
    }
    found.insert(answer + (verdict.value("standing", false) ? " standing" : ""));
  }
  return found;
}

}  // namespace holdup::analysis::jobs
