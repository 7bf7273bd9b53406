// A slice's sends and receives, laid out for matching. There are millions, so the records are narrow, and each
// sender's are brought together, to be matched while they are in the cache.
#pragma once

#include <bit>
#include <optional>
#include <span>
#include <vector>

#include "analysis/arena.hpp"
#include "analysis/messages.hpp"
#include "base/limits.hpp"
#include "segment/event_columns.hpp"

namespace holdup::analysis {

using ShortWorker = std::uint16_t;
using ShortOp = std::uint16_t;  // as a timeline numbers it
static_assert(kMaxWorkers <= UINT16_MAX && kMaxOperators <= UINT16_MAX);

struct Send {
  std::uint64_t seq = 0;
  std::uint32_t ch = 0;
  Offset offset = 0;
  Phase phase = 0;
  ShortWorker to = 0;
  ShortOp op = 0;
};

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

// A worker's sends, in time order and by identity.
class Sends {
 public:
  // Finds sends by their identity. It lasts as long as they and its room do.
  class Index {
   public:
    static std::size_t room_for(std::size_t sends) { return std::bit_ceil(2 * sends + 2) + sends; }
    Index(std::span<const Send> sends, std::span<std::uint32_t> room);

    // The first one with this identity, or null.
    const Send* find(WorkerId to, std::uint32_t ch, std::uint64_t seq) const {
      for (std::uint32_t next = firsts_[chain_of(to, ch, seq)]; next != kNone; next = nexts_[next]) {
        if (const Send& send = sends_[next]; send.seq == seq && send.to == to && send.ch == ch) return &send;
      }
      return nullptr;
    }

   private:
    static constexpr std::uint32_t kNone = UINT32_MAX;

    std::size_t chain_of(WorkerId to, std::uint32_t ch, std::uint64_t seq) const {
      return (to * 0xC13FA9A902A6328FU + ch * 0x91E10DA5C79E7B1DU + seq * 0x9E3779B97F4A7C15U) >> shift_;
    }

    const Send* sends_;
    unsigned shift_;
    std::uint32_t *firsts_, *nexts_;
  };

  Sends() = default;
  Sends(std::span<const Send> sends, Arena& arena) : sends_(sends), arena_(&arena) {}

  std::span<const Send> all() const { return sends_; }
  // The first call makes an index, so it is not thread-safe. Few workers need one that lasts.
  const Send* find(WorkerId to, std::uint32_t ch, std::uint64_t seq) const {
    if (!index_) index_.emplace(sends_, arena_->take<std::uint32_t>(Index::room_for(sends_.size())));
    return index_->find(to, ch, seq);
  }

 private:
  std::span<const Send> sends_;
  Arena* arena_ = nullptr;
  mutable std::optional<Index> index_;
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
