// A path that comes out of a collective goes on in the member that entered last. A walk would have to read every member
// of the group to find that one, at each hop and on one machine. So for the *large* groups the survey finds it, each
// part among its own workers.
#pragma once

#include "analysis/slice/survey_steps.hpp"
#include "analysis/slice/timelines.hpp"

namespace holdup::analysis {

// A group is large if it may have more members than this.
inline constexpr std::size_t kMostOfSmallGroup = 64;
// If a slice's large groups have more collectives than this, the walk reads their members after all.
inline constexpr std::size_t kMaxLastEntries = 8192;

// Sets the outline's `large_groups`. Returns the workers that may be in any, in order.
std::vector<WorkerId> mark_large_groups(Outline& outline);
// Among the probes' `entrants`. It has one more than kMaxLastEntries if there are too many.
Records<LastEntry> find_last_entries(Timelines& lines, const Probes& probes);
// Puts them in the place of the large groups' members.
void join_last_entries(std::span<const Probed> parts, Outline& outline);

bool is_large_group(std::span<const std::uint32_t> large_groups, std::uint32_t group);
// Those of one group, in order.
std::span<const LastEntry> last_entries_of(const Outline& outline, std::uint32_t group);

}  // namespace holdup::analysis
