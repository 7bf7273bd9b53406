#pragma once

#include <array>
#include <vector>

#include "base/blob.hpp"
#include "base/units.hpp"

namespace holdup::placement {

using Recording = std::array<std::vector<Blob>, kSlicesPerWindow>;  // by slice, then by worker

// The second window of the virtual job, at 150,000 events a second from each worker. The seed decides every byte.
Recording record(WorkerId workers, std::uint64_t seed, bool with_straggler);

}  // namespace holdup::placement
