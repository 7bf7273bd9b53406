#pragma once

#include "store/report_store.hpp"

namespace holdup::store {

inline constexpr std::size_t kLargeReportBytes = 32 * kKiB;

// See base/outline.hpp. Of a large report it decompresses only the front, unless an earlier release stored it. Throws
// Error.
std::string read_outline(const Published& report);

}  // namespace holdup::store
