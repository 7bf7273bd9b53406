// A report's *outline* is all that comes before its rows of workers, and then `workers` as the number of those rows. It
// has the verdict, the health and the path, and unlike the rest it hardly grows with the job.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace holdup {

struct OutlineMarks {
  std::uint32_t front_bytes = 0;  // before the list of rows
  std::uint32_t rows = 0;
};

// Nothing unless the text is compact JSON with such a list.
std::optional<OutlineMarks> find_outline(std::string_view report);
// `report` need only begin with the front.
std::string outline_of(std::string_view report, OutlineMarks marks);
// A text that has no outline stands for its own.
std::string outline_of(std::string_view report);

}  // namespace holdup
