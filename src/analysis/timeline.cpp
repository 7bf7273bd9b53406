#include "analysis/timeline.hpp"

#include <bit>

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

constexpr std::uint32_t message_hash(WorkerId peer, std::uint32_t ch, std::uint64_t seq) {
  return mix(std::uint64_t{peer} << 32U | ch, seq);
}

// Vectors that grow to a segment's size once for each thread. A timeline gets copies that fit exactly.
struct Scratch {
  std::vector<Wait> waits;
  std::vector<Run> runs;
  std::vector<Transfer> sends, receives;
};

class Builder {
 public:
  Builder(Timeline& line, WorkerId worker, Traffic& traffic, Scratch& scratch)
      : line_(line), summary_(line.summary), worker_(worker), traffic_(traffic), scratch_(scratch) {
    scratch_.waits.clear();
    scratch_.runs.clear();
    scratch_.sends.clear();
    scratch_.receives.clear();
  }

  void build(const segment::Segment& segment) {
    line_.uses.resize(line_.ops.size());
    sample_mask_ = segment.events.size() > kMatchAllUpTo ? kSampleMask : 0;
    open(segment.opening);
    for (const Event& event : segment.events) add(event);
    close();
  }

 private:
  void open(const segment::State& state) {
    using enum segment::Activity;
    const auto relative = [&](Nanos time) { return std::clamp(time, line_.start - kMaxAmount / 16, line_.start); };
    line_.opening_since = relative(state.period_since);
    period_since_ = line_.opening_since - line_.start;
    since_ = relative(state.since) - line_.start;
    op_ = state.op;
    Wait first{.op = state.op, .peer = state.peer, .seq = state.value};
    if (state.activity == run) {
      first = {.end = 0, .ending = Ending::run};
      busy_ = true;
      records_ = bounded(state.value);
      scratch_.runs.push_back({0, op_});
    } else if (state.activity == unborn || state.activity == lost) {
      first.reason = state.activity == lost ? Reason::gap : Reason::unborn;
    } else {
      first.reason = state.activity == wait ? Reason::idle : state.activity == wait_on ? Reason::on : Reason::group;
    }
    scratch_.waits.push_back(first);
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

  Phase phase() const { return static_cast<Phase>(2 * scratch_.waits.size() - 2 + (busy_ ? 1 : 0)); }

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
    Wait& last = scratch_.waits.back();
    last.end = now;
    last.ending = ending;
    if (last.reason == Reason::on || last.reason == Reason::group) summary_.blocked += now - last.begin;
    if (last.reason == Reason::unborn || last.reason >= Reason::gap) {
      period_since_ = now;
    } else if (ending != Ending::open) {
      summary_.longest_wait = std::max(summary_.longest_wait, now - period_since_);
    }
  }

  void begin_run(Offset now, OpId op, std::int64_t records) {
    if (!busy_) period_since_ = now;
    if (scratch_.runs.empty() || scratch_.runs.back().op != op) scratch_.runs.push_back({now, op});
    busy_ = true;
    op_ = op;
    since_ = now;
    records_ = records;
  }

  void run(const Event& event) {
    for (std::size_t i = labelled_; i < scratch_.receives.size(); ++i) scratch_.receives[i].op = event.label;
    labelled_ = scratch_.receives.size();
    busy_ ? end_run(event.offset_ns, true) : end_wait(event.offset_ns, Ending::run);
    begin_run(event.offset_ns, event.label, bounded(event.value));
    in_touch_ = std::exchange(prompted_, false);
    only_woken_ = false;
  }

  void wait(const Event& event, Reason reason) {
    busy_ ? end_run(event.offset_ns, reason != Reason::gap) : end_wait(event.offset_ns, Ending::replaced);
    if (busy_) period_since_ = event.offset_ns;
    scratch_.waits.push_back(
        {.begin = event.offset_ns, .reason = reason, .op = event.label, .peer = event.peer, .seq = event.value});
    labelled_ = scratch_.receives.size();
    busy_ = only_woken_ = false;
    op_ = event.label;
    since_ = event.offset_ns;
  }

  void send(const Event& event) {
    if (event.peer >= traffic_.addressed.size()) return;
    ++traffic_.addressed[event.peer];
    in_touch_ = true;
    scratch_.sends.push_back({event.value, event.peer, event.label, event.offset_ns, phase(), op_});
  }

  void receive(const Event& event) {
    const bool waking = !busy_ && scratch_.waits.back().reason != Reason::gap;
    if (waking) {
      end_wait(event.offset_ns, Ending::message);
      Wait& last = scratch_.waits.back();
      last.peer = event.peer;
      last.ch = event.label;
      last.seq = event.value;
      begin_run(event.offset_ns, op_, 0);
      only_woken_ = in_touch_ = true;
    }
    prompted_ = true;
    if (event.peer >= traffic_.heard.size()) return;
    ++traffic_.heard[event.peer];
    ++summary_.received;
    if (waking || (message_hash(event.peer + worker_, event.label, event.value) & sample_mask_) == 0) {
      scratch_.receives.push_back({event.value, event.peer, event.label, event.offset_ns, phase(), op_, waking});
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
    switch (scratch_.waits.back().reason) {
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
    Wait& first = scratch_.waits.front();
    if (first.reason == Reason::unborn && first.ending == Ending::open && summary_.born) first.reason = Reason::idle;
    busy_ ? end_run(kSliceEnd, false) : end_wait(kSliceEnd, Ending::open);
    summary_.ended = !busy_ && scratch_.waits.back().reason == Reason::ended;
    summary_.activity = activity();
    summary_.op = op_;
    summary_.peer = busy_ ? 0 : scratch_.waits.back().peer;
    summary_.records = busy_ ? records_ : 0;
    summary_.since = line_.start + since_;
    summary_.period_since = line_.start + period_since_;
    summary_.sent = std::ssize(scratch_.sends);
    for (OpId op = 0; op < line_.uses.size(); ++op) {
      line_.uses[op].worker = worker_;
      line_.uses[op].op = op;
      summary_.busy += line_.uses[op].busy;
    }
    if (summary_.partner == kNoPeer && !scratch_.receives.empty()) summary_.partner = scratch_.receives.back().peer;
    line_.waits = scratch_.waits;
    line_.runs = scratch_.runs;
    line_.receives = scratch_.receives;
    line_.sends = Sends(scratch_.sends);
  }

  Timeline& line_;
  WorkerSummary& summary_;
  WorkerId worker_;
  Traffic& traffic_;
  Scratch& scratch_;
  std::uint32_t sample_mask_ = 0;
  std::size_t labelled_ = 0;  // the receives before this one have their operator
  bool busy_ = false, only_woken_ = false;
  bool prompted_ = false;  // a receive has come since the last run began
  bool in_touch_ = true;   // this run followed a receive, or has sent
  OpId op_ = 0;
  Nanos since_ = 0, period_since_ = 0;  // from the slice's start, so negative if before it
  std::int64_t records_ = 0;
};

template <class T>
std::size_t bytes_of(const std::vector<T>& items) {
  return items.capacity() * sizeof(T);
}

}  // namespace

Sends::Sends(std::span<const Transfer> sends)
    : sends_(sends.begin(), sends.end()), slots_(std::bit_ceil(2 * sends.size() + 1)) {
  for (std::uint32_t i = 0; i < sends_.size(); ++i) {
    std::uint32_t& slot = slots_[slot_of(sends_[i].peer, sends_[i].ch, sends_[i].seq)];
    if (slot == 0) slot = i + 1;
  }
}

std::size_t Sends::slot_of(WorkerId to, std::uint32_t ch, std::uint64_t seq) const {
  const std::size_t mask = slots_.size() - 1;
  std::size_t slot = message_hash(to, ch, seq) & mask;
  for (; slots_[slot] != 0; slot = (slot + 1) & mask) {
    const Transfer& send = sends_[slots_[slot] - 1];
    if (send.seq == seq && send.peer == to && send.ch == ch) break;
  }
  return slot;
}

const Transfer* Sends::find(WorkerId to, std::uint32_t ch, std::uint64_t seq) const {
  const std::uint32_t slot = slots_[slot_of(to, ch, seq)];
  return slot == 0 ? nullptr : &sends_[slot - 1];
}

std::size_t Sends::memory_bytes() const { return bytes_of(sends_) + bytes_of(slots_); }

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
  return sizeof *this + bytes_of(ops) + bytes_of(waits) + bytes_of(runs) + sends.memory_bytes() + bytes_of(receives) +
         bytes_of(entries) + bytes_of(outputs) + bytes_of(uses);
}

Timeline build_timeline(SliceId slice, WorkerId worker, std::span<const Blob> segments, Traffic& traffic) {
  thread_local segment::Segment segment;
  thread_local Scratch scratch;
  Timeline line;
  line.start = slice_start(slice);
  line.summary = join_lives(segments, segment);
  line.names = segment.names;
  line.ops = segment.ops;
  Builder(line, worker, traffic, scratch).build(segment);
  return line;
}

}  // namespace holdup::analysis
