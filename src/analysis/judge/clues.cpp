#include "analysis/judge/clues.hpp"

#include "base/hash.hpp"

namespace holdup::analysis {
namespace {

std::uint64_t clue_subject(const Case& now, const Finding& finding) {
  Culprit culprit = finding.culprit;
  if (culprit.worker != kNobody) culprit.worker = static_cast<int>(now.seen.number(culprit.worker));
  return hash(pack(culprit) + finding.op);
}

void give_clues(const Case& now, Finding& finding, SamplePast& earlier) {
  Clues clues{find_telling_stack(now, finding, earlier.stacks), find_heavy_keys(now, finding, earlier.keys)};
  if (clues.stack || clues.keys) finding.clues = std::make_shared<const Clues>(std::move(clues));
}

}  // namespace

void find_clues(const Case& now, Verdict& verdict) {
  SamplePast& past = verdict.next.samples;
  const std::uint64_t subject = verdict.findings.empty() ? 0 : clue_subject(now, verdict.findings.front());
  if (subject != past.subject) past = {.usual = std::move(past.usual), .subject = subject};
  for (Finding& finding : verdict.findings) {
    SamplePast none;
    give_clues(now, finding, &finding == verdict.findings.data() ? past : none);
  }
  if (SamplePast none; verdict.second) give_clues(now, *verdict.second, none);
  if (past.stacks.samples() == 0 && past.keys.counted == 0) past.subject = 0;
  learn_stacks(now, verdict);
}

}  // namespace holdup::analysis
