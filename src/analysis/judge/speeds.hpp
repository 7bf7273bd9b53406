// How fast and how much each instance of each operator works, and what is usual for it.
#pragma once

#include "analysis/judge/case.hpp"

namespace holdup::analysis {

// What is typical of an operator's instances, and the most that one may be by chance.
struct Norm {
  // `levelled` are the values without the differences that they have always had.
  explicit Norm(std::vector<std::int64_t> all, std::int64_t runs = 0, Ratio usual_scatter = 0, std::int64_t usual = 0,
                std::vector<std::int64_t> levelled = {});

  // How many times the typical one a value is; or 1, if that may be chance.
  Ratio factor(std::int64_t value) const { return value > limit ? ratio(value, typical) : kOne; }
  const std::vector<std::int64_t>& sorted() const;

  std::vector<std::int64_t> values;
  std::int64_t typical = 0, limit = 0;
  Ratio scatter = 0;  // the median deviation

 private:
  mutable std::vector<std::int64_t> sorted_;  // once they are needed
};

// An operator's instances side by side.
struct Like {
  explicit Like(const Stage& stage);

  Nanos typical_busy() const {
    return std::min(scale(load.typical, cost.typical, 1'000'000), scale(busy, 1, std::ssize(cost.values)));
  }
  Nanos typical_run() const { return scale(size.typical, cost.typical, 1'000'000); }
  bool has_uneven_runs() const { return longest.typical > kManyRuns * typical_run(); }

  std::int64_t runs = 0;  // of a typical instance in a window
  Norm cost, size, longest, load;
  std::int64_t quick_size = 0;      // of the runs that have the typical cost or less
  Nanos busy = 0, median_busy = 0;  // of all, and of one
};

// A restless stage's instances side by side, over several windows.
struct Means {
  // Even those differ by chance, up to this factor.
  static constexpr Ratio kBeyondChance = times(kMarked, kMarked);

  Means(const Case& now, const Stage& stage);

  bool has_hot_key() const { return quantile(load.values, kOne) >= times(load.typical, kBeyondChance); }

  // Of all the instances in that worker's process together.
  std::int64_t cost_in_process(const Case& now, WorkerId id) const {
    const auto sum = processes.find(now.members[id].process);
    return sum == processes.end() ? kMaxAmount : sum->second.cost();
  }

  Norm cost, load, busy;
  std::map<int, Mean> processes;
};

// Brings `stages` up to this window. A run that has not ended counts once it is longer than any before it.
void measure_speeds(const Case& now, std::map<std::string, Stage>& stages);

// Moves what is usual toward this window if the job is `well`, and cuts the stages down to their bounds.
void learn_speeds(const Case& now, bool well, Past& next);

}  // namespace holdup::analysis
