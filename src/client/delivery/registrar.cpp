#include "client/delivery/registrar.hpp"

#include <algorithm>

#include "segment/envelope.hpp"

namespace holdup::client {
namespace {

constexpr Nanos kHelloTimeout = 2 * kSecond;
constexpr Nanos kFileAgainAfter = 100 * kMillisecond, kFileElsewhereAfter = 300 * kMillisecond;
// And up to as long again, so that jobs do not ask together. The second is for one that has been refused for seconds.
constexpr Nanos kAskForRoomAfter = 500 * kMillisecond, kAskAgainForRoomAfter = 2 * kSecond;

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

void Registrar::file(Source& source, const wire::Address& peer, WindowId open_from) {
  const Nanos now = caller_.loop().now();
  if (!began_) began_ = locator_.present() - (now - created_at_);
  source.set_began(*began_);
  wire::Statement statement = source.news(open_from, window_at(locator_.present()));
  wire::Hello request{job_, {segment::enclose(statement.window, pack(statement))}, was_refused_};
  statement.lives = {};
  statement.segments = {};
  next_try_[statement.source] = now + kFileElsewhereAfter;
  const auto done = [this, statement, era = era_](const std::optional<wire::Hello::Reply>& reply) {
    const auto asker =
        std::ranges::find(sources_.all(), statement.source, [](const Source& each) { return each.identity().source; });
    if (asker == sources_.all().end() || asker->departed() || era != era_) return;
    const bool filed = reply && reply->status == wire::HelloStatus::filed;
    // The goodbye of a short life follows its first hello at once. Other repeats wait, as their reasons may last.
    next_try_[statement.source] = caller_.loop().now() + (filed && !asker->registered() ? 0 : kFileAgainAfter);
    was_refused_ &= !filed;
    if (reply && reply->unadmitted) {
      was_refused_ |= reply->over_limit;
      const Nanos least = reply->over_limit ? kAskAgainForRoomAfter : kAskForRoomAfter;
      next_try_[statement.source] = caller_.loop().now() + least + static_cast<Nanos>(caller_.loop().random() % least);
    }
    if (filed) asker->note_filed(statement, reply->window);
    if (reply) on_reply_(*reply, statement.window);
  };
  caller_.ask(peer, std::move(request), kHelloTimeout, done);
}

}  // namespace holdup::client
