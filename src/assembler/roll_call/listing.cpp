// Lists the workers whose events are lacking, by the first three rules of attendance.hpp.
#include <algorithm>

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
  const wire::Vouch* dismissed = call.dismissal_of(origin.run, run.handle_of(origin.source), worker);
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

}  // namespace

// Rules 1 and 2.
void list_undelivered(RollCall& call) {
  for (const auto& [id, showing] : call.showings) {
    if (!showing.closed) {
      note_break(call.runs()[showing.run], call.source(id).heard_until);
      for (const WorkerId worker : call.source(id).workers) list(call, {id, showing.run}, worker);
    }
    for (const auto& [key, slices] : showing.named) {
      const auto found = call.fenced.segments.find(key);
      const std::uint16_t there = found == call.fenced.segments.end() ? 0 : found->second.slices;
      if ((slices & ~there & ~showing.shed_of(key)) != 0) list(call, {id, showing.run}, key.worker);
    }
  }
  for (const auto& [key, delivered] : call.fenced.segments) {
    const Origin& origin = call.origins.at(key);
    std::uint16_t named = 0;
    if (origin.source != 0) {
      const auto& all = call.showings.at(origin.source).named;
      if (const auto found = all.find(key); found != all.end()) named = found->second;
    }
    if ((delivered.slices & ~named) != 0) list(call, origin, key.worker);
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

// Rule 3.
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
    if (life.state == LifeState::terminated || only_stopped) call.result.spec.terminated.push_back(worker);
    const auto last = earlier.find(worker);
    const bool rested = last != earlier.end() && last->second.state == LifeState::ended && life.began >= call.start &&
                        last->second.until < call.start;
    if (rested || (life.state == LifeState::ended && life.until < call.start)) call.result.spec.ended.push_back(worker);
  }
}

// Rule 3, for elastic runs. Those that are not analysed list only the processes that were never heard.
void list_owed(RollCall& call) {
  const bool deserted = call.result.table.replaced.empty() && call.all_leave;
  for (const auto& [i, vouching] : call.vouchings) {
    Run& run = call.runs()[i];
    const Owed owed = settle_accounts(run, vouching, call.fenced.window, deserted);
    call.expired.insert(owed.written_off.begin(), owed.written_off.end());
    call.replaced.insert(owed.in_doubt.begin(), owed.in_doubt.end());
    if (i != call.analysed_run) {
      call.replaced.insert(owed.unheard.begin(), owed.unheard.end());
      continue;
    }
    for (const WorkerId worker : relieved_in(call, run)) call.at_fault.erase(worker);
    for (const auto& [worker, stopped] : owed.unanswered) list(call, {0, call.analysed_run}, worker, stopped);
    for (const WorkerId worker : owed.lost) {
      call.enrol(worker) ? call.lost.push_back(worker) : list(call, {0, call.analysed_run}, worker);
      if (!was_stopped(call, {run.lives.at(worker).source, call.analysed_run}, worker)) call.at_fault.insert(worker);
    }
    std::set<WorkerId> listed = call.silent;
    listed.insert(call.lost.begin(), call.lost.end());
    std::ranges::set_difference(listed, call.at_fault, std::back_inserter(call.result.spec.terminated));
  }
}

}  // namespace holdup::assembler::roll_call
