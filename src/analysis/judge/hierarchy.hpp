// Step 4: names the smallest things that explain the excess.
//
// It takes the pieces by their excess, and names for each the whole that holds the most pieces as slow as it and the
// fewest that are not: a worker, its process or its host; a link, the way between two hosts, or either end's network.
#pragma once

#include "analysis/judge/case.hpp"

namespace holdup::analysis {

// A worker's work, or a link, as a finding about it alone. Those with no excess testify for or against a wider fault.
struct Witness {
  PieceId id;
  Ratio slowness = 0, fresh_slowness = 0;  // logarithms, against its like, and against its like and its past
  Ratio weight = kOne;                     // of its testimony
  std::unique_ptr<Finding> finding;        // most have none
  Nanos pause = 0;                         // its longest run, if that is far longer than its like's
  Ratio recent_slowness = 0;               // of a worker that has lately taken turns with others at being slow
  // A link whose messages were all queued takes this long at most. It is likely to, if a whole stream of them does.
  Nanos at_most = 0;
  bool streams = false;

  // A worker's finding. If it has none, one is made from a pause of this length.
  Finding& as_pausing(const Case& now, Nanos length);
};

std::vector<Finding> explain(const Case& now, const std::vector<Witness>& pieces);

// Several workers that are each in a run that is overdue may be all of a process, a host or a stage.
std::vector<Finding> explain_overdue(const Case& now, const std::vector<Finding>& runs);

}  // namespace holdup::analysis
