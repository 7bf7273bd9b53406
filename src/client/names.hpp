#pragma once

#include <string>
#include <string_view>

namespace holdup::client {

// `text` as valid UTF-8 of at most kMaxNameBytes: each stray byte becomes U+FFFD, and the cut falls between characters.
std::string clean_name(std::string_view text);

std::string process_name();  // PROGRAM[PID]
std::string host_name();

}  // namespace holdup::client
