// A measured change in one place, in one window.
#pragma once

#include <functional>

#include "analysis/judge/verdict.hpp"

namespace holdup::analysis {

// A change under this part of the job's time is chance.
inline constexpr Ratio kLeastChange = percent(8);

struct PlaceChange {
  // A change can be the effect of one of an earlier level: a stage waits for a stopped machine, and the workers of a
  // stage whose database is slow differ by chance.
  enum class Level { machine, stage, worker };

  Level level = Level::worker;
  Whereabouts place;
  Ratio excess = 0;                   // the part of the job's time that it accounts for
  std::function<std::string()> text;  // few changes are shown
  bool in_network = false, silent = false;
};
using PlaceChanges = std::vector<PlaceChange>;

// The workers of a process. A worker whose process has no name is one by itself.
struct ProcessRows {
  std::vector<WorkerId> workers;
  Whereabouts place;  // it names the worker too, if there is only one

  std::string label() const;
};
// The living workers, by a name for their process that lasts from window to window.
std::map<std::string, ProcessRows> rows_by_process(const Case& now);

// Whether the judge has taken this window for one of the job's usual.
inline bool is_ordinary(const Case& now, const Verdict& verdict) { return verdict.next.lessons > now.before.lessons; }

// Each adds to `changes`, and brings its part of `past` up to date.
void add_silences(const Case& now, const std::map<std::string, ProcessRows>& processes, PlaceChanges& changes);
void add_vital_changes(const Case& now, const Verdict& verdict, const std::map<std::string, ProcessRows>& processes,
                       SuspectsPast& past, PlaceChanges& changes);
void add_tcp_change(const Case& now, const Verdict& verdict, SuspectsPast& past, PlaceChanges& changes);
void add_stage_changes(const Case& now, PlaceChanges& changes);
void add_findings(const Case& now, const Verdict& verdict, PlaceChanges& changes);

// Nothing if the finding has no place.
std::optional<PlaceChange> change_in(const Case& now, const Verdict& verdict, const Finding& finding);

}  // namespace holdup::analysis
