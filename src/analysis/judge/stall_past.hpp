// Whether the job has been moving, as one report hands it to the next.
#pragma once

#include "base/pack.hpp"

namespace holdup::analysis {

struct StallPast {
  bool halted = false;  // a part of the job stood still in the last window, whether or not a root was found
  int kept_rate = 0;    // windows of the present harm in which its throughput was as usual, up to kRateSteps
  // Windows in which it could not be judged, and windows since, until it has been seen to do well again.
  int unseen = 0, seen = 0;
  std::int64_t tasks = 0;  // that its driver had yet to get back
  int since_task = -1;     // windows since those became fewer; negative if they never have, or it has no driver

  MSGPACK_DEFINE(halted, kept_rate, unseen, seen, tasks, since_task)
};

}  // namespace holdup::analysis
