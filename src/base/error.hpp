#pragma once

#include <stdexcept>

namespace holdup {

// A failure whose message names the cause in words fit to show a user.
class Error : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace holdup
