#pragma once

#include <functional>

#include "cluster/context.hpp"

namespace holdup::cluster {

// As wire::call, but it stops waiting soon after the reply has ceased to be `worth_awaiting`, or the peer has
// restarted: a machine that loses power closes no connections.
template <class Request>
wire::Task<std::optional<typename Request::Reply>> call_while(Context& context, wire::Address peer, Request request,
                                                              Nanos timeout, std::function<bool()> worth_awaiting) {
  static constexpr Nanos kWatchEvery = 100 * kMillisecond;
  const auto reply = wire::call(context.network, peer, std::move(request), context.roll.stretch(timeout));
  const auto boot = [&] { return context.roll.health(peer).value_or(Health{}).boot; };
  const auto restarted = [&, asked = boot()] { return asked != 0 && boot() != 0 && boot() != asked; };
  const auto watch = [&]() -> wire::Task<> {
    do {
      co_await wire::sleep(context.loop, kWatchEvery);
    } while (worth_awaiting() && !restarted());
    context.loop.post([reply] { reply.set({}); });
  };
  wire::Scope scope;
  scope.spawn(watch());
  co_return co_await reply;
}

}  // namespace holdup::cluster
