#pragma once

#include <string>
#include <string_view>

namespace holdup::segment {

// `text` as valid UTF-8 of at most kMaxNameBytes: each stray byte becomes U+FFFD, and the cut falls between characters.
std::string clean_name(std::string_view text);
bool is_clean_name(std::string_view text);

}  // namespace holdup::segment
