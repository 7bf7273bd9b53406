// Keeps each worker's latest life. Processes' clocks do not decide that: each source counts its own lives, and of two
// sources' lives the later is the one that the cluster heard of later. tests/model/lives.pml checks this order.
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

// A life that ran wholly unheard may be stale, so the times must agree that it is the later one. Only a failure needs
// no such proof against an end, which must never hide it.
bool prevails(const RollCall& call, WorkerId worker, const LatestLife& life, const LatestLife& latest) {
  const auto& named = call.showings.at(life.source).named;
  const auto own = named.lower_bound({worker, 0});
  const bool ran = own != named.end() && own->first.worker == worker;
  const bool breaks_an_end = life.state != LifeState::ended && latest.state == LifeState::ended;
  const bool may_be_stale = !ran && !breaks_an_end && life.began < latest.until;
  if (!runs_on(call, life) && (!is_news(call, life) || may_be_stale)) return false;
  if (life.is_lost() && latest.is_lost()) return life.until > latest.until;  // either has the worker listed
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
  const auto order = [](const LatestLife& each) { return std::tuple(each.serial, each.state, each.until); };
  if ((closes && known.state <= LifeState::expired) || order(life) > order(known)) known = life;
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
      latest = life;
    }
  }
}

}  // namespace holdup::assembler::roll_call
