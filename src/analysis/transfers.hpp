// A slice's sends and receives, laid out for matching. There are millions, so the records are narrow, and each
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
  ShortWorker from = 0, to = 0;
  ShortOp op = 0;  // that the receiver ran next
  bool waking = false;
};

constexpr std::uint32_t message_hash(WorkerId peer, std::uint32_t ch, std::uint64_t seq) {
  return mix(std::uint64_t{peer} << 32U | ch, seq);
}

// A worker's sends, in time order and by identity. The first `find` makes the index, so it is not thread-safe.
class Sends {
 public:
  Sends() = default;
  Sends(std::span<const Send> sends, Arena& arena) : sends_(sends), arena_(&arena) {}

  // The first one with this identity, or null.
  const Send* find(WorkerId to, std::uint32_t ch, std::uint64_t seq) const {
    if (slots_.empty()) [[unlikely]]
      index();
    const std::uint32_t slot = slots_[slot_of(to, ch, seq)];
    return slot == 0 ? nullptr : &sends_[slot - 1];
  }
  std::span<const Send> all() const { return sends_; }

 private:
  void index() const;
  std::size_t slot_of(WorkerId to, std::uint32_t ch, std::uint64_t seq) const {
    const std::size_t mask = slots_.size() - 1;
    std::size_t slot = message_hash(to, ch, seq) & mask;
    for (; slots_[slot] != 0; slot = (slot + 1) & mask) {
      const Send& send = sends_[slots_[slot] - 1];
      if (send.seq == seq && send.to == to && send.ch == ch) break;
    }
    return slot;
  }

  std::span<const Send> sends_;
  Arena* arena_ = nullptr;
  mutable std::span<std::uint32_t> slots_;  // open addressing: an index into `sends_` plus one, or 0
};

// What a survey gathers from all workers: how many messages each was sent, how many of its own were received, and those
// of the receives that are to be matched.
class Traffic {
 public:
  explicit Traffic(std::size_t workers) : addressed_(workers), heard_(workers), senders_(workers) {}

  // One worker's.
  void add(const segment::EventColumns& events, std::span<const Receive> to_match);

  std::int64_t addressed(WorkerId worker) const { return addressed_[worker]; }
  std::int64_t heard(WorkerId worker) const { return heard_[worker]; }
  std::size_t receives() const { return receives_; }
  // In the order in which they were added.
  template <class Visit>
  void for_each_receive(WorkerId from, Visit visit) const {
    const Sender& sender = senders_[from];
    for (const std::span<Receive> chunk : sender.chunks) {
      const Receive* end = chunk.data() + chunk.size();
      if (end == sender.end) end = sender.next;
      for (const Receive* receive = chunk.data(); receive != end; ++receive) visit(*receive);
    }
  }

 private:
  struct Sender {
    Receive *next = nullptr, *end = nullptr;  // in the last chunk
    std::vector<std::span<Receive>> chunks;
  };

  void grow(Sender& sender);

  Arena arena_;
  std::vector<std::int64_t> addressed_, heard_;
  std::vector<Sender> senders_;
  std::size_t receives_ = 0;
};

}  // namespace holdup::analysis
