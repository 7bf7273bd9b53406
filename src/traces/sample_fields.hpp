// Stacks, keys, transfers and planned work as fields of a `vitals` line.
#pragma once

#include <string>
#include <string_view>

#include "segment/planned.hpp"
#include "segment/samples.hpp"
#include "segment/transfers.hpp"

namespace holdup::traces {

// The samples in a line, as a segment's section would hold them. Throws Error, naming the field that is wrong.
std::string packed_samples(std::string_view line);
segment::Samples unpack_samples(std::string_view packed);
// Likewise its transfers.
std::string packed_transfers(std::string_view line);
std::vector<segment::Transfer> unpack_transfers(std::string_view packed);
// And its mark of planned work.
std::string packed_mark(std::string_view line);
std::vector<segment::PlannedMark> unpack_mark(std::string_view packed);

// Each field comes after a comma.
std::string stack_fields(const segment::Stack& stack);
std::string key_fields(const segment::KeyCounts& counts);
std::string mark_fields(const segment::PlannedMark& mark);
std::string transfer_fields(const std::vector<segment::Transfer>& transfers);

}  // namespace holdup::traces
