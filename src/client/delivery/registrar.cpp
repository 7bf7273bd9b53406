#include "client/delivery/registrar.hpp"

#include <algorithm>

#include "segment/envelope.hpp"

namespace holdup::client {
namespace {

constexpr Nanos kHelloTimeout = 2 * kSecond;
constexpr Nanos kFileAgainAfter = 100 * kMillisecond, kFileElsewhereAfter = 300 * kMillisecond;
// And up to as long again, so that jobs do not ask together. The second is for one that has been refused for seconds.
constexpr Nanos kAskForRoomAfter = 500 * kMillisecond, kAskAgainForRoomAfter = 2 * kSecond;
constexpr Nanos kLongestBackOff = 4 * kSecond;

}  // namespace

Registrar::Registrar(Caller& caller, const Locator& locator, Sources& sources, const std::string& job, OnReply on_reply)
    : caller_(caller),
      locator_(locator),
      sources_(sources),
      job_(job),
      on_reply_(std::move(on_reply)),
      created_at_(caller.loop().now()) {}

bool Registrar::idle(WindowId open_from) const {
  return std::ranges::none_of(sources_.all(), [open_from](const Source& source) {
    return source.has_news(open_from) || (source.closed() && !source.departed());
  });
}

void Registrar::pump(WindowId open_from) {
  if (!locator_.clock().known() || job_.empty()) return;
  const Nanos now = caller_.loop().now();
  std::erase_if(next_try_, [now](const auto& entry) { return entry.second <= now; });
  for (Source& source : sources_.all()) {
    if (!source.has_news(open_from) || next_try_.contains(source.identity().source)) continue;
    if (const auto peer = caller_.adviser(turn_++)) file(source, *peer, open_from);
  }
}

// Peers that a crowd of refused jobs has made slow would get no rest if each of those took that for a passing hitch.
Nanos Registrar::pause_after(const std::optional<wire::Hello::Reply>& reply) {
  const auto spread = [this](Nanos least) { return least + static_cast<Nanos>(caller_.loop().random() % least); };
  if (!was_refused_ || (reply && (reply->unadmitted || !reply->cell.empty()))) back_off_ = 0;
  if (reply && reply->unadmitted) {
    if (reply->turn_in > 0) return std::min(reply->turn_in, wire::Hello::kLatestTurn);
    return spread(was_refused_ ? kAskAgainForRoomAfter : caller_.pause(kAskForRoomAfter));
  }
  if (!was_refused_) return caller_.pause(kFileAgainAfter);
  back_off_ = std::clamp(2 * back_off_, kFileAgainAfter, kLongestBackOff);
  return spread(back_off_);
}

void Registrar::file(Source& source, const wire::Address& peer, WindowId open_from) {
  const Nanos now = caller_.loop().now();
  if (!began_) began_ = locator_.present() - (now - created_at_);
  source.set_began(*began_);
  caller_.knock();
  wire::Statement statement = source.news(open_from, window_at(locator_.present()));
  wire::Hello request{job_, {segment::enclose(statement.window, pack(statement))}, was_refused_};
  statement.lives = {};
  statement.segments = {};
  next_try_[statement.source] = now + (was_refused_ ? kHelloTimeout : caller_.pause(kFileElsewhereAfter));
  const auto done = [this, peer, statement, era = era_, filings = filings_,
                     moves = caller_.directory().moves()](const std::optional<wire::Hello::Reply>& reply) {
    const auto asker =
        std::ranges::find(sources_.all(), statement.source, [](const Source& each) { return each.identity().source; });
    if (asker == sources_.all().end() || asker->departed() || era != era_) return;
    // A slow cell's refusal may come after another cell has taken the job.
    if (reply && reply->unadmitted && (filings != filings_ || moves != caller_.directory().moves())) return;
    const bool filed = reply && reply->status == wire::HelloStatus::filed;
    const bool is_refused = reply && reply->unadmitted && reply->over_limit;
    was_refused_ = is_refused || (was_refused_ && !filed);
    filings_ += filed ? 1 : 0;
    if (filed) caller_.note_entry();
    if (is_refused) caller_.note_headway();
    is_refused || (reply && reply->turn_in > 0) ? caller_.wait_at(peer) : caller_.stop_waiting();
    // The goodbye of a short life follows its first hello at once. Other repeats wait, as their reasons may last.
    next_try_[statement.source] = caller_.loop().now() + (filed && !asker->registered() ? 0 : pause_after(reply));
    if (filed) asker->note_filed(statement, reply->window);
    if (reply) on_reply_(*reply, statement.window);
  };
  caller_.ask(peer, std::move(request), kHelloTimeout, done);
}

}  // namespace holdup::client
