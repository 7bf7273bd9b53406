// Step 3: puts every piece of the path in one currency, the job's time that it took beyond what was expected of it.
//
// Work is expected to go as in its like, the operator's other instances. Its excess is costlier work or more work.
// A whole stage has no like, so it is compared with its history. A link is expected to be as quick as most.
#pragma once

#include "analysis/judge/hierarchy.hpp"
#include "analysis/judge/speeds.hpp"
#include "analysis/judge/symptom.hpp"

namespace holdup::analysis {

class StageExcess {
 public:
  StageExcess(const Case& now, const Symptom& symptom, const std::map<std::string, Stage>& stages);

  // The logarithm of the factor by which all of the stage's instances take longer, if the job is slower.
  Ratio shared_slowness(const Stage& stage, const Like& like) const;
  // `explained` is the excess that single instances account for.
  std::optional<Finding> against_past(const std::string& op, const Like& like, Ratio explained) const;
  std::optional<Finding> against_youth(const std::string& op, const Like& like, Ratio explained) const;
  std::optional<Finding> against_last_turn(const std::string& op, const Like& like, Ratio explained) const;
  std::optional<Finding> as_limit(const std::string& op, Ratio explained) const;

 private:
  bool is_steady(const Stage& stage) const;
  Ratio factor_of(const Stage& stage, const Like& like, Nanos busy) const;
  Ratio lengthening(const Stage& stage, Ratio share) const;
  Ratio piled_up(const Stage& stage, const Like& like) const;
  bool is_part_of_its_operator(const std::string& wait, Ratio factor) const;
  Ratio share_of_own_waits(const std::string& op, Ratio factor) const;
  void narrow(const Stage& stage, Finding& finding, const auto& fits) const;
  void narrow_to_machine(const Stage& stage, Finding& finding) const;
  void narrow_to_pace_setter(const Stage& stage, const Like& like, Finding& finding) const;
  void narrow_new_work(Finding& finding) const;
  std::string origin_of(std::string op) const;
  std::optional<Finding> outline(const std::string& op) const;

  const Case& now_;
  const Symptom& symptom_;
  const std::map<std::string, Stage>& stages_;
  Ratio progress_ = kOne;  // of the job, times its usual
};

struct WorkExcess {
  std::vector<Witness> dearer;  // one for each worker
  std::vector<Finding> more, stages;
};

// Also keeps the instances' debts, and the stages' visits.
WorkExcess excess_in_work(const Case& now, const Symptom& symptom, Past& next);

// A worker that stops is late to wake and late to send. That part of its links' excess goes to `workers`.
std::vector<Witness> excess_in_links(const Case& now, std::vector<Witness>& workers, Past& next);
void learn_links(const Case& now, bool well, Past& next);

}  // namespace holdup::analysis
