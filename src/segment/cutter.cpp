#include "segment/cutter.hpp"

#include <algorithm>
#include <map>
#include <ranges>
#include <span>
#include <utility>

#include "base/limits.hpp"
#include "base/prefetch.hpp"
#include "segment/open_segment.hpp"

namespace holdup::segment {
namespace {

// Leaves room for a `lost` and an `end`.
constexpr std::size_t kRoomForEvents = kMaxSegmentEvents - 2;

// The first of the events from `from` on that decide the state after all of them: what precedes both the last run and
// the last wait cannot.
std::size_t first_deciding(const EventLog& events, std::size_t from) {
  bool run = false, wait = false;
  std::size_t first = events.size();
  while (first > from && !(run && wait)) {
    const Kind kind = events[--first].kind;
    run |= kind == Kind::run;
    wait |= is_wait(kind);
  }
  return first;
}

}  // namespace

struct Cutter::Impl {
  OpNames op_names;
  Sink sink;
  Segment open;  // but for its events and its table
  OpenSegment filling;
  EventLog& events = filling.events;
  Nanos start = 0;
  State state;              // after the events before `applied`, with the job's names
  std::size_t applied = 0;  // it is brought up to date only when needed, which spares `add` all its branches
  std::uint64_t dropped = 0;
  std::map<SliceId, Vitals> later_vitals;

  void open_in(const State& opening) {
    open.opening = opening;
    open.opening.op = filling.localize(opening.op);
    if (names_system(opening.activity)) open.opening.peer = filling.localize(opening.peer);
  }

  void update_state() {
    for (applied = first_deciding(events, applied); applied < events.size(); ++applied) {
      const Event event = events[applied];
      apply(state, start + event.offset_ns, event);
    }
  }

  // What the worker was doing, with the segment's names. It is unborn after its end.
  State state_at(Offset offset) {
    const auto numbers = std::views::iota(std::size_t{0}, events.size());
    const std::size_t end =
        std::ranges::partition_point(numbers, [&](std::size_t i) { return events[i].offset_ns <= offset; }) -
        numbers.begin();
    if (end > 0 && is_end(events[end - 1].kind)) return {};
    std::size_t next = end;
    while (next > 0 && (next == end || !names_op(events[next].kind))) --next;
    State then = open.opening;
    for (; next < end; ++next) {
      Event event = events[next];
      if (names_op(event.kind)) event.label = filling.localize(event.label);
      if (names_system(event.kind)) event.peer = filling.localize(event.peer);
      apply(then, 0, event);
    }
    return then;
  }

  // Replaces the events from `kept` on, but for an `end`, with one `lost`. The next segment still opens in the true
  // state.
  void truncate(std::size_t kept) {
    update_state();
    const Event last = events[events.size() - 1];
    Event gap{events[kept].offset_ns, Kind::lost};
    for (; events.size() > kept; events.pop_back()) {
      const Event event = events[events.size() - 1];
      dropped += is_counted(event.kind);
      gap.value += event.kind == Kind::lost ? event.value : is_counted(event.kind);
    }
    events.push_back(gap, 0);
    if (last.kind == Kind::end) events.push_back(last, 0);
    applied = events.size();
  }

  void cut() {
    update_state();
    const std::span names = filling.job_ops();
    open.ops.resize(names.size());
    for (std::size_t local = 1; local < names.size(); ++local) open.ops[local] = op_names(names[local]);
    place_stacks(
        open.vitals.samples, [this](Offset offset) { return state_at(offset); }, open.ops);
    Blob blob = encode(open, events, filling.local_ops());
    while (blob.size() > kMaxSegmentBytes) {
      truncate(events.size() / 2);
      blob = encode(open, events, filling.local_ops());
    }
    applied = 0;
    filling.clear();
    open_in(state);
    start = slice_start(++open.header.slice);
    open.vitals = {.backlog = open.vitals.backlog, .planned = carried_over(open.vitals.planned)};
    if (const auto early = later_vitals.extract(open.header.slice)) open.vitals.add(early.mapped());
    sink(std::move(blob));
  }

  void keep_within_limit() {
    if (events.size() > kRoomForEvents) truncate(kRoomForEvents);
  }

  void advance(Nanos time) {
    while (time >= start + kSliceLength) cut();
  }

  void add(Nanos time, Kind kind, std::uint32_t label, std::uint32_t peer, std::uint64_t value) {
    advance(time);
    filling.add({static_cast<Offset>(std::max(time, start) - start), kind, label, peer, value});
    kind == Kind::end ? cut() : keep_within_limit();
  }
};

Cutter::Cutter(Key key, Names names, SliceId first, OpNames op_names, Sink sink)
    : impl_(std::make_unique<Impl>(std::move(op_names), std::move(sink))) {
  impl_->open.header = {first, key};
  impl_->open.names = std::move(names);
  impl_->start = slice_start(first);
}

Cutter::Cutter(Cutter&&) noexcept = default;
Cutter::~Cutter() = default;

void Cutter::resume(State state) { impl_->open_in(impl_->state = state); }

void Cutter::add(Nanos time, Kind kind, std::uint32_t label, std::uint32_t peer, std::uint64_t value) {
  impl_->add(time, kind, label, peer, value);
}

Cutter::Added Cutter::add_ordinary(std::span<const PackedEvent> events, const Reading& reading) {
  const Added added = impl_->filling.add_ordinary(events, impl_->start, reading);
  impl_->keep_within_limit();
  return added;
}

void Cutter::add_vitals(Nanos time, Vitals vitals) {
  const auto offset = static_cast<std::uint32_t>(std::max(time, impl_->start) % kSliceLength);
  for (Stack& stack : vitals.samples.stacks) stack.offset_ns = offset;
  for (PlannedMark& mark : vitals.planned) mark.offset_ns = offset;
  (time < impl_->start + kSliceLength ? impl_->open.vitals : impl_->later_vitals[slice_at(time)]).add(vitals);
}

void Cutter::move_by(SliceId slices) {
  segment::move_by(impl_->open, slices);
  segment::move_by(impl_->state, slices);
  impl_->start += slices * kSliceLength;
  for (auto& [slice, vitals] : std::exchange(impl_->later_vitals, {})) impl_->later_vitals[slice + slices] = vitals;
}

void Cutter::advance(Nanos time) { impl_->advance(time); }
void Cutter::set_clock(Clock clock) { impl_->open.clock = clock; }
void Cutter::prefetch() const {
  holdup::prefetch({reinterpret_cast<const char*>(impl_.get()), sizeof(Impl)}, sizeof(Impl));
}
Nanos Cutter::open_since() const { return impl_->start; }
std::uint64_t Cutter::dropped() const { return impl_->dropped; }

}  // namespace holdup::segment
