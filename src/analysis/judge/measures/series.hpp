// Sets a measure of the whole job beside its own past.
#pragma once

#include "analysis/judge/symptom.hpp"

namespace holdup::analysis {

struct Shift {
  Ratio factor = kOne;   // times the usual
  Ratio unusual = kOne;  // the same, or 1 if the past's range covers it
  std::int64_t usual = 0;
  // Of a past that has shown its range: how many times its highest value this is, and its least value.
  Ratio beyond_worst = 0;
  std::int64_t least = 0;
};

// Notes the value in the symptom, to be learnt. Returns nothing if the measure has too little past.
std::optional<Shift> against_past(const Case& now, Symptom& symptom, const std::string& name, std::int64_t value);

// The median of a measure's past, or 0.
std::int64_t usual_of(const Case& now, const std::string& name);
// The same of about the last kMemory windows. In long steps, the usual lags minutes behind a job that is getting
// faster.
std::int64_t latest_usual_of(const Case& now, const std::string& name);

// The mean of the latest `count` values, in `unit`ths. Its ends are tapered, so that it hardly depends on where in a
// step they fall. Earlier values are dropped.
std::int64_t tapered_mean(std::vector<std::int64_t>& values, std::int64_t count, std::int64_t unit = 1);

}  // namespace holdup::analysis
