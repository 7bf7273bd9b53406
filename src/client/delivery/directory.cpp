#include "client/delivery/directory.hpp"

#include <algorithm>

#include "base/median.hpp"

namespace holdup::client {
namespace {

constexpr std::size_t kMaxBytesInFlight = 6 * kMiB;
constexpr std::size_t kMaxPutsInFlight = 64;
// A peer that has turned a Put away at once may have room for few more. Each that it takes allows another.
constexpr std::size_t kPutsAfterRefusal = 4;
// A Put is a slice, unless that is very large. With more than a few seconds of them queued, a link that has little to
// spare would carry only Puts whose time is up.
constexpr std::size_t kMaxLargePutsInFlight = 16, kFewBytesInFlight = 256 * kKiB;
constexpr Nanos kRememberSlow = kSecond;
// A peer that has taken no Put for so long is no holder of the job's, and its times say nothing of the link.
constexpr Nanos kInUseFor = 10 * kSecond;
constexpr int kSlowFactor = 3;
constexpr Nanos kLeastRest = 20 * kMillisecond, kLongestRest = 250 * kMillisecond;

}  // namespace

bool PeerHealth::has_room(Nanos now) const {
  if (down || now < resting_until_) return false;
  if (rest_ > 0) return puts_.empty();  // a peer that turns Puts away is tried with one at a time
  return bytes_in_flight_ < kMaxBytesInFlight && puts_.size() + puts_withheld_ < kMaxPutsInFlight &&
         (bytes_in_flight_ < kFewBytesInFlight || puts_.size() < kMaxLargePutsInFlight);
}

void PeerHealth::call_returned(Nanos sent, bool answered) {
  if (answered && down) write_off_before(sent);
  if (answered || sent >= written_off_before_) down = !answered;
}

void PeerHealth::put_stored(Nanos sent) { write_off_before(sent - Directory::kSoonestSlow); }

void PeerHealth::write_off_before(Nanos sent) {
  written_off_before_ = std::max(written_off_before_, sent);
  while (!puts_.empty() && puts_.begin()->first < sent) take_put(puts_.begin()->first, puts_.begin()->second);
}

bool PeerHealth::take_put(Nanos sent, std::size_t bytes) {
  const auto put = puts_.find({sent, bytes});
  if (put == puts_.end()) return false;
  puts_.erase(put);
  bytes_in_flight_ -= bytes;
  return true;
}

void PeerHealth::put_sent(Nanos now, std::size_t bytes) {
  puts_.emplace(now, bytes);
  bytes_in_flight_ += bytes;
}

void PeerHealth::put_returned(Nanos sent, Nanos now, std::size_t bytes, bool busy, Nanos slow_after) {
  if (!take_put(sent, bytes)) return;
  wants_offer_ = busy;
  if (busy && now - sent <= slow_after) puts_withheld_ = kMaxPutsInFlight - kPutsAfterRefusal;
  if (!busy && puts_withheld_ > 0) --puts_withheld_;
  rest_ = busy ? std::clamp(rest_ * 2, kLeastRest, kLongestRest) : 0;
  resting_until_ = now + rest_;
  slow_until_ = std::max(slow_until_, now - sent > slow_after ? now + kRememberSlow : resting_until_);
  if (busy) return;
  longest_put_ = std::max(std::min(now - sent, Directory::kLatestSlow), longest_put_ * 7 / 8);
  last_put_ = now - sent;
  returned_at_ = now;
}

// The rest stays as long as it was, since only a real Put shows that the peer takes segments.
void PeerHealth::offer_accepted(Nanos sent) {
  if (take_put(sent, 0)) wants_offer_ = false;
}

Directory::Directory(std::vector<wire::Address> seeds) : seeds_(std::move(seeds)), contacts_(seeds_) {
  for (const wire::Address& seed : seeds_) peers_[seed];
}

void Directory::redirect(const std::vector<wire::Address>& cell) {
  const auto is_in_cell = [&](const wire::Address& peer) { return std::ranges::count(cell, peer) > 0; };
  const bool has_its_spans =
      !spans_.empty() && std::ranges::any_of(spans_.rbegin()->second.seats, is_in_cell, &wire::Seat::peer);
  if (!has_its_spans) spans_.clear();
  if (moves_ == 0 || (!has_its_spans && std::ranges::none_of(contacts_, is_in_cell))) {
    ++moves_;
    std::erase_if(peers_, [&](const auto& entry) { return !is_in_cell(entry.first) && entry.second.idle(); });
  }
  contacts_ = cell;
  for (const wire::Address& peer : cell) peers_[peer];
}

void Directory::learn(const std::vector<wire::Span>& spans) {
  for (const wire::Span& span : spans) {
    if (!span.is_valid()) continue;
    // A cluster that was restored from a backup has planned these windows afresh.
    spans_.erase(spans_.upper_bound(span.first), spans_.upper_bound(std::max(span.first, span.last)));
    spans_.insert_or_assign(span.first, span);
    for (const wire::Seat& seat : span.seats) peers_[seat.peer];
  }
}

std::set<wire::Address> Directory::seated() const {
  std::set<wire::Address> named;
  for (const auto& [first, span] : spans_) {
    for (const wire::Seat& seat : span.seats) named.insert(seat.peer);
  }
  return named;
}

void Directory::forget_before(WindowId window) {
  const std::size_t known = spans_.size();
  while (spans_.size() > 1 && spans_.begin()->second.last < window) spans_.erase(spans_.begin());
  if (spans_.size() == known) return;
  std::set<wire::Address> named = seated();
  named.insert(contacts_.begin(), contacts_.end());
  std::erase_if(peers_, [&](const auto& entry) { return !named.contains(entry.first) && entry.second.idle(); });
}

const wire::Span* Directory::span_of(WindowId window) const {
  const auto next = spans_.upper_bound(window);
  if (next == spans_.begin() || std::prev(next)->second.last < window) return nullptr;
  return &std::prev(next)->second;
}

void Directory::put_returned(const wire::Address& address, Nanos sent, Nanos now, std::size_t bytes, bool busy) {
  peers_[address].put_returned(sent, now, bytes, busy, slow_after_);
  std::vector<Nanos> times;
  for (const auto& [other, health] : peers_) {
    if (health.longest_put() > 0 && now - health.returned_at() <= kInUseFor) times.push_back(health.longest_put());
  }
  if (times.size() >= 2)
    slow_after_ = std::clamp(kSlowFactor * lower_median(std::move(times)), kSoonestSlow, kLatestSlow);
}

bool Directory::all_down() const {
  return std::ranges::all_of(peers_, [](const auto& entry) { return entry.second.down; });
}

}  // namespace holdup::client
