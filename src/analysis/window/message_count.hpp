// A worker with no events has run all the same if more messages come from it than it sent. Those that it did send show
// nothing, however late they are. If a surplus comes twice, the worker is also listed between its messages.
//
// Each message that is wrongly counted as on its way would excuse one of a successor's. So the count has only recorded
// sends, it errs on the low side across a gap, and it forgets the messages that later ones have overtaken. A count that
// is too low can only list a worker needlessly.
#pragma once

#include "analysis/window/members.hpp"

namespace holdup::analysis {

// The worst that holds of the workers to which a window's messages were sent.
enum class Receivers : std::uint8_t { whole, not_running, lacking_events };

// The members are as the window began.
Receivers receivers_in(const Observation& seen, std::span<const Member> members);

// `member` has its life and absence as of the window's end.
void count_messages(const Observation& seen, WorkerId id, Receivers receivers, bool was_alive, Member& member);

}  // namespace holdup::analysis
