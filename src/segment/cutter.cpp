#include "segment/cutter.hpp"

#include <algorithm>
#include <span>

#include "base/limits.hpp"

namespace holdup::segment {
namespace {

// Leaves room for a `lost` and an `end`.
constexpr std::size_t kRoomForEvents = kMaxSegmentEvents - 2;

}  // namespace

struct Cutter::Impl {
  OpNames op_names;
  Sink sink;
  Segment open;  // its operators are the job's until it is cut
  State state;
  Nanos start = 0, latest = 0;
  std::uint64_t dropped = 0;
  std::vector<OpId> local_ops;  // by the job's OpId; all 0 between cuts
  std::vector<OpId> used_ops;

  OpId localize(OpId op) {
    if (op == 0) return 0;
    if (op >= local_ops.size()) local_ops.resize(op + 1);
    if (local_ops[op] == 0) {
      local_ops[op] = open.ops.size();
      open.ops.emplace_back(op_names(op));
      used_ops.push_back(op);
    }
    return local_ops[op];
  }

  // Replaces the events from `kept` on, but for an `end`, with one `lost`.
  void truncate(std::size_t kept) {
    std::vector<Event>& events = open.events;
    const Event last = events.back();
    Event gap{events[kept].offset_ns, Kind::lost};
    for (const Event& event : std::span(events).subspan(kept)) {
      dropped += is_counted(event.kind);
      gap.value += event.kind == Kind::lost ? event.value : is_counted(event.kind);
    }
    events.resize(kept);
    events.push_back(gap);
    if (last.kind == Kind::end) events.push_back(last);
  }

  void cut() {
    open.opening.op = localize(open.opening.op);
    for (Event& event : open.events) {
      if (names_op(event.kind)) event.label = localize(event.label);
    }
    Blob blob = encode(open);
    while (blob.size() > kMaxSegmentBytes) {
      truncate(open.events.size() / 2);
      blob = encode(open);
    }
    for (const OpId op : used_ops) local_ops[op] = 0;
    used_ops.clear();
    open.ops.resize(1);
    open.events.clear();
    open.opening = state;
    start = slice_start(++open.header.slice);
    latest = start;
    sink(std::move(blob));
  }
};

Cutter::Cutter(Key key, Names names, SliceId first, OpNames op_names, Sink sink)
    : impl_(std::make_unique<Impl>(std::move(op_names), std::move(sink))) {
  impl_->open.header = {first, key};
  impl_->open.names = std::move(names);
  impl_->start = impl_->latest = slice_start(first);
}

Cutter::Cutter(Cutter&&) noexcept = default;
Cutter::~Cutter() = default;

void Cutter::add(Nanos time, Kind kind, std::uint32_t label, std::uint32_t peer, std::uint64_t value) {
  Impl& self = *impl_;
  advance(time);
  self.latest = std::max(self.latest, time);
  const Event event{static_cast<std::uint32_t>(self.latest - self.start), kind, label, peer, value};
  apply(self.state, self.latest, event);
  self.open.events.push_back(event);
  if (self.open.events.size() > kRoomForEvents) self.truncate(kRoomForEvents);
  if (kind == Kind::end) self.cut();
}

void Cutter::advance(Nanos time) {
  while (time >= impl_->start + kSliceLength) impl_->cut();
}

void Cutter::set_clock(Clock clock) { impl_->open.clock = clock; }
void Cutter::set_names(Names names) { impl_->open.names = std::move(names); }
std::uint64_t Cutter::dropped() const { return impl_->dropped; }

}  // namespace holdup::segment
