// What the judge remembers of planned work (planned_work.hpp). The rules of past.hpp hold here too.
#pragma once

#include <map>
#include <string>

#include "analysis/numbers.hpp"
#include "base/pack.hpp"
#include "base/units.hpp"

namespace holdup::analysis {

// The runs of the planned work of one name.
struct PlannedRuns {
  Nanos longest = 0;      // of those that have ended
  int ended = 0;          // windows in which any did
  Nanos so_far = 0;       // the one that goes on, or 0
  bool holds = false;     // it has held the job up
  Ratio usual_share = 0;  // of the path, in windows in which the job makes progress
  int unseen = 0;         // windows

  MSGPACK_DEFINE(longest, ended, so_far, holds, usual_share, unseen)
};

using PlannedPast = std::map<std::string, PlannedRuns>;

}  // namespace holdup::analysis
