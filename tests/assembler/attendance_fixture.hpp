// Scripted sources, whose windows are decided one after another.
#pragma once

#include <gmock/gmock.h>

#include "assembler/bare_attendance.hpp"
#include "assembler/scripted_source.hpp"

namespace holdup::assembler {

inline const wire::Launch kPair{"a", 2}, kUnnamed{"", 2};

class Attend : public testing::Test {
 protected:
  // Returns the number of the source.
  wire::SourceId add(const wire::Launch& launch, std::vector<ScriptedLife> lives, int goodbye = kForEver,
                     int killed = kForEver) {
    if (sources.empty()) table = table_of_new_job(launch);
    return sources.emplace_back(sources.size() + 1, launch, std::move(lives), goodbye, killed).id;
  }
  void lose(wire::SourceId id, int first, int last, Arrival arrival = Arrival::nothing) {
    for (int window = first; window <= last; ++window) losses[{id, window}] = arrival;
  }
  // Decides the windows through this one, if that is still to do.
  const Attendance& at(int window) {
    while (std::ssize(results) <= window) {
      const auto next = static_cast<int>(results.size());
      FencedWindow fenced = empty_window(next);
      for (const ScriptedSource& source : sources) {
        int from = next;
        while (losses.contains({source.id, from - 1})) --from;
        const auto loss = losses.find({source.id, next});
        source.deliver(fenced, loss == losses.end() ? Arrival::all : loss->second, from);
      }
      tell_of_deaths(fenced);
      if (tampers.contains(next)) tampers.at(next)(fenced);
      table = results
                  .emplace_back((next >= bare.first && next <= bare.second ? take_bare_attendance : take_attendance)(
                      table, fenced))
                  .table;
    }
    return results[window];
  }
  // All the sources share a machine.
  void tell_of_deaths(FencedWindow& fenced) const {
    for (const ScriptedSource& source : sources) {
      if (window_at(time_at(source.killed)) <= fenced.window && !fenced.statements.empty())
        fenced.statements.back().deaths[source.id] = time_at(source.killed);
    }
  }
  bool is_complete(int window) {
    return at(window).reported && at(window).spec.silent.empty() && at(window).spec.refused.empty();
  }
  void file(int window, const wire::Statement& statement) {
    tampers[window] = [statement](FencedWindow& fenced) { fenced.statements.push_back(statement); };
  }
  // As its launcher has it filed, from the window before on.
  void stop(wire::SourceId id, int slice, bool failed = false) {
    const wire::Statement statement{.kind = wire::Statement::Kind::stop,
                                    .source = id,
                                    .launch = sources.at(id - 1).launch,
                                    .stopped_at = window_start(kFirstWindow) + slice * kSliceLength,
                                    .failed = failed};
    file(slice / kSlicesPerWindow - 1, statement);
    file(slice / kSlicesPerWindow, statement);
  }

  std::vector<ScriptedSource> sources;
  std::map<std::pair<wire::SourceId, int>, Arrival> losses;
  std::map<int, std::function<void(FencedWindow&)>> tampers;
  std::pair<int, int> bare{-1, -1};  // the first and last window whose attendance fails
  cluster::SourceTable table;
  std::deque<Attendance> results;
};

}  // namespace holdup::assembler
