#include "client/delivery/locator.hpp"

namespace holdup::client {
namespace {

constexpr Nanos kLocateTimeout = 2 * kSecond;
constexpr Nanos kLocateEvery = 500 * kMillisecond, kUrgentLocateEvery = 100 * kMillisecond;
constexpr Nanos kProbeEvery = 250 * kMillisecond, kAskAllAfter = 250 * kMillisecond, kFirstAskAllAfter = kSecond;
constexpr Nanos kRefusedLocateEvery = 4 * kSecond;
constexpr Nanos kStaleFor = 2 * kSecond, kAskTheWayEvery = kSecond;

}  // namespace

std::optional<WindowId> Locator::first_window_without_span() const {
  for (const auto& [id, lot] : backlog_.lots()) {
    if (directory_.span_of(window_of(id.first)) == nullptr) return window_of(id.first);
  }
  return std::nullopt;
}

void Locator::begin() {
  for (std::size_t turn = 0; turn < std::min(Caller::kAdvisers, directory_.peers().size()); ++turn) {
    if (const auto peer = caller_.adviser(turn)) locate(*peer);
  }
}

Nanos Locator::interval() const { return is_refused_ ? kRefusedLocateEvery : kLocateEvery; }

void Locator::locate(const wire::Address& peer) {
  const WindowId current = window_at(present());
  const WindowId from = std::min(first_window_without_span().value_or(current), current);
  const Nanos sent = hooks_.own_clock();
  const bool had_met = directory_.peer(peer).met;
  directory_.peer(peer).asked_at = caller_.loop().now();
  const std::uint64_t moves = directory_.moves();
  wire::Locate time_and_spans{from, job_, hooks_.sources(), whereabouts_, mark_};
  if (directory_.last_window() < current) time_and_spans.peers = directory_.seated();
  caller_.ask(peer, time_and_spans, kLocateTimeout, [=, this](const std::optional<wire::Locate::Reply>& reply) {
    if (!reply || moves != directory_.moves()) return;
    const bool stale =
        reply->time == 0 || reply->spans.empty() || reply->spans.back().last < std::min(from, window_at(reply->time));
    directory_.peer(peer).stale_until = caller_.loop().now() + (stale ? kStaleFor : 0);
    if (reply->time == 0) return;
    // The first round trips include the handshake, all on the way out, which would put the clock ahead.
    if (!std::exchange(directory_.peer(peer).met, true)) return locate(peer);
    if (!had_met) return;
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
    if (reply && reply->stream != 0) directory_.redirect({seed});
  };
  caller_.ask(seed, wire::Locate{.from = window_at(present()), .job = job_}, kLocateTimeout, on_reply);
}

void Locator::tick() {
  const Nanos now = caller_.loop().now();
  if (directory_.moves() > 0 && !caller_.answering() && now - asked_the_way_at_ >= kAskTheWayEvery) ask_the_way();
  // Only the peers that were asked may be hung or waiting, and the cluster is silent only if all are.
  const Nanos unanswered_since = caller_.unanswered_since().value_or(now);
  // Peers that are slow to answer a crowd's first calls would only get slower if each caller tried them all.
  const Nanos ask_all_after = clock_.known() ? kAskAllAfter : kFirstAskAllAfter;
  for (const auto& [address, health] : directory_.peers()) {
    const bool probe_is_due = health.down && now - health.asked_at >= kProbeEvery;
    const bool is_unasked = now - unanswered_since >= ask_all_after && health.asked_at <= unanswered_since;
    if (probe_is_due || is_unasked) locate(address);
  }
  const bool urgent = !clock_.known() || (!waits_ && first_window_without_span());
  if (now - located_at_ < (urgent ? kUrgentLocateEvery : interval())) return;
  if (const auto peer = caller_.adviser(turn_++)) locate(*peer);
  located_at_ = now;
  // The last window's watermark may be yet to come.
  const WindowId last = window_at(present()) - 1;
  directory_.forget_before(std::min(backlog_.oldest_window().value_or(last), last));
}

Nanos Locator::until_due() const { return std::max<Nanos>(located_at_ + interval() - caller_.loop().now(), 0); }

}  // namespace holdup::client
