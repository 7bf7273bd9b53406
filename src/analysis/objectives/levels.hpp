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
    untold,   // the job does not record what the value needs
    missing,  // events are lacking. If there is a value, the true one is at least that
  };

  std::optional<Level> value;
  Note note = Note::none;
};

using Readings = std::array<Reading, kMeasureNames.size()>;

// Brings `past` up to this window.
Readings read_levels(const Case& now, const Verdict& verdict, LevelsPast& past);

// What a new generation takes over: which figures the job records.
inline LevelsPast after_relaunch(const LevelsPast& past) { return {past.basis, past.marks_outputs}; }

}  // namespace holdup::analysis
