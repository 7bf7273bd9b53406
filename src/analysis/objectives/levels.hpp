// The figures that objectives limit, in users' own units. The judge has them only as multiples of what is usual.
//
// They come from the job's totals, so they hold for a job whose rows are only a sample.
#pragma once

#include "analysis/judge/verdict.hpp"
#include "analysis/objectives/past.hpp"
#include "analysis/objectives/terms.hpp"

namespace holdup::analysis {

struct Reading {
  enum class Note : std::uint8_t {
    none,
    idle,      // the job has nothing to do, so the value breaches no limit
    starting,  // there is no value yet
    ended,
    untold,  // the job does not record what the value needs
    // With the rest, a value is only a part of the true one.
    missing,     // the job's events are lacking
    unseen,      // the estimate cannot see some part of the job
    unobserved,  // holdup itself has a gap
  };

  std::optional<Level> value;
  Note note = Note::none;
  std::optional<Level> most;  // that a value which is only a part can be

  bool is_part() const { return note >= Note::missing; }
};

using Readings = std::array<Reading, kMeasureNames.size()>;

// Brings `past` up to this window. So many windows before it have no report, though the generation is the same.
Readings read_levels(const Case& now, const Verdict& verdict, WindowId skipped, LevelsPast& past);

// What a new generation takes over: which figures the job records.
inline LevelsPast after_relaunch(const LevelsPast& past) {
  return {.basis = past.basis, .marks_outputs = past.marks_outputs, .has_steady_outputs = past.has_steady_outputs};
}

}  // namespace holdup::analysis
