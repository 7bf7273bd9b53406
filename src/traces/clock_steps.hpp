// Finds a step of some clocks. A step is one event: it moves every clock that makes it by the same amount, leaves a
// scar in their stamps, and changes no delay. So it is fitted to how the links changed, not to what they now measure.
#pragma once

#include <deque>
#include <optional>

#include "traces/clock_groups.hpp"

namespace holdup::traces {

struct Step {
  Nanos at = 0;      // the first stamp after it
  Nanos margin = 0;  // stamps this near may have had the wrong correction
  Nanos lead = 0;    // and so may those that are earlier by this much more
};

class StepFinder {
 public:
  // Takes each stretch in turn. In this one a clock drifts by `drift` at most, and the `unsettled` stretches before it
  // may have had a step inside them.
  void begin_stretch(std::vector<ClockEvidence::Passage> lives, Nanos length, Nanos drift, std::size_t unsettled);
  // Notes which links are slow in a stretch whose offsets, by life, are known.
  void learn_delays(const std::vector<Link>& links, const Offsets& offsets, Nanos tolerance);

  // The life's first stamp in this stretch, or kUnmeasured.
  Nanos first_stamp(std::size_t life) const { return recent_.front()[life].from; }
  // Where a step that calls for this correction lately marked the life's stamps.
  std::optional<Step> find_scar(std::size_t life, Nanos move) const;
  // For each life that a step moved from one of these offsets to the other, where it did, if anything shows that.
  std::vector<std::optional<Step>> locate(const Offsets& before, const Offsets& after) const;
  // The offsets, by clock, after one step from `prior`, if that leaves no message early and no sign of another.
  std::optional<Offsets> fit(const std::vector<std::uint32_t>& places, std::vector<Link> links, const Offsets& prior,
                             Nanos tolerance) const;

 private:
  using Delays = std::map<std::pair<std::uint32_t, std::uint32_t>, Nanos>;

  Nanos unusual_equals(std::size_t life, std::size_t since) const;
  std::size_t stretches_since_prompt(std::size_t life, Nanos move) const;
  bool is_scarred(const Clocks& clocks, std::size_t clock, Nanos move) const;
  void blame_the_scarred(const Clocks& clocks, const Offsets& prior, Offsets& offsets) const;

  std::deque<std::vector<ClockEvidence::Passage>> recent_;  // the latest first
  Nanos length_ = 0, drift_ = 0;
  std::size_t unsettled_ = 0;
  std::deque<Delays> slow_;  // between lives, for each of `recent_` whose offsets are known
  Delays standing_;          // those that were slow in the last two such
};

}  // namespace holdup::traces
