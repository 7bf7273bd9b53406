#include "analysis/judge/receivers.hpp"

namespace holdup::analysis {
namespace {

constexpr Ratio kNeverIdle = percent(98);
constexpr Nanos kQuickLink = 5 * kMillisecond;

// A part of every step may touch no message too, but only background work is run again and again.
bool has_background_work(const Case& now, const Workload& load, const WorkerFacts& worker) {
  const auto repeats = [&](const OpUse& use) { return use.looping > 0 || load.fillers.contains(now.seen.ops[use.op]); };
  return worker.total(&WorkerSummary::aside) >= kWindowLength / 10 && std::ranges::any_of(worker.uses, repeats);
}

}  // namespace

std::vector<bool> find_pollers(const Case& now, const Workload& load) {
  std::vector<bool> polls;
  for (WorkerId id = 0; id < now.members.size(); ++id)
    polls.push_back(load.busy[id] >= kNeverIdle && has_background_work(now, load, now.seen.workers[id]));
  const auto candidates = std::ranges::count(polls, true);
  if (candidates == 0) return polls;
  std::vector<bool> has_like(polls.size());
  for (const auto& [op, stage] : load.stages) {
    std::vector<Ratio> busy;
    busy.reserve(stage.instances.size());
    for (const Instance& instance : stage.instances) busy.push_back(load.busy[instance.worker]);
    const Nanos typical = stage.typical(&Instance::time);
    if (busy.size() < 3 || typical < times(kWindowLength / 100, load.windows)) continue;
    if (median(std::move(busy)) < kNeverIdle) continue;
    // One that has no time at all for an operator that most of the others run is not among its instances.
    const bool common = 2 * std::ssize(stage.instances) > candidates;
    for (WorkerId id = 0; id < polls.size(); ++id) {
      const Instance* instance = stage.find(id);
      if (instance != nullptr) has_like[id] = true;
      if (instance != nullptr ? 2 * instance->time < typical : common) polls[id] = false;
    }
  }
  for (WorkerId id = 0; id < polls.size(); ++id) polls[id] = polls[id] && has_like[id];
  return polls;
}

std::map<std::pair<WorkerId, WorkerId>, Nanos> find_awaited(const Case& now, const Workload& load,
                                                            const std::vector<bool>& polls) {
  std::map<std::pair<WorkerId, WorkerId>, Nanos> awaited;
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    const WorkerFacts& worker = now.seen.workers[id];
    if (worker.uses.empty()) continue;
    const OpUse& loop = *std::ranges::max_element(worker.uses, {}, &OpUse::looping);
    if (!polls[id] && !load.fillers.contains(now.seen.ops[loop.op])) continue;
    for (const WorkerSummary& slice : worker.slices) {
      if (slice.awaited != kNoPeer) awaited[{slice.awaited, id}] = scale(loop.done_time, 2, loop.done_runs);
    }
  }
  return awaited;
}

bool left_for_later(const Case& now, WorkerId id, Nanos delay) {
  const Nanos loop = std::ranges::max(now.seen.workers[id].slices, {}, &WorkerSummary::awaited_for).awaited_for;
  return delay >= kQuickLink && 2 * loop >= std::min(delay, kSliceLength);
}

std::vector<bool> find_cut_off(const Case& now) {
  std::vector<Nanos> time(now.members.size());
  std::vector<int> peers(time.size());
  for (const auto& [account, charge] : now.path.charges) {
    if (account.activity != Activity::message || charge.slowest_delay >= 0 || charge.time < kMillisecond) continue;
    time.at(account.object) += charge.time;
    ++peers[account.object];
  }
  std::vector<bool> cut_off;
  for (WorkerId id = 0; id < time.size(); ++id) {
    const bool blocked = now.seen.workers[id].total(&WorkerSummary::blocked) >= kWindowLength / 5;
    cut_off.push_back(blocked && peers[id] >= 2 && now.of_active(ratio(time[id], kWindowLength)) >= percent(5));
  }
  return cut_off;
}

bool keeps_up(const Case& now, WorkerId id, Nanos delay) {
  int balance = 0;
  for (WorkerId from = 0; from < now.members.size(); ++from) {
    const auto link = now.seen.links.find({from, id});
    if (link != now.seen.links.end()) balance += link->second.least < kQuickLink ? 1 : -2;
  }
  const WorkerFacts& worker = now.seen.workers[id];
  return balance >= 0 && 2 * worker.longest_run() < delay &&
         of_window(worker.total(&WorkerSummary::busy) + worker.total(&WorkerSummary::blocked)) < kNoTimeToSpare;
}

}  // namespace holdup::analysis
