#pragma once

#include <cstdint>
#include <string_view>

namespace holdup {

// XXH3-64: the checksum of every stored and sent format. It detects damage, not forgery.
std::uint64_t hash(std::string_view bytes, std::uint64_t seed = 0);

}  // namespace holdup
