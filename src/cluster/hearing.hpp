// Which sources have lately asked this peer for the time, as each does twice a second for as long as it runs and can
// reach the cluster. It tells a source that is only late from one that may be frozen. No report depends on it.
#pragma once

#include <span>
#include <unordered_map>
#include <utility>

#include "wire/statement.hpp"

namespace holdup::cluster {

class Hearing {
 public:
  // A source asks three peers in turn, and one of them may be deaf.
  static constexpr Nanos kQuietAfter = 1500 * kMillisecond;
  // By then it has missed a request.
  static constexpr Nanos kOverdueAfter = 750 * kMillisecond;

  void note(std::span<const wire::SourceId> sources, Nanos now) {
    for (const wire::SourceId source : sources) {
      if (heard_at_.size() == kMostSources) forget_all(now);
      heard_at_[source] = now;
    }
  }
  // Call it several times a second. A longer gap is a pause of this peer, in which it heard nothing.
  void tick(Nanos now) {
    if (now - std::exchange(ticked_at_, now) > kPause) listening_since_ = now;
    if (now - swept_at_ < kQuietAfter) return;
    swept_at_ = now;
    std::erase_if(heard_at_, [now](const auto& entry) { return now - entry.second >= kQuietAfter; });
  }

  bool has_heard(wire::SourceId source, Nanos now, Nanos within = kQuietAfter) const {
    const auto found = heard_at_.find(source);
    return found != heard_at_.end() && now - found->second < within;
  }
  // Whether it would have heard any source that had asked.
  bool has_listened(Nanos now) const { return now - ticked_at_ <= kPause && now - listening_since_ >= kQuietAfter; }

 private:
  static constexpr Nanos kPause = 500 * kMillisecond;
  static constexpr std::size_t kMostSources = 1U << 17U;

  void forget_all(Nanos now) {
    heard_at_.clear();
    listening_since_ = now;
  }

  std::unordered_map<wire::SourceId, Nanos> heard_at_;
  Nanos ticked_at_ = 0, listening_since_ = 0, swept_at_ = 0;
};

}  // namespace holdup::cluster
