// Tells a lost message from one that its receiver has left aside.
//
// When a link dies, the workers behind it stop too, and each leaves unread whatever it is not ready for. Such messages
// may be older than the lost one. But the lost one is what its receiver usually takes next, or is from the sender that
// the receiver has gone longest without, or the receiver took later ones like it from others; and nothing that followed
// it on its link has arrived.
#pragma once

#include "analysis/window/observation.hpp"
#include "analysis/window/turns.hpp"

namespace holdup::analysis {

// A message or a wait that is younger than this says nothing yet.
inline constexpr Nanos kLongWait = 500 * kMillisecond;

struct AuditAnswer : Balances {
  std::vector<Turns> turns;  // of the receivers

  MSGPACK_DEFINE(balances, unsure, turns)
};

// Reads the answers to an audit's questions, which are about consecutive slices up to the window's end.
Arrears close_audit(const Observation& seen, const std::vector<Question>& questions,
                    const std::vector<std::string>& answers);

// This window's arrears, with the earlier ones that still stand.
Arrears carry_arrears(const Observation& seen, const Arrears& before);

}  // namespace holdup::analysis
