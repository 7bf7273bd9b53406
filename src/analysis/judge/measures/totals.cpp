#include "analysis/judge/measures/totals.hpp"

#include "analysis/judge/parameters.hpp"
#include "analysis/window/fetches.hpp"

namespace holdup::analysis {
namespace {

// Where readers never count their records, the workers that they feed do so for them.
std::int64_t records_from_readers(const Observation& seen, std::span<const Member> members) {
  const auto is_from_a_reader = [&](const WorkerSummary& slice) {
    return slice.partner < members.size() && is_reader(members[slice.partner], seen.workers[slice.partner]);
  };
  std::int64_t records = 0;
  for (const WorkerId id : seen.ids()) {
    const WorkerFacts& worker = seen.workers[id];
    if (is_reader(members[id], worker) && members[id].usual_records > 0) return 0;
    if (members[id].receives && std::ranges::any_of(worker.slices, is_from_a_reader))
      records = bounded(records + records_read(worker));
  }
  return records;
}

void add_backlog(const Observation& seen, WorkerId id, BacklogTotals& input) {
  const WorkerFacts& worker = seen.workers[id];
  if (input.count++ == 0 || worker.vitals.backlog > seen.workers[input.fullest].vitals.backlog) input.fullest = id;
  input.resting += has_rested(seen, worker, kCollapsed) ? 1 : 0;
  input.backlog = bounded(input.backlog + *worker.vitals.backlog);
  input.least = bounded(input.least + worker.least_backlog);
  input.read = bounded(input.read + records_read(worker));
}

void add_reader(const Observation& seen, const WorkerFacts& worker, ReaderTotals& readers) {
  const segment::Vitals& vitals = worker.vitals;
  const std::int64_t records = records_read(worker);
  ++readers.count;
  readers.records = bounded(readers.records + records);
  readers.resting += has_rested(seen, worker, kCollapsed) ? 1 : 0;
  readers.held += is_held_back(worker) ? 1 : 0;
  readers.telling += vitals.backlog ? 1 : 0;
  const std::int64_t event_time = vitals.watermark_ms > 0 ? *vitals.watermark_ms : vitals.input_ms.value_or(0);
  if (event_time > 0 && records > 0) readers.event_time_ms = std::min(readers.event_time_ms, event_time);
}

void add_stages(const Observation& seen, const Member& member, const WorkerFacts& worker, JobTotals& totals) {
  for (const OpUse& use : worker.uses) {
    if (use.done_records == 0) continue;
    StageTotals& stage = totals.stages[seen.ops[use.op]];
    stage.records = bounded(stage.records + use.done_records);
    stage.busy += use.busy;
    stage.done_time = bounded(stage.done_time + use.done_time);
    stage.busiest = std::max(stage.busiest, member.busy);
  }
}

void add_role(const Member& member, const WorkerFacts& worker, JobTotals& totals) {
  totals.in_lock_step |= !member.groups.empty();
  totals.most_outputs = std::max(totals.most_outputs, member.usual_outputs);
  totals.is_regular |= member.outputs.is_regular();

  if (!member.outputs.known || !member.is_live()) return;
  ++totals.markers;
  totals.drivers += member.receives && (member.source || worker.vitals.backlog) ? 1 : 0;
  totals.triggered +=
      member.receives && member.source && member.outputs.is_regular() && member.outputs.is_steady() ? 1 : 0;
}

void add_time(const Member& member, const WorkerFacts& worker, JobTotals& totals) {
  totals.sent += worker.total(&WorkerSummary::sent);
  totals.received += worker.total(&WorkerSummary::received);
  totals.sources += member.source ? 1 : 0;
  totals.sources_idle += member.source ? worker.total(&WorkerSummary::idle) : 0;
  totals.busy += member.busy;
  totals.throttled += times(std::min(worker.vitals.throttled_ns.value_or(0), kWindowLength), member.busy);
  totals.usual_busy += member.usual_busy;
  totals.busiest = std::max(totals.busiest, member.busy);
  totals.usually_busiest = std::max(totals.usually_busiest, member.usual_busy);
  totals.busier += member.busy > std::max(member.usual_busy + kLeastActive, times(member.usual_busy, kNotable)) ? 1 : 0;
  totals.overrun += member.busy >= kNoTimeToSpare && member.usual_busy < kFlatOut ? 1 : 0;
  ++totals.workers;
  totals.usually_flat_out += member.usual_busy >= kFlatOut ? 1 : 0;
  totals.most_overtime = std::max(totals.most_overtime, member.overtime);
}

}  // namespace

bool is_reader(const Member& member, const WorkerFacts& worker) {
  return !member.receives && !member.entries.known && (member.source || member.heard.known || worker.vitals.backlog);
}

bool is_held_back(const WorkerFacts& reader) { return of_window(reader.total(&WorkerSummary::blocked)) >= kCollapsed; }

// Time in a wait is counted only once that ends.
bool has_rested(const Observation& seen, const WorkerFacts& worker, Ratio part) {
  return of_window(worker.total(&WorkerSummary::idle)) >= part ||
         (worker.last().activity == segment::Activity::wait && seen.waiting_for(worker) >= kWindowLength);
}

JobTotals add_up(const Observation& seen, std::span<const Member> members) {
  JobTotals totals;
  std::vector<Nanos> outputs, entries, sizes;
  for (const WorkerId id : seen.ids()) {
    const Member& member = members[id];
    const WorkerFacts& worker = seen.workers[id];
    if (member.outputs.known) outputs.push_back(member.outputs.usual());
    if (member.entries.known) entries.push_back(member.entries.usual());
    add_role(member, worker, totals);
    if (member.bystander) continue;
    if (member.is_alive() && worker.vitals.backlog) add_backlog(seen, id, totals.input);
    if (!member.is_whole()) {
      totals.lacking += member.is_alive() ? 1 : 0;
      continue;
    }
    if (member.entries.known && worker.results.counted > 0)
      sizes.push_back(worker.results.records / worker.results.counted);
    if (member.is_alive()) add_time(member, worker, totals);
    if (member.is_alive() && worker.vitals.unanswered_ns > totals.unanswered)
      std::tie(totals.unanswered, totals.longest_asker) = std::pair(*worker.vitals.unanswered_ns, id);
    if (!is_reader(member, worker)) {
      add_stages(seen, member, worker, totals);
    } else if (member.is_alive()) {
      add_reader(seen, worker, totals.readers);
    }
  }
  if (totals.readers.count > 0 && totals.readers.records == 0)
    totals.readers.records = records_from_readers(seen, members);
  for (const std::int64_t size : sizes) totals.step_size += size / std::ssize(sizes);
  totals.typical_step_size = low_median(std::move(sizes));
  totals.cycle = std::max(quantile(std::move(outputs), 0), median(std::move(entries)));
  return totals;
}

}  // namespace holdup::analysis
