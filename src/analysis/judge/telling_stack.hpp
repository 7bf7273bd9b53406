// Chooses the stack that sets a culprit apart. That need not be its commonest: a worker may always have spent most of
// its time in a call that is as quick as ever.
//
// Each stage has a call tree of what is usual, which learns from the instances under no suspicion. For a worker it is
// thus the worker's like, and for a whole stage its past. If the culprit takes k times as long for the same work, a
// frame accounts for k times its share of the culprit's samples, less its share of the usual ones. The choice starts at
// the outermost frame, and at each fork follows the branch that accounts for most.
#pragma once

#include "analysis/judge/verdict.hpp"

namespace holdup::analysis {

struct TellingStack {
  std::vector<std::string> frames;  // innermost first
  std::string line;                 // the innermost of them that is the job's own code
  std::string remote;               // what it is blocked on, if that is known
};

// `earlier` has the culprit's samples of earlier windows, and gains this one's. The stack is one of this window's.
// There is none if the finding is not about code, or its cause is the machine.
std::optional<TellingStack> find_telling_stack(const Case& now, const Finding& finding, CallTree& earlier);

void learn_stacks(const Case& now, Verdict& verdict);

}  // namespace holdup::analysis
