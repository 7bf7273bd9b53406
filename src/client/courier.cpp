// The courier takes segments from its source, and keeps its own timers.
#include "client/courier.hpp"

#include "base/limits.hpp"
#include "segment/incarnation.hpp"

namespace holdup::client {
namespace {

constexpr Nanos kLocateEvery = 500 * kMillisecond, kUrgentLocateEvery = 100 * kMillisecond;
constexpr Nanos kProbeEvery = 250 * kMillisecond;
constexpr Nanos kAskAllAfter = 250 * kMillisecond, kSilentAfter = 750 * kMillisecond;
constexpr Nanos kStalledAfter = 2 * kSecond;
constexpr Nanos kStuckAfter = 3 * kSecond;    // longer than a cluster takes to start
constexpr Nanos kShutOutAfter = 8 * kSecond;  // and to close a generation whose last windows wait out their grace

}  // namespace

Courier::Courier(wire::Loop& loop, wire::Network& network, Options options)
    : loop_(loop),
      network_(network),
      options_(std::move(options)),
      backlog_([this](const segment::Header& header, Fate fate) {
        if (fate == Fate::acknowledged) {
          problem_.clear();
          losses_.note_acknowledged(header);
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
    host(header.key);
    if (header.events > 0) first_events_ = std::min(first_events_, header.slice);
    endings_.submitted(header);
    backlog_.add(std::move(segment));
  }
  for (const segment::Header& gone : backlog_.trim(options_.budget_bytes)) losses_.add_refused(gone);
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
  host(key);
  stream_ != 0 ? make_introductions() : join();
}

void Courier::host(segment::Key key) {
  hosted_.insert(key.worker);
  process_ = segment::process_of(key.incarnation);
}

bool Courier::restamp(SliceId slices, std::vector<Blob> more) {
  take(std::move(more));
  const bool unsent = stream_ == 0 && closed_stream_ == 0;
  if (!unsent) {
    for (const auto& [id, lot] : backlog_.lots()) {
      for (const Parcel& parcel : lot.parcels) {
        segment::Header truly = parcel.header;
        truly.slice += slices;
        if (!parcel.settled && truly.events > 0) losses_.add_refused(truly);
      }
    }
    backlog_.clear(Fate::dropped);
    introductions_.clear();
  }
  backlog_.move_by(slices, read_clock().uncertainty + kSliceLength);
  for (Introduction& life : introductions_) {
    life.first += slices;
    if (life.since != 0) life.since += slices;
  }
  if (unsent) losses_.move_by(slices);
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
  if (queued_since_ && loop_.now() - *queued_since_ < kShutOutAfter) return false;
  return loop_.now() - progress_at_ >= kStuckAfter && std::ranges::none_of(backlog_.lots(), in_flight);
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

}  // namespace holdup::client
