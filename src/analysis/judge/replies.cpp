#include "analysis/judge/replies.hpp"

#include "analysis/slice/outside.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kMostAskingStages = 32, kMostLateAskers = 32;

using Askers = std::vector<std::pair<Nanos, WorkerId>>;

std::map<std::string, Askers> askers_by_stage(const Case& now) {
  std::map<std::string, Askers> stages;
  for (const WorkerId id : now.seen.ids()) {
    const WorkerFacts& worker = now.seen.workers[id];
    if (!worker.vitals.reply_ns || worker.uses.empty()) continue;
    // A checkpoint may take more of its time than its records do.
    const auto weight = [](const OpUse& use) { return std::pair(use.done_records, use.done_runs); };
    stages[now.seen.ops[std::ranges::max(worker.uses, {}, weight).op]].emplace_back(*worker.vitals.reply_ns, id);
  }
  return stages;
}

Nanos late_from(Nanos usual) { return times(usual, kOverdue) + kFlushWait; }

Nanos mean_reply(const Askers& askers) {
  Nanos mean = 0;
  for (const auto& [took, id] : askers) mean += took / std::ssize(askers);
  return mean;
}

LateReplies after_reply(const LateReplies& before, Nanos took, Nanos usual) {
  if (took < late_from(usual)) return {.latest = took};
  const bool is_gross = took >= kLearning * late_from(usual);
  return {.latest = took, .late = std::min(before.late + (is_gross ? 2 : 1), kTrustAfter)};
}

bool stay_late(const LateReplies& replies) { return replies.late == kTrustAfter && replies.untold <= kTrustAfter; }

// One late asker holds a whole job's watermark back, however little it moves the mean. Returns whether one is late
// again.
bool follow_askers(const Askers& askers, Replies& replies) {
  bool again = false;
  for (const auto& [took, id] : askers) {
    if (took < late_from(replies.usual_slowest)) {
      replies.askers.erase(id);
    } else if (replies.askers.contains(id) || replies.askers.size() < kMostLateAskers) {
      again |= replies.askers.contains(id);
      replies.askers[id] = after_reply(replies.askers[id], took, replies.usual_slowest);
    }
  }
  return again;
}

// An asker has always been slow if it was already waiting for its late answer while the usual was learnt. It is held to
// its own usual, so that it neither pages nor hides another. Returns the others, and those that are slower still.
Askers without_the_slow(Askers askers, Replies& replies) {
  const Nanos quick = std::min(replies.lessons > 0 ? replies.usual : kMaxAmount, std::ranges::min(askers).first);
  const auto is_late = [&](const auto& asker) { return asker.first >= late_from(quick); };
  const bool are_few = 2 * std::ranges::count_if(askers, is_late) <= std::ssize(askers);
  std::erase_if(askers, [&](const auto& asker) {
    const auto [took, id] = asker;
    const bool from_the_start = took >= (replies.lessons - kRateSteps) * kWindowLength && !replies.askers.contains(id);
    if (are_few && is_late(asker) && from_the_start && replies.slow.size() < kMostLateAskers)
      replies.slow.try_emplace(id, took);
    const auto own = replies.slow.find(id);
    return own != replies.slow.end() && is_late(asker) && took < late_from(own->second);
  });
  return askers;
}

void follow_replies(const Case& now, const Askers& all, Replies& replies) {
  replies.several_ask |= all.size() > 1;
  const Askers askers = without_the_slow(all, replies);
  if (askers.empty()) return;
  const Nanos mean = mean_reply(askers);
  Nanos slowest = std::ranges::max(askers).first;
  if (replies.lessons >= kRateSteps) {
    replies.all = after_reply(replies.all, mean, replies.usual);
    if (follow_askers(askers, replies) || replies.all.late > 0) return;
    // Among many askers, some other one may be late in every window. But this may also be a fault's first.
    slowest = std::min(slowest, late_from(replies.usual_slowest));
  }
  replies.all = {.latest = mean};
  if (now.before.harmed) return;
  replies.lessons = std::min(replies.lessons + 1, kSupplyMemory);
  // The first answers come over cold connections, so the usual falls quickly. It must not follow a delay that creeps.
  const int memory = replies.lessons <= kMemory ? std::min(replies.lessons, kLearning) : replies.lessons;
  if (replies.askers.empty()) replies.usual += (mean - replies.usual) / memory;
  replies.usual_slowest += (slowest - replies.usual_slowest) / memory;
}

std::optional<Finding> as_late_replies(const std::string& op, const Replies& replies, const Askers& askers) {
  Askers late;
  for (const auto& [id, own] : replies.askers) {
    if (stay_late(own)) late.emplace_back(own.latest, id);
  }
  if (late.empty() && !stay_late(replies.all)) return std::nullopt;
  Askers others = askers;
  std::erase_if(others, [&](const auto& asker) {
    return replies.slow.contains(asker.second) || (!late.empty() && asker.second == late.front().second);
  });
  const bool is_alone =
      late.size() == 1 && (others.empty() ? replies.several_ask : mean_reply(others) < late_from(replies.usual));
  const Nanos took = is_alone || !stay_late(replies.all) ? mean_reply(late) : replies.all.latest;
  const std::string outside = join_op(split_op(op).op, split_op(op).op);
  const Culprit culprit{.kind = Trouble::slow_dependency,
                        .worker = is_alone ? static_cast<int>(late.front().second) : kNobody,
                        .op = is_alone ? "" : outside};
  Finding finding{.culprit = culprit,
                  .op = outside,
                  .evidence{"reply_ms", took / kMillisecond, replies.usual / kMillisecond},
                  .members = static_cast<int>(askers.size()),
                  .cause = Cause::blocked};
  if (const Askers& witnesses = late.empty() ? askers : late; !witnesses.empty()) {
    finding.witness = {std::ranges::max(witnesses).second, kNobody};
    finding.pieces = {finding.witness};
  }
  return finding;
}

}  // namespace

std::optional<Finding> find_late_replies(const Case& now, WorkPast& past) {
  std::map<std::string, Askers> stages = askers_by_stage(now);
  for (auto& [op, replies] : past.replies) {
    ++replies.all.untold;
    for (auto& [id, own] : replies.askers) ++own.untold;
    std::erase_if(replies.askers, [](const auto& asker) { return asker.second.untold > kMemory; });
  }
  std::erase_if(past.replies, [](const auto& stage) { return stage.second.all.untold > kSupplyMemory; });
  for (const auto& [op, askers] : stages) {
    if (past.replies.size() < kMostAskingStages || past.replies.contains(op))
      follow_replies(now, askers, past.replies[op]);
  }
  const auto delay = [](const Finding& finding) { return finding.evidence.value - finding.evidence.typical; };
  std::optional<Finding> worst;
  for (const auto& [op, replies] : past.replies) {
    std::optional<Finding> late = as_late_replies(op, replies, stages[op]);
    if (late && (!worst || delay(*late) > delay(*worst))) worst = std::move(late);
  }
  return worst;
}

void add_late_replies(const Finding& finding, Symptom& symptom) {
  const auto path = symptom.measures.find("latency");
  const Nanos rest = path == symptom.measures.end() ? kFlushWait : path->second;
  const Ratio factor =
      ratio(rest + finding.evidence.value * kMillisecond, rest + finding.evidence.typical * kMillisecond);
  symptom.latency = std::max(factor, symptom.latency.value_or(0));
  symptom.harm = symptom.harm.value_or(0);
  for (Ratio* loss : {&*symptom.harm, &symptom.sure_harm, &symptom.strain, &symptom.shortfall})
    *loss = std::max(*loss, beyond(factor, kOne));
}

}  // namespace holdup::analysis
