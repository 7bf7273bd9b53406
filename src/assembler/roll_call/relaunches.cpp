// Decides whether a job has been launched anew under the same `run`, and undoes that if it was only cut off.
//
// A process that begins while no member is heard *outlives* them all. They are then superseded if their coordinator had
// closed their launch, or once a new coordinator speaks without adopting them. If the launch has no name, so are those
// that fell silent as it stopped, but not one that it had gone on without. If one of them is heard again, at any time,
// those that were outlived with it are members as before.
#include <algorithm>
#include <ranges>

#include "assembler/roll_call/roll_call.hpp"

namespace holdup::assembler::roll_call {
namespace {

// Processes that die together may differ by a window in what they last delivered.
constexpr std::uint32_t kSilentApart = 2;

// Whether they are in the run or absent from it.
std::vector<std::pair<SourceId, Source*>> sources_of(RollCall& call, Run& run) {
  std::vector<std::pair<SourceId, Source*>> all;
  all.reserve(run.sources.size());
  for (auto& [id, known] : run.sources) all.emplace_back(id, &known);
  const auto absent = std::ranges::find(call.result.table.absent, run.launch, &Run::launch);
  if (absent == call.result.table.absent.end()) return all;
  for (auto& [id, known] : absent->sources) all.emplace_back(id, &known);
  return all;
}

bool is_newcomer(const RollCall& call, SourceId id) {
  return call.showings.contains(id) && call.showings.at(id).known_until == kNever;
}

// When a newcomer began, if no member has been heard since. One that had only been cut off may be older than they are.
std::optional<Nanos> lone_beginning(RollCall& call, Run& run) {
  Nanos began = kNever, heard_until = 0;
  for (const auto& [id, known] : sources_of(call, run)) {
    const auto showing = call.showings.find(id);
    if (is_newcomer(call, id)) {
      began = std::min(began, known->began);
    } else if (!known->has_left) {
      const bool runs_on = showing != call.showings.end() && showing->second.spoke && !showing->second.departs;
      heard_until = std::max(heard_until, runs_on ? kNever : known->heard_until);
    }
  }
  return began != kNever && heard_until - kSliceLength <= began ? std::optional(began) : std::nullopt;
}

bool was_closed_by_its_coordinator(const RollCall& call, const Run& before) {
  const auto is_dismissed = [](const auto& entry) { return entry.second.vouch.is_dismissed(); };
  const auto is_released = [](const auto& entry) { return entry.second.vouch.released; };
  return !before.vouches.empty() && std::ranges::all_of(before.vouches, is_dismissed) &&
         (std::ranges::any_of(before.vouches, is_released) ||
          (before.sources.empty() && !call.before.has_absent(before.launch)));
}

bool has_new_coordinator(const RollCall& call, const Run& run) {
  return std::ranges::any_of(call.fenced.statements, [&](const Statement& statement) {
    if (!statement.coordinated && statement.vouches.empty()) return false;
    const auto known = run.sources.find(statement.source);
    return known != run.sources.end() && known->second.outlived_in == 0;
  });
}

// The workers that a passing launch ran and ended may still run in the source.
void restore_member(Run& run, SourceId id, Source& known) {
  for (const WorkerId worker : known.outlived_in != 0 ? known.workers : std::vector<WorkerId>()) {
    const auto life = run.lives.find(worker);
    if (life != run.lives.end() && life->second.state == LifeState::ended && life->second.source != id &&
        !run.sources.contains(life->second.source))
      run.lives.erase(life);
  }
  known.superseded = known.has_left = false;
  known.outlived_in = 0;
}

// Returns whether any has come back.
bool note_returns(RollCall& call, Run& run) {
  std::set<WindowId> returned;
  for (auto& [id, known] : run.sources) {
    const Showing& showing = call.showings.at(id);
    const bool has_greeted = known.outlived_in != 0 && showing.spoke && !showing.stopped && !showing.departs;
    if ((!showing.closed && !has_greeted) || (!known.superseded && known.outlived_in == 0)) continue;
    returned.insert(std::exchange(known.outlived_in, 0));
  }
  if (returned.empty()) return false;
  run.began_anew = 0;
  for (const auto& [id, known] : sources_of(call, run)) {
    if (!known->has_left || returned.contains(known->outlived_in)) restore_member(run, id, *known);
  }
  for (auto& [first, vouched] : run.vouches) vouched.superseded = vouched.outlived = false;
  return true;
}

void outlive(RollCall& call, Run& run) {
  for (const auto& [id, known] : sources_of(call, run)) {
    if (!is_newcomer(call, id) && !known->has_left && known->outlived_in == 0) known->outlived_in = call.fenced.window;
  }
  for (auto& [first, vouched] : run.vouches) vouched.outlived = true;
}

void supersede(RollCall& call, Run& run, bool by_coordinator) {
  for (const auto& [id, known] : sources_of(call, run))
    known->superseded |= known->outlived_in != 0 && (by_coordinator || !known->outlasted);
  for (auto& [first, vouched] : run.vouches) vouched.superseded |= vouched.outlived;
}

}  // namespace

void note_relaunches(RollCall& call) {
  for (std::size_t i = 0; i < call.runs().size(); ++i) {
    Run& run = call.runs()[i];
    if (note_returns(call, run) || i >= call.before.runs.size()) continue;
    const std::optional<Nanos> alone_from = lone_beginning(call, run);
    if (alone_from) {
      run.began_anew = *alone_from;
      outlive(call, run);
    }
    const bool was_closed = alone_from && was_closed_by_its_coordinator(call, call.before.runs[i]);
    const bool is_anew = was_closed || (alone_from && run.launch.run.empty());
    if (is_anew) run.untracked.reset();
    const bool by_coordinator = was_closed || has_new_coordinator(call, run);
    if (is_anew || by_coordinator) supersede(call, run, by_coordinator);
  }
}

void note_outlasted(RollCall& call) {
  for (Run& run : call.runs()) {
    const bool goes_on =
        std::ranges::any_of(std::views::keys(run.sources), [&](SourceId id) { return call.showings.at(id).closed; });
    for (const auto& [id, known] : sources_of(call, run)) {
      const bool is_left_behind = goes_on && known->outlived_in == 0 && known->silent_windows >= kSilentApart;
      known->outlasted = known->silent_windows > 0 && (known->outlasted || is_left_behind);
    }
  }
}

// The vouches of a launch go with the last of its sources, once another has followed it.
void forget_superseded_vouches(RollCall& call, Run& run) {
  const auto is_listed = [](const auto& each) { return each.second->superseded && !each.second->is_long_silent(); };
  if (std::ranges::none_of(sources_of(call, run), is_listed))
    std::erase_if(run.vouches, [](const auto& entry) { return entry.second.superseded; });
}

void note_adoptions(RollCall& call, std::size_t run) {
  for (const auto& [id, known] : sources_of(call, call.runs()[run])) {
    if (known->has_left || !call.vouchings.at(run).is_adopted(known->workers.front())) continue;
    known->superseded = false;
    known->outlived_in = 0;
  }
}

}  // namespace holdup::assembler::roll_call
