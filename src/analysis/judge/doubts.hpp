// What a window has measured that speaks against an all-clear, though it makes no finding.
//
// A finding needs evidence that lasts, and a harm that bears it out. An all-clear needs more than the lack of one, so
// while any of these holds the verdict is `unknown`, and gives the measurement.
#pragma once

#include "analysis/judge/verdict.hpp"

namespace holdup::analysis {

struct Doubt {
  enum class Kind {
    lost_pipeline,  // the worker is silent, and so are all that could show whether it runs
    lost_results,   // the worker is silent, and no other puts out results for its pipeline
    unanswered,     // no request of the worker's has ever been answered, and the first has waited for `value`
    owes,           // the worker deals out tasks and has none out, but its work has been unfinished for `value`
    unserved,       // the worker has the job's tasks, and has waited for `value` for the system in `op`
    held,           // the worker's process is kept from running for the part `value` of its time
    loses_packets,  // TCP sends the part `value` of its packets again between two hosts of a job that is flat out
    drifted,        // a job that is flat out has come to do only the part `value` of what it did
    later,          // the job's latency has come to be `value` times what it was
    recurs,         // a confirmed fault has kept coming back, the last time after `value`
    dearer_turn,    // in an on-demand job, the records of `op` cost `value` times what they did in an earlier turn
  };

  Kind kind = Kind::unanswered;
  std::int64_t value = 0;
  int worker = kNobody;
  std::string op;
};

// The silent workers of a declared job's independent pipelines in which no worker is left, while others go on.
std::vector<WorkerId> find_lost_pipelines(const Case& now);

// An on-demand job that rests has not done all that it was given, if its dispatcher says that it holds work.
std::optional<Doubt> doubt_of_rest(const Case& now);

// For a verdict with no finding, or only with the limit that the job has always had.
std::optional<Doubt> find_doubt(const Case& now, const Verdict& verdict);

}  // namespace holdup::analysis
