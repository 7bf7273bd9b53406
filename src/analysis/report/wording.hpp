// Puts a verdict into sentences.
#pragma once

#include "analysis/judge/verdict.hpp"

namespace holdup::analysis {

struct Words {
  std::string text, advice;
  bool restart_helps = false;
};

// One entry of the chain from a victim to the cause.
struct Hop {
  WorkerId worker = 0;
  OpId op = 0;
  Ratio share = 0;
};

// From the furthest victim to the finding's worker, or, with no such worker, to the one with the largest share.
std::vector<Hop> trace_chain(const Case& now, const Finding* finding);

Words describe(const Case& now, const Finding& finding);
// For a verdict with no finding.
Words describe_calm(const Case& now, const Verdict& verdict);

}  // namespace holdup::analysis
