// The courier learns the time and the spans, and joins its job.
#include "client/courier_asking.hpp"

namespace holdup::client {
namespace {

constexpr Nanos kJoinAgainAfter = 100 * kMillisecond, kJoinElsewhereAfter = 500 * kMillisecond;
constexpr std::size_t kAdvisers = 3;
constexpr SliceId kMaxUnbornSlices = 10 * kSlicesPerWindow;

}  // namespace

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
    losses_.forget_sealed(window_of(open_from_), current_window(), latest_span_);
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
  request.process = process_;
  request.source = static_cast<std::uint32_t>(first_adviser_);
  const SliceId asked_before = first_slice(request.last_window + 1);
  ask(peers[joins_++ % peers.size()], std::move(request), kAskTimeout,
      [this, closed, asked_before](const std::optional<wire::Join::Reply>& reply) {
        if (stream_ != 0 || closed != closed_stream_) return;
        join_at_ = std::min(join_at_, loop_.now() + kJoinAgainAfter);
        if (reply) on_joined(*reply, asked_before);
      });
}

void Courier::on_joined(const wire::Join::Reply& reply, SliceId asked_before) {
  if (reply.status != wire::JoinStatus::joined) {
    problem_ = reply.reason;
    if (reply.open_from != 0 && !queued_since_) queued_since_ = loop_.now();
    turned_away_ |= reply.status == wire::JoinStatus::refused;
    if (turned_away_) note_refusal(reply.reason);
    auto lot = backlog_.lots().begin();
    // The cluster can say that events were missed only if it has been asked for their windows.
    const SliceId lost_before = std::min(reply.open_from, asked_before);
    while (lot != backlog_.lots().end() && lot->first.first < lost_before && !lot->second.in_flight()) {
      if (reply.taken) note_refusal(reply.reason);
      lot = give_up_as_late(lot);
    }
    return;
  }
  stream_ = reply.stream;
  open_from_ = reply.open_from;
  shut_since_.reset();
  if (std::exchange(queued_since_, std::nullopt)) progress_at_ = loop_.now();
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

}  // namespace holdup::client
