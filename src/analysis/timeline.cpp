#include "analysis/timeline.hpp"

#include "analysis/lives.hpp"

namespace holdup::analysis {
namespace {

using segment::Event;
using segment::Kind;
using Reason = Wait::Reason;
using Ending = Wait::Ending;

// Of the receives that wake nobody, a segment with more events than this has one in 16 matched.
constexpr std::size_t kMatchAllUpTo = 1024;
constexpr std::uint32_t kSampleMask = 15;

// Appends to room that is known to be enough.
template <class T>
class Filler {
 public:
  explicit Filler(std::span<T> room) : first_(room.data()), end_(first_) {}
  void push_back(const T& item) { *end_++ = item; }
  T& back() const { return end_[-1]; }
  std::span<T> filled() const { return {first_, end_}; }

 private:
  T *first_, *end_;
};

template <class T>
std::span<T> thread_room(std::size_t count) {
  thread_local std::vector<T> room;
  if (room.size() < count) room.resize(count);
  return room;
}

bool begins_wait(Kind kind) { return segment::is_wait(kind) || kind >= Kind::lost; }
bool is_run(Kind kind) { return kind == Kind::run; }
bool is_send(Kind kind) { return kind == Kind::send; }
bool is_receive(Kind kind) { return kind == Kind::recv; }

class Builder {
 public:
  Builder(Timeline& line, WorkerId worker, std::uint32_t workers, const segment::EventColumns& events, Arena& arena)
      : line_(line),
        summary_(line.summary),
        worker_(worker),
        workers_(workers),
        arena_(arena),
        waits_(arena.take<Wait>(1 + events.count(begins_wait))),
        sends_(arena.take<Send>(events.count(is_send))),
        runs_(thread_room<Run>(1 + events.count(begins_wait) + events.count(is_run))),
        receives_(thread_room<Receive>(events.count(is_receive))),
        sample_mask_(events.size() > kMatchAllUpTo ? kSampleMask : 0) {
    line_.uses.resize(line_.ops.size());
  }

  // Returns the waking receives and a sample of the others, which last until the thread's next call.
  std::span<const Receive> build(const segment::State& opening, const segment::EventColumns& events) {
    open(opening);
    events.for_each([&](const Event& event) { add(event); });
    close();
    return receives_.filled();
  }

 private:
  void open(const segment::State& state) {
    using enum segment::Activity;
    const auto relative = [&](Nanos time) { return std::clamp(time, line_.start - kMaxAmount / 16, line_.start); };
    line_.opening_since = relative(state.period_since);
    period_since_ = idle_since_ = line_.opening_since - line_.start;
    since_ = relative(state.since) - line_.start;
    op_ = state.op;
    Wait first{.op = state.op, .peer = state.peer, .seq = state.value};
    if (state.activity == run) {
      first = {.end = 0, .ending = Ending::run};
      busy_ = true;
      records_ = bounded(state.value);
      runs_.push_back({0, op_});
    } else if (state.activity == unborn || state.activity == lost) {
      first.reason = state.activity == lost ? Reason::gap : Reason::unborn;
    } else {
      first.reason = state.activity == wait ? Reason::idle : state.activity == wait_on ? Reason::on : Reason::group;
    }
    waits_.push_back(first);
  }

  void add(const Event& event) {
    switch (event.kind) {
      case Kind::run:
        return run(event);
      case Kind::send:
        return send(event);
      case Kind::recv:
        return receive(event);
      case Kind::wait:
        return wait(event, Reason::idle);
      case Kind::wait_on:
        summary_.partner = event.peer;
        return wait(event, Reason::on);
      case Kind::wait_group:
        summary_.group = event.peer;
        wait(event, Reason::group);
        return line_.entries.push_back({event.peer, event.value, event.offset_ns, phase()});
      case Kind::output:
        return output(event.offset_ns);
      case Kind::records:
        records_ = bounded(records_ + bounded(event.value));
        return;
      case Kind::lost:
        (event.value > 0 ? summary_.dropped : summary_.cut_off) = true;
        summary_.lost_events = bounded(summary_.lost_events + bounded(event.value));
        return wait({event.offset_ns}, Reason::gap);
      case Kind::end:
        return wait({event.offset_ns}, Reason::ended);
    }
  }

  Phase phase() const { return static_cast<Phase>(2 * waits_.filled().size() - 2 + (busy_ ? 1 : 0)); }

  // A run that a gap or the slice's end cuts short is not `done`.
  void end_run(Offset now, bool done) {
    OpUse& use = line_.uses[op_];
    use.busy += now - std::max<Nanos>(since_, 0);
    if (!in_touch_) summary_.aside += now - std::max<Nanos>(since_, 0);
    const Nanos length = now - since_;
    if (!done || (length == 0 && records_ == 0)) return;
    use.done_time += length;
    use.done_longest = std::max(use.done_longest, length);
    use.done_records = bounded(use.done_records + records_);
    ++use.done_runs;
    if (!only_woken_) return;
    use.woken_time += length;
    ++use.woken_runs;
  }

  void end_wait(Offset now, Ending ending) {
    Wait& last = waits_.back();
    last.end = now;
    last.ending = ending;
    if (last.reason == Reason::on || last.reason == Reason::group) summary_.blocked += now - last.begin;
    if (last.reason == Reason::idle && ending == Ending::run) summary_.idle += now - period_since_;
    if (last.reason == Reason::unborn || last.reason >= Reason::gap) {
      period_since_ = now;
    } else if (ending != Ending::open) {
      summary_.longest_wait = std::max(summary_.longest_wait, now - period_since_);
    }
  }

  void begin_run(Offset now, OpId op, std::int64_t records) {
    if (!busy_) period_since_ = now;
    if (runs_.filled().empty() || runs_.back().op != op) runs_.push_back({now, op});
    busy_ = true;
    op_ = op;
    since_ = now;
    records_ = records;
  }

  void run(const Event& event) {
    for (Receive& receive : receives_.filled().subspan(labelled_)) receive.op = static_cast<ShortOp>(event.label);
    labelled_ = receives_.filled().size();
    busy_ ? end_run(event.offset_ns, true) : end_wait(event.offset_ns, Ending::run);
    begin_run(event.offset_ns, event.label, bounded(event.value));
    in_touch_ = std::exchange(prompted_, false);
    only_woken_ = false;
  }

  void wait(const Event& event, Reason reason) {
    busy_ ? end_run(event.offset_ns, reason != Reason::gap) : end_wait(event.offset_ns, Ending::replaced);
    if (busy_) period_since_ = idle_since_ = event.offset_ns;
    waits_.push_back(
        {.begin = event.offset_ns, .reason = reason, .op = event.label, .peer = event.peer, .seq = event.value});
    labelled_ = receives_.filled().size();
    busy_ = only_woken_ = false;
    op_ = event.label;
    since_ = event.offset_ns;
  }

  void send(const Event& event) {
    if (event.peer >= workers_) return;
    in_touch_ = true;
    sends_.push_back({event.value, event.label, event.offset_ns, phase(), static_cast<ShortWorker>(event.peer),
                      static_cast<ShortOp>(op_)});
  }

  void receive(const Event& event) {
    const bool waking = !busy_ && waits_.back().reason != Reason::gap;
    if (waking) {
      end_wait(event.offset_ns, Ending::message);
      Wait& last = waits_.back();
      last.peer = event.peer;
      last.ch = event.label;
      last.seq = event.value;
      begin_run(event.offset_ns, op_, 0);
      only_woken_ = in_touch_ = true;
    }
    prompted_ = true;
    if (event.peer >= workers_) return;
    ++summary_.received;
    if (waking || (message_hash(event.peer + worker_, event.label, event.value) & sample_mask_) == 0) {
      const auto wait = static_cast<Offset>(waking ? std::min(event.offset_ns - idle_since_, kSliceLength) : 0);
      receives_.push_back({event.value, event.label, event.offset_ns, phase(), wait,
                           static_cast<ShortWorker>(event.peer), static_cast<ShortWorker>(worker_),
                           static_cast<ShortOp>(op_), waking});
    }
  }

  void output(Offset now) {
    ++summary_.outputs;
    std::vector<Start>& outputs = line_.outputs;
    if (outputs.empty() || outputs.back().offset / kBucketLength != now / kBucketLength) outputs.emplace_back();
    outputs.back() = {now, worker_, phase(), outputs.back().votes + 1};
  }

  segment::Activity activity() const {
    using enum segment::Activity;
    if (busy_) return run;
    switch (waits_.back().reason) {
      case Reason::on:
        return wait_on;
      case Reason::group:
        return wait_group;
      case Reason::gap:
        return lost;
      case Reason::idle:
        return wait;
      default:
        return unborn;
    }
  }

  void close() {
    // Sends alone make a worker that has recorded nothing else a waiting one, as they do in a segment's opening state.
    Wait& first = waits_.filled().front();
    if (first.reason == Reason::unborn && first.ending == Ending::open && summary_.born) first.reason = Reason::idle;
    busy_ ? end_run(kSliceEnd, false) : end_wait(kSliceEnd, Ending::open);
    summary_.ended = !busy_ && waits_.back().reason == Reason::ended;
    summary_.activity = activity();
    summary_.op = op_;
    summary_.peer = busy_ ? 0 : waits_.back().peer;
    summary_.records = busy_ ? records_ : 0;
    summary_.since = line_.start + since_;
    summary_.period_since = line_.start + period_since_;
    summary_.sent = std::ssize(sends_.filled());
    for (OpId op = 0; op < line_.uses.size(); ++op) {
      line_.uses[op].worker = worker_;
      line_.uses[op].op = op;
      summary_.busy += line_.uses[op].busy;
    }
    if (summary_.partner == kNoPeer && !receives_.filled().empty()) summary_.partner = receives_.back().from;
    const std::span<Run> runs = arena_.take<Run>(runs_.filled().size());
    std::ranges::copy(runs_.filled(), runs.begin());
    line_.runs = runs;
    line_.waits = waits_.filled();
    line_.sends = Sends(sends_.filled(), arena_);
  }

  Timeline& line_;
  WorkerSummary& summary_;
  WorkerId worker_;
  std::uint32_t workers_;
  Arena& arena_;
  Filler<Wait> waits_;
  Filler<Send> sends_;
  Filler<Run> runs_;
  Filler<Receive> receives_;
  std::uint32_t sample_mask_;
  std::size_t labelled_ = 0;  // the receives before this one have their operator
  bool busy_ = false, only_woken_ = false;
  bool prompted_ = false;  // a receive has come since the last run began
  bool in_touch_ = true;   // this run followed a receive, or has sent
  OpId op_ = 0;
  Nanos since_ = 0, period_since_ = 0, idle_since_ = 0;  // from the slice's start, so negative if before it
  std::int64_t records_ = 0;
};

template <class T>
std::size_t bytes_of(const std::vector<T>& items) {
  return items.capacity() * sizeof(T);
}

}  // namespace

Phase Timeline::phase_before(Offset offset) const {
  const auto next =
      std::partition_point(waits.begin() + 1, waits.end(), [&](const Wait& wait) { return wait.begin < offset; });
  const Wait& last = next[-1];
  const bool busy = last.reason == Reason::none || (last.work_follows() && last.end < offset);
  return static_cast<Phase>(2 * (next - waits.begin() - 1) + (busy ? 1 : 0));
}

Nanos Timeline::idle_since(std::size_t wait) const {
  while (wait > 0 && !waits[wait - 1].work_follows()) --wait;
  return wait == 0 ? opening_since : start + waits[wait].begin;
}

std::size_t Timeline::memory_bytes() const {
  return sizeof *this + bytes_of(ops) + bytes_of(entries) + bytes_of(outputs) + bytes_of(uses);
}

// Everything is inlined, so that the builder's state can stay in registers.
[[gnu::flatten]] Timeline build_timeline(SliceId slice, WorkerId worker, std::uint32_t workers,
                                         std::span<const Blob> segments, Arena& arena, Traffic* traffic) {
  segment::Segment segment;
  Timeline line;
  line.start = slice_start(slice);
  const segment::EventColumns events = join_lives(segments, segment, line.summary);
  line.names = std::move(segment.names);
  line.ops = std::move(segment.ops);
  const std::span<const Receive> receives =
      Builder(line, worker, workers, events, arena).build(segment.opening, events);
  if (traffic != nullptr) traffic->add(events, receives);
  return line;
}

}  // namespace holdup::analysis
