// Chooses the window's critical path from its walks, and measures each piece's part of it.
#pragma once

#include "analysis/window/members.hpp"

namespace holdup::analysis {

// The walk from the outputs; or, where those say little, the mean of it and the walk that ignores them.
PathFacts choose_path(const Observation& seen, std::span<const Member> members);

// The path's time on anything but `input` and bystanders.
Nanos time_at_work(const PathFacts& path, std::span<const Member> members);

// Crews do not wait for each other, so each has a critical path of its own, of which the window's is a blend. This
// gives, for each worker, by what factor the paths of other crews shrink the shares of its own.
std::vector<Ratio> dilution_of(const PathFacts& path, std::span<const Member> members);

}  // namespace holdup::analysis
