#pragma once

#include <optional>
#include <unordered_map>

#include "base/share.hpp"
#include "store/retired.hpp"
#include "store/segment_index.hpp"

namespace holdup::store {

// Which segments the reports to come need, and how much more each stream may add to those. Not thread-safe.
class Shares {
 public:
  explicit Shares(std::uint64_t log_bytes) : log_bytes_(log_bytes) {}

  // Returns whether that is a change. Everything is needed before the first call.
  bool protect(const std::map<StreamId, SliceId>& keep_from);
  bool is_needed(StreamId stream, SliceId slice) const;
  bool needless(const Held& held) const;
  // Whether what is needed keeps the whole log. Up to half of a log can be moved to another instead, or a tiny job that
  // is late would keep every log that it shares.
  bool pins(const Held& held) const;

  // The calls below go by the last `count`.
  void count(const Logs& logs, const Retired& retired);
  std::uint64_t needed_bytes() const { return needed_bytes_; }
  // Copies are made whatever their stream's share, so they could take the room that shares leave for a modest stream.
  // For such a one they do not count.
  std::uint64_t discount_for(StreamId stream, std::uint64_t usable_bytes) const;
  // A distant claim leaves up to half of the store to the other streams' history, unless its stream is tiny.
  std::uint64_t room_for(StreamId stream, std::uint64_t usable_bytes, Claim claim) const;

 private:
  // A count looks up every stream of every log, which in a fleet makes hundreds of thousands.
  template <class Value>
  using ByStream = std::unordered_map<StreamId, Value>;

  struct Share {
    std::uint64_t kept_bytes = 0;  // of the logs that it keeps from being retired
    std::uint64_t own_bytes = 0;   // of those, without what other streams no longer need
  };

  std::uint64_t needed_cost(const Held& held) const;
  Share share_of(StreamId stream) const;

  const std::uint64_t log_bytes_;
  std::optional<ByStream<SliceId>> keep_from_;
  SliceId oldest_needed_ = 0;
  ByStream<Share> needed_by_;
  ByStream<std::uint64_t> history_of_;  // the bytes that are not needed
  std::uint64_t history_bytes_ = 0, needed_bytes_ = 0, needed_copied_bytes_ = 0;
};

}  // namespace holdup::store
