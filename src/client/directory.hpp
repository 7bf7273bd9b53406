#pragma once

#include <map>
#include <set>

#include "wire/source_protocol.hpp"

namespace holdup::client {

// How one peer has been treating this source. Times are the loop's.
class PeerHealth {
 public:
  // A Put that is unanswered for this long is sent to the third holder too.
  static constexpr Nanos kSlowAfter = 200 * kMillisecond;

  bool slow(Nanos now) const { return now < slow_until_ || (!puts_.empty() && now - *puts_.begin() > kSlowAfter); }
  // Whether another Put may be sent now.
  bool has_room(Nanos now) const;
  void put_sent(Nanos now, std::size_t bytes);
  // `busy` if the peer asked for a retry, or failed.
  void put_returned(Nanos sent, Nanos now, std::size_t bytes, bool busy);
  bool idle() const { return puts_.empty(); }

  bool down = false;   // its last call failed; only probes go to it
  Nanos asked_at = 0;  // for the time and the spans
  bool met = false;    // it has told the time

 private:
  std::multiset<Nanos> puts_;  // when those in flight were sent
  std::size_t bytes_in_flight_ = 0;
  Nanos slow_until_ = 0, resting_until_ = 0, rest_ = 0;
};

// What a source knows of the cluster: the spans that it may still need, and the peers that they and its seeds name.
class Directory {
 public:
  explicit Directory(std::vector<wire::Address> seeds);

  void learn(const std::vector<wire::Span>& spans);
  // Keeps the latest span in any case, for the peers that it names.
  void forget_before(WindowId window);
  const wire::Span* span_of(WindowId window) const;
  WindowId last_window() const { return spans_.empty() ? 0 : spans_.rbegin()->second.last; }

  PeerHealth& peer(const wire::Address& address) { return peers_[address]; }
  std::map<wire::Address, PeerHealth>& peers() { return peers_; }
  bool all_down() const;

 private:
  std::vector<wire::Address> seeds_;
  std::map<WindowId, wire::Span> spans_;  // by their first windows
  std::map<wire::Address, PeerHealth> peers_;
};

}  // namespace holdup::client
