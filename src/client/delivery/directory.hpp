#pragma once

#include <limits>
#include <map>
#include <set>

#include "wire/source_protocol.hpp"

namespace holdup::client {

// How one peer has been treating this source. Times are the loop's.
//
// An outage can swallow calls, which then time out seconds after the peer is back. So once an answer shows that it is
// back, the calls that were made before are written off: they take no room, and their fate says nothing of the peer.
class PeerHealth {
 public:
  bool slow(Nanos now, Nanos slow_after) const {
    return now < slow_until_ || (!puts_.empty() && now - puts_.begin()->first > slow_after);
  }
  // About how long it would take over another Put.
  Nanos delay(Nanos now) const {
    return std::max(now < slow_until_ ? last_put_ : 0, puts_.empty() ? 0 : now - puts_.begin()->first);
  }
  Nanos returned_at() const { return returned_at_; }  // of the last Put that it took
  // Whether another Put may be sent now.
  bool has_room(Nanos now) const;
  // Of any call, before what follows.
  void call_returned(Nanos sent, bool answered);
  // A peer stores in order, so the Puts that this one has overtaken by much were lost.
  void put_stored(Nanos sent);
  void put_sent(Nanos now, std::size_t bytes);
  // `busy` if the peer asked for a retry, or failed.
  void put_returned(Nanos sent, Nanos now, std::size_t bytes, bool busy, Nanos slow_after);
  // Its last Put was turned away, so the next is only an offer until it says that it has room.
  bool wants_offer() const { return wants_offer_; }
  void offer_accepted(Nanos sent);
  // Lately; 0 if none has returned.
  Nanos longest_put() const { return longest_put_; }
  bool idle() const { return puts_.empty(); }

  bool down = false;      // its last call failed; only probes go to it
  Nanos asked_at = 0;     // for the time and the spans
  Nanos stale_until = 0;  // it lacked the spans that were asked for, so others are asked until then
  bool met = false;       // it has told the time

 private:
  void write_off_before(Nanos sent);
  // False if it has been written off.
  bool take_put(Nanos sent, std::size_t bytes);

  std::multiset<std::pair<Nanos, std::size_t>> puts_;  // when those in flight were sent, and their bytes
  Nanos written_off_before_ = std::numeric_limits<Nanos>::min();
  std::size_t bytes_in_flight_ = 0, puts_withheld_ = 0;
  Nanos slow_until_ = 0, resting_until_ = 0, rest_ = 0, longest_put_ = 0, last_put_ = 0, returned_at_ = 0;
  bool wants_offer_ = false;
};

// What a source knows of the cluster: the spans that it may still need, and the peers that they and its seeds name.
class Directory {
 public:
  static constexpr Nanos kSoonestSlow = 200 * kMillisecond, kLatestSlow = kSecond;

  explicit Directory(std::vector<wire::Address> seeds);

  // Those peers are of the job's cell, and are asked in place of the seeds from now on.
  void redirect(const std::vector<wire::Address>& cell);
  // How often that has been another cell than before.
  std::uint64_t moves() const { return moves_; }
  const std::vector<wire::Address>& seeds() const { return seeds_; }

  void learn(const std::vector<wire::Span>& spans);
  // Keeps the latest span in any case, for the peers that it names.
  void forget_before(WindowId window);
  const wire::Span* span_of(WindowId window) const;
  // The peers that its spans name.
  std::set<wire::Address> seated() const;
  wire::Shed shed_of(StreamId stream) const {
    return spans_.empty() ? wire::Shed{} : spans_.rbegin()->second.shed_of(stream);
  }
  WindowId last_window() const { return spans_.empty() ? 0 : spans_.rbegin()->second.last; }

  PeerHealth& peer(const wire::Address& address) { return peers_[address]; }
  std::map<wire::Address, PeerHealth>& peers() { return peers_; }
  const std::map<wire::Address, PeerHealth>& peers() const { return peers_; }
  bool all_down() const;
  void put_returned(const wire::Address& address, Nanos sent, Nanos now, std::size_t bytes, bool busy);
  // A Put that is unanswered for this long is sent to the third holder too. It follows what most peers need, since
  // each takes a whole job's slice in one burst, and a third copy of every slice would only slow them further.
  Nanos slow_after() const { return slow_after_; }

 private:
  std::vector<wire::Address> seeds_, contacts_;  // the second are the seeds, until the source is redirected
  std::uint64_t moves_ = 0;
  std::map<WindowId, wire::Span> spans_;  // by their first windows
  std::map<wire::Address, PeerHealth> peers_;
  Nanos slow_after_ = kSoonestSlow;
};

}  // namespace holdup::client
