// Sheds the first slices of a window whose segments are already on disk. They stay there, and are counted from their
// holders' lists, so nothing of them is read.
#pragma once

#include "assembler/stock.hpp"

namespace holdup::assembler {

// How many slices a sealed window should do without just now.
int slices_to_shed(const cluster::Context& context, const cluster::Job& job, const cluster::Manifest& manifest);

// The manifest's spec, with at least so many slices shed. `stocks` have all its segments of those slices.
analysis::WindowSpec with_slices_shed(const cluster::Manifest& manifest, int slices, std::span<const Stock> stocks);

// The same, by asking the holders. Nothing if those that answer lack a segment.
wire::Task<std::optional<analysis::WindowSpec>> shed_sealed(cluster::Context& context,
                                                            cluster::Ref<cluster::Manifest> manifest, int slices);

}  // namespace holdup::assembler
