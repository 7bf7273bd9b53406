// Puts a verdict into sentences. They call a worker what its engine does, where that is known.
#pragma once

#include "analysis/judge/verdict.hpp"
#include "analysis/report/chain.hpp"

namespace holdup::analysis {

struct Words {
  std::string text, advice;
};

// `chain` ends at the finding, or is empty.
Words describe(const Case& now, const Verdict& verdict, const Finding& finding, std::span<const Hop> chain = {});
// For a verdict with no finding.
Words describe_calm(const Case& now, const Verdict& verdict);
std::string describe_symptom(const Verdict& verdict);
// A few words that name the culprit.
std::string label_of(const Case& now, const Finding& finding);

// Whether the job goes as fast as its workers can, and not as its input comes.
bool is_saturated(const Case& now);
// Whether too much is missing for a verdict with no finding to be `none`.
bool is_unknown(const Verdict& verdict);

}  // namespace holdup::analysis
