#pragma once

#include <algorithm>

#include "cluster/canvass.hpp"

namespace holdup::early {

// The replies of those of the peers that answer their pings. An early answer needs no quorum, so it waits for no other.
template <class Request>
wire::Task<cluster::Replies<Request>> ask_around(cluster::Context& context, std::set<wire::Address> peers,
                                                 Request request) {
  std::erase_if(peers, [&](const wire::Address& peer) { return !context.roll.responsive(peer); });
  const auto enough = [&roll = context.roll, peers](const cluster::Replies<Request>& replies) {
    return std::ranges::all_of(peers,
                               [&](const wire::Address& peer) { return replies.contains(peer) || !roll.near(peer); });
  };
  return cluster::canvass<Request>(context, std::move(peers), std::move(request), kSecond, enough);
}

}  // namespace holdup::early
