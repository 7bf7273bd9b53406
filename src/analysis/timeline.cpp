#include "analysis/timeline.hpp"

#include <functional>

#include "analysis/lives.hpp"
#include "segment/vectors.hpp"

namespace holdup::analysis {
namespace {

using Reason = Wait::Reason;
using Ending = Wait::Ending;

// Of the receives that wake nobody, a segment with more events than this has one in 16 matched.
constexpr std::size_t kMatchAllUpTo = 1024;
constexpr std::uint32_t kSampleMask = 15;

struct Run {
  Offset begin = 0;
  OpId op = 0;
};

struct Send {
  std::uint64_t seq = 0;
  std::uint32_t ch = 0;
  Offset offset = 0;
  Phase phase = 0;
  ShortWorker to = 0;
  std::uint16_t op = 0;
};

// Appends to room that is known to be enough.
template <class T>
class Filler {
 public:
  explicit Filler(std::span<T> room) : first_(room.data()), end_(first_) {}
  void push_back(const T& item) { *end_++ = item; }
  // Without a branch. There must be room even if it is not wanted.
  void push_back_if(bool wanted, const T& item) {
    *end_ = item;
    end_ += wanted;
  }
  bool empty() const { return end_ == first_; }
  void clear() { end_ = first_; }
  T pop_back() { return *--end_; }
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

bool begins_wait(segment::Kind kind) { return segment::is_wait(kind) || kind >= segment::Kind::lost; }
bool is_run(segment::Kind kind) { return kind == segment::Kind::run; }
bool is_send(segment::Kind kind) { return kind == segment::Kind::send; }
bool is_receive(segment::Kind kind) { return kind == segment::Kind::recv; }

// The runs of one operator that have ended, and that began in one way: with a `run`, or with a waking receive.
struct RunTotals {
  Nanos time = 0, longest = 0, looping = 0;
  std::int64_t count = 0;
  Nanos unfinished = 0;  // the busy time that `time` lacks; negative if a run began before the slice
  unsigned __int128 records = 0;
};

// Each instruction on the paths of runs, waits, sends and receives costs the engine about 1%.
class Builder {
 public:
  Builder(Timeline& line, WorkerId worker, const segment::EventColumns& events, Arena& arena, Traffic& traffic)
      : line_(line),
        summary_(line.summary),
        worker_(worker),
        fields_(events.fields),
        arena_(arena),
        traffic_(traffic),
        workers_(traffic.workers()),
        waits_(thread_room<Wait>(1 + events.count(begins_wait))),
        sends_(thread_room<Send>(events.count(is_send))),
        runs_(thread_room<Run>(2 + events.count(begins_wait) + events.count(is_run))),
        unlabelled_(thread_room<Receive*>(events.count(is_receive))),
        totals_(thread_room<RunTotals>(2 * line.ops.size()).first(2 * line.ops.size())),
        sample_mask_(events.size() > kMatchAllUpTo ? kSampleMask : 0) {
    std::ranges::fill(totals_, RunTotals{});
  }

  void build(const segment::State& opening, const segment::EventColumns& events) {
    open(opening);
    events.for_each_place([&](segment::Kind kind, Offset now, std::size_t place) { add(kind, now, place); });
    close();
    pack();
  }

 private:
  void open(const segment::State& state) {
    using enum segment::Activity;
    const auto relative = [&](Nanos time) { return std::clamp(time, line_.start - kMaxAmount / 16, line_.start); };
    line_.opening_since = relative(state.period_since);
    period_since_ = idle_since_ = line_.opening_since - line_.start;
    const Nanos since = relative(state.since) - line_.start;
    op_ = state.op;
    Wait first{.op = state.op, .peer = state.peer, .seq = state.value};
    if (state.activity == run) {
      first = {.end = 0, .ending = Ending::run};
      begin_run(0, op_, state.value, false);
      phase_ = 1;
      total_->unfinished = since;
    } else if (state.activity == unborn || state.activity == lost) {
      first.reason = state.activity == lost ? Reason::gap : Reason::unborn;
    } else {
      first.reason = state.activity == wait ? Reason::idle : state.activity == wait_on ? Reason::on : Reason::group;
    }
    since_ = since;
    waits_.push_back(first);
  }

  void add(segment::Kind kind, Offset now, std::size_t place) {
    if (kind == segment::Kind::run) return run(now, fields_.labels[place], fields_.values[place]);
    if (kind == segment::Kind::send)
      return send(now, fields_.peers[place], fields_.labels[place], fields_.values[place]);
    if (kind == segment::Kind::recv)
      return receive(now, fields_.peers[place], fields_.labels[place], fields_.values[place]);
    if (kind == segment::Kind::wait) [[likely]]
      return wait({.begin = now, .reason = Reason::idle, .op = fields_.labels[place]});
    add_other({now, kind, fields_.labels[place], fields_.peers[place], fields_.values[place]});
  }

  void add_other(const segment::Event& event) {
    Wait next{.begin = event.offset_ns, .op = event.label, .peer = event.peer, .seq = event.value};
    switch (event.kind) {
      case segment::Kind::wait_on:
        summary_.partner = event.peer;
        next.reason = Reason::on;
        break;
      case segment::Kind::wait_group:
        summary_.group = event.peer;
        next.reason = Reason::group;
        break;
      case segment::Kind::output:
        return output(event.offset_ns);
      case segment::Kind::records:
        records_ = bounded(records_) + bounded(event.value);
        return;
      case segment::Kind::lost:
        (event.value > 0 ? summary_.dropped : summary_.cut_off) = true;
        summary_.lost_events = bounded(summary_.lost_events + bounded(event.value));
        next = {.begin = event.offset_ns, .reason = Reason::gap};
        break;
      default:
        next = {.begin = event.offset_ns, .reason = Reason::ended};
    }
    wait(next);
    if (event.kind == segment::Kind::wait_group)
      line_.entries.push_back({event.peer, event.value, event.offset_ns, phase_});
  }

  bool busy() const { return Timeline::busy_in(phase_); }

  void begin_run(Offset now, OpId op, std::uint64_t records, bool woken) {
    runs_.push_back_if(op != std::exchange(last_run_op_, op), {now, op});
    total_ = &totals_[2 * std::size_t{op} + (woken ? 1 : 0)];
    op_ = op;
    since_ = now;
    records_ = records;
  }

  // A run that a gap or the slice's end cuts short is not `done`.
  void end_run(Offset now, bool done) {
    const Nanos length = now - since_;
    if (!in_touch_) {
      summary_.aside += length;
      if (Nanos{runs_.back().begin} < since_) total_->looping += length;
    }
    if (!done || (length | records_) == 0) [[unlikely]] {
      total_->unfinished += length;
      return;
    }
    total_->time += length;
    if (length > total_->longest) [[unlikely]]
      total_->longest = length;
    total_->records += records_;
    ++total_->count;
  }

  void end_wait(Offset now, Ending ending) {
    Wait& last = waits_.back();
    last.end = now;
    last.ending = ending;
    if (last.reason != Reason::idle) [[unlikely]] {
      if (last.reason == Reason::on || last.reason == Reason::group) {
        summary_.blocked += now - last.begin;
      } else {
        period_since_ = now;
      }
    }
    if (last.reason == Reason::idle && ending == Ending::run) summary_.idle += now - period_since_;
    if (ending == Ending::open) return;
    if (now - period_since_ > summary_.longest_wait) [[unlikely]]
      summary_.longest_wait = now - period_since_;
    if (last.work_follows()) {
      period_since_ = now;
      ++phase_;
    }
  }

  void run(Offset now, OpId op, std::uint64_t records) {
    while (!unlabelled_.empty()) unlabelled_.pop_back()->op = op;
    busy() ? end_run(now, true) : end_wait(now, Ending::run);
    begin_run(now, op, records, false);
    in_touch_ = std::exchange(prompted_, false);
  }

  void wait(const Wait& next) {
    if (busy()) [[likely]] {
      end_run(next.begin, next.reason != Reason::gap);
      period_since_ = idle_since_ = next.begin;
      ++phase_;
    } else {
      end_wait(next.begin, Ending::replaced);
      phase_ += 2;
    }
    waits_.push_back(next);
    unlabelled_.clear();
    op_ = next.op;
    since_ = next.begin;
  }

  void send(Offset now, WorkerId to, std::uint32_t ch, std::uint64_t seq) {
    if (to >= workers_) [[unlikely]]
      return;
    in_touch_ = true;
    sends_.push_back({seq, ch, now, phase_, static_cast<ShortWorker>(to), static_cast<std::uint16_t>(op_)});
  }

  // A worker that loops until a message comes has taken it as soon as it could.
  bool ends_longest_loop(Offset now, WorkerId from) {
    if (!busy() || from >= workers_) return false;
    const Offset begin = runs_.back().begin;
    if (Nanos{begin} >= since_ || now - begin <= summary_.awaited_for) return false;
    summary_.awaited = from;
    summary_.awaited_for = now - begin;
    return true;
  }

  void receive(Offset now, WorkerId from, std::uint32_t ch, std::uint64_t seq) {
    const bool awaited = !in_touch_ && !prompted_ && ends_longest_loop(now, from);
    prompted_ = true;
    const bool waking = !busy() && waits_.back().reason != Reason::gap;
    if (waking) {
      end_wait(now, Ending::message);
      Wait& last = waits_.back();
      last.peer = from;
      last.ch = ch;
      last.seq = seq;
      begin_run(now, op_, 0, true);
      in_touch_ = true;
    }
    if (from >= workers_) [[unlikely]]
      return;
    if (!waking && !awaited && (mix(std::uint64_t{from + worker_} << 32U | ch, seq) & sample_mask_) != 0) return;
    const auto wait = static_cast<Offset>(waking ? std::min(now - idle_since_, kSliceLength) : 0);
    Receive& kept = traffic_.add_receive(from);
    kept = {seq, ch, now, phase_, wait, op_, static_cast<ShortWorker>(worker_), waking};
    unlabelled_.push_back(&kept);
    last_sender_ = from;
  }

  void output(Offset now) {
    ++summary_.outputs;
    std::vector<Start>& outputs = line_.outputs;
    if (outputs.empty() || outputs.back().offset / kBucketLength != now / kBucketLength) outputs.emplace_back();
    outputs.back() = {now, worker_, phase_, outputs.back().votes + 1};
  }

  segment::Activity activity() const {
    using enum segment::Activity;
    if (busy()) return run;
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

  OpUse use_of(OpId op) const {
    const RunTotals &named = totals_[2 * std::size_t{op}], &woken = totals_[2 * std::size_t{op} + 1];
    return {.worker = worker_,
            .op = op,
            .busy = named.time + named.unfinished + woken.time + woken.unfinished,
            .looping = named.looping,
            .done_time = named.time + woken.time,
            .done_longest = std::max(named.longest, woken.longest),
            .done_records =
                static_cast<std::int64_t>(std::min<unsigned __int128>(named.records + woken.records, kMaxAmount)),
            .done_runs = named.count + woken.count,
            .woken_time = woken.time,
            .woken_runs = woken.count};
  }

  void close() {
    // Sends alone make a worker that has recorded nothing else a waiting one, as they do in a segment's opening state.
    Wait& first = waits_.filled().front();
    if (first.reason == Reason::unborn && first.ending == Ending::open && summary_.born) first.reason = Reason::idle;
    busy() ? end_run(kSliceEnd, false) : end_wait(kSliceEnd, Ending::open);
    summary_.ended = !busy() && waits_.back().reason == Reason::ended;
    summary_.activity = activity();
    summary_.op = op_;
    summary_.peer = busy() ? 0 : waits_.back().peer;
    summary_.records = busy() ? bounded(records_) : 0;
    summary_.since = line_.start + since_;
    summary_.period_since = line_.start + period_since_;
    summary_.worked_until = busy() ? kSliceLength : std::max<Nanos>(0, idle_since_);
    summary_.sent = std::ssize(sends_.filled());
    for (OpId op = 0; op < line_.ops.size(); ++op) summary_.busy += line_.uses.emplace_back(use_of(op)).busy;
    if (summary_.partner == kNoPeer) summary_.partner = last_sender_;
  }

  void pack() {
    const auto runs = [&](auto field) { return Packed(runs_.filled(), arena_, std::mem_fn(field)); };
    const auto waits = [&](auto field) { return Packed(waits_.filled(), arena_, field); };
    const auto sends = [&](auto field) { return Packed(sends_.filled(), arena_, field); };
    line_.runs = {runs(&Run::begin), runs(&Run::op)};
    line_.waits = {waits([](const Wait& wait) { return wait.begin; }),
                   waits([](const Wait& wait) { return wait.end - wait.begin; }),
                   waits([](const Wait& wait) { return wait.reason; }),
                   waits([](const Wait& wait) { return wait.ending; }),
                   waits([](const Wait& wait) { return wait.op; }),
                   waits([](const Wait& wait) { return wait.peer; }),
                   waits([](const Wait& wait) { return wait.ch; }),
                   waits([](const Wait& wait) { return low_half(wait.seq); }),
                   waits([](const Wait& wait) { return high_half(wait.seq); })};
    line_.sends = {sends([](const Send& send) { return send.to; }),
                   sends([](const Send& send) { return send.ch; }),
                   sends([](const Send& send) { return low_half(send.seq); }),
                   sends([](const Send& send) { return high_half(send.seq); }),
                   sends([](const Send& send) { return send.offset; }),
                   sends([](const Send& send) { return send.phase; }),
                   sends([](const Send& send) { return send.op; })};
  }

  Timeline& line_;
  WorkerSummary& summary_;
  WorkerId worker_;
  segment::Fields fields_;
  Arena& arena_;
  Traffic& traffic_;
  std::size_t workers_;
  Filler<Wait> waits_;
  Filler<Send> sends_;
  Filler<Run> runs_;
  Filler<Receive*> unlabelled_;  // the receives that the next run will give its operator
  std::span<RunTotals> totals_;  // two for each operator
  std::uint32_t sample_mask_;
  Phase phase_ = 0;
  bool prompted_ = false;  // a receive has come since the last run began
  bool in_touch_ = true;   // this run followed a receive, or has sent
  OpId op_ = 0, last_run_op_ = ~OpId{0};
  WorkerId last_sender_ = kNoPeer;
  Nanos since_ = 0, period_since_ = 0, idle_since_ = 0;  // from the slice's start, so negative if before it
  std::uint64_t records_ = 0;
  RunTotals* total_ = nullptr;  // that this run adds to
};

template <class T>
std::size_t bytes_of(const std::vector<T>& items) {
  return items.capacity() * sizeof(T);
}

}  // namespace

Wait Waits::operator[](std::size_t wait) const {
  return {begin[wait],
          begin[wait] + length[wait],
          static_cast<Reason>(reason[wait]),
          static_cast<Ending>(ending[wait]),
          op[wait],
          peer[wait],
          ch[wait],
          from_halves(seq_low[wait], seq_high[wait])};
}

Phase Timeline::phase_before(Offset offset) const {
  const std::size_t last = std::max<std::size_t>(1, waits.begin.count_below(offset)) - 1;
  const bool busy = static_cast<Reason>(waits.reason[last]) == Reason::none ||
                    (waits.work_follows(last) && waits.begin[last] + waits.length[last] < offset);
  return static_cast<Phase>(2 * last + (busy ? 1 : 0));
}

Nanos Timeline::idle_since(std::size_t wait) const {
  while (wait > 0 && !waits.work_follows(wait - 1)) --wait;
  return wait == 0 ? opening_since : start + waits.begin[wait];
}

std::size_t Timeline::memory_bytes() const {
  return sizeof *this + bytes_of(ops) + bytes_of(entries) + bytes_of(outputs) + bytes_of(uses);
}

Timeline build_timeline(SliceId slice, WorkerId worker, std::span<const Blob> segments, Arena& arena,
                        Traffic& traffic) {
  segment::Segment segment;
  Timeline line;
  line.start = slice_start(slice);
  const segment::EventColumns events = join_lives(segments, segment, line.summary);
  line.names = std::move(segment.names);
  line.ops = std::move(segment.ops);
  line.summary.received = traffic.count(events);
  segment::with_best_instructions(
      [&] { Builder(line, worker, events, arena, traffic).build(segment.opening, events); });
  return line;
}

}  // namespace holdup::analysis
