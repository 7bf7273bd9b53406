#include "cluster/roll.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/median.hpp"
#include "cluster/redundancy.hpp"

namespace holdup::cluster {
namespace {

constexpr Nanos kPingTimeout = 2 * kSecond;
constexpr Nanos kOverdueAfter = 250 * kMillisecond;
constexpr int kOverdueFactor = 4;
constexpr Nanos kLongestOverdue = 10 * kSecond;
// A link works one way only if a peer goes on pinging for this long, beyond the time between pings, and answers none.
constexpr Nanos kOneWayAfter = 500 * kMillisecond;

// A peer is slow if a measure of it is past its bound here, and this many times that of most others.
constexpr double kSlowFactor = 3;
constexpr Nanos kNearFlight = 40 * kMillisecond;
// Most pings over a lossy link are quick, but a piece of work takes dozens of calls.
constexpr Nanos kHeldUpFlight = 100 * kMillisecond;
constexpr std::size_t kMostHeldUp = 1;
constexpr double kMostStalled = 0.5;
constexpr double kStarvedFactor = 4;  // times less of the time to run in
constexpr Nanos kLongestDecodingWait = 700 * kMillisecond;

// A report takes dozens of steps in a row, so a peer that loses this much of its time already holds each one up.
constexpr double kMostTimeLost = 0.15;
constexpr double kTimeLostFactor = 2;  // times that of the peers that take its work
constexpr double kMovablePart = 0.5;   // of what it does now

// A CPU quota stops a process for most of every 100 ms. Pings can fall into step with that and miss it; a timer cannot.
constexpr Nanos kStallProbe = wire::kTickLength;
constexpr Nanos kStallMemory = 400 * kMillisecond;
// A peer sends at most 50 pings a second, whatever the cluster's size.
constexpr Nanos kLeastInterval = 200 * kMillisecond;
constexpr Nanos kIntervalPerPeer = 20 * kMillisecond;
// A peer that has not answered by then may have been dead for long, and the time is found without its clock.
constexpr Nanos kClocksAwaitedFor = 10 * kSecond;
constexpr Nanos kAwaitHearingEvery = 20 * kMillisecond;

// Clocks that may well agree, such as those of one machine, are taken to.
Nanos likeliest(const wire::OffsetEstimator::Estimate& estimate) {
  return std::abs(estimate.offset) <= estimate.uncertainty ? 0 : estimate.offset;
}

template <class T>
bool stands_out(T measure, std::optional<double> usual) {
  return usual && static_cast<double>(measure) > kSlowFactor * *usual;
}

}  // namespace

Roll::Roll(wire::Seat self, wire::Loop& loop, wire::Network& network, wire::Router& router, Mirror& mirror)
    : self_(std::move(self.peer)),
      loop_(loop),
      network_(network),
      mirror_(mirror),
      always_own_(Health{.boot = self.boot}) {
  router.on<Ping>([this](Ping request) { return answer(request); });
  mirror.on_change([this] { watch_new_peers(); });
  scope_.spawn(measure_stalls());
}

Health& Roll::own_health() {
  own_.following = mirror_.fresh();
  return own_;
}

wire::Task<Ping::Reply> Roll::answer(Ping request) {
  mirror_.hear(request.mark);
  if (!responsive(request.from.peer)) own_.cut_off = is_cut_off();
  Ping::Reply reply{loop_.wall(), own_health(), stalled_for(), {claims_.begin(), claims_.end()}, mirror_.home()};
  const auto is_read = [](const auto& each) { return each.second.clock.best().has_value(); };
  if (const auto known = time(); known && std::ranges::count_if(neighbours_, is_read) >= 2)
    reply.correction = {known->now - reply.wall, known->uncertainty};
  pinged_at_ = loop_.now();
  Caller& caller = callers_[request.from.peer];
  if (std::exchange(caller.boot, request.from.boot) != request.from.boot) caller.since = loop_.now();
  if (loop_.now() - std::exchange(caller.pinged_at, loop_.now()) > ping_interval() + kOneWayAfter)
    caller.steady_since = loop_.now();
  caller.lease_until = loop_.now() + lease_length();
  caller.heard_spares = request.heard_boot == own_.boot ? request.heard_spares : 0;
  reply.sole_for = loop_.now() - caller.since;
  co_return reply;
}

Nanos Roll::ping_interval() const { return std::max(kLeastInterval, kIntervalPerPeer * std::ssize(neighbours_)); }

// About as long as a peer that has gone silent is still taken to be live.
Nanos Roll::lease_length() const { return ping_interval() + kPingTimeout; }

bool Roll::up_to_date() const {
  return std::ranges::all_of(
      neighbours_, [&](const auto& each) { return !each.second.health || loop_.now() < each.second.lease_until; });
}

wire::Task<> Roll::announce_shed_spares() {
  const std::uint64_t count = ++own_.shed_spares;
  const std::map<wire::Address, Caller> before = callers_;  // later leases come with the news
  const auto may_have_missed_it = [&](const auto& each) {
    return loop_.now() < each.second.lease_until && callers_.at(each.first).heard_spares < count;
  };
  while (std::ranges::any_of(before, may_have_missed_it)) co_await wire::sleep(loop_, kAwaitHearingEvery);
}

Nanos Roll::stalled_for() const { return stalled_for_ + std::max<Nanos>(loop_.now() - probe_due_at_, 0); }

wire::Task<> Roll::measure_stalls() {
  for (;;) {
    const Nanos slept_at = loop_.now(), worked_before = worked_for_();
    const Nanos planned = kStallProbe - slept_at % kStallProbe;
    probe_due_at_ = slept_at + planned;
    co_await wire::sleep(loop_, planned);
    stalled_for_ = stalled_for();
    if (!mirror_.fresh()) out_of_touch_at_ = loop_.now();
    // One pause, however long, is not starvation.
    const auto slept = static_cast<double>(std::clamp(loop_.now() - slept_at, planned, kStallMemory / 3));
    own_.stalled += (slept - static_cast<double>(planned) - own_.stalled * slept) / kStallMemory;
    own_.most_stalled = std::max(own_.stalled, own_.most_stalled * (1 - slept / kSymptomMemory));
    const Nanos kept_from_running = loop_.now() - probe_due_at_ - (worked_for_() - worked_before);
    time_lost_.add(static_cast<Nanos>(slept), kept_from_running, own_.cpu);
    review_giving_way();
  }
}

// Only a present loss begins it, or all would give way to a peer that has started since they were starved.
void Roll::review_giving_way() {
  own_.time_lost = time_lost_.most();
  const auto is_too_much = [this](double lost) { return lost > kMostTimeLost && have_room_for(lost); };
  const bool is_behind = own_.time_lost > kMostTimeLost && (fell_behind_ || is_too_much(time_lost_.present()));
  if (std::exchange(fell_behind_, is_behind) != is_behind) {
    is_behind ? spdlog::info("this peer loses much of its CPU time, and leaves its work to peers that have room")
              : spdlog::info("this peer has its CPU time again");
  }
  own_.gives_way = fell_behind_ && is_too_much(*own_.time_lost);
}

void Roll::watch_new_peers() {
  for (const auto& [peer, record] : mirror_.state().peers) {
    if (peer != self_ && record->duty != Duty::removed && neighbours_.try_emplace(peer).second) {
      scope_.spawn(watch(peer));
    }
  }
}

// A peer that is short of CPU is also slow to ping and to answer, which would make the links to it seem slow at random.
void Roll::Neighbour::note_trip(Nanos trip, Nanos stalls) {
  const auto lately = [](Nanos longest, Nanos latest) {
    return std::max(std::min(latest, kPingTimeout / kOverdueFactor), longest * 7 / 8);
  };
  // One pause makes one long trip, so only several in a row count for more than that.
  const Nanos sustained = std::min({trip, 2 * longest_trip, kLongestOverdue / kOverdueFactor});
  longest_trip = std::max(lately(longest_trip, trip), sustained);
  const Nanos latest = std::max<Nanos>(trip - stalls, 0);
  flight = std::min(latest, std::exchange(last_flight, latest));
  longest_flight = lately(longest_flight, latest);
  held_up <<= 1;
  held_up[0] = latest > kHeldUpFlight;
}

wire::Task<> Roll::watch(wire::Address peer) {
  Neighbour& neighbour = neighbours_[peer];
  const auto& peers = mirror_.state().peers;
  bool excused = false;
  neighbour.heard_at = awake_for();
  while (peers.contains(peer) && peers.at(peer)->duty != Duty::removed) {
    const Nanos sent = loop_.now();
    neighbour.stalled_at_ping = stalled_for();
    neighbour.ping_sent = sent;
    const Health heard = neighbour.health.value_or(Health{});
    const Ping ping{{}, {self_, own_.boot}, heard.boot, heard.shed_spares, mirror_.mark()};
    const auto reply = co_await wire::call(network_, peer, ping, stretch(kPingTimeout));
    neighbour.ping_sent.reset();
    const Nanos own_stall = stalled_for() - neighbour.stalled_at_ping;
    // The reply may be waiting to be read. A starved peer stalls in every ping, so that excuses only one in a row.
    excused = !excused && !reply && own_stall > kPingTimeout / 2;
    if (excused) continue;
    neighbour.health.reset();
    neighbour.foreign = reply && mirror_.is_foreign(reply->home);
    if (reply && !neighbour.foreign) {
      neighbour.health = reply->health;
      neighbour.lease_until = sent + lease_length();
      neighbour.heard_at = awake_for();
      neighbour.answered_at = loop_.now();
      neighbour.claimed = reply->claimed;
      neighbour.sole_for = reply->sole_for;
      neighbour.correction = reply->correction;
      const Nanos theirs = reply->stalled_for - std::exchange(neighbour.stalled_for, reply->stalled_for);
      neighbour.note_trip(loop_.now() - sent, own_stall + std::max<Nanos>(theirs, 0));
      neighbour.clock.add(sent, loop_.now(), reply->wall);
    }
    own_.cut_off = is_cut_off();
    co_await wire::sleep(loop_, ping_interval());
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
  // A silent peer's last reading votes only where the live clocks are too few, or it would back a wrong replacement.
  const auto live =
      1 + std::ranges::count_if(neighbours_, [](const auto& each) { return each.second.health.has_value(); });
  const bool live_suffice = live >= 3 && 2 * live > std::ssize(neighbours_) + 1;
  std::size_t awaited = 0;
  for (const auto& [peer, neighbour] : neighbours_) {
    const auto estimate = offset_from_own_clock(peer);
    awaited += estimate || silent_for(peer) < kClocksAwaitedFor ? 1 : 0;
    if (estimate && (neighbour.health || !live_suffice)) {
      offsets.push_back(likeliest(*estimate));
      least.push_back(estimate->offset - estimate->uncertainty);
      most.push_back(estimate->offset + estimate->uncertainty);
    }
  }
  if (offsets.size() < 2 || 2 * offsets.size() <= awaited) return std::nullopt;
  // Of two clocks that disagree, either may be the wrong one, and a source would believe it.
  if (offsets.size() == 2 && std::abs(offsets.back()) > kSecond) return time_by_hearsay();
  // One badly measured clock can decide which is the median, so the uncertainty is that of the median itself.
  const Nanos offset = lower_median(offsets);
  return Time{loop_.wall() + offset, std::max(offset - lower_median(least), lower_median(most) - offset)};
}

std::optional<Roll::Time> Roll::time_by_hearsay() const {
  for (const auto& [peer, neighbour] : neighbours_) {
    const auto estimate = offset_from_own_clock(peer);
    if (!estimate || !neighbour.correction) continue;
    const auto [offset, uncertainty] = *neighbour.correction;
    return Time{loop_.wall() + estimate->offset + offset, estimate->uncertainty + uncertainty};
  }
  return std::nullopt;
}

Nanos Roll::clock_offset(const wire::Address& peer) const {
  const auto cluster = time();
  const auto estimate = offset_from_own_clock(peer);
  if (!cluster || (!estimate && peer != self_)) return 0;
  return loop_.wall() + (estimate ? likeliest(*estimate) : 0) - cluster->now;
}

const std::optional<Health>& Roll::health(const wire::Address& peer) const {
  static const std::optional<Health> kUnknown;
  if (peer == self_) {
    own_.following = mirror_.fresh();
    return always_own_;
  }
  const auto found = neighbours_.find(peer);
  return found == neighbours_.end() ? kUnknown : found->second.health;
}

bool Roll::foreign(const wire::Address& peer) const {
  const auto found = neighbours_.find(peer);
  return found != neighbours_.end() && found->second.foreign;
}

bool Roll::sole_at_address(Nanos time) const {
  const auto live = [](const auto& each) { return each.second.health.has_value(); };
  const auto doubts = [&](const auto& each) { return live(each) && each.second.sole_for < time; };
  return loop_.now() < pinged_at_ + kPingTimeout && std::ranges::any_of(neighbours_, live) &&
         std::ranges::none_of(neighbours_, doubts);
}

Nanos Roll::silent_for(const wire::Address& peer) const {
  const auto found = neighbours_.find(peer);
  return found == neighbours_.end() || found->second.health ? 0 : awake_for() - found->second.heard_at;
}

template <class Measure>
std::optional<double> Roll::usual(const wire::Address& except, Measure measure) const {
  std::vector<double> values;
  for (const auto& [peer, record] : mirror_.state().peers) {
    if (peer == except || !health(peer)) continue;
    if (const auto value = measure(peer)) values.push_back(-static_cast<double>(*value));
  }
  return values.empty() ? std::nullopt : std::optional(-lower_median(values));
}

Nanos Roll::usual_trip() const {
  std::vector<Nanos> trips;
  trips.reserve(neighbours_.size());
  for (const auto& [peer, neighbour] : neighbours_) trips.push_back(neighbour.longest_trip);
  return trips.empty() ? 0 : lower_median(trips);
}

Nanos Roll::stretch(Nanos timeout) const { return std::max(timeout, kOverdueFactor * usual_trip()); }

Nanos Roll::overdue_after() const {
  if (neighbours_.empty()) return kOverdueAfter;
  const auto wait = usual({}, [&](const wire::Address& peer) { return std::optional(health(peer)->decoding_wait); });
  return stretch(std::clamp(static_cast<Nanos>(wait.value_or(0)), kOverdueAfter, kPingTimeout));
}

Nanos Roll::usual_turn() const {
  std::vector<Nanos> lengths;
  for (const auto& [peer, record] : mirror_.state().peers) {
    if (const auto& its = health(peer); its && its->turn_length != 0) lengths.push_back(its->turn_length);
  }
  return lengths.size() < 2 ? 0 : lower_median(lengths);
}

bool Roll::responsive(const wire::Address& peer) const {
  const auto found = neighbours_.find(peer);
  if (found == neighbours_.end()) return peer == self_;
  const Neighbour& neighbour = found->second;
  if (!neighbour.ping_sent) return neighbour.health.has_value();
  const Nanos waited = loop_.now() - *neighbour.ping_sent - (stalled_for() - neighbour.stalled_at_ping);
  return neighbour.health && (waited < kOverdueAfter || waited < overdue_after());
}

bool Roll::slow_link(const wire::Address& peer) const {
  if (peer == self_) return false;
  const auto of_others = [&](auto measure) {
    return usual(peer, [&](const wire::Address& other) {
      return other == self_ ? std::nullopt : std::optional(measure(neighbours_.at(other)));
    });
  };
  const auto longest_flight = [](const Neighbour& other) { return other.longest_flight; };
  const auto held_up = [](const Neighbour& other) { return other.held_up.count(); };
  const Neighbour& link = neighbours_.at(peer);
  return (link.flight > kNearFlight && stands_out(link.flight, of_others(longest_flight))) ||
         (held_up(link) > kMostHeldUp && stands_out(held_up(link), of_others(held_up)));
}

template <class Measure>
std::optional<double> Roll::usual_beside(const wire::Address& peer, Measure Health::*measure) const {
  return usual(peer, [&](const wire::Address& other) {
    const Health& theirs = *health(other);
    const bool could_take_work = responsive(other) && theirs.following && !theirs.gives_way && !slow_link(other);
    return could_take_work ? std::optional(theirs.*measure) : std::nullopt;
  });
}

// Whether the peers that lose far less time have the CPU for the work of all that lose too much. It goes by their own
// word, as to a starved peer every other seems slow at times.
bool Roll::have_room_for(double time_lost) const {
  double spare_cores = 0, spare_loops = 0;
  for (const auto& [peer, record] : mirror_.state().peers) {
    if (record->duty == Duty::removed || !health(peer) || !health(peer)->time_lost) continue;
    const Health& its = *health(peer);
    const bool copes = its.following && !its.cut_off && !its.slow_disk && its.disk_works();
    if (copes && time_lost > kTimeLostFactor * *its.time_lost) {
      spare_cores += its.cpu.cores - its.cpu.busy;
      spare_loops += 1 - its.cpu.loop;
    } else if (its.time_lost > kMostTimeLost) {
      spare_cores -= kMovablePart * its.cpu.own;
      spare_loops -= kMovablePart * its.cpu.loop;
    }
  }
  return spare_cores > 0 && spare_loops > 0;
}

bool Roll::starved(const wire::Address& peer) const {
  const std::optional<Health>& its = health(peer);
  if (!its) return false;
  if (its->gives_way) return true;
  if (its->stalled <= kMostStalled) return false;
  // Under a quota all are stalled for much of the time, and then only what is left of it tells them apart.
  const std::optional<double> stalled = usual_beside(peer, &Health::most_stalled);
  return stands_out(its->stalled, stalled) || (stalled && 1 - *stalled > kStarvedFactor * (1 - its->stalled));
}

std::set<wire::Address> Roll::starved_peers() const {
  std::set<wire::Address> result;
  for (const auto& [peer, record] : mirror_.state().peers) {
    if (starved(peer)) result.insert(peer);
  }
  return result;
}

std::vector<std::set<wire::Address>> Roll::starved_tiers() const {
  const auto lost = [this](const wire::Address& peer) { return health(peer)->time_lost.value_or(1); };
  std::vector<std::set<wire::Address>> tiers;
  for (std::set<wire::Address> rest = starved_peers(); !rest.empty();) {
    const double most = kTimeLostFactor * lost(std::ranges::min(rest, {}, lost));
    std::set<wire::Address>& tier = tiers.emplace_back();
    std::erase_if(rest, [&](const wire::Address& peer) { return lost(peer) <= most && tier.insert(peer).second; });
  }
  return tiers;
}

bool Roll::slow_to_decode(const wire::Address& peer) const {
  const Nanos wait = health(peer)->decoding_wait;
  return wait > kLongestDecodingWait && stands_out(wait, usual_beside(peer, &Health::decoding_wait));
}

// The others cannot see this for themselves, as their own calls to this peer are answered.
bool Roll::is_cut_off() const {
  std::vector<wire::Address> unreached;
  for (const auto& [peer, caller] : callers_) {
    const auto neighbour = neighbours_.find(peer);
    if (neighbour == neighbours_.end() || loop_.now() >= caller.lease_until) continue;
    const Nanos unanswered_since = std::max({caller.since, caller.steady_since, neighbour->second.answered_at});
    if (caller.pinged_at - unanswered_since > ping_interval() + kOneWayAfter && !responsive(peer))
      unreached.push_back(peer);
  }
  return !unreached.empty() && Redundancy(mirror_.state()).enough(unreached);
}

bool Roll::near(const wire::Address& peer) const {
  return responsive(peer) && !health(peer)->cut_off && !slow_link(peer) && !starved(peer) && !slow_to_decode(peer);
}

std::vector<wire::Address> Roll::responsive_peers() const {
  std::vector<wire::Address> result;
  for (const auto& [peer, record] : mirror_.state().peers) {
    if (record->duty != Duty::removed && responsive(peer)) result.push_back(peer);
  }
  return result;
}

bool Roll::able(const wire::Address& peer) const {
  // When the ledger comes back to all at once, what the others last said is out of date, and each would take every
  // turn.
  const bool just_back = mirror_.fresh() && loop_.now() - out_of_touch_at_ < 2 * kLeastInterval;
  return near(peer) && (health(peer)->following || just_back);
}

// The line is of all peers, so that those who disagree about one of them still agree about whose turn it is.
std::size_t Roll::rank(std::uint64_t turn) const {
  std::vector<wire::Address> line;
  for (const auto& [peer, record] : mirror_.state().peers) {
    if (record->duty != Duty::removed) line.push_back(peer);
  }
  const auto able = [this](const wire::Address& peer) { return this->able(peer); };
  if (std::ranges::count(line, self_) == 0 || !able(self_)) {
    const std::size_t others = std::ranges::count_if(line, able);
    // One that stood in for the only peer that has time would take that from the segments, which only it can store.
    return others + (others == 1 && own_.gives_way ? 2 : 1);
  }
  std::ranges::rotate(line, line.begin() + static_cast<std::ptrdiff_t>(turn % line.size()));
  return std::count_if(line.begin(), std::ranges::find(line, self_), able);
}

std::shared_ptr<void> Roll::claim(Turn turn) {
  return {nullptr, [this, entry = claims_.insert(turn)](void* /*nothing*/) { claims_.erase(entry); }};
}

bool Roll::claimed(Turn turn) const {
  return std::ranges::any_of(neighbours_,
                             [&](const auto& each) { return each.second.claimed.contains(turn) && near(each.first); });
}

}  // namespace holdup::cluster
