// A slice's receives, laid out for matching. There are millions, so the records are narrow, and each
// sender's are brought together, to be matched while they are in the cache.
#pragma once

#include <span>
#include <vector>

#include "analysis/arena.hpp"
#include "analysis/messages.hpp"
#include "base/limits.hpp"
#include "segment/event_columns.hpp"

namespace holdup::analysis {

using ShortWorker = std::uint16_t;
static_assert(kMaxWorkers <= UINT16_MAX);

struct Receive {
  std::uint64_t seq = 0;
  std::uint32_t ch = 0;
  Offset offset = 0;
  Phase phase = 0;
  Offset wait = 0;  // that it ended, up to a slice's length
  OpId op = 0;      // that the receiver ran next
  ShortWorker to = 0;
  std::uint16_t waking = 0;
};

// What a survey gathers about each worker from the events of all.
class Traffic {
 public:
  explicit Traffic(std::size_t workers) : addressed_(workers), heard_(workers), rooms_(workers), chunks_(workers) {}

  std::size_t workers() const { return rooms_.size(); }
  // Counts one worker's messages, and returns how many it received.
  std::int64_t count(const segment::EventColumns& events);
  // Room for a receive that is to be matched, which lasts as long as the Traffic.
  Receive& add_receive(WorkerId from) {
    Room& room = rooms_[from];
    if (room.next == room.end) [[unlikely]]
      grow(from);
    __builtin_prefetch(room.next + 2, 1);
    return *room.next++;
  }

  // How many messages were sent to the worker, and how many of its own were received.
  std::int64_t addressed(WorkerId worker) const { return addressed_[worker]; }
  std::int64_t heard(WorkerId worker) const { return heard_[worker]; }
  // In the order of their adding, in a few pieces.
  std::vector<std::span<const Receive>> receives(WorkerId from) const;

 private:
  struct Room {
    Receive *next = nullptr, *end = nullptr;  // in the last chunk
  };

  void grow(WorkerId from);

  Arena arena_;
  std::vector<std::int64_t> addressed_, heard_;
  std::vector<Room> rooms_;
  std::vector<std::vector<std::span<const Receive>>> chunks_;
};

}  // namespace holdup::analysis
