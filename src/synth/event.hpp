#pragma once

#include "base/units.hpp"

namespace holdup::synth {

// What a virtual worker will record.
struct Event {
  enum class Kind : std::uint8_t { run, wait, send, recv, output, awaits, wait_group };

  Nanos time = 0;
  Kind kind = Kind::run;
  std::uint8_t label = 0;   // an operator, or a channel
  WorkerId peer = 0;        // or a group, or an output's records
  std::uint64_t value = 0;  // a run's records, a message's or a round's seq, or the time of an output's input

  bool operator==(const Event&) const = default;
};

}  // namespace holdup::synth
