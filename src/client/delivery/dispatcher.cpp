#include "client/delivery/dispatcher.hpp"

#include <bit>

#include "client/delivery/beat.hpp"
#include "segment/envelope.hpp"
#include "wire/backlog.hpp"

namespace holdup::client {
namespace {

using AttemptState = Lot::Attempt::State;
using wire::PutStatus;

// When no holder has had room for so many, the rest of the backlog is left for later.
constexpr int kMostWaitingLots = 64;
// What has been sent can no longer be shed, and watermarks queue behind it. So an overloaded job sends only so far
// ahead.
constexpr int kMostSlicesInOverload = 8;
// Peers back off, and lots do not, so that the oldest lot is the first to be offered when there is room again.
constexpr Nanos kRetryAfter = 50 * kMillisecond;
constexpr Nanos kHopelessAfter = 800 * kMillisecond;  // past slow; then even a slow third holder is worth trying
constexpr int kWorthACopy = 3;                        // times as quick as a holder that is slow, but is answering
constexpr Nanos kPutTimeout = 5 * kSecond;
// A backlog that is delivered at so many percent of the pace of time can spare the present its share and still gain,
// and then keeps it at the second. A few slices may come at once however poor the link.
constexpr Nanos kPaceToGoAhead = 220, kPaceToStayAhead = 200;
constexpr SliceId kBurstSlices = 10;
// The present queues behind them, on the link and at the holders.
constexpr int kMostSlicesBesidePresent = 16;
// A link that is nearly full sends so many, and their third copies, within a Put's time. More would time out in its
// queue, and be sent again and again.
constexpr int kMostSlicesOfBacklog = 32;
constexpr std::size_t kMostBytesAhead = 2 * kMiB;  // in flight
// A holder that has just started also refuses, for a moment.
constexpr Nanos kLeastInOrder = 100 * kMillisecond, kLongestInOrder = 5 * kSecond;
constexpr Nanos kSpreadBeats = kSliceLength / kBeat;
// A request costs a peer more than a small job's slice does, so a grouped job sends this many in one.
constexpr SliceId kGatheredSlices = kSlicesPerWindow / 2;
constexpr std::size_t kMostGatheredBytes = 128 * kKiB;

// A shard's holders take every slice. Its sources would fill their links' queues if all sent as the slice is cut, so
// they share out the beats until the next one by their places in their ranges.
Nanos spread_of(const Lot& lot, const wire::Span& span, StreamId stream) {
  const auto split = span.splits.find(stream);
  const segment::Key& key = lot.parcels.front().header.key;
  if (split == span.splits.end() || segment::is_envelope(key)) return 0;
  const std::uint32_t range = split->second.range_workers;
  return kBeat * (kSpreadBeats * (key.worker % range) / range);
}

// Peers time a delivery from `ready_at`, and the source's own wait is no sign of an overload.
void hold_back(Lot& lot, Nanos now, Nanos time) {
  lot.ready_at += time - std::max<Nanos>(lot.held_until - now, 0);
  lot.held_until = now + time;
}

// What a holder has done with the parcels that are not yet settled.
AttemptState standing(const Lot& lot, int holder) {
  AttemptState state = AttemptState::stored;
  for (const Parcel& parcel : lot.parcels) {
    if (parcel.owed_to(holder)) return AttemptState::unsent;
    if (!parcel.settled && (parcel.never >> holder & 1) != 0) state = AttemptState::never;
  }
  return state;
}

// A holder with no room for segments still takes watermarks. They are neither offered nor held back for it, and their
// fate says nothing of its room.
bool passes_back_off(const Lot& lot, const PeerHealth& peer) {
  const auto is_watermark = [](const Parcel& parcel) { return segment::is_envelope(parcel.header.key); };
  return peer.wants_offer() && std::ranges::all_of(lot.parcels, is_watermark);
}

bool is_only_offered(const Lot& lot, const PeerHealth& peer) {
  return peer.wants_offer() && !passes_back_off(lot, peer);
}

}  // namespace

// One lot on its way to one holder.
struct Dispatcher::Shipment {
  Backlog::LotId lot;
  StreamId stream = 0;
  int holder = 0, quorum = 0;
  wire::Address peer;
  Nanos sent_at = 0;
  std::size_t bytes = 0;
  std::vector<std::size_t> parcels;  // none for an offer
  bool past_back_off = false, goes_ahead = false;
};

// One Put.
struct Dispatcher::Consignment {
  wire::Put request;
  std::vector<Shipment> shipments;  // whose parcels are its blobs, in order
  std::size_t bytes = 0;
};

Dispatcher::Dispatcher(Caller& caller, Backlog& backlog, std::uint32_t workers, Hooks hooks)
    : caller_(caller),
      loop_(caller.loop()),
      directory_(caller.directory()),
      backlog_(backlog),
      workers_(workers),
      hooks_(std::move(hooks)) {}

void Dispatcher::address(StreamId stream, wire::SourceId source) {
  if (std::exchange(stream_, stream) != stream) open_from_ = 0;
  source_ = source;
}

bool Dispatcher::any_in_flight() const {
  return std::ranges::any_of(backlog_.lots(), [](const auto& lot) { return lot.second.in_flight(); });
}

bool Dispatcher::calm() const {
  const auto on_its_way = [sent_after =
                               loop_.now() + kLongestSleep - Directory::kSoonestSlow](const Lot::Attempt& attempt) {
    return attempt.state == AttemptState::stored ||
           (attempt.state == AttemptState::in_flight && attempt.at > sent_after);
  };
  const auto fresh = [&](const auto& lot) {
    const wire::Span* span = directory_.span_of(window_of(lot.first.first));
    return loop_.now() < lot.second.held_until ||
           (span != nullptr && std::ranges::count_if(lot.second.attempts, on_its_way) >= span->quorum());
  };
  return std::ranges::all_of(backlog_.lots(), fresh) &&
         std::ranges::none_of(directory_.peers(), [](const auto& peer) { return peer.second.down; });
}

Nanos Dispatcher::until_due() const {
  Nanos least = kLongestSleep;
  for (const auto& [id, lot] : backlog_.lots()) {
    if (lot.stream == 0) least = std::clamp<Nanos>(lot.held_until - loop_.now(), 0, least);
  }
  return least;
}

void Dispatcher::gather(std::size_t room_bytes) {
  if (stream_ == 0 || backlog_.empty()) return;
  auto& [id, newest] = *backlog_.lots().rbegin();
  const wire::Span* span = directory_.span_of(window_of(id.first));
  if (span == nullptr || !span->group_of(stream_)) return;
  const SliceId first = id.first - id.first % kGatheredSlices, to_come = first + kGatheredSlices - 1 - id.first;
  const bool ends = std::ranges::any_of(newest.parcels, [](const Parcel& parcel) { return parcel.header.final; });
  if (to_come == 0 || ends || backlog_.bytes() > std::min(room_bytes, kMostGatheredBytes)) {
    for (auto lot = backlog_.lots().lower_bound({first, 0}); lot != backlog_.lots().end(); ++lot)
      hold_back(lot->second, loop_.now(), 0);
  } else if (newest.stream == 0 && newest.held_until == 0) {
    hold_back(newest, loop_.now(), (to_come + 1) * kSliceLength);
  }
}

// A chain of early answers begins with a window that has been closed for a moment, which may be one before the last.
std::optional<WindowId> Dispatcher::follow_present(WindowId open) {
  const WindowId behind = open - std::max(backlog_.oldest_window().value_or(open), open_from());
  if (behind <= wire::kBacklogWindows) {
    in_order_for_ = 0;
    progress_.reset();
  } else if (!progress_ || progress_->slices == 0) {
    progress_ = {.since = loop_.now()};
  }
  catches_up_ = behind > (catches_up_ ? 1 : wire::kBacklogWindows);
  const Nanos pace = present_ ? kPaceToStayAhead : kPaceToGoAhead;
  const bool is_quick =
      progress_ && (progress_->slices - kBurstSlices) * kSliceLength >= (loop_.now() - progress_->since) * pace / 100;
  if (!is_quick || directory_.span_of(open) == nullptr || loop_.now() < in_order_until_ ||
      directory_.shed_of(stream_).raised != 0) {
    present_.reset();
    return std::nullopt;
  }
  if (!present_) present_ = {.lead_in_before = open + 1};
  return present_->from = open - wire::kLeadInWindows - 1;
}

void Dispatcher::dispatch_all(WindowId before) {
  if (stream_ == 0) return;
  if (present_) dispatch_range(present_->from, before, true);
  dispatch_range(0, present_ ? std::min(before, present_->from) : before, false);
}

void Dispatcher::dispatch_range(WindowId from, WindowId before, bool goes_ahead) {
  Consignments unsent;
  std::size_t bytes_in_flight = 0;
  int waiting = 0, slices_in_flight = 0;
  SliceId last_in_flight = 0;
  const bool overloaded = directory_.shed_of(stream_).raised != 0;
  const bool is_untried = progress_ && progress_->slices < kBurstSlices;
  const bool may_queue = catches_up_ && (is_untried || directory_.slow_after() == Directory::kLatestSlow);
  auto lot = from == 0 ? backlog_.lots().begin() : backlog_.lots().lower_bound({first_slice(from), 0});
  while (lot != backlog_.lots().end() && waiting < kMostWaitingLots) {
    const SliceId slice = lot->first.first;
    // A reply that is still on its way may yet acknowledge a slice that has since been sealed.
    if (slice < open_from_ && !lot->second.in_flight()) {
      hooks_.on_problem("its windows were sealed before the events arrived");
      lot = backlog_.remove(lot, Fate::refused);
      continue;
    }
    // An outage may have left hours of lots with no span.
    if (window_of(slice) >= before || window_of(slice) > directory_.last_window()) break;
    if (overloaded && slices_in_flight == kMostSlicesInOverload && slice != last_in_flight) break;
    if (may_queue && slices_in_flight >= kMostSlicesOfBacklog && slice != last_in_flight) break;
    if (present_ && !goes_ahead && slices_in_flight >= kMostSlicesBesidePresent && slice != last_in_flight) break;
    const wire::Span* span = directory_.span_of(window_of(slice));
    if (slice >= open_from_ && span != nullptr) {
      const Backlog::LotId whole = lot->first;
      lot = backlog_.divide(lot, *span, stream_);
      if (lot->first != whole) continue;
      const bool is_new = lot->second.stream == 0;
      const bool is_charged = goes_ahead && is_new && window_of(slice) >= present_->lead_in_before;
      if (is_charged && present_->credit_bytes < 0) break;
      dispatch(lot, *span, goes_ahead, unsent);
      if (present_ && is_new && lot->second.stream != 0)
        present_->credit_bytes += (is_charged ? -1 : goes_ahead ? 0 : 1) * static_cast<std::int64_t>(lot->second.bytes);
    }
    if (lot->second.in_flight() && std::exchange(last_in_flight, slice) != slice) ++slices_in_flight;
    waiting += span != nullptr && lot->second.stream == 0 && loop_.now() >= lot->second.held_until ? 1 : 0;
    if (lot->second.in_flight()) bytes_in_flight += lot->second.bytes;
    if (goes_ahead && bytes_in_flight >= kMostBytesAhead) break;
    ++lot;
  }
  for (Consignment& consignment : unsent) send(std::move(consignment));
}

void Dispatcher::dispatch(Backlog::Lots::iterator lot, const wire::Span& span, bool goes_ahead, Consignments& unsent) {
  const Nanos now = loop_.now(), slow_after = directory_.slow_after();
  if (lot->second.stream != 0) backlog_.address(lot, stream_);
  if (const Nanos spread = spread_of(lot->second, span, stream_); spread > 0 && lot->second.held_until == 0)
    hold_back(lot->second, now, spread - kBeat / 2);
  if (now < lot->second.held_until) return;
  const wire::Shard shard = span.shard_of(stream_, lot->second.parcels.front().header.key.worker);
  const wire::Holders holders = span.holders(stream_, lot->first.first, shard);
  Nanos spare_delay = std::numeric_limits<Nanos>::max() / kWorthACopy;
  for (int holder = 0; holder < std::ssize(holders); ++holder) {
    if (lot->second.attempts[holder].state != AttemptState::unsent) continue;
    spare_delay = std::min(spare_delay, directory_.peer(holders[holder].peer).delay(now));
  }
  for (const bool slow : {false, true}) {
    const Nanos patience = slow_after + (slow ? kHopelessAfter : 0);
    int copies = 0;
    for (int holder = 0; holder < std::ssize(holders); ++holder) {
      const Lot::Attempt& attempt = lot->second.attempts[holder];
      const PeerHealth& peer = directory_.peer(holders[holder].peer);
      const bool queued = slow && attempt.state == AttemptState::unsent && now >= attempt.at && !peer.down &&
                          !peer.slow(now, slow_after);
      // When all are slow for one reason, such as the source's own link, a third copy would only keep them so.
      const bool working = now - peer.returned_at() <= patience && now - attempt.at <= kWorthACopy * spare_delay;
      const bool on_its_way = attempt.state == AttemptState::in_flight && !is_only_offered(lot->second, peer);
      copies +=
          attempt.state == AttemptState::stored || queued || (on_its_way && (now - attempt.at <= patience || working));
    }
    for (int holder = 0; holder < std::ssize(holders) && copies < span.quorum(); ++holder) {
      const Lot::Attempt& attempt = lot->second.attempts[holder];
      const PeerHealth& peer = directory_.peer(holders[holder].peer);
      if (attempt.state != AttemptState::unsent || now < attempt.at || peer.down || peer.slow(now, slow_after) != slow)
        continue;
      const bool overtakes = goes_ahead && !peer.wants_offer();
      const bool sending = overtakes || peer.has_room(now) || passes_back_off(lot->second, peer);
      if (sending) {
        backlog_.address(lot, stream_);
        Consignment consignment = consign(lot, holder, holders[holder].peer, span.quorum(), overtakes);
        const bool may_join = span.group_of(stream_) && !peer.wants_offer();
        may_join ? join(std::move(consignment), unsent) : send(std::move(consignment));
      }
      // A quick holder will soon have room. An offer is no copy, or a third holder might never be offered this lot.
      copies += (sending || !slow) && !is_only_offered(lot->second, peer);
    }
  }
}

Dispatcher::Consignment Dispatcher::consign(Backlog::Lots::iterator lot, int holder, const wire::Address& peer,
                                            int quorum, bool goes_ahead) {
  const bool offering = is_only_offered(lot->second, directory_.peer(peer));
  Shipment shipment{lot->first, stream_, holder, quorum, peer, loop_.now(), offering ? 0 : lot->second.bytes};
  shipment.past_back_off = passes_back_off(lot->second, directory_.peer(peer));
  shipment.goes_ahead = goes_ahead;
  wire::Put request{.stream = stream_, .workers = workers_, .source = source_, .ready_at = lot->second.ready_at};
  if (goes_ahead) request.ready_at = 0;  // its time would say nothing of the backlog's
  for (std::size_t i = 0; i < lot->second.parcels.size(); ++i) {
    const Parcel& parcel = lot->second.parcels[i];
    if (!parcel.owed_to(holder)) continue;
    if (offering) {
      request.offer.slice = parcel.header.slice;
      if (request.offer.segments++ > 0) continue;
      request.offer.bytes = parcel.bytes.size();
      request.offer.worker = parcel.header.key.worker;
    } else {
      shipment.parcels.push_back(i);
      request.blobs.push_back(parcel.bytes);
    }
  }
  lot->second.attempts[holder].state = AttemptState::in_flight;
  lot->second.attempts[holder].at = shipment.sent_at;
  if (!shipment.past_back_off && !goes_ahead) directory_.peer(peer).put_sent(shipment.sent_at, shipment.bytes);
  return {std::move(request), {shipment}, shipment.bytes};
}

void Dispatcher::join(Consignment one, Consignments& unsent) {
  const auto other = std::ranges::find_if(unsent, [&](const Consignment& each) {
    return each.shipments.front().peer == one.shipments.front().peer && each.bytes < kMostGatheredBytes;
  });
  if (other == unsent.end()) return unsent.push_back(std::move(one));
  std::ranges::move(one.request.blobs, std::back_inserter(other->request.blobs));
  other->shipments.push_back(std::move(one.shipments.front()));
  other->bytes += one.bytes;
}

void Dispatcher::send(Consignment consignment) {
  const wire::Address peer = consignment.shipments.front().peer;
  auto divide = [this, shipments = std::move(consignment.shipments),
                 blobs = consignment.request.blobs.size()](const std::optional<wire::Put::Reply>& reply) {
    std::optional<wire::Put::Reply> part = reply && reply->statuses.size() == blobs ? reply : std::nullopt;
    std::ptrdiff_t first = 0;
    for (const Shipment& shipment : shipments) {
      const std::ptrdiff_t end = first + std::ssize(shipment.parcels);
      if (part)
        part->statuses.assign(reply->statuses.begin() + std::exchange(first, end), reply->statuses.begin() + end);
      on_put(shipment, part);
    }
  };
  caller_.ask(peer, std::move(consignment.request), kPutTimeout, std::move(divide));
}

void Dispatcher::on_put(const Shipment& shipment, const std::optional<wire::Put::Reply>& reply) {
  const bool answered = reply && reply->statuses.size() == shipment.parcels.size();
  const auto says = [&](PutStatus status) { return answered && std::ranges::count(reply->statuses, status) > 0; };
  const bool full = says(PutStatus::retry) || (answered && reply->no_room);
  const bool closed = says(PutStatus::closed);
  const bool offer_accepted = shipment.bytes == 0 && answered && !full;
  if (offer_accepted) {
    directory_.peer(shipment.peer).offer_accepted(shipment.sent_at);
  } else if (!shipment.past_back_off && !shipment.goes_ahead) {
    directory_.put_returned(shipment.peer, shipment.sent_at, loop_.now(), shipment.bytes, full || closed || !answered);
  }
  if (says(PutStatus::stored) && !shipment.goes_ahead) directory_.peer(shipment.peer).put_stored(shipment.sent_at);
  if (full && present_ && loop_.now() >= in_order_until_) {
    in_order_for_ = std::clamp(2 * in_order_for_, kLeastInOrder, kLongestInOrder);
    in_order_until_ = loop_.now() + in_order_for_;
  }
  if (full) hooks_.on_problem(shipment.peer + " is busy or full");
  if (answered && shipment.stream == stream_) {
    hear_open_from(reply->open_from);
    hooks_.on_notice(reply->notice);
    if (closed) hooks_.on_closed();
  }

  const auto lot = backlog_.lots().find(shipment.lot);
  if (lot == backlog_.lots().end() || lot->second.stream != shipment.stream) return;
  if (answered) record(shipment, lot->second, *reply);
  if (lot->second.bytes == 0) {
    if (progress_ && says(PutStatus::stored)) {
      SliceId& last = shipment.goes_ahead ? progress_->last_ahead : progress_->last;
      progress_->slices += shipment.lot.first > last ? 1 : 0;
      last = std::max(last, shipment.lot.first);
    }
    backlog_.lots().erase(lot);
    return;
  }
  for (int holder = 0; holder < wire::kMostHolders; ++holder) {
    Lot::Attempt& attempt = lot->second.attempts[holder];
    if (holder == shipment.holder) attempt.at = loop_.now() + (offer_accepted ? 0 : kRetryAfter);
    if (holder == shipment.holder || attempt.state != AttemptState::in_flight)
      attempt.state = standing(lot->second, holder);
  }
}

void Dispatcher::record(const Shipment& shipment, Lot& lot, const wire::Put::Reply& reply) {
  const auto bit = static_cast<std::uint8_t>(1U << shipment.holder);
  for (std::size_t i = 0; i < shipment.parcels.size(); ++i) {
    Parcel& parcel = lot.parcels[shipment.parcels[i]];
    const PutStatus status = reply.statuses[i];
    if (parcel.settled) continue;
    if (status == PutStatus::stored) parcel.stored |= bit;
    if (status == PutStatus::absent || status == PutStatus::sealed || status == PutStatus::invalid) parcel.never |= bit;
    if (std::popcount(parcel.stored) >= shipment.quorum) backlog_.settle(lot, parcel, Fate::acknowledged);
    if (std::popcount(parcel.never) >= shipment.quorum) {
      status == PutStatus::invalid ? hooks_.on_invalid(reply.reason)
                                   : hooks_.on_problem("its holders no longer take events for that window");
      backlog_.settle(lot, parcel, Fate::refused);
    }
  }
}

}  // namespace holdup::client
