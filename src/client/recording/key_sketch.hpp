// Finds a worker's heaviest keys in fixed memory, by the Space-Saving algorithm: a key that has no counter takes over
// the smallest, whose count is then its margin of error. Any key with over 1/kCounters of the records has a counter.
//
// Hashes never leave this class, and a key's bytes are not even kept unless their text was asked for. Each period
// starts afresh, so nothing links a key to the same key in another period.
//
// The recording thread counts and the shipper takes. Neither waits: whoever finds the other at work does nothing.
#pragma once

#include <atomic>
#include <functional>

#include "segment/samples.hpp"

namespace holdup::client {

// Whether $HOLDUP_KEYS is "plain".
bool keys_are_plain();

class KeySketch {
 public:
  using OpNames = std::function<std::string_view(segment::OpId)>;

  explicit KeySketch(bool plain = keys_are_plain());

  // Operators beyond kMaxKeyedOps in a period are not counted.
  void count(segment::OpId op, std::string_view key, std::uint64_t records);
  // Whether anything has been counted, and this slice ends a period: half a window.
  bool is_due(SliceId open) const {
    return has_counts_.load(std::memory_order_relaxed) && period_after(open) != period_;
  }
  // What has been counted since the last call.
  std::vector<segment::KeyCounts> take(SliceId open, const OpNames& names);

 private:
  static constexpr std::size_t kCounters = 32, kTextBytes = 100;
  struct Text {
    std::size_t size = 0;  // of the whole key
    std::array<char, kTextBytes> start{};
  };
  struct Counters {
    segment::OpId op = 0;
    std::int64_t records = 0;  // 0 while it is free
    std::array<std::uint64_t, kCounters> hashes{};
    std::array<std::int64_t, kCounters> counts{}, errors{};
  };

  static SliceId period_after(SliceId slice) { return (slice + 1) / (kSlicesPerWindow / 2); }
  std::string text_of(std::size_t table, std::size_t counter) const;

  std::atomic<bool> in_use_{false}, has_counts_{false};
  std::array<Counters, segment::kMaxKeyedOps> tables_;
  std::vector<std::array<Text, kCounters>> texts_;  // for each table, or empty
  SliceId period_ = 0;                              // the shipper's
};

}  // namespace holdup::client
