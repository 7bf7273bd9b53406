// A message that wakes nobody may have lain in its receiver's queue. These find the receivers for which it cannot have
// lain long, so that its delay is the link's.
#pragma once

#include "analysis/judge/workload.hpp"

namespace holdup::analysis {

// A receiver that is this busy may have a backlog.
inline constexpr Ratio kNoTimeToSpare = percent(95);

// Workers that fill every wait with other work. One that has less time for some operator than its like has no waits to
// fill, and the delays of its messages are a backlog.
std::vector<bool> find_pollers(const Case& now, const Workload& load);

// The links whose receivers did background work until a message came on them, each with the length of two such runs.
std::map<std::pair<WorkerId, WorkerId>, Nanos> find_awaited(const Case& now, const Workload& load,
                                                            const std::vector<bool>& polls);

// The worker looped for about this long until some other message came, so one that took this long may have lain unread.
bool left_for_later(const Case& now, WorkerId id, Nanos delay);

// Workers that long waited `on` several others which had nothing to do. Only the network can have kept them waiting, so
// their unread messages are not a backlog of their own making.
std::vector<bool> find_cut_off(const Case& now);

// It would not leave a message lying for `delay`: it is neither busy nor blocked all the time, most of its links are
// quick, and none of its runs is nearly that long.
bool keeps_up(const Case& now, WorkerId id, Nanos delay);

}  // namespace holdup::analysis
