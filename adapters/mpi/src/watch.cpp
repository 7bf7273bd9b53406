#include "watch.hpp"

#include "open_mpi.hpp"

namespace holdup::mpi {
namespace {

// While one thread turns the loop, others sleep in their calls. A call that has lasted this long is one of those.
constexpr Nanos kAsleep = 20'000;
// UCX makes most of its progress between turns, so a call that gave up the core in its first may have no second.
constexpr Nanos kYielded = 200'000;

}  // namespace

void Watch::begin(Nanos entered, Site site, const Sought& sought) {
  if (!activity_.follows_thread()) return;
  activity_.stop_polling(entered, sought);
  entered_ = entered;
  site_ = site;
  awaited_.clear();
  next_ = 0;
  last_ = {.index = -1};
  turned_ = blocked_ = false;
  thread_.store(pthread_self(), std::memory_order_relaxed);
  on_.store(true, std::memory_order_relaxed);
}

void Watch::await(const Awaited& awaited) {
  if (activity_.follows_thread()) awaited_.push_back(awaited);
}

// The first turn may only fetch what had come already.
void Watch::turn() {
  if (!is_on()) return;
  const bool own = is_on_this_thread();
  if (!own && !blocked_ && activity_.now() - entered_ < kAsleep) return;
  note_last();
  if (turned_ || !own) return block();
  turned_ = true;
  if (turns_yield_) first_turn_ = activity_.now();
}

void Watch::note_last() {
  const auto has_come = [](const Awaited& one) { return one.handle != MPI_REQUEST_NULL && is_complete(one.handle); };
  const std::size_t before = next_;
  while (next_ < awaited_.size() && has_come(awaited_[next_])) ++next_;
  // What has no handle may have come long ago. Only a further turn shows that it has not.
  if (next_ < awaited_.size() && (awaited_[next_].handle != MPI_REQUEST_NULL || next_ == before)) {
    last_ = awaited_[next_];
  }
}

void Watch::block() {
  if (last_.index < 0 || !activity_.follows_thread(thread_)) return;
  activity_.block_followed(blocked_ ? std::nullopt : std::optional(entered_), site_, last_.cause);
  blocked_ = true;
}

int Watch::end() {
  if (!is_on() || !is_on_this_thread()) return -1;
  if (turned_ && turns_yield_ && !blocked_ && activity_.now() - first_turn_ > kYielded) block();
  on_.store(false, std::memory_order_relaxed);
  return blocked_ ? last_.index : -1;
}

}  // namespace holdup::mpi
