// Takes the place of base/hash.cpp, so that a changed input passes every checksum and reaches the code behind it.
#include "base/hash.hpp"

std::uint64_t holdup::hash(std::string_view /*bytes*/, std::uint64_t /*seed*/) { return 0; }
