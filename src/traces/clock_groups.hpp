// Which lives share a clock, and which clocks have been set against each other.
#pragma once

#include "traces/clock_graph.hpp"

namespace holdup::traces {

// With fewer waking messages than this, only a violation moves a clock.
inline constexpr std::uint32_t kWakesToMove = 8;

// For each life, the first life in the same host or process.
std::vector<std::uint32_t> places_of(const Trace& trace);

// A stretch's clocks: one for each place.
struct Clocks {
  std::vector<std::uint32_t> of_life;
  ClockGraph graph;
};
Clocks group_lives(const std::vector<std::uint32_t>& places, const std::vector<Link>& links);

// Which lives' clocks have been tied together by waking messages. Until then, each group may be anywhere within bounds.
class Ties {
 public:
  explicit Ties(std::size_t lives);

  void add(const std::vector<Link>& links);
  bool is_proven(std::size_t life) const { return wakes_[life] >= kWakesToMove; }
  // Whether the last links tied its group to another.
  bool is_newly_tied(std::size_t life) const { return is_newly_tied_[life]; }

 private:
  std::uint32_t leader(std::uint32_t life);

  std::vector<std::uint32_t> leaders_;
  std::vector<std::uint64_t> wakes_;
  std::vector<bool> is_newly_tied_;
};

// The quickest passages between lives so far, by the offsets of their time.
class PastLinks {
 public:
  void add(const std::vector<Link>& links, const Offsets& offsets);
  // Whether the lives' clocks could have been off by `moves` all along: then no message would have arrived early, and
  // no link that was quick would have been slow.
  bool allow(const Offsets& moves, Nanos tolerance) const;
  void shift(const Offsets& moves);

 private:
  std::map<std::pair<std::uint32_t, std::uint32_t>, Link> links_;
};

}  // namespace holdup::traces
