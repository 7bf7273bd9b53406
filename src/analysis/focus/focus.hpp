// A large job as its judge sees it: the rows of the focus, and the figures of the whole job. README.md explains it.
#pragma once

#include "analysis/focus/roll.hpp"
#include "analysis/judge/case.hpp"

namespace holdup::analysis {

class Focus {
 public:
  // `job` must outlive it.
  Focus(const Case& job, const FocusAges& before);
  Focus(const Focus&) = delete;

  Case& now() { return now_; }
  // The job's index of each of the focus's workers.
  std::span<const WorkerId> rows() const { return rows_; }
  // `members` are the focus's, as the judge has left them.
  std::string roll(std::span<const Member> members) const;

 private:
  FocusAges ages_;
  Numbering numbering_;
  std::vector<WorkerId> rows_;
  Observation seen_;
  Past before_;
  Case now_;
};

}  // namespace holdup::analysis
