#include "analysis/judge/heavy_keys.hpp"

#include "analysis/window/fetches.hpp"

namespace holdup::analysis {
namespace {

constexpr int kKeyMemorySteps = 3;
constexpr std::int64_t kLeastKeyedRecords = 16;
constexpr Ratio kLeastHeavyKey = percent(5);  // of its worker's records
constexpr std::size_t kMostKeyedStages = 64;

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

// There is no answer if events are missing.
std::optional<std::int64_t> read_by_sources(const Case& now) {
  std::int64_t read = 0;
  for (const WorkerId id : now.seen.ids()) {
    if (!now.members[id].is_live()) continue;
    if (!now.members[id].is_whole()) return std::nullopt;
    if (!now.members[id].receives) read = bounded(read + bounded(records_read(now.seen.workers[id])));
  }
  return read;
}

// No event counts the records that a stage is sent, so they are reckoned from its usual part of what the sources read.
std::optional<std::int64_t> records_sent_to(const Case& now, const std::string& op) {
  const auto usual = now.before.samples.inflows.find(op);
  const std::optional<std::int64_t> read = read_by_sources(now);
  if (usual == now.before.samples.inflows.end() || !read) return std::nullopt;
  return bounded(scale(*read, usual->second.taken, usual->second.read));
}

// Light keys are spread about evenly, so a worker is sent as many of those as each of the `others` takes.
std::optional<std::int64_t> load_by_light_keys(const segment::KeyCounts& counts, std::vector<std::int64_t> others) {
  if (counts.heavy.empty() || others.empty()) return std::nullopt;
  std::int64_t light = counts.records;
  for (const auto& [text, count] : counts.heavy)
    light -= count >= counts.heavy.front().second / kManyRuns ? bounded(count) : 0;
  if (ratio(light, counts.records) < kLeastHeavyKey) return std::nullopt;
  return bounded(scale(median(std::move(others)), counts.records, light));
}

// A worker that is flat out takes what it can, not what it is sent. Its load is what the others did not get. But the
// stage may never have shown its part of the input, and a filter may have changed that. Then the light keys tell.
std::int64_t load_sent(std::int64_t taken, std::optional<std::int64_t> by_input, std::optional<std::int64_t> by_keys) {
  if (!by_input) return std::max(taken, by_keys.value_or(0));
  const std::int64_t other = by_keys.value_or(*by_input);
  return std::max(*by_input, other) > times(std::min(*by_input, other), kOverdue) ? other : *by_input;
}

void count_keys(const Case& now, const Finding& finding, OpId op, KeyTally& tally) {
  const auto faded = [&](std::int64_t sum) {
    return bounded(sum) - bounded(sum) / (std::int64_t{kKeyMemorySteps} * now.span);
  };
  segment::KeyCounts sum{.records = faded(tally.counted), .heavy = tally.heavy};
  for (auto& [text, count] : sum.heavy) count = faded(count);
  std::int64_t load = 0, stage_load = 0;
  bool is_flat_out = false;
  std::vector<std::int64_t> others;  // the loads of those that keep up
  for (const WorkerId id : now.seen.ids()) {
    const WorkerFacts& worker = now.seen.workers[id];
    stage_load = bounded(stage_load + keyed_load(worker, op, finding));
    if (!holds_excess(now, id, op, finding)) {
      if (const std::int64_t taken = records_taken(worker, op); taken > 0 && now.members[id].busy < kFlatOut)
        others.push_back(taken);
      continue;
    }
    load = bounded(load + keyed_load(worker, op, finding));
    is_flat_out |= now.members[id].receives && now.members[id].busy >= kFlatOut;
    if (worker.samples.keys.contains(op)) sum.add(worker.samples.keys.at(op));
  }
  if (sum.records <= 0) return;
  if (is_flat_out && finding.evidence.measure == "records") {
    const std::optional<std::int64_t> sent = records_sent_to(now, finding.op);
    if (sent == 0) return;
    const std::int64_t rest = stage_load - load;
    load = load_sent(load, sent ? std::optional(std::max<std::int64_t>(*sent - rest, 0)) : std::nullopt,
                     load_by_light_keys(sum, std::move(others)));
    stage_load = bounded(load + rest);
  }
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

void learn_inflows(const Case& now, Past& next) {
  std::map<std::string, Inflow>& inflows = next.samples.inflows;
  std::erase_if(inflows, [&](const auto& entry) { return !next.stages.contains(entry.first); });
  const std::int64_t read = read_by_sources(now).value_or(0);
  if (read == 0) return;
  std::map<OpId, std::int64_t> taken;
  for (const WorkerFacts& worker : now.seen.workers) {
    for (const auto& [op, keys] : worker.samples.keys) taken[op] = 0;
  }
  for (const WorkerId id : now.seen.ids()) {
    for (const OpUse& use : now.seen.workers[id].uses) {
      if (now.members[id].busy >= kFlatOut) taken.erase(use.op);
      if (taken.contains(use.op)) taken[use.op] = bounded(taken[use.op] + bounded(use.done_records));
    }
  }
  const auto faded = [](std::int64_t sum) { return bounded(sum) - bounded(sum) / kMemory; };
  for (const auto& [op, records] : taken) {
    if (inflows.size() >= kMostKeyedStages && !inflows.contains(now.seen.ops.at(op))) continue;
    Inflow& inflow = inflows[now.seen.ops.at(op)];
    inflow = {bounded(faded(inflow.read) + read), bounded(faded(inflow.taken) + records)};
  }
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
