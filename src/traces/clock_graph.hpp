// Clocks and the links between them, and the offsets that fit.
//
// With offsets added, a link's delay is what was measured, plus the receiver's offset, less the sender's. No delay may
// be negative. Most links are quick, so good offsets also leave few *slow*: with a waking delay above a tolerance.
#pragma once

#include <span>

#include "traces/clock_evidence.hpp"

namespace holdup::traces {

using Offsets = std::vector<Nanos>;

class ClockGraph {
 public:
  // `links` are between different clocks, numbered below `weights.size()`. A weight is how many workers use a clock.
  ClockGraph(std::vector<std::uint32_t> weights, std::vector<Link> links);
  ClockGraph(ClockGraph&&) = default;  // a copy would point at the original's links
  ClockGraph& operator=(ClockGraph&&) = default;

  // How long before it left the earliest message arrives; 0 if none does.
  Nanos violation(const Offsets& offsets) const;
  // The waking delays, least first.
  std::vector<Nanos> delays(const Offsets& offsets) const;
  // The median waking delay of one clock's links, or 0.
  Nanos typical_delay(std::uint32_t clock, const Offsets& offsets) const;
  std::ptrdiff_t slow_links(const Offsets& offsets, Nanos tolerance) const;
  std::uint32_t wakes(std::uint32_t clock) const;
  // Each connected part's clocks, in an order in which each is next to an earlier one. The largest part is first.
  std::vector<std::vector<std::uint32_t>> parts(bool waking_only) const;

  // Offsets that make most waking delays nothing, and none negative. They owe to `prior` only what the links leave
  // open.
  Offsets best_fit(const Offsets& prior) const;
  // Moves each clock that has a violation, the worst first, toward the median of what its links ask for.
  void settle_violators(Offsets& offsets, Nanos tolerance) const;
  // The same for every clock, unless that is further than `reach`.
  void polish(Offsets& offsets, Nanos reach) const;
  // Delays clocks by the least that leaves no violation. If no offsets can, as when a clock stepped within the
  // stretch, returns the violation that had to be allowed.
  Nanos repair(Offsets& offsets) const;
  // Moves each connected part as a whole, so that most of its workers stay near `prior`.
  void center(Offsets& offsets, const Offsets& prior) const;
  // For each clock, how far it may be off because other offsets would put a slow link's delay on other links.
  // Clocks that have barely moved from `anchor`, which may be null, are unlikely to be off by much more than that.
  std::vector<Nanos> ambiguity(const Offsets& offsets, const Offsets* anchor, Nanos tolerance) const;

 private:
  // The least and the most that some clocks may move by.
  struct Range {
    Nanos least = -kUnmeasured, most = kUnmeasured;
  };
  using Flags = std::vector<bool>;

  Offsets fit(const Offsets& prior) const;
  Range room(std::span<const std::uint32_t> clocks, const Offsets& offsets, const Flags& fixed) const;
  Range median_move(std::uint32_t clock, const Offsets& offsets, const Flags& placed) const;
  void settle(Offsets& offsets) const;
  bool relax(Offsets& offsets, Nanos allowance) const;
  bool can_move_delay(const Link& slow, bool receiver, const Offsets& offsets, Nanos tolerance) const;

  std::vector<std::uint32_t> weights_;
  std::vector<Link> links_;
  std::vector<std::vector<const Link*>> touching_;  // by clock
};

}  // namespace holdup::traces
