// Decides whether a job that is not at work should be. It asks whoever knows best: the job's manager, then an elastic
// job's coordinator, and then its workers' lives. The answer stands until one of them is heard again, whatever becomes
// of the workers' listing.
//
// Most jobs that fall silent as a whole were stopped on purpose, so they have only vanished. A process that will have
// any stop of its own told says that it should be running, and its silence is then a failure. That promise lapses if
// the cluster was away or refuses the process, until the process repeats it.
#include <algorithm>
#include <ranges>

#include "assembler/roll_call/roll_call.hpp"

namespace holdup::assembler::roll_call {
namespace {

// The windows that were planned before an outage do not show it.
constexpr std::uint32_t kOutageShowsWithin = 5;
// A worker that its coordinator still answers has an event at least this often.
constexpr WindowId kContactWithin = 15;

// Returns whether any has lapsed, or its process is newly refused.
bool update_promises(const RollCall& call, Run& run) {
  const FencedWindow& fenced = call.fenced;
  const bool was_away = !fenced.deliverable || fenced.belated || fenced.previous + 1 < fenced.window;
  std::set<SourceId> untold;
  for (auto& [id, source] : run.sources) source.is_refused &= !call.showings.at(id).is_heard();
  for (const Statement& statement : fenced.statements) {
    const auto source = run.sources.find(statement.source);
    if (source == run.sources.end()) continue;
    if (statement.closes(fenced.window)) source->second.should_run = statement.should_run;
    if (statement.kind != Statement::Kind::refusal) continue;
    untold.insert(statement.source);
    source->second.is_refused |= statement.stopped_at == 0;
  }
  bool any_lapsed = !untold.empty();
  for (auto& [id, source] : run.sources) {
    const bool left_unseen =
        was_away && !call.showings.at(id).is_heard() && source.silent_windows <= kOutageShowsWithin;
    if (left_unseen || untold.contains(id)) any_lapsed |= std::exchange(source.should_run, false);
  }
  return any_lapsed;
}

// What one window shows of the analysed launch.
class Signs {
 public:
  Signs(const RollCall& call, const Run& run) : call_(call), run_(run) {
    for (const auto& [worker, life] : run.lives) {
      is_at_work_ |= life.state == LifeState::running && is_heard(life.source);
      last_ = std::max(last_, life.until);
    }
    for (const auto& [id, source] : run.sources) {
      any_heard_ |= is_heard(id);
      any_stays_ |= stays(id);
      any_joins_ |= stays(id) && call.showings.at(id).known_until == kNever;
      any_falls_silent_ |= !is_heard(id) && call.showings.at(id).closed_the_last;
    }
  }

  bool is_at_work() const { return is_at_work_; }
  bool any_heard() const { return any_heard_; }
  bool any_joins() const { return any_joins_; }
  bool any_falls_silent() const { return any_falls_silent_; }
  bool has_events() const {
    return std::ranges::any_of(std::views::values(call_.fenced.segments),
                               [](const Delivered& each) { return std::ranges::max(each.events) > 0; });
  }

  // Nothing while it is there.
  std::optional<Fate> of_coordinator(WorkerId worker, const LatestLife& life) const {
    if (life.state == LifeState::ended) return Fate::over;
    return stays(life.source) ? std::nullopt : std::optional(of_life(worker, life, false));
  }

  // A coordinator that is silent beside workers that go on having events is only cut off from the cluster.
  std::optional<Fate> of_gone_coordinator() const {
    return is_at_work_ && call_.fenced.window <= run_.cut_off_until ? std::nullopt : run_.coordinators_fate;
  }

  Fate of_lives() const {
    Fate recent = Fate::none, earlier = Fate::none;
    for (const auto& [worker, life] : run_.lives) {
      Fate& fate = was_outlived(life.until) ? earlier : recent;
      fate = std::max(fate, of_life(worker, life, any_stays_));
    }
    if (recent != Fate::none) return recent;
    if (earlier != Fate::none && !run_.launch.is_elastic()) return earlier;
    const Fate if_ended = std::min(earlier, Fate::stopped);  // its reports may still list what it did without
    // A process whose workers had all ended may only have left out its goodbye, or may have had more to open.
    const auto went_silent = [this](const auto& each) {
      return !is_heard(each.first) && !was_outlived(each.second.heard_until);
    };
    if (std::ranges::none_of(run_.sources, went_silent)) return if_ended;
    if (any_heard_) return Fate::excused;
    if (run_.should_run) return Fate::down;
    const auto is_untold = [&](const auto& each) { return went_silent(each) && !each.second.is_refused; };
    return std::ranges::any_of(run_.sources, is_untold) ? Fate::vanished : Fate::excused;
  }

 private:
  bool is_heard(SourceId id) const { return call_.showings.contains(id) && call_.showings.at(id).is_heard(); }
  bool stays(SourceId id) const { return is_heard(id) && !call_.showings.at(id).departs; }

  // Whether the job carried on for long after that time.
  bool was_outlived(Nanos until) const {
    return last_ - until >= Nanos{run_.launch.is_elastic() ? kSpareLeaseWindows : kLeaseWindows} * kWindowLength;
  }

  // A stop takes a whole job, so a process that goes silent while another stays has failed.
  Fate of_life(WorkerId worker, const LatestLife& life, bool another_stays) const {
    if (life.state == LifeState::ended) return Fate::none;
    if (call_.before.ordered_out.contains(worker)) return Fate::over;
    if (life.written_off && !run_.launch.is_elastic()) return Fate::none;
    if (life.state == LifeState::terminated) return Fate::stopped;
    if (life.state == LifeState::failed || run_.should_run) return Fate::down;
    if (run_.sources.contains(life.source) && run_.sources.at(life.source).is_refused) return Fate::excused;
    return another_stays ? Fate::down : Fate::vanished;
  }

  const RollCall& call_;
  const Run& run_;
  bool is_at_work_ = false, any_heard_ = false, any_stays_ = false, any_joins_ = false, any_falls_silent_ = false;
  Nanos last_ = 0;  // that any life ran
};

void follow_coordinator(const RollCall& call, const Signs& signs, Run& run) {
  if (signs.of_gone_coordinator() && signs.any_joins()) run.coordinator.reset();  // so the job has been launched again
  std::optional<std::pair<Nanos, WorkerId>> latest;
  for (const Statement& statement : call.fenced.statements) {
    const auto source = statement.coordinated ? run.sources.find(statement.source) : run.sources.end();
    if (source == run.sources.end() || source->second.workers.empty()) continue;
    const WorkerId first = source->second.workers.front();
    latest = std::max(latest, std::optional(std::pair(source->second.began, first)));
  }
  if (latest) run.coordinator = latest->second;
  const auto life = run.coordinator ? run.lives.find(*run.coordinator) : run.lives.end();
  bool is_only_silent = run.coordinator && run.cut_off_until != 0;
  if (life != run.lives.end()) {
    run.coordinators_fate = signs.of_coordinator(life->first, life->second);
    is_only_silent = run.coordinators_fate && life->second.state <= LifeState::expired;
  } else if (!run.coordinator || (signs.has_events() && !is_only_silent)) {
    run.coordinators_fate.reset();
  }
  if (!is_only_silent) {
    run.cut_off_until = 0;
  } else if (signs.has_events()) {
    run.cut_off_until = call.fenced.window + kContactWithin;
  }
}

Fate fate_of_launch(const Signs& signs) {
  if (signs.of_gone_coordinator() == Fate::down) return Fate::down;
  if (signs.is_at_work()) return Fate::none;
  return signs.of_gone_coordinator().value_or(signs.of_lives());
}

}  // namespace

void decide_fate(RollCall& call) {
  Run& run = call.current();
  const bool any_lapsed = update_promises(call, run);
  const Signs signs(call, run);
  // The sources and lives of a silent job expire one by one, and that changes nothing.
  const bool has_news = signs.any_heard() || any_lapsed || call.is_amended || !call.before.ordered_out.empty();
  if (has_news) {
    run.should_run = std::ranges::any_of(run.sources, [&](const auto& source) {
      return source.second.should_run && !call.showings.at(source.first).departs;
    });
  }
  follow_coordinator(call, signs, run);
  // Nor does it if more of them fall silent, unless the job was excused because those were there.
  const bool is_open = run.fate == Fate::none || (run.fate == Fate::excused && signs.any_falls_silent());
  if (has_news || is_open) run.fate = fate_of_launch(signs);
  analysis::WindowSpec& spec = call.result.spec;
  spec.fate = hear_manager(call, signs.is_at_work()).value_or(run.fate);
  spec.vanished = is_untold(spec.fate);
}

}  // namespace holdup::assembler::roll_call
