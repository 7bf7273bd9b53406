#include "cluster/roll.hpp"

#include <algorithm>

#include "base/median.hpp"

namespace holdup::cluster {
namespace {

constexpr Nanos kPingTimeout = 2 * kSecond;
constexpr Nanos kOverdueAfter = 250 * kMillisecond;
constexpr Nanos kNearTrip = 40 * kMillisecond;
constexpr int kFarFactor = 4;
constexpr Nanos kHeldUpTrip = 100 * kMillisecond;
// A CPU quota stops a process for most of every 100 ms. Pings can fall into step with that and miss it; a timer cannot.
constexpr Nanos kStallProbe = 20 * kMillisecond;
constexpr Nanos kStallMemory = 400 * kMillisecond;
constexpr double kStarvedAbove = 0.5, kStarvedFactor = 3;
// A peer sends at most 50 pings a second, whatever the cluster's size.
constexpr Nanos kLeastInterval = 200 * kMillisecond;
constexpr Nanos kIntervalPerPeer = 20 * kMillisecond;

// Clocks that may well agree, such as those of one machine, are taken to.
Nanos likeliest(const wire::OffsetEstimator::Estimate& estimate) {
  return std::abs(estimate.offset) <= estimate.uncertainty ? 0 : estimate.offset;
}

}  // namespace

Roll::Roll(wire::Seat self, wire::Loop& loop, wire::Network& network, wire::Router& router, Mirror& mirror)
    : self_(std::move(self.peer)), loop_(loop), network_(network), mirror_(mirror), own_{.boot = self.boot} {
  router.on<Ping>([this](Ping) { return answer(); });
  mirror.on_change([this] { watch_new_peers(); });
  scope_.spawn(measure_stalls());
}

Health& Roll::own_health() {
  own_.following = mirror_.fresh();
  return own_;
}

wire::Task<Ping::Reply> Roll::answer() { co_return Ping::Reply{loop_.wall(), own_health()}; }

wire::Task<> Roll::measure_stalls() {
  for (;;) {
    const Nanos slept_at = loop_.now();
    co_await wire::sleep(loop_, kStallProbe);
    // One pause, however long, is not starvation.
    const auto slept = static_cast<double>(std::clamp(loop_.now() - slept_at, kStallProbe, kStallMemory / 3));
    own_.stalled += (slept - kStallProbe - own_.stalled * slept) / kStallMemory;
  }
}

void Roll::watch_new_peers() {
  for (const auto& [peer, record] : mirror_.state().peers) {
    if (peer != self_ && record->duty != Duty::removed && neighbours_.try_emplace(peer).second) {
      scope_.spawn(watch(peer));
    }
  }
}

wire::Task<> Roll::watch(wire::Address peer) {
  Neighbour& neighbour = neighbours_[peer];
  const auto& peers = mirror_.state().peers;
  while (peers.contains(peer) && peers.at(peer)->duty != Duty::removed) {
    const Nanos sent = loop_.now();
    neighbour.ping_sent = sent;
    const auto reply = co_await wire::call(network_, peer, Ping{}, kPingTimeout);
    neighbour.ping_sent.reset();
    neighbour.health.reset();
    if (reply) {
      neighbour.health = reply->health;
      const Nanos trip = loop_.now() - sent;
      neighbour.trip = std::min(trip, std::exchange(neighbour.last_trip, trip));
      neighbour.longest_trip = std::max(std::min(trip, kPingTimeout / kFarFactor), neighbour.longest_trip * 7 / 8);
      neighbour.held_up <<= 1;
      neighbour.held_up[0] = trip > kHeldUpTrip;
      neighbour.clock.add(sent, loop_.now(), reply->wall);
    }
    co_await wire::sleep(loop_, std::max(kLeastInterval, kIntervalPerPeer * std::ssize(neighbours_)));
  }
  neighbours_.erase(peer);
}

std::optional<wire::OffsetEstimator::Estimate> Roll::offset_from_own_clock(const wire::Address& peer) const {
  const auto found = neighbours_.find(peer);
  auto estimate = found == neighbours_.end() ? std::nullopt : found->second.clock.best();
  if (!estimate) return std::nullopt;
  estimate->offset -= loop_.wall() - loop_.now();
  return estimate;
}

std::optional<Roll::Time> Roll::time() const {
  std::vector<Nanos> offsets{0}, least{0}, most{0};
  for (const auto& [peer, neighbour] : neighbours_) {
    if (const auto estimate = offset_from_own_clock(peer)) {
      offsets.push_back(likeliest(*estimate));
      least.push_back(estimate->offset - estimate->uncertainty);
      most.push_back(estimate->offset + estimate->uncertainty);
    }
  }
  if (offsets.size() < 2 || 2 * offsets.size() <= neighbours_.size()) return std::nullopt;
  // Of two clocks that disagree, either may be the wrong one, and a source would believe it.
  if (offsets.size() == 2 && std::abs(offsets.back()) > kSecond) return std::nullopt;
  // One badly measured clock can decide which is the median, so the uncertainty is that of the median itself.
  const Nanos offset = lower_median(offsets);
  return Time{loop_.wall() + offset, std::max(offset - lower_median(least), lower_median(most) - offset)};
}

Nanos Roll::clock_offset(const wire::Address& peer) const {
  const auto cluster = time();
  const auto estimate = offset_from_own_clock(peer);
  if (!cluster || (!estimate && peer != self_)) return 0;
  return loop_.wall() + (estimate ? likeliest(*estimate) : 0) - cluster->now;
}

std::optional<Health> Roll::health(const wire::Address& peer) const {
  if (peer == self_) {
    Health own = own_;
    own.following = mirror_.fresh();
    return own;
  }
  const auto found = neighbours_.find(peer);
  return found == neighbours_.end() ? std::nullopt : found->second.health;
}

Nanos Roll::overdue_after() const {
  std::vector<Nanos> trips;
  trips.reserve(neighbours_.size());
  for (const auto& [peer, neighbour] : neighbours_) trips.push_back(neighbour.longest_trip);
  return trips.empty() ? kOverdueAfter : std::clamp(kFarFactor * lower_median(trips), kOverdueAfter, kPingTimeout);
}

bool Roll::responsive(const wire::Address& peer) const {
  const auto found = neighbours_.find(peer);
  if (found == neighbours_.end()) return peer == self_;
  const Neighbour& neighbour = found->second;
  const Nanos waited = loop_.now() - neighbour.ping_sent.value_or(loop_.now());
  return neighbour.health && (waited < kOverdueAfter || waited < overdue_after());
}

bool Roll::far(const wire::Address& peer) const {
  const Nanos trip = peer == self_ ? 0 : neighbours_.at(peer).trip;
  if (trip <= kNearTrip) return false;
  std::vector<Nanos> trips;
  for (const auto& [other, neighbour] : neighbours_) {
    if (neighbour.health) trips.push_back(neighbour.longest_trip);
  }
  return kFarFactor * lower_median(trips) < trip;
}

// Most pings over a lossy link are quick, but a piece of work takes dozens of calls.
bool Roll::lossy(const wire::Address& peer) const {
  if (peer == self_ || neighbours_.at(peer).held_up.count() < 2) return false;
  std::vector<std::size_t> counts;
  for (const auto& [other, neighbour] : neighbours_) {
    if (neighbour.health) counts.push_back(neighbour.held_up.count());
  }
  return lower_median(counts) == 0;
}

bool Roll::starved(const wire::Address& peer) const {
  const double stalled = health(peer)->stalled;
  if (stalled <= kStarvedAbove) return false;
  std::vector<double> others;
  for (const wire::Address& other : responsive_peers()) {
    if (other != peer && health(other)->following && !far(other)) others.push_back(health(other)->stalled);
  }
  return !others.empty() && kStarvedFactor * lower_median(others) < stalled;
}

bool Roll::near(const wire::Address& peer) const {
  return responsive(peer) && !far(peer) && !lossy(peer) && !starved(peer);
}

std::vector<wire::Address> Roll::responsive_peers() const {
  std::vector<wire::Address> result;
  for (const auto& [peer, record] : mirror_.state().peers) {
    if (record->duty != Duty::removed && responsive(peer)) result.push_back(peer);
  }
  return result;
}

// The line is of all peers, so that those who disagree about one of them still agree about whose turn it is.
std::size_t Roll::rank(std::uint64_t turn) const {
  std::vector<wire::Address> line;
  for (const auto& [peer, record] : mirror_.state().peers) {
    if (record->duty != Duty::removed) line.push_back(peer);
  }
  const auto able = [&](const wire::Address& peer) { return near(peer) && health(peer)->following; };
  if (std::ranges::count(line, self_) == 0 || !able(self_)) return std::ranges::count_if(line, able) + 1;
  std::ranges::rotate(line, line.begin() + static_cast<std::ptrdiff_t>(turn % line.size()));
  return std::count_if(line.begin(), std::ranges::find(line, self_), able);
}

}  // namespace holdup::cluster
