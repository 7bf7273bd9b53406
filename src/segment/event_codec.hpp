// The events of a segment, as columns.
//
// Events are sorted into groups of one kind and, as far as possible, one operator or channel, since a group's
// durations, peers and counts resemble each other far more than their neighbours' in time do. One column gives each
// event's group, which restores the order. Each group has a column for every field that its kind uses, and one for the
// time from each of its events to the next event of any group. A message's seq is stored as its step from the one
// before it on the same link, which is nearly always 1. Nothing in the decoder's loops branches on the data.
#pragma once

#include "segment/bytes.hpp"
#include "segment/event_columns.hpp"

namespace holdup::segment {

// There is at least one event. Their seqs are overwritten.
void write_events(Writer& out, const EventColumns& events);

// Throws Error unless there are `count`, all lie in the slice, the names that they use are below `ops`, and an `end`
// comes only last.
EventColumns read_events(Reader& in, std::size_t count, std::size_t ops);

}  // namespace holdup::segment
