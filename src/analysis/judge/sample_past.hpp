// What stacks and keys hand from one report to the next. telling_stack.hpp and heavy_keys.hpp explain it.
#pragma once

#include "analysis/judge/call_tree.hpp"

namespace holdup::analysis {

// Fading sums, for one worker and its stage.
struct KeyTally {
  std::vector<std::pair<std::string, std::int64_t>> heavy;
  std::int64_t counted = 0;  // the worker's records, of which `heavy` are a part
  std::int64_t load = 0, stage_load = 0;

  MSGPACK_DEFINE(heavy, counted, load, stage_load)
};

struct SamplePast {
  std::map<std::string, CallTree> usual;  // by operator, of the instances that were under no suspicion
  // Of the last verdict's culprit. `subject` stands for that, by numbers which no renumbering changes.
  std::uint64_t subject = 0;
  CallTree stacks;
  KeyTally keys;

  MSGPACK_DEFINE(usual, subject, stacks, keys)
};

}  // namespace holdup::analysis
