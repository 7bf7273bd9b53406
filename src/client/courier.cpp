#include "client/courier.hpp"

#include <bit>

#include "base/limits.hpp"
#include "wire/rpc.hpp"

namespace holdup::client {
namespace {

using AttemptState = Lot::Attempt::State;
using wire::kCopies;
using wire::PutStatus;

// When no holder has had room for so many, the rest of the backlog is left for later.
constexpr int kMostWaitingLots = 64;
constexpr Nanos kAskTimeout = 2 * kSecond, kPutTimeout = 5 * kSecond;
constexpr Nanos kLocateEvery = 500 * kMillisecond, kUrgentLocateEvery = 100 * kMillisecond;
constexpr Nanos kProbeEvery = 250 * kMillisecond;
constexpr Nanos kJoinAgainAfter = 100 * kMillisecond, kJoinElsewhereAfter = 500 * kMillisecond;
// Peers back off, and lots do not, so that the oldest lot is the first to be offered when there is room again.
constexpr Nanos kRetryAfter = 50 * kMillisecond;
constexpr Nanos kHopelessAfter = 800 * kMillisecond;  // past slow; then even a slow third holder is worth trying
constexpr Nanos kAskAllAfter = 250 * kMillisecond, kSilentAfter = 750 * kMillisecond;
constexpr Nanos kStalledAfter = 2 * kSecond;
constexpr Nanos kStuckAfter = 3 * kSecond;  // longer than a cluster takes to start, or to close a generation
constexpr int kWorthACopy = 3;              // times as quick as a holder that is slow, but is answering
constexpr std::size_t kAdvisers = 3;
constexpr std::size_t kMostOfferedWorkers = 4096, kMostLate = 2048;  // so that holders take the request's head
constexpr SliceId kMaxUnbornSlices = 10 * kSlicesPerWindow;
constexpr Nanos kTellLateEvery = 100 * kMillisecond;
// A stream that has seemed closed for this many windows is told of ended workers only once in as many.
constexpr WindowId kShutWindows = 10;

// What a holder has done with the parcels that are not yet settled.
AttemptState standing(const Lot& lot, int holder) {
  AttemptState state = AttemptState::stored;
  for (const Parcel& parcel : lot.parcels) {
    if (parcel.owed_to(holder)) return AttemptState::unsent;
    if (!parcel.settled && (parcel.never >> holder & 1) != 0) state = AttemptState::never;
  }
  return state;
}

}  // namespace

// One Put.
struct Courier::Shipment {
  Backlog::LotId lot;
  StreamId stream = 0;
  int holder = 0;
  wire::Address peer;
  Nanos sent_at = 0;
  std::size_t bytes = 0;
  std::vector<std::size_t> parcels;  // none for an offer
};

Courier::Courier(wire::Loop& loop, wire::Network& network, Options options)
    : loop_(loop),
      network_(network),
      options_(std::move(options)),
      backlog_([this](const segment::Header& header, Fate fate) {
        if (fate == Fate::acknowledged) {
          problem_.clear();
          losses_.note_acknowledged(header);
          const auto shut_out = shut_out_since_.find(header.key.worker);
          if (shut_out != shut_out_since_.end() && shut_out->second < header.slice) shut_out_since_.erase(shut_out);
          endings_.accept(header);
        }
        if (fate != Fate::dropped) progress_at_ = loop_.now();
        if (options_.on_settled) options_.on_settled(header, fate);
      }),
      directory_(options_.seeds),
      first_adviser_(loop.random()) {
  if (!options_.own_clock) options_.own_clock = [&loop] { return loop.wall(); };
  loop_.post([self = std::weak_ptr(self_), this] {
    if (self.expired()) return;
    for (const wire::Address& seed : options_.seeds) locate(seed);
    tick();
  });
}

void Courier::submit(std::vector<Blob> segments) {
  take(std::move(segments));
  pump();
}

void Courier::take(std::vector<Blob> segments) {
  if (backlog_.empty()) progress_at_ = loop_.now();
  submitted_ |= !segments.empty();
  for (Blob& segment : segments) {
    const segment::Header header = segment::peek(segment.view());
    hosted_.insert(header.key.worker);
    if (header.events > 0) first_events_ = std::min(first_events_, header.slice);
    endings_.submitted(header);
    backlog_.add(std::move(segment));
  }
  for (const segment::Header& gone : backlog_.trim(options_.budget_bytes)) losses_.add_unsealed(gone);
}

void Courier::introduce(segment::Key key, segment::Names names, SliceId first, SliceId since) {
  endings_.begin(key, names);
  if (turned_away_ || since >= first) return;
  // A source that has yet to join may open a worker very many times, and only its latest lives can be in time.
  if (introductions_.size() >= kMaxWorkers) {
    std::erase_if(introductions_,
                  [&](const Introduction& earlier) { return earlier.since != 0 && earlier.key.worker == key.worker; });
  }
  introductions_.push_back({key, std::move(names), first, since});
  hosted_.insert(key.worker);
  stream_ != 0 ? make_introductions() : join();
}

bool Courier::restamp(SliceId slices, std::vector<Blob> more) {
  take(std::move(more));
  const bool unsent = stream_ == 0 && closed_stream_ == 0;
  if (!unsent) {
    backlog_.clear(Fate::dropped);
    introductions_.clear();
  }
  backlog_.move_by(slices, read_clock().uncertainty + kSliceLength);
  for (Introduction& life : introductions_) {
    life.first += slices;
    if (life.since != 0) life.since += slices;
  }
  endings_.move_by(slices);
  if (first_events_ != std::numeric_limits<SliceId>::max()) first_events_ += slices;
  if (cut_before_ != 0) cut_before_ += slices;
  return unsent;
}

void Courier::cut_through(SliceId before) {
  if (std::exchange(cut_before_, before) == before || stream_ == 0 || !endings_.any() || directory_.all_down()) return;
  std::set<WorkerId> busy = backlog_.workers();
  const SliceId oldest = backlog_.empty() ? before - 1 : std::min(before - 1, backlog_.lots().begin()->first.first);
  for (Blob& end : endings_.repeat(oldest, busy)) {
    if (backlog_.empty()) progress_at_ = loop_.now();
    busy.insert(segment::peek(end.view()).key.worker);
    backlog_.add(std::move(end), Parcel::Origin::repeated_end);
  }
  losses_.add_workers_to(busy);
  tell_ended(busy);
  pump();
}

bool Courier::idle() const {
  const bool owes_ends = cut_before_ != 0 && endings_.any_owed();
  return backlog_.empty() && (stream_ == 0 || (losses_.all_told() && !owes_ends));
}

bool Courier::answering() const {
  return !directory_.all_down() && loop_.now() - unanswered_since_.value_or(loop_.now()) < kSilentAfter;
}

bool Courier::stuck() {
  const auto in_flight = [](const auto& lot) { return lot.second.in_flight(); };
  return loop_.now() - progress_at_ >= kStuckAfter && std::ranges::none_of(backlog_.lots(), in_flight);
}

template <class Request, class Done>
void Courier::ask(const wire::Address& peer, Request request, Nanos timeout, Done done) {
  if (!unanswered_since_) unanswered_since_ = loop_.now();
  const auto respond = [self = std::weak_ptr(self_), this, peer, done = std::move(done)](wire::Frame frame) {
    if (self.expired()) return;
    const auto outcome = wire::outcome_of<typename Request::Reply>(std::move(frame));
    if (outcome) unanswered_since_.reset();
    if (directory_.peers().contains(peer)) directory_.peer(peer).down = !outcome;
    if (!outcome && !turned_away_ && (!backlog_.empty() || directory_.all_down())) problem_ = outcome.failure;
    done(outcome);
    pump();
  };
  network_.call(peer, wire::to_frame(Request::kType, std::move(request)), timeout, respond);
}

void Courier::tick() {
  if (turned_away_) return;
  const Nanos now = loop_.now();
  for (const auto& [address, health] : directory_.peers()) {
    if (health.down && now - health.asked_at >= kProbeEvery) locate(address);
  }
  // Only the peers that were asked may be hung or waiting, and the cluster is silent only if all are.
  if (unanswered_since_ && now - *unanswered_since_ >= kAskAllAfter) {
    for (const auto& [address, health] : directory_.peers()) {
      if (health.asked_at <= *unanswered_since_) locate(address);
    }
  }
  if (!backlog_.empty() && problem_.empty() && now - progress_at_ >= kStalledAfter) {
    problem_ = directory_.span_of(window_of(backlog_.lots().begin()->first.first)) == nullptr
                   ? "the cluster has not said which peers take the events: its ledger may be stalled"
                   : "the cluster has been slow to take the events";
  }
  const bool urgent = !clock_.known() || first_window_without_span();
  if (now - locate_at_ >= (urgent ? kUrgentLocateEvery : kLocateEvery)) {
    const std::vector<wire::Address> peers = advisers();
    if (!peers.empty()) locate(peers[locates_++ % peers.size()]);
    locate_at_ = now;
    const WindowId oldest = backlog_.empty() ? current_window() : window_of(backlog_.lots().begin()->first.first);
    directory_.forget_before(std::min(oldest, current_window() - 1));
  }
  pump();
}

void Courier::pump() {
  if (turned_away_) return backlog_.clear(Fate::refused);
  dispatch_all();
  tell_late();
  const Nanos until_locate = std::max<Nanos>(locate_at_ + kLocateEvery - loop_.now(), 0);
  const Nanos rest = calm() ? std::min(until_cut(options_.own_clock() + clock_.aim()), until_locate) : 0;
  next_tick_.ring_within(until_beat(loop_, rest));
}

// Whether nothing can fall due before the next cut, but for the next `locate`.
bool Courier::calm() {
  const auto on_its_way = [sent_after =
                               loop_.now() + kLongestSleep - Directory::kSoonestSlow](const Lot::Attempt& attempt) {
    return attempt.state == AttemptState::stored ||
           (attempt.state == AttemptState::in_flight && attempt.at > sent_after);
  };
  const auto fresh = [&](const auto& lot) { return std::ranges::count_if(lot.second.attempts, on_its_way) >= kCopies; };
  return stream_ != 0 && std::ranges::all_of(backlog_.lots(), fresh) &&
         std::ranges::none_of(directory_.peers(), [](const auto& peer) { return peer.second.down; });
}

void Courier::dispatch_all() {
  if (stream_ == 0) return join();
  int waiting = 0;
  for (auto lot = backlog_.lots().begin(); lot != backlog_.lots().end() && waiting < kMostWaitingLots;) {
    const SliceId slice = lot->first.first;
    // A reply that is still on its way may yet acknowledge a slice that has since been sealed.
    if (slice < open_from_ && !lot->second.in_flight()) {
      problem_ = "its windows were sealed before the events arrived";
      lot = give_up_as_late(lot);
      continue;
    }
    if (window_of(slice) > directory_.last_window()) break;  // an outage may have left hours of them
    const wire::Span* span = directory_.span_of(window_of(slice));
    if (slice >= open_from_ && span != nullptr) dispatch(lot, *span);
    waiting += span != nullptr && lot->second.stream == 0 ? 1 : 0;
    ++lot;
  }
}

// The few peers that this source asks for the time, the spans and its stream. Each source has its own.
std::vector<wire::Address> Courier::advisers() {
  std::vector<wire::Address> up;
  for (const auto& [address, health] : directory_.peers()) {
    if (!health.down) up.push_back(address);
  }
  if (!up.empty()) std::ranges::rotate(up, up.begin() + static_cast<std::ptrdiff_t>(first_adviser_ % up.size()));
  up.resize(std::min(up.size(), kAdvisers));
  return up;
}

WindowId Courier::current_window() const { return window_at(options_.own_clock() + clock_.aim()); }

std::optional<WindowId> Courier::first_window_without_span() {
  for (const auto& [id, lot] : backlog_.lots()) {
    if (directory_.span_of(window_of(id.first)) == nullptr) return window_of(id.first);
  }
  return std::nullopt;
}

void Courier::locate(const wire::Address& peer) {
  const WindowId from = std::min(first_window_without_span().value_or(current_window()), current_window());
  const Nanos sent = options_.own_clock();
  const bool had_met = directory_.peer(peer).met;
  directory_.peer(peer).asked_at = loop_.now();
  ask(peer, wire::Locate{from}, kAskTimeout, [=, this](const std::optional<wire::Locate::Reply>& reply) {
    if (!reply || reply->time == 0) return;
    // The first round trips include the handshake, all on the way out, which would put the clock ahead.
    if (!std::exchange(directory_.peer(peer).met, true)) return locate(peer);
    if (!had_met) return;
    if (clock_.observe(peer, sent, options_.own_clock(), reply->time, reply->uncertainty) && options_.on_clock_jump) {
      options_.on_clock_jump();
    }
    on_located(from, reply->spans);
  });
}

void Courier::on_located(WindowId from, const std::vector<wire::Span>& spans) {
  directory_.learn(spans);
  if (!spans.empty() && spans.back().first > latest_span_.first) {
    if (std::exchange(latest_span_, spans.back()).seats != spans.back().seats) losses_.tell_again();
  }
  for (const wire::Span& span : spans) {
    const Backlog::LotId hole_end{first_slice(span.first), 0};
    auto lot = backlog_.lots().lower_bound({first_slice(from), 0});
    while (lot != backlog_.lots().end() && lot->first < hole_end) {
      problem_ = "the cluster was not running when the events happened";
      lot = give_up_as_late(lot);
    }
    from = span.last + 1;
  }
}

// It does not wait for a first segment: the sooner the cluster knows of a launch, the surer its first window is kept
// open.
void Courier::join() {
  const bool starting = !introductions_.empty() && !submitted_;
  if ((backlog_.empty() && !starting) || !clock_.known() || loop_.now() < join_at_) return;
  const std::vector<wire::Address> peers = advisers();
  if (peers.empty()) return;
  join_at_ = loop_.now() + kJoinElsewhereAfter;
  const StreamId closed = closed_stream_;
  // A worker's first events may be from a window that closed while the clock was being asked for.
  const WindowId first = window_of(backlog_.empty() ? std::ranges::min(introductions_, {}, &Introduction::first).first
                                                    : backlog_.first_lived());
  const Nanos began = options_.own_clock() + clock_.aim() - (loop_.now() - created_at_);
  wire::Join request{options_.job, options_.run, options_.workers, first, closed, began};
  request.last_window =
      std::max(first, backlog_.empty() ? current_window() : window_of(backlog_.lots().rbegin()->first.first));
  const std::set<WorkerId> busy = endings_.any() ? backlog_.workers() : std::set<WorkerId>();
  std::ranges::partition_copy(hosted_, std::back_inserter(request.hosted), std::back_inserter(request.ended),
                              [&](WorkerId worker) { return !endings_.has_ended(worker) || busy.contains(worker); });
  request.idle_before = std::min(first_events_, cut_before_);
  const auto known = [&](const Parcel& parcel) { return parcel.settled || losses_.is_of_known_life(parcel.header); };
  request.lives_known = closed != 0 && std::ranges::all_of(backlog_.lots(), [&](const auto& lot) {
                          return std::ranges::all_of(lot.second.parcels, known);
                        });
  request.source = static_cast<std::uint32_t>(first_adviser_);
  ask(peers[joins_++ % peers.size()], std::move(request), kAskTimeout,
      [this, closed](const std::optional<wire::Join::Reply>& reply) {
        if (stream_ != 0 || closed != closed_stream_) return;
        join_at_ = std::min(join_at_, loop_.now() + kJoinAgainAfter);
        if (reply) on_joined(*reply);
      });
}

void Courier::on_joined(const wire::Join::Reply& reply) {
  if (reply.status != wire::JoinStatus::joined) {
    problem_ = reply.reason;
    turned_away_ |= reply.status == wire::JoinStatus::refused;
    if (turned_away_) note_refusal(reply.reason);
    auto lot = backlog_.lots().begin();
    while (lot != backlog_.lots().end() && lot->first.first < reply.open_from && !lot->second.in_flight()) {
      if (reply.taken) note_refusal(reply.reason);
      lot = give_up_as_late(lot);
    }
    return;
  }
  stream_ = reply.stream;
  open_from_ = reply.open_from;
  shut_since_.reset();
  losses_.tell_again();
  make_introductions();
}

void Courier::note_refusal(const std::string& reason) {
  problem_ = reason;
  if (options_.on_refusal) options_.on_refusal(reason);
}

void Courier::make_introductions() {
  for (Introduction& worker : std::exchange(introductions_, {})) {
    segment::Segment unborn{.header = {.key = worker.key}, .names = std::move(worker.names)};
    const SliceId from = std::max({open_from_, worker.since, worker.first - kMaxUnbornSlices});
    for (unborn.header.slice = from; unborn.header.slice < worker.first; ++unborn.header.slice) {
      if (backlog_.empty()) progress_at_ = loop_.now();
      backlog_.add(segment::encode(unborn), Parcel::Origin::introduction, worker.first - unborn.header.slice);
    }
  }
}

Backlog::Lots::iterator Courier::give_up_as_late(Backlog::Lots::iterator lot) {
  for (const Parcel& parcel : lot->second.parcels) {
    if (!parcel.settled && parcel.origin == Parcel::Origin::cut) losses_.add_late(parcel.header);
  }
  return backlog_.remove(lot, Fate::refused);
}

void Courier::tell_late() {
  if (losses_.all_told() || stream_ == 0 || loop_.now() < tell_late_at_) return;
  tell_late_at_ = loop_.now() + kTellLateEvery;
  const Losses::News news = losses_.next(kMostLate);
  const bool open = first_slice(news.window) >= open_from_ && directory_.span_of(news.window) != nullptr;
  // Any fence hears from one of two holders. They may have fenced the first window that is open.
  const auto heard = [this, news, holders = std::make_shared<int>(0)] {
    if (++*holders != kCopies) return;
    losses_.heard(news, (open_from_ != 0 ? window_of(open_from_) : current_window()) + 1);
    if (news.window != 0) tell_late_at_ = 0;  // an outage may have left news of many windows
  };
  tell(open ? news.segments.front().slice : slice_at(options_.own_clock() + clock_.aim()),
       {.stream = stream_, .late = news.segments}, heard);
}

void Courier::tell_ended(const std::set<WorkerId>& busy) {
  const WindowId window = window_of(cut_before_);
  const bool shut = shut_since_ && loop_.now() - *shut_since_ >= kShutWindows * kWindowLength;
  if ((shut && window % kShutWindows != 0) || directory_.span_of(window - 1) == nullptr) return;
  wire::Put request{stream_};
  request.ended = {first_slice(window), endings_.vouch_for(first_slice(window), busy), options_.job};
  if (!request.ended.workers.empty()) tell(first_slice(window) - 1, request, [] {});
}

void Courier::tell(SliceId slice, const wire::Put& request, const std::function<void()>& done) {
  const wire::Span* span = directory_.span_of(window_of(slice));
  if (span == nullptr) return;
  for (const wire::Seat& holder : span->holders(stream_, slice)) {
    if (directory_.peer(holder.peer).down) continue;
    ask(holder.peer, request, kPutTimeout,
        [this, done, stream = stream_](const std::optional<wire::Put::Reply>& reply) {
          if (!reply || stream != stream_) return;
          hear_open_from(reply->open_from);
          if (!reply->behind) done();
        });
  }
}

void Courier::hear_open_from(SliceId open_from) {
  open_from_ = std::max(open_from_, open_from);
  losses_.forget_sealed(window_of(open_from));
  shut_since_ = open_from == 0 ? std::optional(shut_since_.value_or(loop_.now())) : std::nullopt;
}

// Keeps two holders storing the lot or about to, preferring those that have been quick.
void Courier::dispatch(Backlog::Lots::iterator lot, const wire::Span& span) {
  const Nanos now = loop_.now(), slow_after = directory_.slow_after();
  if (lot->second.stream != 0) backlog_.address(lot, stream_, span.segment_format);
  const std::array<wire::Seat, 3> holders = span.holders(stream_, lot->first.first);
  Nanos spare_delay = std::numeric_limits<Nanos>::max() / kWorthACopy;
  for (int holder = 0; holder < 3; ++holder) {
    if (lot->second.attempts[holder].state != AttemptState::unsent) continue;
    spare_delay = std::min(spare_delay, directory_.peer(holders[holder].peer).delay(now));
  }
  for (const bool slow : {false, true}) {
    const Nanos patience = slow_after + (slow ? kHopelessAfter : 0);
    int copies = 0;
    for (int holder = 0; holder < 3; ++holder) {
      const Lot::Attempt& attempt = lot->second.attempts[holder];
      const PeerHealth& peer = directory_.peer(holders[holder].peer);
      const bool queued = slow && attempt.state == AttemptState::unsent && now >= attempt.at && !peer.down &&
                          !peer.slow(now, slow_after);
      // When all are slow for one reason, such as the source's own link, a third copy would only keep them so.
      const bool working = now - peer.returned_at() <= patience && now - attempt.at <= kWorthACopy * spare_delay;
      copies += attempt.state == AttemptState::stored || queued ||
                (attempt.state == AttemptState::in_flight && (now - attempt.at <= patience || working));
    }
    for (int holder = 0; holder < 3 && copies < kCopies; ++holder) {
      const Lot::Attempt& attempt = lot->second.attempts[holder];
      const PeerHealth& peer = directory_.peer(holders[holder].peer);
      if (attempt.state != AttemptState::unsent || now < attempt.at || peer.down || peer.slow(now, slow_after) != slow)
        continue;
      const bool sending = peer.has_room(now);
      if (sending) {
        backlog_.address(lot, stream_, span.segment_format);
        put(lot, holder, holders[holder].peer);
      }
      copies += sending || !slow;  // a quick holder will soon have room
    }
  }
}

void Courier::put(Backlog::Lots::iterator lot, int holder, const wire::Address& peer) {
  const bool offering = directory_.peer(peer).wants_offer();
  Shipment shipment{lot->first, stream_, holder, peer, loop_.now(), offering ? 0 : lot->second.bytes};
  wire::Put request{.stream = stream_, .shut_out_since = lot->first.first};
  for (const auto& [worker, since] : shut_out_since_) request.shut_out_since = std::min(request.shut_out_since, since);
  for (std::size_t i = 0; i < lot->second.parcels.size(); ++i) {
    const Parcel& parcel = lot->second.parcels[i];
    if (!parcel.owed_to(holder)) continue;
    if (offering) {
      request.offer.slice = parcel.header.slice;
      if (request.offer.workers.empty()) request.offer.bytes = parcel.bytes.size();
      if (request.offer.workers.size() < kMostOfferedWorkers) request.offer.workers.push_back(parcel.header.key.worker);
    } else {
      shipment.parcels.push_back(i);
      request.blobs.push_back(parcel.bytes);
      if (parcel.begins_in == 0) continue;
      request.begins_in.resize(request.blobs.size());
      request.begins_in.back() = parcel.begins_in;
    }
  }
  lot->second.attempts[holder].state = AttemptState::in_flight;
  lot->second.attempts[holder].at = shipment.sent_at;
  directory_.peer(peer).put_sent(shipment.sent_at, shipment.bytes);
  ask(peer, std::move(request), kPutTimeout, [this, shipment](const auto& reply) { on_put(shipment, reply); });
}

void Courier::on_put(const Shipment& shipment, const std::optional<wire::Put::Reply>& reply) {
  const bool answered = reply && reply->statuses.size() == shipment.parcels.size();
  const auto says = [&](PutStatus status) { return answered && std::ranges::count(reply->statuses, status) > 0; };
  const bool full = says(PutStatus::retry) || (answered && reply->no_room);
  const bool offer_accepted = shipment.bytes == 0 && answered && !full;
  if (offer_accepted) {
    directory_.peer(shipment.peer).offer_accepted(shipment.sent_at);
  } else {
    directory_.put_returned(shipment.peer, shipment.sent_at, loop_.now(), shipment.bytes, full || !answered);
  }
  if (full) problem_ = shipment.peer + " is busy or full";
  if (answered && shipment.stream == stream_) {
    hear_open_from(reply->open_from);
    if (says(PutStatus::closed)) {
      closed_stream_ = std::exchange(stream_, 0);
      backlog_.withdraw(Parcel::Origin::repeated_end);  // which alone must not begin a generation
    }
  }

  const auto lot = backlog_.lots().find(shipment.lot);
  if (lot == backlog_.lots().end() || lot->second.stream != shipment.stream) return;
  if (answered) record(shipment, lot->second, *reply);
  if (lot->second.bytes == 0) {
    backlog_.lots().erase(lot);
    return;
  }
  for (int holder = 0; holder < 3; ++holder) {
    Lot::Attempt& attempt = lot->second.attempts[holder];
    if (holder == shipment.holder) attempt.at = loop_.now() + (offer_accepted ? 0 : kRetryAfter);
    if (holder == shipment.holder || attempt.state != AttemptState::in_flight)
      attempt.state = standing(lot->second, holder);
  }
}

void Courier::record(const Shipment& shipment, Lot& lot, const wire::Put::Reply& reply) {
  const auto bit = static_cast<std::uint8_t>(1U << shipment.holder);
  for (std::size_t i = 0; i < shipment.parcels.size(); ++i) {
    Parcel& parcel = lot.parcels[shipment.parcels[i]];
    const PutStatus status = reply.statuses[i];
    if (parcel.settled) continue;
    if (status == PutStatus::stored) parcel.stored |= bit;
    if (status == PutStatus::absent || status == PutStatus::sealed || status == PutStatus::invalid) parcel.never |= bit;
    if (std::popcount(parcel.stored) >= kCopies) backlog_.settle(lot, parcel, Fate::acknowledged);
    if (std::popcount(parcel.never) >= kCopies) {
      problem_ = "its holders no longer take events for that window";
      if (status == PutStatus::invalid) {
        note_refusal(reply.reason);
        const bool shut_out = reply.reason == wire::kLaunchedTwice;
        if (shut_out && parcel.header.events > 0)
          shut_out_since_.try_emplace(parcel.header.key.worker, parcel.header.slice);
        endings_.accept(parcel.header);
        if (parcel.origin == Parcel::Origin::cut && !shut_out) losses_.add_unsealed(parcel.header);
      } else if (parcel.origin == Parcel::Origin::cut) {
        status == PutStatus::sealed ? losses_.add_late(parcel.header) : losses_.add_refused(parcel.header);
      }
      backlog_.settle(lot, parcel, Fate::refused);
    }
  }
}

}  // namespace holdup::client
