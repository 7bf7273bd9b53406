// scripts/test asserts nothing that depends on how fast real cores ran. scripts/soak and a run by hand do.
#pragma once

#include <cstdlib>

namespace holdup {

inline bool asserts_real_times() { return std::getenv("HOLDUP_TEST_UNTIMED") == nullptr; }

}  // namespace holdup
