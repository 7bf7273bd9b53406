#include "grade.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "baselines.hpp"

namespace holdup::accuracy {
namespace {

// A saturated job may fairly be said to have a slow stage; `stalled` is as alarming as an accusation.
bool alarms(const Answer& answer) {
  const std::string& kind = answer.at("kind");
  return kind != "none" && kind != "slow_operator" && kind != "unknown" && kind != "absent";
}

bool is_named(const Truth& fault, const Answer& answer) {
  return matches_any(fault.injection.right, answer) || matches_any(fault.injection.tolerated, answer);
}

class Grader {
 public:
  Grader(const Trial& trial, const std::vector<Verdict>& verdicts)
      : trial_(trial), faults_(trial.truths), verdicts_(verdicts) {}

  Grade run() const {
    Grade grade{{.cases = 1}};
    for (WindowId window = 0; window < trial_.windows; ++window) {
      grade.outcomes.push_back(judge(window));
      ++grade.score.outcomes[static_cast<std::size_t>(grade.outcomes.back())];
      grade.score.owed += is_owed(window) ? 1 : 0;
      grade.score.healthy += is_healthy(window) ? 1 : 0;
    }
    for (const Truth& fault : faults_) {
      time_onset(fault, grade.score);
      time_release(fault, grade.score);
    }
    if (faults_.size() == 1) check_gain(faults_[0], grade.score);
    if (grade.score.owed > 0) ask_baselines(grade.score);
    return grade;
  }

 private:
  bool any(const std::function<bool(const Truth&)>& test) const { return std::ranges::any_of(faults_, test); }
  bool is_owed(WindowId window) const {
    return any([&](const Truth& fault) { return fault.owed.has(window); });
  }
  bool is_healthy(WindowId window) const {
    return !any([&](const Truth& fault) { return window >= fault.allowed.first; });
  }
  // Of two faults at once, either will do.
  bool is_right(WindowId window) const {
    return any([&](const Truth& fault) {
      return fault.whole.has(window) && matches_any(fault.injection.right, verdicts_[window].answer);
    });
  }

  Outcome judge(WindowId window) const {
    const Verdict& verdict = verdicts_[window];
    if (is_owed(window) && is_right(window)) return Outcome::right;
    // `unexplained` blames nobody, and is true of any job that a fault harms.
    const auto named = [&](const Truth& fault) {
      return is_named(fault, verdict.answer) || verdict.answer.at("kind") == "unexplained";
    };
    if (alarms(verdict.answer) && !any([&](const Truth& fault) { return fault.allowed.has(window) && named(fault); })) {
      if (is_healthy(window)) return Outcome::false_alarm;
      const bool stale = any([&](const Truth& fault) { return window >= fault.allowed.end && named(fault); });
      return stale ? Outcome::stale : Outcome::wrong;
    }
    if (is_owed(window)) return Outcome::silent;
    const std::string& kind = verdict.answer.at("kind");
    const bool inside = window >= trial_.slack && window < trial_.windows - trial_.slack;
    const bool unsure = inside && verdict.complete && (kind == "unknown" || kind == "absent");
    return unsure && is_healthy(window) ? Outcome::unsure : Outcome::fine;
  }

  void time_onset(const Truth& fault, Score& score) const {
    if (fault.owed.empty()) return;
    WindowId lasting = fault.whole.end;
    while (lasting > fault.whole.first && is_right(lasting - 1)) --lasting;
    score.onsets.push_back(lasting == fault.whole.end ? HUGE_VAL
                                                      : static_cast<double>(lasting - fault.whole.first + 1));
    score.late_onsets += lasting > fault.owed.first ? 1 : 0;
  }

  void time_release(const Truth& fault, Score& score) const {
    if (fault.owed.empty() || fault.allowed.end >= trial_.windows) return;
    const auto still_accused = [&](WindowId window) {
      const Answer& answer = verdicts_[window].answer;
      const auto explains = [&](const Truth& other) {
        return &other != &fault && other.allowed.has(window) && is_named(other, answer);
      };
      return alarms(answer) && is_named(fault, answer) && !any(explains);
    };
    WindowId clear = trial_.windows;
    while (clear > fault.over && !still_accused(clear - 1)) --clear;
    score.releases.push_back(static_cast<double>(clear - fault.over));
    score.late_releases += clear > fault.allowed.end ? 1 : 0;
  }

  void check_gain(const Truth& fault, Score& score) const {
    const double real = fault.without.throughput / fault.with.throughput;
    for (WindowId window = fault.owed.first; window < fault.owed.end && std::isfinite(real); ++window) {
      if (is_right(window)) score.gain_errors.push_back(std::abs(verdicts_[window].gain / real - 1));
    }
  }

  void ask_baselines(Score& score) const {
    const std::vector<Baselines> picks = run_baselines(trial_.ideal, trial_.layout.workers(), trial_.windows);
    for (WindowId window = 0; window < trial_.windows; ++window) {
      const auto hits = [&](const Activity& pick) {
        const auto found = [&](const Truth& fault) {
          return fault.whole.has(window) && pick.points_at(fault.injection.fault);
        };
        return is_owed(window) && any(found) ? 1 : 0;
      };
      score.busiest += hits(picks[window].busiest);
      score.participation += hits(picks[window].participation);
    }
  }

  const Trial& trial_;
  const std::vector<Truth>& faults_;
  const std::vector<Verdict>& verdicts_;
};

}  // namespace

std::string list_contradictions(const std::string& name, const std::vector<Verdict>& verdicts) {
  std::string lines;
  for (std::size_t window = 0; window < verdicts.size(); ++window) {
    const std::string& contradiction = verdicts[window].contradiction;
    if (!contradiction.empty())
      lines += fmt::format("CONTRADICTION in {}, window {}: {}\n", name, window, contradiction);
  }
  return lines;
}

std::size_t Score::misaccusations() const {
  return count(Outcome::wrong) + count(Outcome::stale) + count(Outcome::false_alarm);
}

bool Score::flawless() const { return misaccusations() + count(Outcome::silent) + count(Outcome::unsure) == 0; }

Score& Score::operator+=(const Score& other) {
  std::ranges::transform(outcomes, other.outcomes, outcomes.begin(), std::plus());
  for (const auto counter : {&Score::cases, &Score::owed, &Score::healthy, &Score::busiest, &Score::participation,
                             &Score::late_onsets, &Score::late_releases}) {
    this->*counter += other.*counter;
  }
  for (const auto list : {&Score::onsets, &Score::releases, &Score::gain_errors}) {
    std::ranges::copy(other.*list, std::back_inserter(this->*list));
  }
  return *this;
}

Grade grade(const Trial& trial, const std::vector<Verdict>& verdicts) { return Grader(trial, verdicts).run(); }

}  // namespace holdup::accuracy
