// What leads from a finding to its fix: the line, and the keys. They are looked for once the verdict stands, and have
// no say in it, so a job gets the same verdicts with samples as without.
#pragma once

#include "analysis/judge/heavy_keys.hpp"
#include "analysis/judge/telling_stack.hpp"

namespace holdup::analysis {

struct Clues {
  std::optional<TellingStack> stack;
  std::optional<HeavyKeys> keys;
};

// Gives each finding its clues. The verdict's rest on its last few windows, and the others' on this one alone.
void find_clues(const Case& now, Verdict& verdict);

}  // namespace holdup::analysis
