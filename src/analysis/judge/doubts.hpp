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
    unanswered,     // no request of the worker's has ever been answered, and the first has waited for `value`
    held,           // the worker's process is kept from running for the part `value` of its time
    loses_packets,  // TCP sends the part `value` of its packets again between two hosts of a job that is flat out
    drifted,        // a job that is flat out has come to do only the part `value` of what it did
  };

  Kind kind = Kind::unanswered;
  std::int64_t value = 0;
  int worker = kNobody;
};

// The silent workers of a declared job's independent pipelines in which no worker is left, while others go on.
std::vector<WorkerId> find_lost_pipelines(const Case& now);

// For a verdict with no finding.
std::optional<Doubt> find_doubt(const Case& now, const Verdict& verdict);

}  // namespace holdup::analysis
