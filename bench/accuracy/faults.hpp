// The kinds of fault, and which verdicts are right for each.
#pragma once

#include <span>

#include "world.hpp"

namespace holdup::accuracy {

// A verdict's naming fields, as text. As a pattern, it lists those that must match, and "" means absent.
using Answer = std::map<std::string, std::string>;

// Where a fault is to go.
struct Site {
  const Job& job;
  const History& healthy;
  bool named = false;  // the trace names processes and hosts
  WorkerId victim = 0;
  std::optional<WorkerId> feeder;  // one that sends the victim data, from another host if there is any
};

struct Injection {
  Fault fault;                     // without its times or size
  double least = 0, most = 0;      // the range of its size
  std::vector<Answer> right;       // each explains the events equally well
  std::vector<Answer> tolerated;   // not right, but they send an engineer to the right place
  bool evident = true;             // the events can show it, so that silence is a miss
  std::optional<Answer> mirrored;  // as right as the others when clocks are off: only a round trip shows the fault
  bool needs_true_clocks = false;  // not even a round trip shows it
};

struct FaultKind {
  std::string_view name;
  std::optional<Injection> (*inject)(const Site&);  // nothing if the job has no place for it
  bool needs_hosts = false;                         // and their names
  bool for_good = false;                            // it has no size and no end
};

Answer on_worker(const char* kind, WorkerId worker);
Answer on_link(const char* kind, WorkerId from, WorkerId to);
Answer on_operator(Op op);
bool matches_any(const std::vector<Answer>& patterns, const Answer& answer);
std::string describe(const Answer& answer);
// One that sends `victim` data, from another host if there is any.
std::optional<WorkerId> feeder_of(WorkerId victim, const Layout& layout, const History& healthy, Random& random);

std::span<const FaultKind> fault_kinds();
const FaultKind& fault_kind(std::string_view name);

}  // namespace holdup::accuracy
