#include "segment/cutter.hpp"

#include <algorithm>
#include <map>
#include <span>
#include <utility>

#include "base/limits.hpp"

namespace holdup::segment {
namespace {

// Leaves room for a `lost` and an `end`.
constexpr std::size_t kRoomForEvents = kMaxSegmentEvents - 2;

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

// The room for events that this thread's last cut left behind. Cutters that are given a whole slice at a time all use
// the same, which so stays in the cache.
std::vector<Event>& spare_room() {
  thread_local std::vector<Event> events;
  return events;
}

}  // namespace

struct Cutter::Impl {
  OpNames op_names;
  Sink sink;
  Segment open;  // its events are only the first `count`, and the rest is room
  std::size_t count = 0;
  Nanos start = 0, latest = 0;
  State state;              // after the events before `applied`
  std::size_t applied = 0;  // it is brought up to date only when needed, which spares `add` all its branches
  std::uint64_t dropped = 0;
  std::vector<OpId> local_ops{0};  // the open segment's, by the job's
  std::vector<OpId> job_ops{0};    // and the reverse
  std::map<SliceId, Vitals> later_vitals;

  bool is_listed(OpId op) const { return op < local_ops.size() && local_ops[op] != kUnlisted; }

  OpId localize(OpId op) {
    if (is_listed(op)) return local_ops[op];
    if (op >= local_ops.size()) local_ops.resize(op + 1, kUnlisted);
    open.ops.emplace_back(op_names(op));
    job_ops.push_back(op);
    return local_ops[op] = job_ops.size() - 1;
  }

  void open_in(State opening) {
    opening.op = localize(opening.op);
    if (names_system(opening.activity)) opening.peer = localize(opening.peer);
    open.opening = state = opening;
  }

  void update_state() {
    for (const Event& event : deciding(std::span(open.events).first(count).subspan(applied))) {
      apply(state, start + event.offset_ns, event);
    }
    applied = count;
  }

  // Replaces the events from `kept` on, but for an `end`, with one `lost`. The next segment still opens in the true
  // state.
  void truncate(std::size_t kept) {
    update_state();
    std::vector<Event>& events = open.events;
    events.resize(count);
    const Event last = events.back();
    Event gap{events[kept].offset_ns, Kind::lost};
    for (const Event& event : std::span(events).subspan(kept)) {
      dropped += is_counted(event.kind);
      gap.value += event.kind == Kind::lost ? event.value : is_counted(event.kind);
    }
    events.resize(kept);
    events.push_back(gap);
    if (last.kind == Kind::end) events.push_back(last);
    applied = count = events.size();
  }

  void cut() {
    update_state();
    place_stacks(open.vitals.samples, open.opening, std::span(open.events).first(count), open.ops);
    Blob blob = encode(open, std::span(open.events).first(count));
    while (blob.size() > kMaxSegmentBytes) {
      truncate(count / 2);
      blob = encode(open);
    }
    State next = state;
    next.op = job_ops[state.op];
    if (names_system(state.activity)) next.peer = job_ops[state.peer];
    for (const OpId op : std::span(job_ops).subspan(1)) local_ops[op] = kUnlisted;
    job_ops.resize(1);
    open.ops.resize(1);
    applied = count = 0;
    if (spare_room().size() < open.events.size()) spare_room().swap(open.events);
    open_in(next);
    latest = start = slice_start(++open.header.slice);
    open.vitals = {.backlog = open.vitals.backlog};
    if (const auto early = later_vitals.extract(open.header.slice)) open.vitals.add(early.mapped());
    sink(std::move(blob));
  }

  Room room(std::size_t events) {
    if (count == 0 && spare_room().size() > open.events.size()) spare_room().swap(open.events);
    const bool fits = count + events <= kRoomForEvents;
    // Each event of a full segment gives its room back, so making more than one's would take far longer than the event.
    if (const std::size_t size = count + (fits ? events : 1); open.events.size() < size) open.events.resize(size);
    Room room;
    room.next_ = open.events.data() + count;
    room.start_ = start;
    room.latest_ns_ = latest - start;
    if (fits) room.local_ops_ = local_ops;  // with none, it takes no event
    return room;
  }

  void advance(Nanos time) {
    while (time >= start + kSliceLength) cut();
  }

  // All that `add` may have to do.
  [[gnu::noinline]] void add_with_care(Nanos time, Kind kind, std::uint32_t label, std::uint32_t peer,
                                       std::uint64_t value) {
    advance(time);
    latest = std::max(latest, time);
    room(1);
    open.events[count++] = {static_cast<std::uint32_t>(latest - start), kind, names_op(kind) ? localize(label) : label,
                            names_system(kind) ? localize(peer) : peer, value};
    if (kind == Kind::end) return cut();
    if (count > kRoomForEvents) truncate(kRoomForEvents);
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

void Cutter::resume(State state) { impl_->open_in(state); }

void Cutter::add(Nanos time, Kind kind, std::uint32_t label, std::uint32_t peer, std::uint64_t value) {
  Room room = impl_->room(1);
  room.try_add(time, kind, label, peer, value) ? take_back(room) : impl_->add_with_care(time, kind, label, peer, value);
}

Cutter::Room Cutter::lend_room(std::size_t events) { return impl_->room(events); }

void Cutter::take_back(Room room) {
  impl_->count = room.next_ - impl_->open.events.data();
  impl_->latest = impl_->start + room.latest_ns_;
}

void Cutter::add_vitals(Nanos time, const Vitals& vitals) {
  Vitals& sum = time < impl_->start + kSliceLength ? impl_->open.vitals : impl_->later_vitals[slice_at(time)];
  const std::size_t stamped = sum.samples.stacks.size();
  sum.add(vitals);
  for (Stack& stack : std::span(sum.samples.stacks).subspan(stamped))
    stack.offset_ns = std::max(time, impl_->start) % kSliceLength;
}

void Cutter::move_by(SliceId slices) {
  segment::move_by(impl_->open, slices);
  segment::move_by(impl_->state, slices);
  impl_->start += slices * kSliceLength;
  impl_->latest += slices * kSliceLength;
  for (auto& [slice, vitals] : std::exchange(impl_->later_vitals, {})) impl_->later_vitals[slice + slices] = vitals;
}

void Cutter::advance(Nanos time) { impl_->advance(time); }
void Cutter::set_clock(Clock clock) { impl_->open.clock = clock; }
std::uint64_t Cutter::dropped() const { return impl_->dropped; }

}  // namespace holdup::segment
