#pragma once

#include <algorithm>

#include "cluster/asking_order.hpp"

namespace holdup::holder {

// Whether this peer is the holder to which the slice's questions will be put first, as things stand.
inline bool is_asked_first(const cluster::Context& context, StreamId stream, SliceId slice) {
  const auto span = context.ledger().span_of(window_of(slice));
  if (!span || span->shards(stream) > 1) return false;  // no peer holds all of a split job's slice
  if (const auto group = span->group_of(stream)) return span->seats[span->groups[*group].front()] == context.self;
  const auto holders = cluster::asking_order(context, *span, stream, slice);
  const auto asked =
      std::ranges::find_if(holders, [&](const wire::Seat& seat) { return context.roll.near(seat.peer); });
  return asked != holders.end() && *asked == context.self;
}

}  // namespace holdup::holder
