// A finding's stack and keys, as fields and in words.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "analysis/report/wording.hpp"

namespace holdup::analysis {

void put_clues(nlohmann::ordered_json& json, const Finding& finding);

// " It is at Orders.check(Orders.java:40).", or as much of that as is known, which may be nothing.
std::string place_in_code(const Finding& finding);

// The words for uneven work, with what its keys add. `words.advice` is for when they are not known.
Words with_keys(Words words, const Finding& finding);

}  // namespace holdup::analysis
