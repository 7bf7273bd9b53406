#include "analysis/window/fetches.hpp"

#include "analysis/slice/outside.hpp"

namespace holdup::analysis {
namespace {

// A source has caught up if it would read its backlog within this time.
constexpr Nanos kCaughtUp = 2 * kSliceLength;

}  // namespace

bool has_caught_up(const WorkerFacts& source, std::int64_t usual_read) {
  return source.vitals.backlog &&
         *source.vitals.backlog <= scale(std::max(records_read(source), usual_read), kCaughtUp, kWindowLength);
}

std::int64_t records_read(const WorkerFacts& source) {
  return source.uses.empty() ? 0 : std::ranges::max(source.uses, {}, &OpUse::done_records).done_records;
}

std::optional<Observation> with_fetches_as_input(const Observation& original, std::int64_t usual_read) {
  const auto is_outside = [&](OpId op) { return !split_op(original.ops.at(op)).system.empty(); };
  std::vector<Nanos> fetches(original.workers.size());
  for (WorkerId id = 0; id < fetches.size(); ++id) {
    const WorkerFacts& worker = original.workers[id];
    if (!has_caught_up(worker, usual_read) || worker.total(&WorkerSummary::received) > 0) continue;
    for (const OpUse& use : worker.uses) fetches[id] += is_outside(use.op) ? use.busy : 0;
  }
  if (std::ranges::count(fetches, 0) == std::ssize(fetches)) return std::nullopt;
  Observation seen = original;
  for (WorkerId id = 0; id < fetches.size(); ++id) {
    WorkerFacts& worker = seen.workers[id];
    const Nanos waited = fetches[id];
    if (waited == 0) continue;
    std::erase_if(worker.uses, [&](const OpUse& use) { return is_outside(use.op); });
    const Nanos busy = worker.total(&WorkerSummary::busy);
    for (WorkerSummary& slice : worker.slices) {
      const Nanos part = std::min(slice.busy, scale(slice.busy, waited, busy));
      slice.busy -= part;
      // A wait counts as idle only once it has ended.
      slice.idle += slice.events > 0 ? part : 0;
      if (slice.activity != segment::Activity::run || !is_outside(slice.op)) continue;
      slice.activity = segment::Activity::wait;
      slice.period_since = slice.since;
    }
  }
  const auto is_fetch = [&](const Account& account) {
    return account.activity == Activity::run && fetches.at(account.subject) > 0 && is_outside(account.object);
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
