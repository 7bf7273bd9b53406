// Judges verdicts against the truth.
#pragma once

#include "trial.hpp"

namespace holdup::accuracy {

// What the suite needs of one report.
struct Verdict {
  Answer answer{{"kind", "absent"}};
  bool complete = true;
  double gain = 1;  // throughput after a fix, over throughput now
  std::string text, contradiction;
  std::string health, incident, cause;  // empty if the report has none
  bool standing = false, restart_helps = false, confirmed = false;
  std::vector<Answer> suspects;  // their `kind` is their text
};

// A line for each report that contradicts itself.
std::string list_contradictions(const std::string& name, const std::vector<Verdict>& verdicts);

enum class Outcome : std::uint8_t {
  fine,         // nothing was owed, and nothing amiss was said
  right,        // an answer was owed and given
  silent,       // an answer was owed, and nobody was accused
  wrong,        // another culprit, operator or kind
  stale,        // the right answer, too long after its fault
  false_alarm,  // before any fault
  unsure,       // before any fault, no verdict or `unknown` although no event is missing
};
inline constexpr std::array<std::string_view, 7> kOutcomeNames = {"fine",  "right",       "silent", "wrong",
                                                                  "stale", "false-alarm", "unsure"};

// Counts that add up over cases.
struct Score {
  std::size_t cases = 0;
  std::array<std::size_t, kOutcomeNames.size()> outcomes{};
  std::size_t owed = 0, healthy = 0;           // windows
  std::size_t busiest = 0, participation = 0;  // owed windows in which each baseline points at a fault
  std::vector<double> onsets, releases;        // in windows, for each fault
  std::size_t late_onsets = 0, late_releases = 0;
  std::vector<double> gain_errors;  // relative, for each window

  std::size_t count(Outcome outcome) const { return outcomes[static_cast<std::size_t>(outcome)]; }
  std::size_t misaccusations() const;
  bool flawless() const;
  Score& operator+=(const Score& other);
};

struct Grade {
  Score score;
  std::vector<Outcome> outcomes;  // by window
};

// `verdicts` has one for each of the trial's windows.
Grade grade(const Trial& trial, const std::vector<Verdict>& verdicts);

}  // namespace holdup::accuracy
