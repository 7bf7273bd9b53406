#include "segment/cutter.hpp"

#include <algorithm>
#include <span>

#include "base/limits.hpp"

namespace holdup::segment {
namespace {

// Leaves room for a `lost` and an `end`.
constexpr std::size_t kRoomForEvents = kMaxSegmentEvents - 2;
constexpr OpId kUnlisted = UINT32_MAX;

// The events that decide the state after all of them: what precedes both the last run and the last wait cannot.
std::span<const Event> deciding(std::span<const Event> events) {
  bool run = false, wait = false;
  std::size_t first = events.size();
  while (first > 0 && !(run && wait)) {
    const Kind kind = events[--first].kind;
    run |= kind == Kind::run;
    wait |= is_wait(kind);
  }
  return events.subspan(first);
}

}  // namespace

struct Cutter::Impl {
  OpNames op_names;
  Sink sink;
  Segment open;
  Nanos start = 0, latest = 0;
  State state;              // after the events before `applied`
  std::size_t applied = 0;  // it is brought up to date only when needed, which spares `add` all its branches
  std::uint64_t dropped = 0;
  std::vector<OpId> local_ops{0};  // the open segment's, by the job's
  std::vector<OpId> job_ops{0};    // and the reverse

  OpId localize(OpId op) {
    if (op < local_ops.size() && local_ops[op] != kUnlisted) [[likely]] {
      return local_ops[op];
    }
    return list(op);
  }

  [[gnu::noinline]] OpId list(OpId op) {
    if (op >= local_ops.size()) local_ops.resize(op + 1, kUnlisted);
    open.ops.emplace_back(op_names(op));
    job_ops.push_back(op);
    return local_ops[op] = job_ops.size() - 1;
  }

  void update_state() {
    for (const Event& event : deciding(std::span(open.events).subspan(applied))) {
      apply(state, start + event.offset_ns, event);
    }
    applied = open.events.size();
  }

  // Replaces the events from `kept` on, but for an `end`, with one `lost`. The next segment still opens in the true
  // state.
  void truncate(std::size_t kept) {
    update_state();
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
    applied = events.size();
  }

  void cut() {
    update_state();
    Blob blob = encode(open);
    while (blob.size() > kMaxSegmentBytes) {
      truncate(open.events.size() / 2);
      blob = encode(open);
    }
    const OpId current = job_ops[state.op];
    for (const OpId op : std::span(job_ops).subspan(1)) local_ops[op] = kUnlisted;
    job_ops.resize(1);
    open.ops.resize(1);
    open.events.clear();
    applied = 0;
    state.op = localize(current);
    open.opening = state;
    latest = start = slice_start(++open.header.slice);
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

void Cutter::resume(State state) {
  state.op = impl_->localize(state.op);
  impl_->open.opening = impl_->state = state;
}

void Cutter::add(Nanos time, Kind kind, std::uint32_t label, std::uint32_t peer, std::uint64_t value) {
  Impl& self = *impl_;
  advance(time);
  self.latest = std::max(self.latest, time);
  const std::uint32_t op_mask = -std::uint32_t{names_op(kind)};  // kinds come in no order that a branch could learn
  label = self.localize(label & op_mask) | (label & ~op_mask);
  Event& event = self.open.events.emplace_back();
  event.offset_ns = self.latest - self.start;
  event.kind = kind;
  event.label = label;
  event.peer = peer;
  event.value = value;
  if (kind == Kind::end) return self.cut();
  if (self.open.events.size() > kRoomForEvents) self.truncate(kRoomForEvents);
}

void Cutter::advance(Nanos time) {
  while (time >= impl_->start + kSliceLength) [[unlikely]] {
    impl_->cut();
  }
}

void Cutter::set_clock(Clock clock) { impl_->open.clock = clock; }
void Cutter::set_names(Names names) { impl_->open.names = std::move(names); }
std::uint64_t Cutter::dropped() const { return impl_->dropped; }

}  // namespace holdup::segment
