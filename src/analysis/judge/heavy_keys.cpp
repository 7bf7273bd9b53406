#include "analysis/judge/heavy_keys.hpp"

namespace holdup::analysis {
namespace {

constexpr int kKeyMemorySteps = 3;
constexpr std::int64_t kLeastKeyedRecords = 16;
constexpr Ratio kLeastHeavyKey = percent(5);  // of its worker's records

std::int64_t records_taken(const WorkerFacts& worker, OpId op) {
  const auto use = std::ranges::find(worker.uses, op, &OpUse::op);
  return use == worker.uses.end() ? 0 : bounded(use->done_records);
}

// The records that its runs finished, where the finding rests on those. Counts of keys may be samples, and their
// periods only roughly fit the window.
std::int64_t keyed_load(const WorkerFacts& worker, OpId op, const Finding& finding) {
  if (finding.evidence.measure == "records") return records_taken(worker, op);
  return worker.samples.keys.contains(op) ? worker.samples.keys.at(op).records : 0;
}

// A partition may have been on several workers in one window.
bool holds_excess(const Case& now, WorkerId id, OpId op, const Finding& finding) {
  if (finding.culprit.partition == kNobody) return std::cmp_equal(id, finding.witness.first);
  return std::ranges::any_of(now.seen.workers[id].tasks, [&](const TaskUse& task) {
    return task.op == op && task.partition == finding.culprit.partition;
  });
}

// A worker that is flat out takes what it can, not what it is sent. Its messages tell how much more that is.
std::int64_t load_sent(const Case& now, WorkerId id, std::int64_t taken) {
  const WorkerFacts& worker = now.seen.workers[id];
  const std::int64_t received = worker.total(&WorkerSummary::received);
  if (now.members[id].busy < kFlatOut || received == 0 || !std::ranges::all_of(now.members, &Member::is_whole))
    return taken;
  return bounded(scale(taken, worker.total(&WorkerSummary::addressed), received));
}

void count_keys(const Case& now, const Finding& finding, OpId op, KeyTally& tally) {
  const auto faded = [&](std::int64_t sum) {
    return bounded(sum) - bounded(sum) / (std::int64_t{kKeyMemorySteps} * now.span);
  };
  segment::KeyCounts sum{.records = faded(tally.counted), .heavy = tally.heavy};
  for (auto& [text, count] : sum.heavy) count = faded(count);
  std::int64_t load = 0, stage_load = 0;
  for (const WorkerId id : now.seen.ids()) {
    const WorkerFacts& worker = now.seen.workers[id];
    const std::int64_t taken = keyed_load(worker, op, finding);
    const std::int64_t own = finding.evidence.measure == "records" ? load_sent(now, id, taken) : taken;
    stage_load = bounded(stage_load + own);
    if (!holds_excess(now, id, op, finding)) continue;
    load = bounded(load + own);
    if (worker.samples.keys.contains(op)) sum.add(worker.samples.keys.at(op));
  }
  if (sum.records <= 0) return;
  tally = {std::move(sum.heavy), sum.records, bounded(faded(tally.load) + load),
           bounded(faded(tally.stage_load) + stage_load)};
}

}  // namespace

std::string HeavyKeys::label(std::size_t rank) const {
  return keys.at(rank).text.empty() ? "key #" + std::to_string(rank + 1) : keys[rank].text;
}

bool has_only_light_keys(const Case& now, const std::string& op, WorkerId id) {
  const auto number = static_cast<OpId>(std::ranges::find(now.seen.ops, op) - now.seen.ops.begin());
  const auto counts_keys = [&](const WorkerFacts& worker) { return worker.samples.keys.contains(number); };
  if (!counts_keys(now.seen.workers[id])) return std::ranges::any_of(now.seen.workers, counts_keys);
  const segment::KeyCounts& counts = now.seen.workers[id].samples.keys.at(number);
  return counts.heavy.empty() || ratio(counts.heavy.front().second, counts.records) < kLeastHeavyKey;
}

std::optional<HeavyKeys> find_heavy_keys(const Case& now, const Finding& finding, KeyTally& earlier) {
  if (finding.culprit.kind != Trouble::skew || finding.witness.first == kNobody) return std::nullopt;
  const std::vector<std::string>& ops = now.seen.ops;
  if (const auto op = std::ranges::lower_bound(ops, finding.op); op != ops.end() && *op == finding.op)
    count_keys(now, finding, op - ops.begin(), earlier);
  if (earlier.counted < kLeastKeyedRecords || earlier.load == 0) return std::nullopt;
  HeavyKeys found;
  for (const auto& [text, count] : earlier.heavy) {
    const Ratio of_worker = ratio(count, earlier.counted);
    if (of_worker >= kLeastHeavyKey)
      found.keys.push_back({text, scale(of_worker, earlier.load, earlier.stage_load), of_worker});
  }
  return found;
}

}  // namespace holdup::analysis
