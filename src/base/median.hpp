#pragma once

#include <algorithm>
#include <vector>

namespace holdup {

// Of two middle values, the lesser. There must be a value.
template <class T>
T lower_median(std::vector<T> values) {
  const auto middle = values.begin() + (values.size() - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace holdup
