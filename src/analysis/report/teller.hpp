// What the sentences about any kind of finding are made from.
#pragma once

#include <fmt/format.h>

#include "analysis/report/phrases.hpp"
#include "analysis/report/tell_of_clues.hpp"
#include "analysis/report/treatment.hpp"
#include "analysis/report/wording.hpp"

namespace holdup::analysis {

class Teller {
 public:
  Teller(const Case& now, const Verdict& verdict, const Finding& finding)
      : now_(now), verdict_(verdict), finding_(finding), share_(share_of(now, finding)) {}

 protected:
  // A smaller share of the path would seem to speak against the finding, which then rests on other evidence.
  static constexpr Ratio kLeastTold = percent(15);

  std::string name(int worker) const { return worker_name(now_, worker); }
  std::string op() const { return op_phrase(finding_.op); }
  std::string stage(const char* article = "the") const { return stage_phrase(finding_.op, article); }
  std::string waited() const { return duration(evidence_.value * kMillisecond); }
  std::string on_path(const char* lead) const {
    return share_ < kLeastTold ? "" : fmt::format("{} on {} of the critical path", lead, in_percent(share_));
  }
  std::string in_frame() const { return place_in_code(finding_); }
  std::string runner() const { return runner_of(now_, finding_); }

  const Case& now_;
  const Verdict& verdict_;
  const Finding& finding_;
  const Culprit& culprit_ = finding_.culprit;
  const Evidence& evidence_ = finding_.evidence;
  Ratio share_;
};

// A worker, a stage or an outside system that is slow. `chain` ends at the finding, or is empty.
Words tell_of_work(const Teller& teller, std::span<const Hop> chain);
Words tell_of_network(const Teller& teller);
// The root of waits that do not end, or a job that keeps starting again.
Words tell_of_stall(const Teller& teller);
// A backlog, an upload that is overdue, or a harm with no culprit.
Words tell_of_lag(const Teller& teller);

}  // namespace holdup::analysis
