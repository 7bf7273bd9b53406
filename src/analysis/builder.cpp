#include "analysis/builder.hpp"

#include "analysis/lives.hpp"
#include "segment/vectors.hpp"

namespace holdup::analysis {
namespace {

using Reason = Wait::Reason;
using Numbers = std::span<std::uint32_t>;

// Of the receives that wake nobody, a segment with more events than this has one in 16 matched.
constexpr std::size_t kMatchAllUpTo = 1024;
constexpr std::uint32_t kSampleMask = 15;

// Each operator has a total for each of these kinds of stretch. A run that a gap or the slice's end cuts short is not
// done, and nor is one of no length and no records.
enum Bank : std::uint32_t { kNamedDone, kWokenDone, kNotDone, kWaiting, kBanks };

static_assert(Tag{kNamedDone} == Tag::run && Tag{kWokenDone} == Tag::receive);
constexpr std::uint32_t kCutsRunShort =
    1U << static_cast<unsigned>(Tag::gap) | 1U << static_cast<unsigned>(Tag::nothing);

struct Total {
  std::uint64_t count_and_time = 0;  // the time is the low half
  Offset longest = 0;
  unsigned __int128 records = 0;

  Nanos time() const { return low_half(count_and_time); }
  std::int64_t count() const { return high_half(count_and_time); }
};

// A thread's memory for building, which stays in its cache.
struct Workshop {
  Sequence sequence;
  Room<> begins, tickets, ops, waits;
  std::array<Room<>, 3> spare;  // for one pass at a time
  Room<std::uint64_t> records;
  Room<Total> totals;
};

Reason opening_reason(segment::Activity activity) {
  constexpr std::array kReasons{Reason::unborn, Reason::none, Reason::idle, Reason::on, Reason::group, Reason::gap};
  return kReasons.at(static_cast<std::size_t>(activity));
}

segment::Activity activity_in(Reason reason) {
  using enum segment::Activity;
  constexpr std::array kActivities{run, unborn, wait, wait_on, wait_group, lost, unborn};
  return kActivities.at(static_cast<std::size_t>(reason));
}

// Each instruction in a loop over stretches, sends or receives costs the engine about half a percent.
class Builder {
 public:
  Builder(Timeline& line, WorkerId worker, const segment::State& opening, const segment::EventColumns& events,
          Workshop& shop, Arena& arena, Traffic& traffic)
      : line_(line),
        summary_(line.summary),
        worker_(worker),
        opening_(opening),
        events_(events),
        fields_(events.fields),
        shop_(shop),
        sequence_(shop.sequence),
        arena_(arena),
        traffic_(traffic),
        opens_busy_(opening.activity == segment::Activity::run),
        first_own_(opens_busy_ ? 2 : 1) {}

  void build() {
    find_stretches();
    take_remarks();
    total_runs();
    total_asides();
    keep_stretches();
    sample_receives();
    find_awaited();
    take_waits();
    take_receives();
    take_sends();
  }

 private:
  Nanos before_start(Nanos time) const { return std::clamp<Nanos>(time - line_.start, -kMaxAmount / 16, 0); }
  Numbers pick(Sequence::Set set, std::span<const std::uint32_t> column, std::size_t room) const {
    return sequence_.pick(set, column, shop_.spare[room]);
  }
  Tag tag(std::size_t stretch) const { return tag_of(tickets_[stretch]); }

  void find_stretches() {
    const Tag opening = opens_busy_ ? Tag::run : opening_.activity == segment::Activity::lost ? Tag::gap : Tag::idle;
    sequence_.fill(events_, opening, first_own_ - 1, traffic_.workers());
    const Numbers begins = sequence_.pick(Sequence::stretches, sequence_.offsets, shop_.begins, first_own_);
    const std::size_t size = size_ = begins.size();
    begins_ = begins.data();
    Ticket* const tickets = tickets_ =
        sequence_.pick(Sequence::stretches, sequence_.tickets, shop_.tickets, first_own_).data();
    OpId* const ops = ops_ = shop_.ops.take(size).data();
    std::uint64_t* const records = records_ = shop_.records.take(size).data();
    for (std::size_t stretch = 0; stretch < first_own_; ++stretch) {
      begins[stretch] = 0;
      tickets[stretch] = ticket_of(stretch == 0 ? Tag::idle : Tag::run);
      ops[stretch] = opening_.op;
      records[stretch] = opening_.value;
    }
    begins_[size] = kSliceEnd;
    tickets[size] = ticket_of(Tag::nothing);
    waits_ = sequence_.pick(Sequence::waits, sequence_.numbers, shop_.waits, 1);
    waits_[0] = 0;

    std::uint32_t* const labels = shop_.spare[0].take(size).data();
    labels[first_own_ - 1] = opening_.op;
    const segment::Fields fields = fields_;
#pragma GCC unroll 4
    for (std::size_t stretch = first_own_; stretch < size; ++stretch) {
      labels[stretch] = fields.labels[place_of(tickets[stretch])];
      records[stretch] = fields.values[place_of(tickets[stretch])];
    }
    // A run that a receive begins has the wait's operator.
    segment::with_best_instructions([=, first = first_own_] {
#pragma GCC ivdep
      for (std::size_t stretch = first; stretch < size; ++stretch) {
        const bool woken = tag_of(tickets[stretch]) == Tag::receive;
        const OpId own = labels[stretch], earlier = labels[stretch - 1];
        ops[stretch] = woken ? earlier : own;
        records[stretch] = woken ? 0 : records[stretch];
      }
    });
  }

  void take_remarks() {
    const Numbers tickets = pick(Sequence::remarks, sequence_.tickets, 0);
    const Numbers offsets = pick(Sequence::remarks, sequence_.offsets, 1);
    const Numbers stretches = pick(Sequence::remarks, sequence_.numbers, 2);
    std::vector<Start>& outputs = line_.outputs;
    for (std::size_t i = 0; i < tickets.size(); ++i) {
      if (tag_of(tickets[i]) == Tag::records) {
        records_[stretches[i]] = bounded(records_[stretches[i]]) + bounded(fields_.values[place_of(tickets[i])]);
        continue;
      }
      ++summary_.outputs;
      if (outputs.empty() || outputs.back().offset / kBucketLength != offsets[i] / kBucketLength)
        outputs.emplace_back();
      outputs.back() = {offsets[i], worker_, stretches[i], outputs.back().votes + 1};  // its phase is found last
    }
  }

  void total_runs() {
    std::uint32_t* const accounts = shop_.spare[0].take(size_).data();
    Offset* const lengths = shop_.spare[1].take(size_).data();
    const std::uint64_t* const records = records_;
    const std::size_t size = size_;
    segment::with_best_instructions([=, begins = begins_, tickets = tickets_, ops = ops_] {
#pragma GCC ivdep
      for (std::size_t stretch = 0; stretch < size; ++stretch) {
        const auto own = static_cast<std::uint32_t>(tag_of(tickets[stretch]));
        const Offset length = lengths[stretch] = begins[stretch + 1] - begins[stretch];
        const std::uint32_t amount = length | low_half(records[stretch]) | high_half(records[stretch]);
        const std::uint32_t cut = kCutsRunShort >> static_cast<std::uint32_t>(tag_of(tickets[stretch + 1])) & 1U;
        const std::uint32_t not_done = (cut | (amount == 0 ? 1U : 0U)) * kNotDone;
        const std::uint32_t bank = std::max(not_done, std::min<std::uint32_t>(own + own / 2, kWaiting));
        accounts[stretch] = (ops[stretch] * kBanks + bank) * sizeof(Total);
      }
    });
    if (opens_busy_) accounts[1] = (opening_.op * kBanks + kNotDone) * sizeof(Total);

    const std::span<Total> totals = shop_.totals.take(kBanks * line_.ops.size());
    std::ranges::fill(totals, Total{});
#pragma GCC unroll 4
    for (std::size_t stretch = 0; stretch < size; ++stretch) {
      Total& total = *reinterpret_cast<Total*>(reinterpret_cast<std::byte*>(totals.data()) + accounts[stretch]);
      const Offset length = lengths[stretch];
      total.count_and_time += from_halves(length, 1);
      total.records += records[stretch];
      if (length > total.longest) [[unlikely]]
        total.longest = length;
    }
    line_.uses.reserve(line_.ops.size());
    for (OpId op = 0; op < line_.ops.size(); ++op) {
      summary_.busy += line_.uses.emplace_back(use_of(op, totals.subspan(op * kBanks))).busy;
    }
    if (opens_busy_) finish_opening_run();
  }

  OpUse use_of(OpId op, std::span<const Total> totals) const {
    const Total &named = totals[kNamedDone], &woken = totals[kWokenDone];
    return {.worker = worker_,
            .op = op,
            .busy = named.time() + woken.time() + totals[kNotDone].time(),
            .done_time = named.time() + woken.time(),
            .done_longest = std::max(named.longest, woken.longest),
            .done_records =
                static_cast<std::int64_t>(std::min<unsigned __int128>(named.records + woken.records, kMaxAmount)),
            .done_runs = named.count() + woken.count(),
            .woken_time = woken.time(),
            .woken_runs = woken.count()};
  }

  // It is the only one that may be longer than a slice.
  void finish_opening_run() {
    const Nanos length = begins_[2] - before_start(opening_.since);
    if (tag(2) == Tag::gap || tag(2) == Tag::nothing || (length == 0 && records_[1] == 0)) return;
    OpUse& use = line_.uses[opening_.op];
    use.done_time += length;
    use.done_longest = std::max(use.done_longest, length);
    use.done_records = bounded(use.done_records + bounded(records_[1]));
    ++use.done_runs;
  }

  // A loop is runs of one operator, with nothing but waits between them.
  struct Loop {
    std::size_t run = 0;  // its latest so far
    Offset begin = 0;
  };

  // Moves on to the loop of a later run.
  void advance(Loop& loop, std::size_t run) const {
    Offset begin = begins_[run];
    std::size_t before = run - 1;
    for (; before > loop.run && (!is_work(tag(before)) || ops_[before] == ops_[run]); --before) {
      if (is_work(tag(before))) begin = begins_[before];
    }
    const bool same = before == loop.run && before > 0 && ops_[before] == ops_[run];
    loop = {run, same ? loop.begin : begin};
  }

  // A worker that loops until a message comes has taken it as soon as it could, so that message is matched.
  void find_awaited() {
    const Numbers tickets = pick(Sequence::interruptions, sequence_.tickets, 0);
    const Numbers offsets = pick(Sequence::interruptions, sequence_.offsets, 1);
    const Numbers stretches = pick(Sequence::interruptions, sequence_.numbers, 2);
    Loop loop;
    for (std::size_t i = 0; i < tickets.size(); ++i) {
      const std::size_t place = place_of(tickets[i]);
      advance(loop, stretches[i]);
      if (fields_.peers[place] >= traffic_.workers() || loop.begin == begins_[loop.run]) continue;
      if (offsets[i] - loop.begin <= summary_.awaited_for) continue;
      summary_.awaited = fields_.peers[place];
      summary_.awaited_for = offsets[i] - loop.begin;
      fields_.gaps[place] = Note::sampled(true).bits;
    }
  }

  void total_asides() {
    Loop loop;
    const auto add = [&](std::size_t run) {
      advance(loop, run);
      const Nanos length = begins_[run + 1] - begins_[run];
      summary_.aside += length;
      line_.uses[ops_[run]].looping += loop.begin < begins_[run] ? length : 0;
    };
    for (const std::uint32_t next : pick(Sequence::asides, sequence_.numbers, 0)) add(next - 1);
    if (sequence_.ends_aside) add(size_ - 1);
  }

  void keep_stretches() {
    const Numbers tags = shop_.spare[0].take(size_);
    segment::with_best_instructions([tags, tickets = tickets_] {
      for (std::size_t i = 0; i < tags.size(); ++i) tags[i] = static_cast<std::uint32_t>(tag_of(tickets[i]));
    });
    line_.stretches = {{{begins_, size_}, arena_}, {tags, arena_}, {{ops_, size_}, arena_}};
    const std::size_t last = size_ - 1;
    summary_.op = ops_[last];
    summary_.records = is_work(tag(last)) ? bounded(records_[last]) : 0;
    summary_.since = line_.start + (last < first_own_ ? before_start(opening_.since) : begins_[last]);
  }

  // The gaps have served, so each receive's makes room for its note.
  void sample_receives() {
    const std::uint32_t mask = events_.size() > kMatchAllUpTo ? kSampleMask : 0;
    for (const auto& [kind, first, size] : events_.groups) {
      if (kind != segment::Kind::recv) continue;
      segment::with_best_instructions([mask, to = worker_, group = fields_.part(first, size)] {
#pragma GCC ivdep
        for (std::size_t i = 0; i < group.gaps.size(); ++i) {
          const std::uint32_t lot = mix(from_halves(group.labels[i], group.peers[i] + to), group.values[i]);
          group.gaps[i] = Note::sampled((lot & mask) == 0).bits;
        }
      });
    }
  }

  // What the waits' packed columns are made from.
  struct WaitColumns {
    std::uint32_t *peers, *chs;
    std::uint64_t* seqs;

    void fill(std::size_t wait, const segment::Fields& fields, std::size_t place) const {
      peers[wait] = fields.peers[place];
      chs[wait] = fields.labels[place];
      seqs[wait] = fields.values[place];
    }
  };

  void begin_wait(std::size_t number, Reason reason, const WaitColumns& columns) {
    if (number == 0) {
      columns.peers[0] = opens_busy_ ? 0 : opening_.peer;
      columns.chs[0] = 0;
      columns.seqs[0] = opens_busy_ ? 0 : opening_.value;
      return;
    }
    const std::size_t stretch = waits_[number];
    if (is_work(tag(stretch - 1))) period_since_ = idle_since_ = begins_[stretch];
    columns.fill(number, fields_, place_of(tickets_[stretch]));
    const std::uint32_t peer = columns.peers[number];
    const std::uint64_t value = columns.seqs[number];
    if (reason == Reason::on) summary_.partner = peer;
    if (reason == Reason::group) {
      summary_.group = peer;
      line_.entries.push_back({peer, value, begins_[stretch], static_cast<Phase>(2 * number)});
    }
    if (reason == Reason::gap) {
      (value > 0 ? summary_.dropped : summary_.cut_off) = true;
      summary_.lost_events = bounded(summary_.lost_events + bounded(value));
    }
  }

  void take_any_wait(std::size_t number, const WaitColumns& columns) {
    const std::size_t stretch = waits_[number];
    const Reason reason = number == 0 ? line_.first_reason : reason_of(tag(stretch));
    begin_wait(number, reason, columns);
    if (reason == Reason::none) return;
    const Nanos end = begins_[stretch + 1];
    const Tag next = tag(stretch + 1);
    if (reason == Reason::on || reason == Reason::group) {
      summary_.blocked += end - begins_[stretch];
    } else if (reason != Reason::idle) {
      period_since_ = end;
    } else if (next == Tag::run) {
      summary_.idle += end - period_since_;
    }
    if (next == Tag::nothing) return;
    summary_.longest_wait = std::max(summary_.longest_wait, end - period_since_);
    if (is_work(next)) period_since_ = end;
    if (next != Tag::receive) return;
    columns.fill(number, fields_, place_of(tickets_[stretch + 1]));
    fields_.gaps[place_of(tickets_[stretch + 1])] = Note::woke_after(std::min(end - idle_since_, kSliceLength)).bits;
  }

  // Nearly all are idle waits between two runs. Takes those from `number` on, and returns the number of the next other
  // or of the last. If a run ended one, that run's fields serve as the message's, to no effect.
  [[gnu::noinline]] std::size_t take_plain_waits(std::size_t number, const WaitColumns columns) {
    const std::uint32_t *const waits = waits_.data(), *const begins = begins_, *const tickets = tickets_;
    const segment::Fields fields = fields_;
    Offset longest = 0, idle = 0;
    for (const std::size_t last = waits_.size() - 1; number < last; ++number) {
      const std::size_t stretch = waits[number];
      const Ticket next = tickets[stretch + 1];
      if (tag_of(tickets[stretch]) != Tag::idle || !is_work(tag_of(tickets[stretch - 1] | next))) break;
      const Offset length = begins[stretch + 1] - begins[stretch];
      longest = std::max(longest, length);
      idle += length & (static_cast<Offset>(tag_of(next)) - 1);
      columns.fill(number, fields, place_of(next));
      fields.gaps[place_of(next)] = Note::woke_after(length).bits;
    }
    summary_.idle += idle;
    summary_.longest_wait = std::max<Nanos>(summary_.longest_wait, longest);
    return number;
  }

  void take_waits() {
    period_since_ = idle_since_ = before_start(opening_.period_since);
    line_.opening_since = line_.start + period_since_;
    line_.first_reason = opening_reason(opening_.activity);
    // Sends alone make a worker that has recorded nothing else a waiting one, as they do in a segment's opening state.
    if (line_.first_reason == Reason::unborn && size_ == 1 && summary_.born) line_.first_reason = Reason::idle;

    const std::size_t count = waits_.size();
    const Numbers peers = shop_.spare[0].take(count), chs = shop_.spare[1].take(count);
    const std::span<std::uint64_t> seqs = shop_.records.take(count);
    const WaitColumns columns{peers.data(), chs.data(), seqs.data()};
    for (std::size_t number = 0; number < count; number = take_plain_waits(number + 1, columns)) {
      take_any_wait(number, columns);
    }
    line_.waits = {{waits_, arena_}, {peers, arena_}, {chs, arena_}, {seqs, arena_}};
    for (Start& output : line_.outputs) output.phase = line_.phase_of(output.phase);

    const Wait last = line_.wait(count - 1);
    const bool busy = last.work_follows();
    summary_.ended = !busy && last.reason == Reason::ended;
    summary_.activity = busy ? segment::Activity::run : activity_in(last.reason);
    summary_.peer = busy ? 0 : last.peer;
    summary_.period_since = line_.start + period_since_;
    summary_.worked_until = busy ? kSliceLength : std::max<Nanos>(0, idle_since_);
  }

  void take_receives() {
    const Numbers tickets = pick(Sequence::receives, sequence_.tickets, 0);
    const Numbers offsets = pick(Sequence::receives, sequence_.offsets, 1);
    const Numbers stretches = pick(Sequence::receives, sequence_.numbers, 2);
    const segment::Fields& fields = fields_;
    const std::size_t workers = traffic_.workers();
    summary_.received = traffic_.add_receives(worker_, fields, tickets, offsets.data(), stretches.data());
    for (std::size_t i = tickets.size(); i-- > 0 && summary_.partner == kNoPeer;) {
      const std::size_t place = place_of(tickets[i]);
      if (fields.peers[place] < workers && Note{fields.gaps[place]}.wanted() != 0)
        summary_.partner = fields.peers[place];
    }
  }

  void take_sends() {
    const Numbers tickets = pick(Sequence::sends, sequence_.tickets, 0);
    const std::size_t count = tickets.size();
    const Numbers to = shop_.spare[1].take(count), chs = shop_.spare[2].take(count);
    const std::span<std::uint64_t> seqs = shop_.records.take(count);
    const segment::Fields fields = fields_;
#pragma GCC unroll 4
    for (std::size_t i = 0; i < count; ++i) {
      const std::size_t place = place_of(tickets[i]);
      to[i] = fields.peers[place];
      chs[i] = fields.labels[place];
      seqs[i] = fields.values[place];
    }
    traffic_.count_sends(to);
    summary_.sent = std::ssize(tickets);
    line_.sends = {{to, arena_},
                   {chs, arena_},
                   {seqs, arena_},
                   {pick(Sequence::sends, sequence_.offsets, 0), arena_},
                   {pick(Sequence::sends, sequence_.numbers, 0), arena_}};
  }

  Timeline& line_;
  WorkerSummary& summary_;
  WorkerId worker_;
  const segment::State& opening_;
  const segment::EventColumns& events_;
  segment::Fields fields_;
  Workshop& shop_;
  Sequence& sequence_;
  Arena& arena_;
  Traffic& traffic_;
  bool opens_busy_;
  std::size_t first_own_;  // the first stretch that an event of this slice begins

  // For each stretch. The first two also have the end of the slice.
  std::size_t size_ = 0;
  Offset* begins_ = nullptr;
  Ticket* tickets_ = nullptr;
  OpId* ops_ = nullptr;
  std::uint64_t* records_ = nullptr;
  Numbers waits_;  // their stretches
  // When the worker last went from busy to waiting or back, and when it last worked. Negative if before the slice.
  Nanos period_since_ = 0, idle_since_ = 0;
};

}  // namespace

Timeline build_timeline(SliceId slice, WorkerId worker, std::span<const Blob> segments, Arena& arena,
                        Traffic& traffic) {
  thread_local Workshop shop;
  segment::Segment segment;
  Timeline line;
  line.start = slice_start(slice);
  const segment::EventColumns events = join_lives(segments, segment, line.summary);
  line.names = std::move(segment.names);
  line.ops = std::move(segment.ops);
  Builder(line, worker, segment.opening, events, shop, arena, traffic).build();
  return line;
}

}  // namespace holdup::analysis
