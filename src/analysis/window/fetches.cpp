#include "analysis/window/fetches.hpp"

#include "analysis/slice/outside.hpp"

namespace holdup::analysis {
namespace {

// A source has caught up if it would read its backlog within this time.
constexpr Nanos kCaughtUp = 2 * kSliceLength;
constexpr std::size_t kWaitsKept = 32;
constexpr int kMostLead = 5;

bool is_outside(const std::string& op) { return !split_op(op).system.empty(); }

}  // namespace

bool has_caught_up(const WorkerFacts& source, std::int64_t usual_read) {
  return source.vitals.backlog &&
         *source.vitals.backlog <= scale(std::max(records_read(source), usual_read), kCaughtUp, kWindowLength);
}

std::int64_t records_read(const WorkerFacts& source) {
  return source.uses.empty() ? 0 : std::ranges::max(source.uses, {}, &OpUse::done_records).done_records;
}

bool is_watched(const WorkerFacts& source) {
  return source.vitals.records_out || source.vitals.held_ns || source.vitals.input_ms;
}

int InputWaits::lead_of(const std::string& op) const {
  const auto found = leads_.find(op);
  return found == leads_.end() ? 0 : found->second;
}

bool InputWaits::is_fetch(const WorkerFacts& source, const std::string& op) const {
  return is_outside(op) && (is_watched(source) || lead_of(op) >= 0);
}

void InputWaits::vote(const Observation& seen, const WorkerFacts& source, std::int64_t usual_read, Votes& votes) const {
  const bool rested = source.total(&WorkerSummary::idle) > 0;
  auto waits = source.uses | std::views::filter([&](const OpUse& use) { return is_outside(seen.ops.at(use.op)); });
  if (records_read(source) == 0) {
    // With no record to work on, what it does between two rests is to poll.
    for (const OpUse& wait : waits) votes[seen.ops[wait.op]] += rested && wait.done_runs > 0 ? 1 : 0;
    return;
  }
  const std::string& reader = seen.ops.at(std::ranges::max(source.uses, {}, &OpUse::done_records).op);
  if (rested) ++votes[reader];
  if (rested || lead_of(reader) == kMostLead) {
    for (const OpUse& wait : waits) --votes[seen.ops[wait.op]];
    return;
  }
  const auto longest = std::ranges::max_element(waits, {}, &OpUse::done_longest);
  if (longest == waits.end() || longest->done_runs == 0 || !has_caught_up(source, usual_read)) return;
  const std::string& fetch = seen.ops[longest->op];
  ++votes[fetch];
  // A wait that has not ended may be the longer, so only a known fetch counts against it.
  for (const OpUse& wait : waits) {
    if (wait.op != longest->op && (wait.done_runs > 0 || lead_of(fetch) > 0)) --votes[seen.ops[wait.op]];
  }
}

void InputWaits::learn(const Observation& seen, std::int64_t usual_read) {
  Votes votes;
  for (const WorkerFacts& worker : seen.workers) {
    if (worker.vitals.backlog && worker.total(&WorkerSummary::received) == 0) vote(seen, worker, usual_read, votes);
  }
  std::erase_if(votes, [](const auto& each) { return each.second == 0; });
  for (const auto& [op, sum] : votes) leads_[op] = std::clamp(lead_of(op) + (sum > 0 ? 1 : -1), -kMostLead, kMostLead);
  if (leads_.size() > kWaitsKept) std::erase_if(leads_, [&](const auto& each) { return !votes.contains(each.first); });
  while (leads_.size() > kWaitsKept) leads_.erase(leads_.begin());
}

std::optional<Observation> with_fetches_as_input(const Observation& original, const InputWaits& waits,
                                                 std::int64_t usual_read) {
  const auto fetches_in = [&](WorkerId id, OpId op) {
    return waits.is_fetch(original.workers[id], original.ops.at(op));
  };
  std::vector<Nanos> fetches(original.workers.size());
  for (WorkerId id = 0; id < fetches.size(); ++id) {
    const WorkerFacts& worker = original.workers[id];
    if (!has_caught_up(worker, usual_read) || worker.total(&WorkerSummary::received) > 0) continue;
    for (const OpUse& use : worker.uses) fetches[id] += fetches_in(id, use.op) ? use.busy : 0;
  }
  if (std::ranges::count(fetches, 0) == std::ssize(fetches)) return std::nullopt;
  Observation seen = original;
  for (WorkerId id = 0; id < fetches.size(); ++id) {
    WorkerFacts& worker = seen.workers[id];
    const Nanos waited = fetches[id];
    if (waited == 0) continue;
    std::erase_if(worker.uses, [&](const OpUse& use) { return fetches_in(id, use.op); });
    const Nanos busy = worker.total(&WorkerSummary::busy);
    for (WorkerSummary& slice : worker.slices) {
      const Nanos part = std::min(slice.busy, scale(slice.busy, waited, busy));
      slice.busy -= part;
      // A wait counts as idle only once it has ended.
      slice.idle += slice.events > 0 ? part : 0;
      if (slice.activity != segment::Activity::run || !fetches_in(id, slice.op)) continue;
      slice.activity = segment::Activity::wait;
      slice.period_since = slice.since;
    }
  }
  const auto is_fetch = [&](const Account& account) {
    return account.activity == Activity::run && fetches.at(account.subject) > 0 &&
           fetches_in(account.subject, account.object);
  };
  for (PathFacts& path : seen.lanes) {
    Nanos waited = 0;
    for (auto& [account, charge] : path.charges) waited += is_fetch(account) ? std::exchange(charge.time, 0) : 0;
    if (waited == 0) continue;
    path.charges[{Activity::input}].time += waited;
    for (Step& step : path.steps) step.account = is_fetch(step.account) ? Account{Activity::input} : step.account;
    // The paths that went on through a fetch would have ended there, and how long they would have been is not known.
    if (waited >= path.time_at_work()) path.carried = path.length = 0;
  }
  return seen;
}

}  // namespace holdup::analysis
