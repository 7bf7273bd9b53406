#pragma once

#include <algorithm>

#include "cluster/context.hpp"

namespace holdup::cluster {

// Whether its workers are spread over several sets of holders.
inline bool is_split(const Context& context, const SliceManifest& slice) {
  const auto span = context.ledger().span_of(window_of(slice.slice));
  return span && span->shards(slice.stream) > 1;
}

// Whether sources send the peer nothing of the window while its other holders keep up.
inline bool is_spare(const wire::Span& span, StreamId stream, WindowId window, const wire::Address& peer) {
  return std::ranges::all_of(span.parts_of(stream, window), [&](const wire::Span::Part& part) {
    return std::ranges::find(part.holders, peer, &wire::Seat::peer) - part.holders.begin() >= span.quorum();
  });
}

// A slice's holders, in the order in which its questions go to them. While the first is away or full, sources send to
// both others, and those take turns: or one peer would do all of the first's work, beside its own. A first that is only
// slow may have taken the slice, and then the third lacks it. A split job's slices take turns through its shards.
inline wire::Holders asking_order(const Context& context, const wire::Span& span, StreamId stream, SliceId slice) {
  wire::Holders holders = span.holders(stream, slice, slice % span.shards(stream));
  const bool thirds_turn = slice / std::ssize(span.seats) % 2 == 1;
  const bool slow = context.roll.responsive(holders[0].peer) && !context.roll.near(holders[0].peer);
  if (thirds_turn && !slow) std::swap(holders[1], holders[2]);
  return holders;
}

}  // namespace holdup::cluster
