#include "analysis/slice/totals.hpp"

#include "analysis/slice/members.hpp"
#include "analysis/slice/op_table.hpp"
#include "base/hash.hpp"
#include "base/prefetch.hpp"
#include "segment/names.hpp"

namespace holdup::analysis {
namespace {

// A survey holds at most this many bytes of its workers' names.
constexpr std::size_t kMaxNamesBytes = 3 * kMiB;
// And this many of its outputs, which are the latest of each worker.
constexpr std::size_t kMaxOutputs = 16384;
// With up to this many workers, the sample and the paths reach most, so their timelines are kept. With more, the memory
// of each timeline serves the next while it is still in the cache.
constexpr std::size_t kKeptTimelines = 1024;
// An audit then opens only the workers that sent to its receivers. A longer list would take as much as the timeline.
constexpr std::int64_t kMostAddressees = 768;
static_assert(kMarkedWorkers <= UINT16_MAX);

class Totaller {
 public:
  Totaller(std::size_t workers, std::size_t rows, bool sampled) : workers_(workers), sampled_(sampled) {
    totals_.addressed.resize(workers + 1);
    totals_.heard.resize(workers + 1);
    totals_.rows.reserve(rows);
    survey_.workers.reserve(rows);
    survey_.names.reserve(3 * rows);
  }

  void add(const Timeline& line, const Front& front, std::vector<std::uint16_t>* addressees) {
    line.events.prefetch_peers();
    samples_.clear();
    if (!front.head.vitals.samples.empty()) write_samples(samples_, front.head.vitals.samples);
    totals_.rows.push_back({line.worker, static_cast<std::uint32_t>(line.events.index().events()),
                            static_cast<std::uint32_t>(samples_.view().size())});
    number_ops(line, front.head.ops);
    add_names_and_signs(line.worker, front.head);
    if (!line.summary.ended) add_planned(line.worker, front.head.vitals.planned);
    add_uses(line, front.totals.runs);
    add_told(line.worker, front.totals);
    add_outputs_and_waits(line.worker, front.totals);
    add_outline(line);
    add_summary(line, addressees);
  }

  Totals take() && { return std::move(totals_); }

 private:
  void number_ops(const Timeline& line, std::span<const std::string> names) {
    ops_.clear();
    for (const OpHash op : line.ops) {
      if (ops_.emplace_back(table_.add(op)) == survey_.ops.size()) survey_.ops.push_back(names[ops_.size() - 1]);
    }
  }

  void add_names_and_signs(WorkerId worker, const segment::Segment& head) {
    const std::size_t room = kMaxNamesBytes / 3 / workers_;
    for (const std::string* name : {&head.names.worker, &head.names.process, &head.names.host}) {
      name->size() <= room ? survey_.names.push_back(*name)
                           : survey_.names.push_back(segment::clean_name(name->substr(0, room)));
    }
    if (!head.vitals.empty()) {
      Signs& signs = survey_.signs.emplace_back(worker);
      std::ranges::transform(segment::kSigns, signs.values.begin(),
                             [&](const segment::SignField& sign) { return (head.vitals.*sign.member).value_or(-1); });
    }
    if (!head.vitals.frame.empty() && survey_.frames.size() < kMaxFrames)
      survey_.frames.emplace_back(worker, head.vitals.frame);
    const std::size_t most = std::max<std::size_t>(2, kMaxSendings / workers_);
    for (const auto& [from, to, figures] :
         std::span(head.vitals.transfers).first(std::min(most, head.vitals.transfers.size())))
      survey_.sendings.push_back({worker, hash(from), hash(to), figures});
  }

  // Of several names, it keeps the one that goes on, or else the one that took longest.
  void add_planned(WorkerId worker, std::span<const segment::PlannedMark> marks) {
    std::map<std::string_view, PlannedUse> uses;
    for (std::size_t i = 0; i < marks.size(); ++i) {
      const auto& [name, limit, elapsed, offset] = marks[i];
      const bool is_open = i + 1 == marks.size();
      const Nanos time = (is_open ? kSliceLength : marks[i + 1].offset_ns) - offset;
      if (!name.empty()) uses[name].add({.time = time, .elapsed = elapsed + time, .limit = limit, .is_open = is_open});
    }
    if (uses.empty()) return;
    auto& [name, use] = *std::ranges::max_element(
        uses, {}, [](const auto& entry) { return std::pair(entry.second.is_open, entry.second.time); });
    use.worker = worker;
    use.name = segment::clean_name(name.substr(0, kMaxNamesBytes / 3 / workers_));
    survey_.planned.push_back(std::move(use));
  }

  void add_uses(const Timeline& line, std::span<const segment::RunTotals> runs) {
    scratch_.clear();
    for (OpId op = 0; op < runs.size(); ++op) {
      if (runs[op].busy != 0 || runs[op].done_runs != 0) scratch_.push_back(op);
    }
    if (const std::size_t most = kMaxUses / workers_; scratch_.size() > most) {
      keep_first(scratch_, most, [&](OpId a, OpId b) {
        return std::tie(runs[b].busy, line.ops[a], a) < std::tie(runs[a].busy, line.ops[b], b);
      });
    }
    // Workers are mostly alike.
    if (survey_.uses.empty()) survey_.uses.reserve(scratch_.size() * totals_.rows.capacity());
    for (const OpId op : scratch_) {
      const segment::RunTotals& own = runs[op];
      survey_.uses.push_back({line.worker, ops_[op], own.busy, own.looping, own.done_time, own.done_longest,
                              own.done_records, own.done_runs, own.woken_time, own.woken_runs});
    }
  }

  void add_told(WorkerId worker, const segment::Summary& own) {
    if (own.results.records > 0) survey_.results.emplace_back(own.results).worker = worker;
    std::vector<TaskUse> tasks = own.tasks;
    if (const std::size_t most = kMaxTasks / workers_; tasks.size() > most) segment::keep_weightiest(tasks, most);
    for (TaskUse task : tasks) {
      task.worker = worker;
      task.op = ops_[task.op];
      survey_.tasks.push_back(task);
    }
  }

  void add_outputs_and_waits(WorkerId worker, const segment::Summary& own) {
    const std::size_t outputs = std::min(own.outputs.size(), std::max<std::size_t>(1, kMaxOutputs / workers_));
    for (const auto& [offset, phase, count] : std::span(own.outputs).last(outputs))
      survey_.outputs.push_back({offset, worker, phase, count});
    for (std::uint32_t rank = 0; sampled_ && rank < own.long_waits.size(); ++rank)
      totals_.long_waits.push_back(
          {rank, kSliceEnd - own.long_waits[rank].length, worker, own.long_waits[rank].number});
  }

  void add_outline(const Timeline& line) {
    Outline& outline = survey_.outline;
    outline.waits += static_cast<std::int64_t>(line.waits());
    line.events.list_peers(segment::Kind::wait_group, scratch_);
    if (scratch_.size() > kMaxMarks / workers_) return outline.members.push_back(kAnyGroup + line.worker);
    for (const std::uint32_t group : scratch_) outline.members.push_back(mark_of_group(group) + line.worker);
  }

  void add_summary(const Timeline& line, std::vector<std::uint16_t>* addressees) {
    WorkerSummary& summary = survey_.workers.emplace_back(line.summary);
    summary.op = ops_[summary.op];
    if (summary.awaited >= workers_) std::tie(summary.awaited, summary.awaited_for) = std::pair(kNoPeer, 0);
    if (summary.expected.from >= workers_) summary.expected = {};
    summary.sent = line.events.count_peers(segment::Kind::send, totals_.addressed, addressees);
    summary.received = line.events.count_peers(segment::Kind::recv, totals_.heard);
    line.events.meet_awaited_peers();
    summary.dropped |= line.events.seen_damage();
    if (!sampled_ || survey_.in_use.size() > kMaxListedLinks) return;
    line.events.list_peers(segment::Kind::recv, scratch_);
    for (const WorkerId from : scratch_) {
      if (from < workers_ && survey_.in_use.size() <= kMaxListedLinks) survey_.in_use.push_back({from, line.worker});
    }
  }

  const std::size_t workers_;
  const bool sampled_;
  Totals totals_;
  Survey& survey_ = totals_.survey;
  segment::Writer samples_;
  OpTable table_;
  std::vector<OpId> ops_;  // the part's number for each of the present worker's
  std::vector<std::uint32_t> scratch_;
};

Totals total_workers(Timelines& lines, bool sampled, std::span<const WorkerId> present,
                     Timelines::Addressees& addressees) {
  Totaller totaller(lines.size(), present.size(), sampled);
  Front front;
  for (std::size_t i = 0; i < present.size(); ++i) {
    if (i + 1 < present.size()) {
      const std::string_view next = lines.segments(present[i + 1]).front().view();
      prefetch(next);
      __builtin_prefetch(&next.back());
    }
    Timeline line = lines.open(present[i], front);
    const bool keeps = !sampled || lines.size() <= kKeptTimelines || line.was_converted();
    const bool notes = !keeps && line.events.count(segment::Kind::send) <= kMostAddressees;
    totaller.add(line, front, notes ? &addressees.all : nullptr);
    if (notes) addressees.ends.emplace_back(line.worker, addressees.all.size());
    if (keeps) lines.keep(std::move(line));
  }
  return std::move(totaller).take();
}

}  // namespace

std::vector<Totals> take_totals(Timelines& lines, bool sampled, std::span<const std::vector<WorkerId>> parts) {
  if (lines.size() > kMarkedWorkers) throw std::length_error("a slice has too many workers");
  std::vector<Totals> totals(parts.size());
  std::vector<Timelines::Addressees> addressees(parts.size());
  lines.for_each_part(parts.size(), [&](std::size_t i) {
    Timelines::Addressees own;
    totals[i] = total_workers(lines, sampled, parts[i], own);
    own.all.shrink_to_fit();
    addressees[i] = std::move(own);
  });
  for (Timelines::Addressees& own : addressees) lines.note(std::move(own));
  if (const PeerIndex* peers = lines.peers())
    totals.front().survey.strangers.assign(peers->strangers().begin(), peers->strangers().end());
  return totals;
}

Totals take_totals(Timelines& lines, bool sampled) {
  const std::vector<WorkerId> present = lines.present();
  return std::move(take_totals(lines, sampled, {&present, 1}).front());
}

}  // namespace holdup::analysis
