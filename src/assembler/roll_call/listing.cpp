// Lists the workers whose events are lacking, apart from those of absent sources (expiry.cpp).
#include <algorithm>
#include <ranges>

#include "assembler/roll_call/roll_call.hpp"

namespace holdup::assembler::roll_call {
namespace {

// What a second launch lacks must not make the judge accuse a worker that was there.
bool is_second(RollCall& call, const Origin& origin, WorkerId worker) {
  return origin.run != call.analysed_run || !call.enrol(worker) ||
         call.overlaps.is_run_throughout(worker, origin.source);
}

void list(RollCall& call, const Origin& origin, WorkerId worker, bool stopped) {
  if (is_second(call, origin, worker)) return void(call.refused.insert(worker));
  call.silent.insert(worker);
  if (!stopped) call.at_fault.insert(worker);
}

// Whether the process was stopped on purpose, by its own word or its coordinator's.
bool was_stopped(RollCall& call, const Origin& origin, WorkerId worker) {
  const Run& run = call.runs()[origin.run];
  const wire::Vouch* dismissed = call.dismissal_of(origin.run, worker);
  const auto life = run.lives.find(worker);
  if (dismissed != nullptr && dismissed->was_stopped()) return true;
  if (life != run.lives.end() && life->second.state >= LifeState::failed) {
    return life->second.state == LifeState::terminated;
  }
  return call.showings.contains(origin.source) && call.showings.at(origin.source).stopped;
}

void list(RollCall& call, const Origin& origin, WorkerId worker) {
  list(call, origin, worker, was_stopped(call, origin, worker));
}

// The workers whose process was told to stop in this window, and that another already runs.
std::set<WorkerId> relieved_in(const RollCall& call, const Run& run) {
  std::set<WorkerId> workers;
  for (const auto& [id, showing] : call.showings) {
    for (const auto& [worker, life] : showing.lives) {
      if (life.state != LifeState::terminated || life.until < call.start) continue;
      const auto latest = run.lives.find(worker);
      if (latest != run.lives.end() && latest->second.until == call.end) workers.insert(worker);
    }
  }
  return workers;
}

// An elastic run's worker that failed has left, and is listed for a while so that verdicts can name it.
void list_failed(RollCall& call, std::size_t i) {
  Run& run = call.runs()[i];
  const bool crowded = run.lives.size() > wire::kMaxStatedLives;
  for (auto& [worker, life] : run.lives) {
    if (!life.is_lost()) continue;
    const wire::Vouch* dismissed = call.dismissal_of(i, worker);
    life.written_off = crowded || life.state == LifeState::terminated ||
                       life.until + Nanos{kLeaseWindows} * kWindowLength < call.end ||
                       (dismissed != nullptr && listed_until(*dismissed) < call.end);
    if (life.written_off) call.expired.insert(worker);
    if (i != call.analysed_run) continue;
    call.enrol(worker) ? call.lost.push_back(worker) : list_silent(call, worker);
    if (!was_stopped(call, {life.source, i}, worker)) call.at_fault.insert(worker);
  }
}

void list_unanswered(RollCall& call, std::size_t i, const Vouching& vouching) {
  const std::vector<const Vouching::Entry*> all = vouching.owed();
  for (const Vouching::Entry* owed : all | std::views::take(kMaxWorkers)) {
    const wire::Vouch& vouch = owed->vouch;
    if (vouching.ends(*owed)) call.expired.insert(vouch.first);
    if (i != call.analysed_run || owed->is_contested || owed->may_repeat ||
        (vouch.released && vouch.until < call.start)) {
      call.replaced.insert(vouch.first);
    } else {
      list(call, {0, i}, vouch.first, vouch.was_stopped());
    }
  }
}

}  // namespace

void list_silent(RollCall& call, WorkerId worker) { list(call, {0, call.analysed_run}, worker); }

void list_undelivered(RollCall& call) {
  for (const auto& [id, showing] : call.showings) {
    if (!showing.closed) {
      note_break(call.runs()[showing.run], call.source(id).heard_until);
      for (const WorkerId worker : call.source(id).workers) list(call, {id, showing.run}, worker);
    }
    for (const auto& [key, slices] : showing.named) {
      const auto found = call.origins.find(key);
      const std::uint16_t there = found == call.origins.end() ? 0 : found->second.delivered->slices;
      if ((slices & ~there & ~showing.shed_of(key)) != 0) list(call, {id, showing.run}, key.worker);
    }
  }
  for (const auto& [key, origin] : call.origins) {
    const std::uint16_t named = origin.source == 0 ? 0 : origin.named.value_or(0);
    if ((origin.delivered->slices & ~named) != 0) list(call, origin, key.worker);
  }
}

void list_shed(RollCall& call) {
  std::map<WorkerId, std::uint64_t> dropped;
  for (const auto& [id, showing] : call.showings) {
    for (const auto& [key, recorded] : showing.shed) {
      if (is_second(call, {id, showing.run}, key.worker)) {
        call.refused.insert(key.worker);
      } else {
        dropped[key.worker] += recorded.shed_events;
      }
    }
  }
  for (const auto& [worker, events] : dropped)
    call.result.spec.shed_workers.push_back({.worker = worker, .dropped = events});
}

// The sources that an order is about leave with the absent, and its vouches as they are stored.
void follow_orders(RollCall& call) {
  Run& run = call.current();
  for (const WorkerId worker : std::exchange(call.result.table.ordered_out, {})) {
    if (run.untracked && run.untracked->worker == worker) run.untracked->until = call.start;
    if (worker < run.launch.workers)
      run.lives.try_emplace(worker, LatestLife{0, LifeState::expired, call.start, call.start});
    const auto found = run.lives.find(worker);
    if (found == run.lives.end()) continue;
    LatestLife& life = found->second;
    if (life.state == LifeState::running && call.showings.at(life.source).drops_out) life.state = LifeState::expired;
    if (!life.is_lost()) continue;
    life.written_off = true;
    call.lost.push_back(worker);
    call.at_fault.insert(worker);
    call.expired.insert(worker);
  }
}

void list_lives(RollCall& call) {
  static const std::map<WorkerId, LatestLife> kNone;
  const auto& earlier = call.analysed_run < call.before.runs.size() ? call.before.runs[call.analysed_run].lives : kNone;
  for (WorkerId worker = 0; worker < call.current().launch.workers; ++worker) {
    const auto found = call.current().lives.find(worker);
    if (found == call.current().lives.end()) {
      call.unborn.push_back(worker);
      continue;
    }
    const LatestLife& life = found->second;
    if (life.is_lost()) call.lost.push_back(worker);
    const bool only_stopped = !life.is_lost() && call.silent.contains(worker) && !call.at_fault.contains(worker);
    if ((life.state == LifeState::terminated && life.is_lost()) || only_stopped)
      call.result.spec.terminated.push_back(worker);
    const auto last = earlier.find(worker);
    const auto was_over = [&](const LatestLife& each) {
      return (each.state == LifeState::ended || each.written_off) && each.until < call.start;
    };
    const bool rested = last != earlier.end() && was_over(last->second) && life.began >= call.start;
    if (rested || (was_over(life) && !call.expired.contains(worker))) call.result.spec.ended.push_back(worker);
  }
}

// Launches that are not analysed list only the processes that were never heard.
void list_owed(RollCall& call) {
  for (Run& run : call.runs()) {
    if (!run.untracked || run.untracked->from >= call.end) continue;
    call.replaced.insert(run.untracked->worker);
    if (run.untracked->until < call.end) call.expired.insert(std::exchange(run.untracked, {})->worker);
  }
  for (const WorkerId worker : relieved_in(call, call.current())) call.at_fault.erase(worker);
  for (const auto& [i, vouching] : call.vouchings) {
    list_unanswered(call, i, vouching);
    list_failed(call, i);
  }
  if (!call.current().launch.is_elastic()) return;
  std::set<WorkerId> listed = call.silent;
  listed.insert(call.lost.begin(), call.lost.end());
  std::ranges::set_difference(listed, call.at_fault, std::back_inserter(call.result.spec.terminated));
}

}  // namespace holdup::assembler::roll_call
