// Keeps each worker's latest life. Each source counts its own lives, and of two sources' lives the later is the one
// that the cluster heard of later. tests/model/lives.pml checks this order, for lives that do not overlap.
#include "assembler/roll_call/roll_call.hpp"

namespace holdup::assembler::roll_call {
namespace {

bool is_news(const RollCall& call, const LatestLife& life) {
  const auto showing = call.showings.find(life.source);
  return showing != call.showings.end() && life.serial > showing->second.lives_heard;
}

bool runs_on(const RollCall& call, const LatestLife& life) {
  return life.state == LifeState::running && life.until == call.end;
}

// An end that its source has held back from an earlier time is stated as at the start of the window.
bool ran_in_window(const RollCall& call, WorkerId worker, const LatestLife& life) {
  const auto& named = call.showings.at(life.source).named;
  const auto own = named.lower_bound({worker, 0});
  return own != named.end() && own->first.worker == worker && life.until != call.start;
}

void note_rival(LatestLife& latest, const LatestLife& rival) {
  latest.rival = rival.source;
  latest.rival_failed = rival.state != LifeState::ended && !rival.written_off;
}

// After a clock has stepped back, a life may seem to run beside its successor, and its end then comes in a window in
// which it did not run. Such an end is no sign that it outlasted the successor.
void settle_rivals(const RollCall& call, Run& run) {
  for (auto& [worker, life] : run.lives) {
    if (life.rival == 0 || life.state != LifeState::ended) continue;
    if (!call.showings.contains(life.source) || !call.showings.at(life.source).closed) continue;
    if (life.rival_failed && !ran_in_window(call, worker, life)) life.state = LifeState::failed;
    std::tie(life.rival, life.rival_failed) = std::pair(0, false);
  }
}

// A life may run on beside a successor, and stop after that has ended. Only the times show that. They count only as the
// stop is first heard of, so that a failure which a successor has mended never comes back. An end counts too, as it may
// yet be taken back.
bool stops_after(const RollCall& call, const LatestLife& life, const LatestLife& other) {
  const auto showing = call.showings.find(life.source);
  return (life.is_lost() || life.state == LifeState::ended) && other.state == LifeState::ended &&
         life.until > other.until && showing != call.showings.end() && life.until > showing->second.known_until;
}

// A life that ran wholly unheard may be stale, so the times must agree that it is the later one. Only a failure needs
// no such proof against an end, which must never hide it.
bool prevails(const RollCall& call, WorkerId worker, const LatestLife& life, const LatestLife& latest) {
  if (stops_after(call, life, latest)) return true;
  if (stops_after(call, latest, life) && life.until > call.start) return false;
  const bool breaks_an_end = life.state != LifeState::ended && latest.state == LifeState::ended;
  const bool may_be_stale = !ran_in_window(call, worker, life) && !breaks_an_end && life.began < latest.until;
  if (!runs_on(call, life) && (!is_news(call, life) || may_be_stale)) return false;
  const bool both_ended = life.state == LifeState::ended && latest.state == LifeState::ended;
  if (both_ended || (life.is_lost() && latest.is_lost())) return life.until > latest.until;  // the listing is the same
  const auto rank = [&](const LatestLife& each) {
    return std::tuple(runs_on(call, each), is_news(call, each), each.state != LifeState::ended);
  };
  return rank(life) > rank(latest);
}

}  // namespace

void note_life(RollCall& call, const Statement& statement, const wire::Life& stated) {
  const bool closes = statement.closes(call.fenced.window);
  if (!closes && stated.began >= call.end) return;  // a hello may be filed under a window long past
  Run& run = call.runs()[call.showings.at(statement.source).run];
  LatestLife life{statement.source, stated.state, stated.began, std::min(stated.until, call.end), false, stated.serial};
  if (!closes && stated.until > call.end) life.state = LifeState::running;
  if (life.state == LifeState::running && statement.kind == Statement::Kind::goodbye) life.state = LifeState::failed;
  if (life.is_lost() && life.until >= call.start) note_break(run, life.until);
  Source& source = call.source(statement.source);
  source.heard_until = std::max(source.heard_until, life.until);
  source.lives_heard = std::max(source.lives_heard, life.serial);

  LatestLife& latest = run.lives.try_emplace(stated.worker, life).first->second;
  const bool is_own = latest.source == life.source && life.serial != 0;
  LatestLife& known =
      is_own ? latest : call.rival_lives.try_emplace({statement.began, life.source, stated.worker}, life).first->second;
  std::tie(life.rival, life.rival_failed) = std::pair(known.rival, known.rival_failed);
  const auto order = [](const LatestLife& each) { return std::tuple(each.serial, each.state, each.until); };
  if ((closes && known.state <= LifeState::expired) || order(life) > order(known)) known = life;
}

void replace_life(LatestLife& latest, const LatestLife& life) {
  const LatestLife last = std::exchange(latest, life);
  if (last.source != life.source) return note_rival(latest, last);
  std::tie(latest.rival, latest.rival_failed) = std::pair(last.rival, last.rival_failed);
}

// Once each source has brought its own lives up to date.
void choose_lives(RollCall& call) {
  for (const auto& [key, life] : call.rival_lives) {
    const WorkerId worker = std::get<WorkerId>(key);
    LatestLife& latest = call.runs()[call.showings.at(life.source).run].lives.at(worker);
    const bool is_restated = life.serial == 0 && life.began == latest.began;
    if (is_restated && latest.state > LifeState::expired) {
      latest.state = std::max(latest.state, life.state);
    } else if (is_restated || prevails(call, worker, life, latest)) {
      const LatestLife last = std::exchange(latest, life);
      if (!is_restated && call.showings.at(life.source).lives_heard > 0) note_rival(latest, last);
    } else if (is_news(call, life) || life.source == latest.rival) {
      note_rival(latest, life);
    }
  }
  for (Run& run : call.runs()) settle_rivals(call, run);
}

}  // namespace holdup::assembler::roll_call
