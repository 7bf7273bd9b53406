// Enters what the sources and their coordinators state about the window into the table.
#include <algorithm>
#include <bit>
#include <ranges>

#include "assembler/roll_call/roll_call.hpp"
#include "wire/placement.hpp"

namespace holdup::assembler::roll_call {
namespace {

void note_death(Source& known, Nanos time) {
  known.died_by = known.died_by == 0 ? time : std::min(known.died_by, time);
}

// A provisional watermark comes first, and may tell of less that was shed.
void note_recorded(RollCall& call, wire::Recorded recorded, Showing& showing) {
  const segment::Key key{recorded.worker, recorded.incarnation};
  showing.named.try_emplace(showing.named.end(), key)->second |= recorded.slices;
  recorded.shed &= recorded.slices & (bit(wire::Shed::kMostSlices) - 1U);
  if (recorded.shed == 0) return;
  showing.shed[key] = recorded;
  call.result.spec.shed = std::max<int>(call.result.spec.shed, std::bit_width(recorded.shed));
}

void note_workers(RollCall& call, const Statement& statement) {
  std::vector<WorkerId>& workers = call.source(statement.source).workers;
  const auto known = std::ssize(workers);
  for (const wire::Life& life : statement.lives) {
    const bool was_unstated = call.source(statement.source).unstated.erase(life.worker) > 0;
    if (!was_unstated && std::binary_search(workers.begin(), workers.begin() + known, life.worker)) continue;
    workers.push_back(life.worker);
    WindowId from = call.lacking_from.at(statement.source);
    // An earlier hello may have told of the lost windows before the source knew of this worker.
    const Nanos known_until = call.showings.at(statement.source).known_until;
    const bool returns = was_unstated && call.source(statement.source).is_long_silent();
    const bool lived_since =
        known_until != kNever && !returns && (life.state == LifeState::running || life.until > known_until);
    // A new source that says it lacks nothing had been known to a ledger that a restore has since undone.
    const bool was_forgotten = known_until == kNever && life.state == LifeState::running && from >= call.fenced.window;
    if ((lived_since || was_forgotten) && life.first_window() > 0) from = std::min(from, life.first_window());
    // Any statement but a goodbye may be followed by another life that is lost too.
    const bool was_over =
        statement.kind == Statement::Kind::goodbye && life.was_lived() && life.until < window_start(from);
    const bool is_new = call.showings.at(statement.source).closed_the_last || life.first_window() >= call.fenced.window;
    if (from >= call.fenced.window || was_over || is_new) continue;
    call.missed.insert(life.worker);
    WindowId& earliest = call.result.spec.missed_from;
    earliest = earliest == 0 ? from : std::min(earliest, from);
  }
  if (std::ssize(workers) == known) return;
  std::ranges::sort(workers);
  workers.erase(std::ranges::unique(workers).begin(), workers.end());
}

void hear(RollCall& call, const Statement& statement) {
  if (Run* absent = call.among_absent(statement.source)) call.readmit(*absent, statement.source);
  if (!call.showings.contains(statement.source)) {
    call.admit(statement.launch, statement.source,
               {.began = statement.began,
                .process = statement.process,
                .heard_until = std::clamp<Nanos>(statement.began, 1, call.end),
                .version = statement.version,
                .whereabouts = statement.whereabouts,
                .should_run = statement.should_run});
  }
  Showing& showing = call.showings.at(statement.source);
  Run& run = call.runs()[showing.run];
  if (run.launch != statement.launch) return;
  run.began = std::min(run.began, statement.began);
  const bool closes = statement.closes(call.fenced.window);
  showing.spoke = true;
  showing.closed |= closes;
  if (statement.kind == Statement::Kind::goodbye) {
    showing.departs = true;
    WindowId& deadline = call.result.table.departed[statement.source];
    deadline = std::max(deadline, statement.deadline);
  }
  if (closes && statement.window == call.fenced.window) {
    for (const wire::Recorded& each : statement.segments) note_recorded(call, each, showing);
  }
  WindowId& resumes_with = call.source(statement.source).resumes_with;
  resumes_with = std::max(resumes_with, statement.resumes_with);
  note_workers(call, statement);
  for (const wire::Life& life : statement.lives) {
    if (closes) showing.lives.insert_or_assign(showing.lives.end(), life.worker, life);
    if (life.was_lived()) note_life(call, statement, life);
  }
  if (!run.launch.is_elastic()) return;
  call.turnouts[showing.run].add(statement);
  for (const wire::Vouch& vouch : statement.vouches) call.stated_by[{showing.run, vouch.first}] = statement.source;
  if (!closes) return;
  const auto still_stated = std::views::keys(showing.lives);
  call.source(statement.source).workers.assign(still_stated.begin(), still_stated.end());
  call.source(statement.source).unstated.clear();
  run.coordinated |= statement.coordinated;
  if (const auto& untracked = statement.untracked) run.untracked = run.untracked.value_or(*untracked).with(*untracked);
}

void note_death(RollCall& call, SourceId id, Nanos time) {
  Run* run = call.showings.contains(id) ? &call.runs()[call.showings.at(id).run] : call.among_absent(id);
  if (run != nullptr) note_death(run->sources.at(id), time);
}

// A source has ended if its process has since run another program.
void note_execs(RollCall& call) {
  const auto process_of = [](const wire::Whereabouts& each) { return std::tuple(each.machine, each.pid, each.born); };
  std::multimap<decltype(process_of({})), Source*> silent;
  for (std::vector<Run>* all : {&call.runs(), &call.result.table.absent}) {
    for (Run& run : *all) {
      for (auto& [id, known] : run.sources) {
        const bool closed = call.showings.contains(id) && call.showings.at(id).closed;
        if (!closed && known.whereabouts.machine != 0 && known.died_by == 0)
          silent.emplace(process_of(known.whereabouts), &known);
      }
    }
  }
  for (const Statement& statement : call.fenced.statements) {
    for (auto [each, end] = silent.equal_range(process_of(statement.whereabouts)); each != end; ++each) {
      Source& known = *each->second;
      if (known.began < statement.began && known.whereabouts.image != statement.whereabouts.image)
        note_death(known, statement.began);
    }
  }
}

// Returns whether any life has changed.
bool stop_lives(Run& run, const Statement& stop, Nanos start) {
  const LifeState told = stop.failed ? LifeState::failed : LifeState::terminated;
  LatestLife* last_to_end = nullptr;
  bool any_cut_short = false, any_changed = false;
  for (auto& [worker, life] : run.lives) {
    if (life.source != stop.source) continue;
    if (life.state == LifeState::ended) {
      if (last_to_end == nullptr || life.until > last_to_end->until) last_to_end = &life;
      continue;
    }
    // The launcher may have been slow, so any later time could outrank a successor's life.
    if (life.state == LifeState::running) life.until = std::max(life.until, start);
    const LifeState before = std::exchange(life.state, stop.amends() ? told : std::max(life.state, told));
    any_changed |= life.state != before;
    any_cut_short = true;
  }
  // A process that fails between two tasks had more to do.
  if (!stop.failed || any_cut_short || last_to_end == nullptr) return any_changed;
  last_to_end->state = LifeState::failed;
  return true;
}

// What closes a coordinator's window has each of its vouches that stood then. So it has dismissed those that it leaves
// out, in a window that the cluster has lost, as by a restore. A provisional watermark may be older than a vouch.
void infer_dismissals(const RollCall& call, Run& run, const cluster::Turnout& turnout) {
  if (run.vouches.empty()) return;
  std::set<SourceId> listers;
  for (const Statement& statement : call.fenced.statements) {
    if (statement.closes(call.fenced.window) && statement.window == call.fenced.window && !statement.provisional)
      listers.insert(statement.source);
  }
  std::set<WorkerId> stated;
  for (const wire::Vouch& vouch : turnout.vouches) stated.insert(vouch.first);
  for (auto& [first, vouched] : run.vouches) {
    wire::Vouch& vouch = vouched.vouch;
    if (vouch.is_dismissed() || vouch.began >= call.start || stated.contains(first) ||
        !listers.contains(vouched.stated_by))
      continue;
    vouch.dismissal = wire::Dismissal::lost;  // nothing says that it was on purpose
    vouch.until = call.start - kLostIsNamedFor;
  }
}

}  // namespace

// Spells out the times that the table leaves as 0.
void begin(RollCall& call) {
  const Nanos last_close = window_start(call.fenced.previous + 1);
  for (std::size_t i = 0; i < call.runs().size(); ++i) {
    for (auto& [id, known] : call.runs()[i].sources) {
      call.showings[id].run = i;
      call.showings[id].closed_the_last = known.heard_until == 0 && last_close == call.start;
      if (known.heard_until == 0) known.heard_until = last_close;
      call.showings[id].known_until = known.heard_until;
      call.showings[id].lives_heard = known.lives_heard;
    }
    for (auto& [worker, life] : call.runs()[i].lives) {
      if (life.until == 0) life.until = last_close;
    }
    call.runs()[i].broken_at = 0;
    call.runs()[i].coordinated = false;
  }
}

void hear_statements(RollCall& call) {
  std::vector<const Statement*> statements;
  statements.reserve(call.fenced.statements.size());
  for (const Statement& statement : call.fenced.statements) {
    if (!statement.is_own()) continue;
    statements.push_back(&statement);
    WindowId& from = call.lacking_from.try_emplace(statement.source, call.fenced.window).first->second;
    from = std::min(from, statement.unacknowledged_from);
  }
  // A source's hellos come before what closes its window.
  std::ranges::sort(statements, {}, [](const Statement* each) {
    return std::tuple(each->began, each->source, each->kind, !each->provisional, each->deadline);
  });
  for (const Statement* statement : statements) {
    if (const auto gone = call.before.departed.find(statement->source); gone != call.before.departed.end()) {
      WindowId& deadline = call.result.table.departed.at(statement->source);
      deadline = std::max(deadline, statement->deadline);
    } else {
      hear(call, *statement);
    }
  }
  for (const Statement* statement : statements) {
    for (const auto& [id, time] : statement->deaths) note_death(call, id, time);
  }
  note_execs(call);
  choose_lives(call);
}

// A stop may be filed under an earlier window too, and counts there if the source did not live to close it.
void hear_stops(RollCall& call) {
  for (const Statement& stop : call.fenced.statements) {
    if (stop.kind != Statement::Kind::stop) continue;
    const bool is_gone = stop.stopped_at < call.end;
    if (is_gone) note_death(call, stop.source, stop.stopped_at);
    if (is_gone && call.among_absent(stop.source) == nullptr) {
      WindowId& deadline = call.result.table.departed[stop.source];
      deadline = std::max(deadline, stop.deadline);
    }
    if (!call.showings.contains(stop.source)) continue;
    Showing& showing = call.showings.at(stop.source);
    if (showing.closed && (showing.departs || !is_gone)) continue;
    showing.stopped |= !stop.failed;
    showing.spoke = true;
    showing.closed = false;
    showing.departs |= is_gone;
    Run& run = call.runs()[showing.run];
    if (!stop.amends()) stop_lives(run, stop, call.start);
  }
  for (const Statement& stop : call.fenced.statements) {
    const auto run = stop.amends() ? std::ranges::find(call.runs(), stop.launch, &Run::launch) : call.runs().end();
    if (run == call.runs().end()) continue;
    const auto showing = call.showings.find(stop.source);
    if (showing != call.showings.end()) {
      if (showing->second.closed && !showing->second.departs) continue;
      showing->second.stopped = !stop.failed;
    }
    call.is_amended |= stop_lives(*run, stop, call.start) && run == call.runs().begin();
  }
}

void hear_coordinators(RollCall& call) {
  static const Run kNew;
  for (std::size_t i = 0; i < call.runs().size(); ++i) {
    if (!call.runs()[i].launch.is_elastic()) continue;
    cluster::Turnout& turnout = call.turnouts[i];
    const auto polled = std::ranges::find(call.fenced.polled, call.runs()[i].launch, &cluster::Turnout::launch);
    if (polled != call.fenced.polled.end()) turnout.hindsight = polled->hindsight;
    Run& run = call.runs()[i];
    forget_superseded_vouches(call, run);
    infer_dismissals(call, run, turnout);
    call.vouchings.try_emplace(i, i < call.before.runs.size() ? call.before.runs[i] : kNew, run.vouches, turnout,
                               call.fenced.window);
    for (const auto& [worker, ran_until] : run.left_unvouched)
      call.vouchings.at(i).note_early_leaver(worker, ran_until);
    note_adoptions(call, i);
  }
}

}  // namespace holdup::assembler::roll_call
