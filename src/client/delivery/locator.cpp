#include "client/delivery/locator.hpp"

namespace holdup::client {
namespace {

constexpr Nanos kLocateTimeout = 2 * kSecond;
constexpr Nanos kLocateEvery = 500 * kMillisecond, kUrgentLocateEvery = 100 * kMillisecond;
constexpr Nanos kProbeEvery = 250 * kMillisecond, kAskAllAfter = 250 * kMillisecond, kFirstAskAllAfter = kSecond;
constexpr Nanos kRefusedLocateEvery = 4 * kSecond;
constexpr Nanos kStaleFor = 2 * kSecond, kAskTheWayEvery = kSecond;

}  // namespace

// It is asked at every beat, and an outage leaves thousands of lots in one span.
std::optional<WindowId> Locator::first_window_without_span() const {
  for (auto lot = backlog_.lots().begin(); lot != backlog_.lots().end();) {
    const wire::Span* span = directory_.span_of(window_of(lot->first.first));
    if (span == nullptr) return window_of(lot->first.first);
    lot = backlog_.lots().lower_bound({first_slice(span->last + 1), 0});
  }
  return std::nullopt;
}

void Locator::begin() {
  const std::optional<wire::Address> peer = caller_.adviser(turn_++);
  if (!peer) return;
  caller_.wait_at(*peer);
  locate(*peer);
  located_at_ = caller_.loop().now();
}

void Locator::note_hello(const wire::Hello::Reply& reply) {
  if (reply.unadmitted && (reply.over_limit || reply.turn_in > 0)) {
    refused_interval_ = std::clamp(reply.turn_in, kRefusedLocateEvery, wire::Hello::kLatestTurn);
    // Another cell may be admitting another of the job's sources just now, so it asks early in a long wait.
    if (reply.turn_in > kRefusedLocateEvery)
      located_at_ = caller_.loop().now() + kRefusedLocateEvery / 2 - *refused_interval_;
  }
  if (reply.status == wire::HelloStatus::filed || !reply.cell.empty()) refused_interval_.reset();
  waits_ = reply.unadmitted || refused_interval_;
}

Nanos Locator::interval() const { return refused_interval_.value_or(caller_.pause(kLocateEvery)); }

void Locator::locate(const wire::Address& peer) {
  const WindowId current = window_at(present());
  const WindowId from = std::min(first_window_without_span().value_or(current), current);
  const Nanos sent = hooks_.own_clock();
  const bool had_met = directory_.peer(peer).met;
  directory_.peer(peer).asked_at = caller_.loop().now();
  if (!clock_.known()) caller_.knock();
  const std::uint64_t moves = directory_.moves();
  wire::Locate time_and_spans{from, job_, hooks_.sources(), whereabouts_, mark_};
  if (directory_.last_window() < current) time_and_spans.peers = directory_.seated();
  caller_.ask(peer, time_and_spans, kLocateTimeout, [=, this](const std::optional<wire::Locate::Reply>& reply) {
    if (!reply) return;
    if (reply->has_place) caller_.note_entry();
    if ((reply->has_place || !reply->cell.empty()) && std::exchange(refused_interval_, std::nullopt))
      hooks_.on_placed();
    if (moves != directory_.moves()) return;
    const bool stale =
        reply->time == 0 || reply->spans.empty() || reply->spans.back().last < std::min(from, window_at(reply->time));
    directory_.peer(peer).stale_until = caller_.loop().now() + (stale ? kStaleFor : 0);
    if (reply->time == 0) return caller_.stop_waiting();
    // The first round trips include the handshake, all on the way out, which would put the clock ahead.
    if (!std::exchange(directory_.peer(peer).met, true)) return locate(peer);
    if (!had_met) return;
    if (!clock_.known()) caller_.note_headway();
    if (clock_.observe(peer, sent, hooks_.own_clock(), reply->time, reply->uncertainty) && hooks_.on_clock_jump) {
      hooks_.on_clock_jump();
    }
    if (reply->spans.empty() && reply->cell.empty()) hooks_.on_homeless();
    hooks_.on_sealed(reply->stream, reply->open_from);
    if (clock_.known()) hooks_.on_suspects(reply->suspects);
    directory_.learn(reply->spans);
    if (!stale) mark_ = reply->mark;
    WindowId uncovered = from;
    for (const wire::Span& span : reply->spans) {
      if (uncovered < span.first) hooks_.on_hole(uncovered, span.first);
      uncovered = span.last + 1;
    }
  });
}

void Locator::ask_the_way() {
  asked_the_way_at_ = caller_.loop().now();
  const wire::Address seed = directory_.seeds()[caller_.loop().random() % directory_.seeds().size()];
  if (directory_.peers().contains(seed)) return;
  const auto on_reply = [this, seed](const std::optional<wire::Locate::Reply>& reply) {
    if (reply && reply->stream != 0) caller_.redirect({seed});
  };
  caller_.ask(seed, wire::Locate{.from = window_at(present()), .job = job_}, kLocateTimeout, on_reply);
}

void Locator::tick() {
  const Nanos now = caller_.loop().now();
  // A crowd of refused jobs is in no hurry, and must not hurry peers that have become slow.
  const auto pause = [this](Nanos usual) { return is_refused() ? kRefusedLocateEvery : caller_.pause(usual); };
  if (directory_.moves() > 0 && !caller_.answering() && now - asked_the_way_at_ >= pause(kAskTheWayEvery))
    ask_the_way();
  // Only the peers that were asked may be hung or waiting, and the cluster is silent only if all are.
  const Nanos unanswered_since = caller_.unanswered_since().value_or(now);
  if (now - unanswered_since >= pause(kAskAllAfter)) caller_.stop_waiting();
  // Peers that are slow to answer a crowd's first calls would only get slower if each caller tried them all.
  const Nanos ask_all_after = pause(clock_.known() ? kAskAllAfter : kFirstAskAllAfter);
  for (const auto& [address, health] : directory_.peers()) {
    const bool probe_is_due = health.down && now - health.asked_at >= pause(kProbeEvery);
    const bool is_unasked = now - unanswered_since >= ask_all_after && health.asked_at <= unanswered_since;
    if (probe_is_due || is_unasked) locate(address);
  }
  const bool urgent = !clock_.known() || (!waits_ && first_window_without_span());
  if (now - located_at_ < (urgent ? caller_.pause(kUrgentLocateEvery) : interval())) return;
  if (const auto peer = caller_.adviser(turn_++)) locate(*peer);
  located_at_ = now;
  // The last window's watermark may be yet to come.
  const WindowId last = window_at(present()) - 1;
  directory_.forget_before(std::min(backlog_.oldest_window().value_or(last), last));
}

Nanos Locator::until_due() const { return std::max<Nanos>(located_at_ + interval() - caller_.loop().now(), 0); }

}  // namespace holdup::client
