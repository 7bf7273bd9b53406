#include "holder/grace.hpp"

#include <algorithm>

namespace holdup::holder {
namespace {

constexpr Nanos kSlowDisk = 500 * kMillisecond;
// While much of a job takes this long to reach most peers, the sources that get least of the links must not lose
// events.
constexpr Nanos kCongested = 2 * kSecond;

// The grace runs while a quorum takes segments. A holder that was away must not begin it again when another is lost.
void catch_up(OpenStream& stream, const cluster::Poll& poll, const cluster::LedgerState& ledger) {
  const auto polled = ledger.span_of(poll.window);
  Nanos used = poll.grace_used - GraceClock::kTick;
  for (WindowId id = poll.window; polled && used > 0; ++id, used -= kWindowLength) {
    const auto span = ledger.span_of(id);
    const auto window = stream.windows.find(id);
    if (!span || !span->places_alike(*polled, poll.stream) || window == stream.windows.end() ||
        !window->second.grace_from)
      return;
    window->second.grace_from = std::min(*window->second.grace_from, stream.grace.reading() - used);
  }
}

// Behind a backlog a stream has hundreds of windows.
void withhold_grace(OpenStream& stream) {
  if (!stream.grace.keeps_any_out()) return;
  for (auto& [number, window] : stream.windows) {
    if (window.grace_from) window.grace_withheld += stream.grace.withheld_from(number);
  }
}

// Starts the grace of each window that has closed since the last call.
void begin_graces(OpenStream& stream, const cluster::LedgerState& ledger, WindowId open) {
  WindowId& window = stream.grace_begun_before;
  for (window = std::max(window, stream.record->next); window < open && stream.record->takes(window); ++window) {
    const auto span = ledger.span_from(window);
    if (!span || span->first >= open) break;
    window = std::max(window, span->first);
    stream.windows[window].grace_from = stream.grace.reading();
    stream.windows[window].grace_withheld = 0;
  }
}

}  // namespace

Grace::Grace(cluster::Context& context, store::SegmentStore& store, Committer& committer, OpenStreams& streams)
    : context_(context), store_(store), committer_(committer), streams_(streams) {
  context.router.on<cluster::Poll>([this](cluster::Poll request) { return poll(request); });
  scope_.spawn(count());
}

wire::Task<cluster::Poll::Reply> Grace::poll(cluster::Poll request) {
  cluster::Poll::Reply reply{.boot = context_.self.boot, .accepting = context_.roll.own_health().accepting};
  co_await streams_.recall(request.stream, request.window, request.window + kHindsightWindows);
  OpenStream* stream = streams_.find(request.stream);
  if (stream == nullptr) co_return reply;
  catch_up(*stream, request, context_.ledger());
  reply.fenced = first_slice(request.window) < stream->fenced_before;
  reply.elastic = stream->turnouts(request.window);
  const auto window = stream->windows.find(request.window);
  if (window == stream->windows.end()) co_return reply;
  const Filed& filed = window->second.filed;
  reply.grace_used = stream->grace.reading() - window->second.grace_from.value_or(stream->grace.reading());
  if (stream->grace.expects_more_of(request.window)) reply.grace_used -= window->second.grace_withheld;
  reply.grace_used = std::min(reply.grace_used, stream->grace.since_reached(request.window));
  reply.quiet_for = context_.loop.now() - filed.arrival_at;
  reply.greeted.assign(filed.greeted.begin(), filed.greeted.end());
  reply.closed.assign(filed.closed.begin(), filed.closed.end());
  reply.finished.assign(filed.finished.begin(), filed.finished.end());
  reply.steady = filed.steady;
  co_return reply;
}

wire::Task<> Grace::count() {
  for (;;) {
    co_await wire::sleep(context_.loop, GraceClock::kTick);
    // Each new span does the same, and once a second is enough for small jobs.
    const bool is_fleet = context_.ledger().keeping->is_fleet();
    if (context_.mirror.loaded() && !is_fleet) streams_.follow_ledger();
    const WindowId open = context_.open_window();
    const Nanos now = context_.loop.now();
    const bool takes_present =
        open != 0 && context_.ledger().spans_end() >= open && context_.ledger().is_latest(context_.self);
    const bool slow_writes = committer_.delay() > kSlowDisk;
    context_.roll.own_health().slow_disk = committer_.read_delay() > kSlowDisk || slow_writes;
    context_.roll.own_health().hung_disk = committer_.is_hung();
    context_.roll.own_health().damaged = store_.usage().damaged;

    for (auto& [id, stream] : streams_) {
      if (!stream.record) continue;
      if (!is_fleet || open != stream.grace_begun_before) stream.count_senders(now);
      const bool congested = context_.delivery_times.wanted(id) &&
                             cluster::strain_of(context_.ledger(), context_.roll, id).delay > kCongested;
      if (congested) stream.grace.was_congested(now);
      if (slow_writes) stream.grace.fell_behind(now);
      const cluster::Job* job = stream.grace.keeps_any_out() ? context_.ledger().job(stream.name) : nullptr;
      const bool reports_due = job != nullptr && job->head < job->record->sealed;
      stream.grace.tick(now, takes_present, open, reports_due, stream.record->next, stream.record->opened);
      withhold_grace(stream);
      begin_graces(stream, context_.ledger(), open);
    }
  }
}

}  // namespace holdup::holder
