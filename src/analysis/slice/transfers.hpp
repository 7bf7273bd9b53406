// A slice's receives, laid out for matching. There are millions, so the records are narrow, and each
// sender's are brought together, to be matched while they are in the cache.
#pragma once

#include <span>
#include <vector>

#include "analysis/messages.hpp"
#include "analysis/slice/arena.hpp"
#include "analysis/slice/sends.hpp"
#include "analysis/slice/sequence.hpp"

namespace holdup::analysis {

// Whether a receive is to be matched, and if it is waking, the wait that it ended, up to a slice's length.
struct [[gnu::packed]] Note {
  std::uint32_t bits = 0;

  static constexpr Note sampled(bool wanted) { return {wanted ? 1U : 0U}; }
  static constexpr Note woke_after(Offset wait) { return {wait << 2U | 3U}; }
  std::uint32_t wanted() const { return bits & 1U; }
  std::uint32_t waking() const { return bits >> 1U & 1U; }
  Offset wait() const { return bits >> 2U; }
};

struct [[gnu::packed, gnu::aligned(4)]] Receive {
  WorkerId to = 0;
  std::uint32_t ch = 0;
  std::uint64_t seq = 0;
  Offset offset = 0;
  std::uint32_t stretch = 0;  // of the receiver's timeline
  Note note;

  SendId id() const { return {to, ch, seq}; }
  MessageId message(WorkerId from) const { return {from, to, seq, ch}; }
};

// What a survey gathers about each worker from the events of all.
class Traffic {
 public:
  explicit Traffic(std::size_t workers) : addressed_(workers), senders_(workers), chunks_(workers) {}

  std::size_t workers() const { return senders_.size(); }
  void count_sends(std::span<const WorkerId> to);
  // One worker's, in time order, with their notes in place of their gaps. Counts them, keeps those that are to be
  // matched, and returns how many came from the job's workers.
  std::int64_t add_receives(WorkerId to, const segment::Fields& fields, std::span<const Ticket> tickets,
                            const Offset* offsets, const std::uint32_t* stretches);

  // How many messages were sent to the worker, and how many of its own were received.
  std::int64_t addressed(WorkerId worker) const { return addressed_[worker]; }
  std::int64_t heard(WorkerId worker) const { return senders_[worker].heard; }
  // In the order of their adding, in a few pieces.
  std::vector<std::span<const Receive>> receives(WorkerId from) const;

 private:
  struct Sender {
    Receive *next = nullptr, *end = nullptr;  // in the last chunk
    std::int64_t heard = 0;
  };

  void grow(WorkerId from);

  Arena arena_;
  std::vector<std::int64_t> addressed_;
  std::vector<Sender> senders_;
  std::vector<std::vector<std::span<const Receive>>> chunks_;
};

}  // namespace holdup::analysis
