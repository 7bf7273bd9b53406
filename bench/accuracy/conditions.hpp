// The hard conditions: what else goes on in a job, and what goes wrong with its telemetry.
#pragma once

#include <span>

#include "world.hpp"

namespace holdup::accuracy {

// What a distortion needs to know.
struct Scene {
  const Layout& layout;
  WorkerId bystander = 0;  // one like the victim, but healthy
  Nanos moment = 0;        // some time in the middle of the trace
  Random& random;
};

struct Condition {
  std::string_view name;
  void (*prepare)(Job&) = nullptr;
  void (*distort)(Trace&, const Scene&) = nullptr;
  Nanos clock_error = 0;       // at most
  bool needs_outputs = false;  // without them the truth cannot be known
  bool hides_faults = false;   // so much is lost that no answer is owed, though none may be wrong
};

// The first is the plain one, which changes nothing.
std::span<const Condition> conditions();

void drop_outputs(Trace& trace);
void drop_records(Trace& trace);

}  // namespace holdup::accuracy
