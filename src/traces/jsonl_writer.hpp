#pragma once

#include "traces/bundle.hpp"

namespace holdup::traces {

// Writes a bundle's events, and those of its horizon, as a JSON Lines trace from which `analyze` computes the same
// reports. Throws Error.
void write_jsonl(BundleReader& bundle, const ByteSink& sink);

}  // namespace holdup::traces
