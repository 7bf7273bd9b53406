#include "client/recording/coordination.hpp"

#include <string>
#include <utility>

#include "base/error.hpp"
#include "base/limits.hpp"

namespace holdup::client {

void Coordination::require_allowed() const {
  if (!allowed_) throw Error("only a job that has workers = 0, and is not paced, can have a coordinator");
}

void Coordination::coordinate() {
  require_allowed();
  const std::scoped_lock lock(mutex_);
  if (!std::exchange(coordinating_, true)) calls_.coordinated_from = clock_.now();
}

void Coordination::vouch(WorkerId first, std::uint32_t count, bool adopted) {
  require_allowed();
  if (count == 0 || std::uint64_t{first} + count > kWorkerNumbers) {
    throw Error("a block has at least one worker, and its numbers are below " + std::to_string(kWorkerNumbers));
  }
  const std::scoped_lock lock(mutex_);
  if (const auto other = wire::find_block(standing_, first, count); other != standing_.end()) {
    if (other->first == first && other->second.count == count) return;
    throw Error("worker " + std::to_string(std::max(first, other->first)) + " is in another process's block");
  }
  if (standing_.size() == kMaxWorkers) {
    throw Error("a coordinator vouches for at most " + std::to_string(kMaxWorkers) + " processes at once");
  }
  calls_.vouches.push_back(
      standing_[first] = {.first = first, .count = count, .began = clock_.now(), .adopted = adopted});
}

bool Coordination::dismiss(WorkerId worker, wire::Dismissal dismissal) {
  require_allowed();
  const std::scoped_lock lock(mutex_);
  const auto found = wire::find_block(standing_, worker);
  if (found == standing_.end()) return false;
  calls_.vouches.push_back({.first = found->first, .dismissal = dismissal, .until = clock_.now()});
  standing_.erase(found);
  return true;
}

Coordination::Calls Coordination::take() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(calls_, {});
}

}  // namespace holdup::client
