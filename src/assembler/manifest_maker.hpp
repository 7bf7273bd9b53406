// From what holders list of a window to its manifest, by way of attendance.hpp.
#pragma once

#include "assembler/attendance.hpp"
#include "assembler/stock.hpp"

namespace holdup::assembler {

using WindowStock = std::array<Stock, kSlicesPerWindow>;

std::map<segment::Key, Delivered> delivered_in(const WindowStock& slices);

// `before` is the manifest of the window just before this one, or null. `previous` is left for the sealer.
cluster::Manifest make_manifest(const std::string& job, StreamId stream, const WindowStock& slices,
                                const Attendance& attendance, const cluster::Manifest* before, int slices_shed = 0);

}  // namespace holdup::assembler
