// Decides whether a job has vanished: it has fallen silent as a whole, and nothing says that this is a failure.
//
// Most such jobs were stopped on purpose, so they do not page. A process that will have any stop of its own told says
// that it should be running, and its silence is then a failure. That promise lapses if the cluster was away or refuses
// the process, until the process repeats it.
#include <algorithm>
#include <ranges>

#include "assembler/roll_call/roll_call.hpp"

namespace holdup::assembler::roll_call {
namespace {

// The windows that were planned before an outage do not show it.
constexpr std::uint32_t kOutageShowsWithin = 5;

// The job had carried on without a worker that failed long before the others were last heard.
bool ends_with_failure(const Run& run) {
  Nanos last = 0;
  for (const auto& [worker, life] : run.lives) last = std::max(last, life.until);
  return std::ranges::any_of(std::views::values(run.lives), [last](const LatestLife& life) {
    return life.state == LifeState::failed && life.is_lost() &&
           last - life.until < Nanos{kLeaseWindows} * kWindowLength;
  });
}

// Returns whether any has lapsed.
bool update_promises(const RollCall& call, Run& run) {
  const FencedWindow& fenced = call.fenced;
  const bool was_away = !fenced.deliverable || fenced.belated || fenced.previous + 1 < fenced.window;
  std::set<SourceId> refused;
  for (const Statement& statement : fenced.statements) {
    if (statement.kind == Statement::Kind::refusal) refused.insert(statement.source);
    if (statement.closes(fenced.window) && run.sources.contains(statement.source))
      run.sources.at(statement.source).should_run = statement.should_run;
  }
  bool any_lapsed = false;
  for (auto& [id, source] : run.sources) {
    const bool left_unseen =
        was_away && !call.showings.at(id).is_heard() && source.silent_windows <= kOutageShowsWithin;
    if (left_unseen || refused.contains(id)) any_lapsed |= std::exchange(source.should_run, false);
  }
  return any_lapsed;
}

}  // namespace

void note_vanishing(RollCall& call) {
  Run& run = call.current();
  const bool any_heard =
      std::ranges::any_of(std::views::keys(run.sources), [&](SourceId id) { return call.showings.at(id).is_heard(); });
  // The sources of a silent job expire one by one, and that changes nothing.
  const bool any_lapsed = update_promises(call, run);
  if (any_heard || any_lapsed) {
    run.should_run = std::ranges::any_of(run.sources, [&](const auto& source) {
      return source.second.should_run && !call.showings.at(source.first).departs;
    });
  }
  const auto gave_no_word = [](const LatestLife& life) { return life.state <= LifeState::expired; };
  call.result.spec.vanished = !any_heard && !run.should_run && !ends_with_failure(run) &&
                              std::ranges::any_of(std::views::values(run.lives), gave_no_word);
}

}  // namespace holdup::assembler::roll_call
