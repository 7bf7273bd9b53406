// Stacks and keys as fields of a `vitals` line.
#pragma once

#include <string>
#include <string_view>

#include "segment/samples.hpp"

namespace holdup::traces {

// The samples in a line, as a segment's section would hold them. Throws Error, naming the field that is wrong.
std::string packed_samples(std::string_view line);
segment::Samples unpack_samples(std::string_view packed);

// Each field comes after a comma.
std::string stack_fields(const segment::Stack& stack);
std::string key_fields(const segment::KeyCounts& counts);

}  // namespace holdup::traces
