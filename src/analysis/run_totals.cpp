#include "analysis/run_totals.hpp"

#include "segment/vectors.hpp"

namespace holdup::analysis {
namespace {

// Each operator has a total for each of these kinds of stretch. A run that a gap or the slice's end cuts short is not
// done, and nor is one of no length and no records.
enum Bank : std::uint32_t { kNamedDone, kWokenDone, kNotDone, kWaiting, kBanks };
static_assert(Tag{kNamedDone} == Tag::run && Tag{kWokenDone} == Tag::receive);

// 1 or 0, with no branch.
constexpr std::uint32_t cuts_run_short(Tag next) {
  constexpr std::uint32_t kTags = 1U << static_cast<unsigned>(Tag::gap) | 1U << static_cast<unsigned>(Tag::nothing);
  return kTags >> static_cast<std::uint32_t>(next) & 1U;
}

struct RunTotal {
  std::uint64_t count_and_time = 0;  // the time is the low half
  Offset longest = 0;
  unsigned __int128 records = 0;

  Nanos time() const { return low_half(count_and_time); }
  std::int64_t count() const { return high_half(count_and_time); }
};

// For each stretch: the number of its total, and its length. Written as arithmetic, which the compiler makes vectors
// of.
void classify(const Draft& draft, std::uint32_t* totals, Offset* lengths) {
  segment::with_best_instructions([=, size = draft.size(), begins = draft.begins.data(), tickets = draft.tickets.data(),
                                   ops = draft.ops.data(), records = draft.records.data()] {
    HOLDUP_INDEPENDENT_TURNS
    for (std::size_t stretch = 0; stretch < size; ++stretch) {
      const auto tag = static_cast<std::uint32_t>(tag_of(tickets[stretch]));
      const std::uint32_t if_done = std::min<std::uint32_t>(tag + tag / 2, kWaiting);
      const Offset length = lengths[stretch] = begins[stretch + 1] - begins[stretch];
      const std::uint32_t amount = length | low_half(records[stretch]) | high_half(records[stretch]);
      const std::uint32_t not_done = cuts_run_short(tag_of(tickets[stretch + 1])) | (amount == 0 ? 1U : 0U);
      totals[stretch] = ops[stretch] * kBanks + std::max(if_done, not_done * kNotDone);
    }
  });
  if (draft.opens_busy) totals[1] = draft.ops[1] * kBanks + kNotDone;  // until finish_opening_run
}

std::span<const RunTotal> add_up(Draft& draft, std::size_t ops) {
  thread_local Room<RunTotal> room;
  const std::span<RunTotal> totals = room.take(kBanks * ops);
  std::ranges::fill(totals, RunTotal{});
  const std::span<std::uint32_t> numbers = draft.spare[0].take(draft.size()),
                                 lengths = draft.spare[1].take(draft.size());
  classify(draft, numbers.data(), lengths.data());
  const std::uint64_t* const records = draft.records.data();
#pragma GCC unroll 4
  for (std::size_t stretch = 0; stretch < numbers.size(); ++stretch) {
    RunTotal& total = totals[numbers[stretch]];
    const Offset length = lengths[stretch];
    total.count_and_time += from_halves(length, 1);
    total.records += records[stretch];
    if (length > total.longest) [[unlikely]]
      total.longest = length;
  }
  return totals;
}

OpUse use_of(WorkerId worker, OpId op, std::span<const RunTotal> banks) {
  const RunTotal &named = banks[kNamedDone], &woken = banks[kWokenDone];
  return {
      .worker = worker,
      .op = op,
      .busy = named.time() + woken.time() + banks[kNotDone].time(),
      .done_time = named.time() + woken.time(),
      .done_longest = std::max(named.longest, woken.longest),
      .done_records = static_cast<std::int64_t>(std::min<unsigned __int128>(named.records + woken.records, kMaxAmount)),
      .done_runs = named.count() + woken.count(),
      .woken_time = woken.time(),
      .woken_runs = woken.count()};
}

// It is the only one that may be longer than a slice.
void finish_opening_run(const Draft& draft, Nanos since, OpUse& use) {
  const Nanos length = draft.begins[2] - since;
  if (cuts_run_short(draft.tag(2)) != 0 || (length == 0 && draft.records[1] == 0)) return;
  use.done_time += length;
  use.done_longest = std::max(use.done_longest, length);
  use.done_records = bounded(use.done_records + bounded(draft.records[1]));
  ++use.done_runs;
}

// A loop is runs of one operator, with nothing but waits between them.
class Loops {
 public:
  explicit Loops(const Draft& draft) : draft_(draft) {}

  // When the run's loop began. Each run that is asked about must be later than the last.
  Offset begin_of(std::size_t run) {
    const auto alike = [&](std::size_t other) { return draft_.ops[other] == draft_.ops[run]; };
    Offset begin = draft_.begins[run];
    std::size_t before = run - 1;
    for (; before > last_ && (!is_work(draft_.tag(before)) || alike(before)); --before) {
      if (is_work(draft_.tag(before))) begin = draft_.begins[before];
    }
    if (before != last_ || last_ == 0 || !alike(last_)) begin_ = begin;
    last_ = run;
    return begin_;
  }

 private:
  const Draft& draft_;
  std::size_t last_ = 0;
  Offset begin_ = 0;
};

void total_asides(Draft& draft, Timeline& line) {
  Loops loops(draft);
  const auto add = [&](std::size_t run) {
    const Nanos length = draft.begins[run + 1] - draft.begins[run];
    line.summary.aside += length;
    if (loops.begin_of(run) < draft.begins[run]) line.uses[draft.ops[run]].looping += length;
  };
  for (const std::uint32_t next : draft.pick(Sequence::asides).stretches) add(next - 1);
  if (draft.sequence.ends_aside) add(draft.size() - 1);
}

}  // namespace

void total_runs(Draft& draft, WorkerId worker, Nanos since, Timeline& line) {
  const std::span<const RunTotal> totals = add_up(draft, line.ops.size());
  line.uses.reserve(line.ops.size());
  for (OpId op = 0; op < line.ops.size(); ++op) {
    line.summary.busy += line.uses.emplace_back(use_of(worker, op, totals.subspan(std::size_t{op} * kBanks))).busy;
  }
  if (draft.opens_busy) finish_opening_run(draft, since, line.uses[draft.ops[1]]);
  total_asides(draft, line);
}

std::vector<std::uint32_t> find_awaited(Draft& draft, std::size_t workers, WorkerSummary& summary) {
  std::vector<std::uint32_t> places;
  Loops loops(draft);
  const auto [tickets, offsets, stretches] = draft.pick(Sequence::interruptions);
  for (std::size_t i = 0; i < tickets.size(); ++i) {
    const WorkerId from = draft.fields.peers[place_of(tickets[i])];
    const Offset begin = loops.begin_of(stretches[i]);
    if (from >= workers || begin == draft.begins[stretches[i]] || offsets[i] - begin <= summary.awaited_for) continue;
    summary.awaited = from;
    summary.awaited_for = offsets[i] - begin;
    places.push_back(place_of(tickets[i]));
  }
  return places;
}

}  // namespace holdup::analysis
