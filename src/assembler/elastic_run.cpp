#include "assembler/elastic_run.hpp"

#include "assembler/attendance.hpp"

namespace holdup::assembler {
namespace {

// A source that is silent may be a coordinator, whose vouches for these processes are yet to come.
void remember_leavers(cluster::Run& run, const cluster::Turnout& turnout) {
  const auto is_active = [](const auto& entry) { return entry.second.heard_until == 0; };
  if (std::ranges::all_of(run.sources, is_active)) return run.leavers.clear();
  std::size_t workers = 0;
  for (const auto& [id, presence] : run.leavers) workers += presence.opened.size();
  for (const auto& [id, presence] : turnout.sources) {
    if (presence.left == 0 || workers + presence.opened.size() > kMaxWorkers / 4) continue;
    workers += presence.opened.size();
    run.leavers[id] = presence;
  }
}

}  // namespace

Owed settle_accounts(cluster::Run& run, const Vouching& vouching, WindowId window, bool deserted) {
  const Nanos close = window_start(window + 1);
  Owed owed;
  const auto owe = [&](WorkerId worker, bool stopped, bool is_last) {
    owed.unanswered.try_emplace(worker, true).first->second &= stopped;
    if (is_last || deserted) owed.written_off.insert(worker);
  };
  for (const cluster::Vouched* vouched : vouching.owed()) {
    if (owed.unanswered.size() == kMaxWorkers) break;
    const wire::Vouch* dismissed = vouching.dismissal_of(*vouched);
    owe(vouched->vouch.first, dismissed != nullptr && dismissed->was_stopped(), vouching.ends(*vouched));
    if (!vouched->was_heard()) owed.unheard.insert(vouched->vouch.first);
  }
  for (const cluster::Vouched* vouched : vouching.in_doubt()) {
    owed.in_doubt.insert(vouched->vouch.first);
    if (vouching.ends(*vouched) || deserted) owed.written_off.insert(vouched->vouch.first);
  }
  if (const auto untracked = run.untracked; untracked && untracked->from < close) {
    owe(untracked->worker, true, untracked->until < close);
    owed.unheard.insert(untracked->worker);
    if (untracked->until < close) run.untracked.reset();
  }
  const bool crowded = run.lives.size() > wire::kMaxStatedLives;
  for (auto& [worker, life] : run.lives) {
    if (!life.is_lost()) continue;
    owed.lost.insert(worker);
    const wire::Vouch* dismissed = vouching.dismissal_of(run.handle_of(life.source), worker);
    life.written_off = crowded || life.state == wire::LifeState::terminated ||
                       life.until + Nanos{kLeaseWindows} * kWindowLength < close ||
                       (dismissed != nullptr && listed_until(*dismissed) < close);
    if (life.written_off) owed.written_off.insert(worker);
  }
  return owed;
}

void close_accounts(cluster::Run& run, const cluster::Turnout& turnout, bool deserted) {
  const auto is_given_up = [deserted](const auto& entry) {
    return deserted || (entry.second.was_heard() && !entry.second.answered);
  };
  if (run.sources.empty()) std::erase_if(run.vouches, is_given_up);
  if (deserted) run.untracked.reset();
  remember_leavers(run, turnout);
  std::set<WorkerId> stated;
  for (const auto& [id, source] : run.sources) stated.insert(source.workers.begin(), source.workers.end());
  for (auto& [worker, life] : run.lives) life.written_off |= life.state == wire::LifeState::expired;
  std::erase_if(run.lives, [&](const auto& entry) { return !entry.second.is_lost() && !stated.contains(entry.first); });
}

}  // namespace holdup::assembler
