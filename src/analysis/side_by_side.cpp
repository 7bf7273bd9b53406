#include "analysis/side_by_side.hpp"

#include <algorithm>
#include <atomic>
#include <optional>

#include "analysis/allowance.hpp"
#include "base/last_words.hpp"
#include "base/thread_pool.hpp"

namespace holdup::analysis {
namespace {

// More would only wait for memory, and each keeps some scratch memory of its own.
constexpr unsigned kMostHelpedCores = 8;

struct Helpers {
  unsigned cores = 1;
  std::size_t least_range_workers = kLeastRangeWorkers;
  std::atomic_flag taken;
  std::optional<ThreadPool> pool;  // started by the first large job

  std::size_t ranges(std::size_t workers) const {
    return std::clamp<std::size_t>(workers / least_range_workers, 1, cores);
  }
};

// Never destroyed, since a step may outlive `main`.
Helpers& helpers() {
  static auto* const own = new Helpers;
  return *own;
}

}  // namespace

void use_cores(unsigned cores, std::size_t least_range_workers) {
  helpers().pool.reset();
  helpers().cores = std::clamp(cores, 1U, kMostHelpedCores);
  helpers().least_range_workers = least_range_workers;
}

std::vector<WorkerRange> ranges_of(std::size_t workers) {
  std::vector<WorkerRange> ranges(helpers().ranges(workers));
  for (std::size_t i = 0; i < ranges.size(); ++i) {
    ranges[i] = {static_cast<WorkerId>(workers * i / ranges.size()),
                 static_cast<WorkerId>(workers * (i + 1) / ranges.size())};
  }
  return ranges;
}

void side_by_side(std::size_t workers, std::size_t count, const std::function<void(std::size_t)>& turn) {
  Helpers& own = helpers();
  if (count < 2 || own.ranges(workers) < 2 || own.taken.test_and_set()) {
    for (std::size_t i = 0; i < count; ++i) turn(i);
    return;
  }
  const auto release = [](Helpers* held) { held->taken.clear(); };
  const std::unique_ptr<Helpers, decltype(release)> held(&own);
  Allowance* const allowance = Allowance::current();
  const Allowance::Use uncounted(nullptr);
  if (!own.pool) own.pool.emplace(own.cores);
  own.pool->for_each(count, [&turn, allowance, note = LastWords::current()](std::size_t i) {
    const Allowance::Share share(allowance);
    const LastWords last_words(note);
    turn(i);
  });
}

}  // namespace holdup::analysis
