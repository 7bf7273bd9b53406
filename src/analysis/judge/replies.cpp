#include "analysis/judge/replies.hpp"

#include "analysis/slice/outside.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kMostAskingStages = 32;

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

Nanos late_from(const Replies& replies) { return times(replies.usual, kOverdue) + kFlushWait; }

void follow_replies(const Case& now, const Askers& askers, Replies& replies) {
  replies.latest = 0;
  replies.untold = 0;
  for (const auto& [took, id] : askers) replies.latest += took / std::ssize(askers);
  if (replies.lessons >= kRateSteps && replies.latest >= late_from(replies)) {
    const bool is_gross = replies.latest >= kLearning * late_from(replies);
    replies.late = std::min(replies.late + (is_gross ? 2 : 1), kTrustAfter);
    return;
  }
  replies.late = 0;
  if (now.before.harmed) return;
  replies.lessons = std::min(replies.lessons + 1, kSupplyMemory);
  // The first answers come over cold connections, so the usual falls quickly. It must not follow a delay that creeps.
  const Nanos change = replies.latest - replies.usual;
  replies.usual += change / (replies.lessons <= kMemory ? std::min(replies.lessons, kLearning) : replies.lessons);
}

Finding as_late_replies(const std::string& op, const Replies& replies, const Askers& askers) {
  const std::string outside = join_op(split_op(op).op, split_op(op).op);
  Finding finding{.culprit{.kind = Trouble::slow_dependency, .op = outside},
                  .op = outside,
                  .evidence{"reply_ms", replies.latest / kMillisecond, replies.usual / kMillisecond},
                  .members = static_cast<int>(askers.size()),
                  .cause = Cause::blocked};
  if (askers.empty()) return finding;
  const WorkerId worst = std::ranges::max(askers).second;
  finding.witness = {worst, kNobody};
  finding.pieces = {finding.witness};
  const auto is_late = [&](const auto& asker) { return asker.first >= late_from(replies); };
  if (askers.size() > 1 && std::ranges::count_if(askers, is_late) == 1)
    finding.culprit = {Trouble::slow_dependency, static_cast<int>(worst)};
  return finding;
}

}  // namespace

std::optional<Finding> find_late_replies(const Case& now, WorkPast& past) {
  std::map<std::string, Askers> stages = askers_by_stage(now);
  for (auto& [op, replies] : past.replies) ++replies.untold;
  std::erase_if(past.replies, [](const auto& stage) { return stage.second.untold > kSupplyMemory; });
  for (const auto& [op, askers] : stages) {
    if (past.replies.size() < kMostAskingStages || past.replies.contains(op))
      follow_replies(now, askers, past.replies[op]);
  }
  const auto delay = [](const auto& stage) {
    const Replies& replies = stage.second;
    return replies.late == kTrustAfter && replies.untold <= kTrustAfter ? replies.latest - replies.usual : 0;
  };
  const auto worst = std::ranges::max_element(past.replies, {}, delay);
  if (worst == past.replies.end() || delay(*worst) == 0) return std::nullopt;
  return as_late_replies(worst->first, worst->second, stages[worst->first]);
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
