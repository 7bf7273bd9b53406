// Quantities as users type them. Every function throws Error with the text and the form that it expects.
#pragma once

#include <string_view>
#include <vector>

#include "base/units.hpp"

namespace holdup {

// A finite decimal number that is not negative.
double parse_number(std::string_view text);
// Such as 40ms, 1.5s or 5 min. The units are us, ms, s, m, h and d, or their words, and a bare number is seconds.
Nanos parse_duration(std::string_view text);
// A number below `workers`.
WorkerId parse_worker(std::string_view text, std::uint32_t workers);
// Such as 0-3,7: numbers below `workers`. The result is sorted and has no repeats.
std::vector<WorkerId> parse_workers(std::string_view text, std::uint32_t workers, std::size_t most = SIZE_MAX);
// Without the byte-order mark that some editors put first.
constexpr std::string_view without_mark(std::string_view text) {
  constexpr std::string_view kMark = "\xEF\xBB\xBF";
  return text.substr(text.starts_with(kMark) ? kMark.size() : 0);
}
// The pieces between separators, empty ones included. It does not throw.
std::vector<std::string_view> split(std::string_view text, char separator);

}  // namespace holdup
