// What the writers of a report's JSON share.
#pragma once

#include <nlohmann/json.hpp>

#include "analysis/numbers.hpp"

namespace holdup::analysis {

using Json = nlohmann::ordered_json;

// Printed with the fewest digits that read back the same, which are the ratio's own.
inline double decimal(Ratio value) { return static_cast<double>(value) / kOne; }

template <class T>
void put_unless_empty(Json& object, const char* key, const T& value) {
  if (value != T()) object[key] = value;
}

}  // namespace holdup::analysis
