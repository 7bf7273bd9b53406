// What the judge remembers of TCP between hosts (tcp_trouble.hpp). The rules of past.hpp hold here too.
#pragma once

#include <array>
#include <map>

#include "analysis/numbers.hpp"
#include "base/pack.hpp"
#include "base/units.hpp"

namespace holdup::analysis {

struct PairPast {
  // Fading sums, there and back.
  std::array<std::int64_t, 2> segments{}, resent{};
  Nanos round_trip = 0;    // as last timed, or 0 if that was long ago
  int untimed = 0;         // windows since
  std::int64_t bytes = 0;  // in the last window
  int troubled = 0;        // windows in a row
  // While the job was well.
  Nanos usual_round_trip = 0;
  Ratio usual_loss = 0;
  std::int64_t most_bytes = 0;  // a fading maximum
  int lessons = 0;

  MSGPACK_DEFINE(segments, resent, round_trip, untimed, bytes, troubled, usual_round_trip, usual_loss, most_bytes,
                 lessons)
};

inline Ratio loss_on(const PairPast& pair, std::size_t way) {
  return std::min(kOne, ratio(pair.resent[way], pair.segments[way]));
}

// By the keys of pairs_of_hosts. In a job of many hosts, it has the pairs in trouble and those that are usually
// slowest.
using TcpPast = std::map<std::uint32_t, PairPast>;

}  // namespace holdup::analysis
