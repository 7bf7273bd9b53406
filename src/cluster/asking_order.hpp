#pragma once

#include "cluster/context.hpp"

namespace holdup::cluster {

// A slice's holders, in the order in which its questions go to them. While the first is away, sources send to both
// others, and those take turns: or one peer would do all that the lost one did, beside its own work.
inline std::array<wire::Seat, 3> asking_order(const Context& context, const wire::Span& span, StreamId stream,
                                              SliceId slice) {
  std::array<wire::Seat, 3> holders = span.holders(stream, slice);
  const bool thirds_turn = slice / std::ssize(span.seats) % 2 == 1;
  if (thirds_turn && !context.roll.responsive(holders[0].peer)) std::swap(holders[1], holders[2]);
  return holders;
}

}  // namespace holdup::cluster
