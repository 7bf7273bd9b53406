// Sets one worker, or all of a process's or host's, beside the other instances of its operators.
#pragma once

#include <set>

#include "analysis/judge/workload.hpp"

namespace holdup::analysis {

using Group = std::set<WorkerId>;

struct Contrast {
  std::string op;
  const Stage* stage = nullptr;
  Instance ours;      // the mean of the group's instances
  int instances = 0;  // how many those are
  // Of the others. One with gaps shows its speed, but not its load, so it is only in `costs`.
  std::vector<std::int64_t> costs, works, sizes, times, longest_runs, busy, mail;
  std::int64_t typical_cost = 0, typical_work = 0, typical_runs = 0;
  bool filler = false;  // workers fill their waits with it

  Ratio slowness() const { return ratio(ours.cost(), typical_cost); }
  Ratio load() const { return ratio(ours.work, typical_work); }
  Nanos time_if_normal(std::int64_t work) const { return time_for(work, typical_cost); }
  Nanos lost_to_slowness() const { return ours.time - time_if_normal(ours.work); }
  // Whether most of its extra work is in more runs, not in larger ones.
  bool by_number() const {
    const Ratio number = ratio(ours.runs, typical_runs);
    return analysis::times(number, number) > load();
  }
  Nanos lost_to_load() const { return filler && by_number() ? 0 : time_if_normal(ours.work - typical_work); }

  Evidence cost_evidence(const History& before) const;
  Evidence work_evidence() const;
};

// One for each of the group's operators that others in the same role run too.
std::vector<Contrast> contrast(const Case& now, const Workload& load, const Group& group);

// What is known of a group apart from its operators.
struct Standing {
  Ratio share = 0;  // of its crew's active path, over the windows that are pooled
  Ratio busy = 0;   // of its busiest member
  std::int64_t addressed = 0, received = 0, sent = 0;
};

Standing standing_of(const Case& now, const Workload& load, const Group& group);

// Whether a value is apart from its like, and not just the tail of their spread or one of many with another role. A few
// others may be as bad, since faults can come together.
bool stands_out(std::int64_t value, std::vector<std::int64_t> like);

// How many times its like's usual scatter lies between a value and theirs.
std::int64_t deviations(std::int64_t value, std::vector<std::int64_t> like);

}  // namespace holdup::analysis
