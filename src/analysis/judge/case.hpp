// A window's observation joined with what the previous report knew: all that the judges and the report draw on.
#pragma once

#include "analysis/judge/history.hpp"
#include "analysis/window/observation.hpp"

namespace holdup::analysis {

struct Member {
  enum class Absence { none, silent, dropped };
  static constexpr int kLongestQuiet = '~' - '0';  // stands for any longer

  segment::Names names;
  Life life = Life::unborn;  // at the window's end
  Voice voice = Voice::none;
  Absence absence = Absence::none;
  int silent_slices = 0;  // in a row, up to the window's end
  int quiet = 0;          // slices in a row, up to the window's end, in which nobody received from it
  int usual_quiet = 0;    // the longest such spell that ended lately
  Ratio share = 0;
  Ratio dilution = kOne;      // by what factor the paths of other crews shrink the shares of its own
  bool feeds_outputs = true;  // its crew marks outputs, or no crew does
  bool bystander = false;     // its crew marks none, and is tiny beside the largest
};

struct Case {
  Case(const Observation& observation, const Precedent& precedent);

  const Observation& seen;
  const History& before;
  std::vector<Member> members;
  std::vector<WorkerId> crews;  // as `join_crews` gives them
  Arrears arrears;
  // A worker that used to mark outputs marked none, or timers cut their paths short.
  bool outputs_say_little = false;
  PathFacts path;
  Ratio active = 0;  // the part of the path that is on neither `input` nor a bystander

  // How many windows of real work came before this one, up to a few. A job may idle for long before its input comes.
  int windows_at_work() const;
  // Whether workers spent any time to speak of waiting for outside input.
  bool awaits_input() const { return seen.total(&WorkerSummary::idle) >= kWindowLength / 50; }
  // Whether events are lacking from more than half of the workers.
  bool mostly_missing() const;
  // Whether `culprit` is this worker, its process or its host.
  bool is_among(WorkerId worker, const Culprit& culprit) const;
  bool same_process(WorkerId a, WorkerId b) const;
  // A share of the path as a part of the time when anything was on it.
  Ratio of_active(Ratio share) const;
};

// The largest of the workers' `values` that reach `least`, for one worker of each of a few processes.
std::map<WorkerId, std::int64_t> worst_by_process(const Case& now, const std::vector<std::int64_t>& values,
                                                  std::int64_t least);

// The value that two workers outside this one's process reach; or 0.
std::int64_t common_to_others(const Case& now, const std::map<WorkerId, std::int64_t>& values, WorkerId worker);

}  // namespace holdup::analysis
