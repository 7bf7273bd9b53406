#include "assembler/attendance.hpp"

#include <algorithm>

#include "assembler/job_settings.hpp"
#include "assembler/roll_call/roll_call.hpp"
#include "assembler/table_bound.hpp"
#include "base/assert.hpp"

namespace holdup::assembler {
namespace roll_call {
namespace {

// A life is kept while a source still states it, so that an old life cannot pass for its worker's latest.
void forget_lives(Run& run) {
  std::set<WorkerId> stated;
  for (const auto& [id, source] : run.sources) stated.insert(source.workers.begin(), source.workers.end());
  for (auto& [worker, life] : run.lives) life.written_off |= life.state == LifeState::expired;
  std::erase_if(run.lives, [&](const auto& entry) { return !entry.second.is_lost() && !stated.contains(entry.first); });
}

// A coordinator that is not heard may have vouched for them, and will say so when it is.
void remember_early_leavers(RollCall& call, std::size_t i) {
  constexpr std::size_t kMost = 256;
  Run& run = call.runs()[i];
  const auto is_silent = [&](SourceId id) { return !call.showings.at(id).closed; };
  if (run.coordinated ||
      (std::ranges::none_of(std::views::keys(run.sources), is_silent) && !call.result.table.has_absent(run.launch)))
    return run.left_unvouched.clear();
  for (const auto& [id, known] : run.sources) {
    const WorkerId worker = known.workers.front();
    if (!is_silent(id) && call.showings.at(id).departs && !call.vouchings.at(i).covers(worker) &&
        run.left_unvouched.size() < kMost)
      run.left_unvouched[worker] = known.heard_until;
  }
}

// Takes out the sources that have left, and puts the present run first.
void tidy_table(RollCall& call) {
  for (const auto& [i, vouching] : call.vouchings) remember_early_leavers(call, i);
  for (const auto& [id, showing] : call.showings) {
    if (showing.departs) call.note_exit(showing.run, call.source(id));
  }
  for (Run& run : call.runs()) {
    std::erase_if(run.sources, [&](const auto& entry) { return call.leaves(entry.first); });
    for (auto& [id, known] : run.sources) {
      if (call.showings.at(id).closed) known.heard_until = 0;
    }
    for (auto& [worker, life] : run.lives) {
      if (life.state != LifeState::running) continue;
      if (!run.sources.contains(life.source)) {
        life.state = LifeState::expired;
      } else if (life.until == call.end) {
        life.until = 0;
      }
    }
  }
  for (const auto& [i, vouching] : call.vouchings) {
    Run& run = call.runs()[i];
    vouching.store(run, i == call.analysed_run);
    for (auto& [first, vouched] : run.vouches) {
      if (const auto by = call.stated_by.find({i, first}); by != call.stated_by.end()) vouched.stated_by = by->second;
      if (call.before.ordered_out.contains(first) && !std::exchange(vouched.answered, true)) call.expired.insert(first);
    }
    forget_lives(run);
  }
  std::rotate(call.runs().begin(), call.runs().begin() + static_cast<std::ptrdiff_t>(call.analysed_run),
              call.runs().begin() + static_cast<std::ptrdiff_t>(call.analysed_run) + 1);
  for (std::size_t i = call.runs().size() - 1; i > 0; --i) {
    Run& run = call.runs()[i];
    if (!run.sources.empty() || call.result.table.has_absent(run.launch)) continue;
    run.vouches.clear();
    run.left_unvouched.clear();
    run.untracked.reset();
    if (i >= kRunsRemembered) call.runs().erase(call.runs().begin() + static_cast<std::ptrdiff_t>(i));
  }
  call.analysed_run = 0;
  call.expired.merge(bound_workers(call.runs()));
  std::erase_if(call.result.table.departed, [&](const auto& entry) { return entry.second <= call.fenced.window; });
}

void finish(RollCall& call) {
  std::uint32_t& empty = call.result.table.empty_windows;
  const bool was_mourned = empty < kLeaseWindows;
  empty = !call.fenced.segments.empty() ? 0 : empty + (call.fenced.deliverable ? 1 : 0);
  if (empty >= call.fenced.lease) empty = kLeaseWindows;
  const bool any_running = std::ranges::any_of(
      call.current().lives, [](const auto& entry) { return entry.second.state == LifeState::running; });
  const bool lists_any = !call.silent.empty() || !call.refused.empty() || !call.replaced.empty();
  const bool may_run = !call.showings.empty() || call.before.has_sources();
  call.result.reported = !call.fenced.segments.empty() || (lists_any && may_run) || !call.missed.empty() ||
                         !call.result.expired.empty() || any_running || (!call.lost.empty() && was_mourned) ||
                         call.manager_speaks || call.is_amended;
  tidy_table(call);
  call.result.over = !call.result.table.has_sources() && !call.manager_speaks &&
                     !(call.current().has_lost_lives() && empty < kLeaseWindows);

  call.silent.insert(call.unborn.begin(), call.unborn.end());
  call.silent.insert(call.lost.begin(), call.lost.end());
  analysis::WindowSpec& spec = call.result.spec;
  spec.stated = true;
  spec.window = call.fenced.window;
  spec.generation = call.result.table.generation;
  spec.workers = call.current().launch.workers;
  spec.silent.assign(call.silent.begin(), call.silent.end());
  std::ranges::set_difference(call.replaced, call.refused, std::back_inserter(spec.replaced));
  std::ranges::set_union(call.replaced, call.refused, std::back_inserter(spec.refused));
  spec.expired.assign(call.expired.begin(), call.expired.end());
  spec.missed.assign(call.missed.begin(), call.missed.end());
  spec.refused_events.assign(call.refused_events.begin(), call.refused_events.end());
  // A window with no report must not use up a generation's number, or its beginning.
  call.result.reported |= call.fenced.given_up || (call.result.begins_generation && !call.fenced.statements.empty());
  if (!call.result.reported && call.result.begins_generation) {
    call.result.table.generation = call.before.generation;
    call.result.table.reopened = true;
  }
}

void check_invariants(const cluster::SourceTable& table) {
  std::set<SourceId> seen;
  for (const Run& run : table.runs) {
    for (const auto& [id, source] : run.sources) HOLDUP_ASSERT(seen.insert(id).second && !table.departed.contains(id));
    for (const auto& [worker, life] : run.lives) {
      HOLDUP_ASSERT(life.state != LifeState::running || run.sources.contains(life.source));
    }
  }
  for (const Run& run : table.absent) {
    for (const auto& [id, source] : run.sources) HOLDUP_ASSERT(seen.insert(id).second && !table.departed.contains(id));
  }
}

Attendance take(const cluster::SourceTable& table, const FencedWindow& fenced) {
  RollCall call{table, fenced};
  begin(call);
  hear_statements(call);
  trace_segments(call);
  hear_stops(call);
  note_relaunches(call);
  hear_coordinators(call);
  choose_run(call);
  set_segments_aside(call);
  list_undelivered(call);
  list_shed(call);
  stop_waiting(call);
  list_absent(call);
  note_outlasted(call);
  count_generation(call);
  name_version(call);
  follow_orders(call);
  list_lives(call);
  list_owed(call);
  decide_fate(call);
  finish(call);
  return std::move(call.result);
}

}  // namespace
}  // namespace roll_call

void await_orders(const FencedWindow& fenced, Attendance& attendance) {
  attendance.table.take_orders_due(fenced.window + 1);
  // They must not be left for a later launch.
  attendance.over &= attendance.table.orders.empty() && attendance.table.ordered_out.empty();
}

Attendance take_attendance(const cluster::SourceTable& table, const FencedWindow& fenced) {
  HOLDUP_ASSERT(!table.runs.empty() && fenced.previous < fenced.window);
  Attendance attendance = roll_call::take(table, fenced);
  follow_settings(fenced, attendance);
  await_orders(fenced, attendance);
  roll_call::check_invariants(attendance.table);
  HOLDUP_ASSERT(attendance.reported || (fenced.segments.empty() && attendance.expired.empty()));
  return attendance;
}

}  // namespace holdup::assembler
