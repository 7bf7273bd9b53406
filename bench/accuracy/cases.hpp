// Which jobs the suite runs.
#pragma once

#include "conditions.hpp"
#include "faults.hpp"
#include "shapes.hpp"

namespace holdup::accuracy {

struct Level {
  std::string_view name;
  double impact = 0;  // the fault is made just large enough for this; with 0 it is as large as its kind gets
};

enum class Timing : std::uint8_t {
  bounded,  // it begins and ends
  always,   // there is no healthy past to compare with
  moving,   // as it ends, it begins on another worker
  paired,   // a straggler comes and goes with it
  lasting,  // long enough for a backlog older than the engine's horizon
};
std::string_view name_of(Timing timing);

struct Case {
  const Shape* shape = nullptr;
  const FaultKind* fault = nullptr;  // none in a healthy job
  const Condition* condition = nullptr;
  Level level;
  Timing timing = Timing::bounded;
  WorkerId size = 0;
  bool outputs = true, records = true, named = true;  // what the trace holds
  std::uint32_t seed = 0;

  std::string_view fault_name() const { return fault != nullptr ? fault->name : "healthy"; }
  std::string instrumentation() const;
  // Unique, and made to be filtered.
  std::string name() const;
};

struct Selection {
  bool held_out = false;
  std::uint32_t rounds = 1;  // each has every shape with every fault and condition, drawn anew
  std::uint32_t first_round = 0;
  double healthy_hours = 0;  // if set, only healthy jobs, for about this much simulated time
};

// How long a healthy case is simulated for, at least.
inline constexpr Nanos kHealthyLength = 20 * kSecond;

// A case may turn out to have no place for its fault.
std::vector<Case> select_cases(const Selection& selection);

}  // namespace holdup::accuracy
