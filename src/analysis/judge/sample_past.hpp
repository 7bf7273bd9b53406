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

// Fading sums of the records that the sources read and that a stage took, while none of its workers was flat out.
struct Inflow {
  std::int64_t read = 0, taken = 0;

  MSGPACK_DEFINE(read, taken)
};

struct SamplePast {
  std::map<std::string, CallTree> usual;  // by operator, of the instances that were under no suspicion
  std::map<std::string, Inflow> inflows;  // by keyed operator
  // Of the last verdict's culprit. `subject` stands for that, by numbers which no renumbering changes.
  std::uint64_t subject = 0;
  CallTree stacks;
  KeyTally keys;

  MSGPACK_DEFINE(usual, subject, stacks, keys, inflows)
};

}  // namespace holdup::analysis
