#pragma once

#include <functional>
#include <map>
#include <set>

#include "cluster/context.hpp"

namespace holdup::cluster {

template <class Request>
using Replies = std::map<wire::Address, typename Request::Reply>;

// Puts one request to several peers, and returns the replies that came. It waits for all of them, or for `timeout`;
// but once they are `enough`, it waits only a moment more for a slow peer, and not at all for an unresponsive one. A
// quick peer gets longer, since what it holds would otherwise look lost, and be copied. A slow peer gets no moment
// either if it `is_spare`, and so likely to hold nothing. `slowest` is set to the peer that it waited for longest.
template <class Request>
wire::Task<Replies<Request>> canvass(Context& context, std::set<wire::Address> peers, Request request, Nanos timeout,
                                     std::function<bool(const Replies<Request>&)> enough,
                                     wire::Address* slowest = nullptr,
                                     std::function<bool(const wire::Address&)> is_spare = {}) {
  static constexpr Nanos kMoment = 50 * kMillisecond;
  struct Tally {
    std::set<wire::Address> awaited;
    Replies<Request> replies;
    wire::Promise<bool> news;
    wire::Address last;  // to answer, or to be waited for in vain
  } tally{peers};
  timeout = context.roll.stretch(timeout);
  const auto ask = [&](wire::Address peer) -> wire::Task<> {
    auto reply = co_await wire::call(context.network, peer, request, timeout);
    if (reply) tally.replies.emplace(peer, std::move(*reply));
    tally.awaited.erase(tally.last = peer);
    context.loop.post([news = tally.news] { news.set(true); });
  };
  wire::Scope calls;
  for (const wire::Address& peer : peers) calls.spawn(ask(peer));

  std::optional<Nanos> enough_at;
  while (!tally.awaited.empty()) {
    const wire::Promise<bool> news = tally.news = {};
    if (enough(tally.replies)) {
      if (!enough_at) enough_at = context.loop.now();
      const Nanos waited = context.loop.now() - *enough_at;
      const auto worth_awaiting = [&](const wire::Address& peer) {
        if (context.roll.quick(peer)) return waited < context.roll.overdue_after();
        return context.roll.responsive(peer) && waited < kMoment && !(is_spare && is_spare(peer));
      };
      const auto laggard = std::ranges::find_if(tally.awaited, worth_awaiting);
      if (laggard == tally.awaited.end()) break;
      tally.last = *laggard;
      context.loop.after(kMoment, [news] { news.set(false); });
    }
    co_await news;
    if (slowest != nullptr) *slowest = tally.last;
  }
  co_return std::move(tally.replies);
}

}  // namespace holdup::cluster
