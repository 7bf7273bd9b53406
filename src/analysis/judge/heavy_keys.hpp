// Says which keys make a worker's load uneven. All records of one key go to one worker, so more workers can spread only
// the rest of its load.
#pragma once

#include "analysis/judge/case.hpp"

namespace holdup::analysis {

struct HeavyKey {
  std::string text;        // empty if it is withheld
  Ratio share = 0;         // of the stage's records
  Ratio worker_share = 0;  // of the worker's
};

struct HeavyKeys {
  std::vector<HeavyKey> keys;  // heaviest first; none if the load is made of light ones

  // Whether they could take away more than half of the worker's load.
  bool more_workers_help() const { return keys.empty() || 2 * keys.front().worker_share < kOne; }
  // Its text, or "key #1".
  std::string label(std::size_t rank) const;
};

// Whether the stage's keys are counted, and none of the worker's was heavy in this window.
bool has_only_light_keys(const Case& now, const std::string& op, WorkerId id);

// `earlier` has the culprit's counts of earlier windows, and gains this one's. There is no answer unless the finding is
// `skew`, and enough of its worker's keys were counted.
std::optional<HeavyKeys> find_heavy_keys(const Case& now, const Finding& finding, KeyTally& earlier);

}  // namespace holdup::analysis
