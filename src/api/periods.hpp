// A job's history, cut at each deploy, rescale and relaunch. The timeline marks the cuts, and `holdup compare` finds a
// version's or a run's reports by them.
#pragma once

#include <vector>

#include "api/summary.hpp"
#include "api/windows.hpp"

namespace holdup::api {

class Periods {
 public:
  void add(const Summary& summary);  // in window order
  void forget_before(WindowId window);
  std::size_t memory_bytes() const { return periods_.size() * 2 * sizeof(Period); }
  // The latest thousand that overlap the range, oldest first.
  Json json(Windows range) const;

 private:
  struct Period {
    Windows windows;
    std::uint32_t generation = 0, workers = 0;
    std::string version, change;
  };

  std::vector<Period> periods_;
};

}  // namespace holdup::api
