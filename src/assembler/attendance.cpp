#include "assembler/attendance.hpp"

#include <algorithm>
#include <bit>
#include <limits>
#include <ranges>
#include <set>

#include "assembler/elastic_run.hpp"
#include "assembler/overlaps.hpp"
#include "assembler/precedence.hpp"
#include "assembler/stops.hpp"
#include "assembler/table_bound.hpp"
#include "base/assert.hpp"
#include "segment/incarnation.hpp"
#include "wire/placement.hpp"

namespace holdup::assembler {
namespace {

using cluster::LatestLife;
using cluster::Run;
using cluster::Source;
using wire::LifeState;
using wire::SourceId;
using wire::Statement;

// So that a launch which comes back still knows which of its workers had finished.
constexpr std::size_t kRunsRemembered = 4;
// One that has vouched for a process that is still owed is remembered for longer.
constexpr std::size_t kOwingRunsRemembered = 32;
// Of all the sources that are replaced. Past it, the oldest expire, and the others keep the reports partial.
constexpr std::size_t kReplacedWorkersKept = kMaxWorkers;
constexpr Nanos kNever = std::numeric_limits<Nanos>::max();

constexpr std::uint16_t bit(int slice) { return static_cast<std::uint16_t>(1U << static_cast<unsigned>(slice)); }

// An elastic run forgets its lives.
bool has_run(const Run& run) { return run.launch.is_elastic() ? run.began != 0 : !run.lives.empty(); }

// Adds one if there is none.
Run& run_of(std::vector<Run>& runs, const wire::Launch& launch) {
  const auto found = std::ranges::find(runs, launch, &Run::launch);
  return found != runs.end() ? *found : runs.emplace_back(Run{.launch = launch});
}

// What the window has of one source.
struct Showing {
  std::size_t run = 0;
  bool spoke = false, closed = false, departs = false, stopped = false;
  Nanos known_until = kNever;    // when the table had last heard of it, if it was in the table
  bool closed_the_last = false;  // and so named every worker that had run by then
  bool has_segments = false, analysed = false;
  bool drops_out = false;                       // of its run, as it has expired or been replaced
  std::map<WorkerId, wire::Life> lives;         // as it closed the window
  std::map<segment::Key, std::uint16_t> named;  // likewise
  std::map<segment::Key, wire::Recorded> shed;  // those of them with slices that were

  bool is_heard() const { return spoke || has_segments; }
  std::uint16_t shed_of(segment::Key key) const { return shed.contains(key) ? shed.at(key).shed : 0; }
};

// Whose a segment is. One that no source can be found for counts as the present run's.
struct Origin {
  SourceId source = 0;
  std::size_t run = 0;
};

class RollCall {
 public:
  RollCall(const cluster::SourceTable& table, const FencedWindow& fenced)
      : before_(table),
        fenced_(fenced),
        start_(window_start(fenced.window)),
        end_(window_start(fenced.window + 1)),
        result_{.table = table} {}

  Attendance take() && {
    begin();
    hear_statements();
    trace_segments();
    hear_stops();
    hear_coordinators();
    choose_run();
    set_segments_aside();
    list_undelivered();
    list_shed();
    expire();
    list_replaced();
    count_generation();
    name_version();
    list_lives();
    list_owed();
    finish();
    return std::move(result_);
  }

 private:
  std::vector<Run>& runs() { return result_.table.runs; }
  Run& current() { return runs()[current_]; }
  Source& source(SourceId id) { return runs()[showings_.at(id).run].sources.at(id); }

  // Spells out the times that the table leaves as 0.
  void begin() {
    const Nanos last_close = window_start(fenced_.previous + 1);
    for (std::size_t i = 0; i < runs().size(); ++i) {
      for (auto& [id, known] : runs()[i].sources) {
        showings_[id].run = i;
        showings_[id].closed_the_last = known.heard_until == 0 && last_close == start_;
        if (known.heard_until == 0) known.heard_until = last_close;
        showings_[id].known_until = known.heard_until;
      }
      for (auto& [worker, life] : runs()[i].lives) {
        if (life.until == 0) life.until = last_close;
      }
      runs()[i].broken_at = 0;
      runs()[i].coordinated = false;
    }
  }

  void hear_statements() {
    std::vector<const Statement*> statements;
    statements.reserve(fenced_.statements.size());
    for (const Statement& statement : fenced_.statements) {
      if (statement.kind == Statement::Kind::stop) continue;
      statements.push_back(&statement);
      WindowId& from = lacking_from_.try_emplace(statement.source, fenced_.window).first->second;
      from = std::min(from, statement.unacknowledged_from);
    }
    // A source's hellos come before what closes its window.
    std::ranges::sort(statements, {}, [](const Statement* each) {
      return std::tuple(each->began, each->source, each->kind, !each->provisional, each->deadline);
    });
    for (const Statement* statement : statements) {
      if (const auto gone = before_.departed.find(statement->source); gone != before_.departed.end()) {
        WindowId& deadline = result_.table.departed.at(statement->source);
        deadline = std::max(deadline, statement->deadline);
      } else {
        hear(*statement);
      }
    }
    for (const Statement* statement : statements) {
      for (const auto& [id, time] : statement->deaths) note_death(id, time);
    }
    note_execs();
  }

  // A source has ended if its process has since run another program.
  void note_execs() {
    const auto process_of = [](const wire::Whereabouts& each) { return std::tuple(each.machine, each.pid, each.born); };
    std::multimap<decltype(process_of({})), Source*> silent;
    for (std::vector<Run>* all : {&runs(), &result_.table.replaced}) {
      for (Run& run : *all) {
        for (auto& [id, known] : run.sources) {
          const bool closed = showings_.contains(id) && showings_.at(id).closed;
          if (!closed && known.whereabouts.machine != 0 && known.died_by == 0)
            silent.emplace(process_of(known.whereabouts), &known);
        }
      }
    }
    for (const Statement& statement : fenced_.statements) {
      for (auto [each, end] = silent.equal_range(process_of(statement.whereabouts)); each != end; ++each) {
        Source& known = *each->second;
        if (known.began < statement.began && known.whereabouts.image != statement.whereabouts.image)
          note_death(known, statement.began);
      }
    }
  }

  void note_death(SourceId id, Nanos time) {
    Run* run = showings_.contains(id) ? &runs()[showings_.at(id).run] : among_replaced(id);
    if (run != nullptr) note_death(run->sources.at(id), time);
  }

  static void note_death(Source& known, Nanos time) {
    known.died_by = known.died_by == 0 ? time : std::min(known.died_by, time);
  }

  Run* among_replaced(SourceId id) {
    std::vector<Run>& replaced = result_.table.replaced;
    const auto found = std::ranges::find_if(replaced, [id](const Run& run) { return run.sources.contains(id); });
    return found == replaced.end() ? nullptr : &*found;
  }

  // That of most workers, and of the newer process in a tie. A process with none has no say.
  void name_version() {
    std::map<std::string_view, std::pair<std::size_t, Nanos>> support;
    for (const auto& [id, known] : current().sources) {
      if (!known.member || known.version.empty()) continue;
      auto& [workers, began] = support[known.version];
      workers += known.workers.size();
      began = std::max(began, known.began);
    }
    const auto most = std::ranges::max_element(support, {}, [](const auto& entry) { return entry.second; });
    if (most != support.end()) result_.spec.version = most->first;
  }

  void admit(const wire::Launch& launch, SourceId id, Source known) {
    Run& run = run_of(runs(), launch);
    if (run.sources.empty()) run.began = known.began;
    known.member = false;
    run.sources[id] = std::move(known);
    showings_[id].run = static_cast<std::size_t>(&run - runs().data());
  }

  void readmit(Run& replaced, SourceId id) {
    admit(replaced.launch, id, std::move(replaced.sources.extract(id).mapped()));
    showings_.at(id).known_until = source(id).heard_until;
  }

  void hear(const Statement& statement) {
    if (Run* replaced = among_replaced(statement.source)) readmit(*replaced, statement.source);
    if (!showings_.contains(statement.source)) {
      admit(statement.launch, statement.source,
            {.began = statement.began,
             .process = statement.process,
             .heard_until = std::clamp<Nanos>(statement.began, 1, end_),
             .version = statement.version,
             .whereabouts = statement.whereabouts});
    }
    Showing& showing = showings_.at(statement.source);
    Run& run = runs()[showing.run];
    if (run.launch != statement.launch) return;
    run.began = std::min(run.began, statement.began);
    const bool closes = statement.closes(fenced_.window);
    showing.spoke = true;
    showing.closed |= closes;
    if (statement.kind == Statement::Kind::goodbye) {
      showing.departs = true;
      WindowId& deadline = result_.table.departed[statement.source];
      deadline = std::max(deadline, statement.deadline);
    }
    if (closes && statement.window == fenced_.window) {
      for (const wire::Recorded& each : statement.segments) note_recorded(each, showing);
    }
    WindowId& resumes_with = source(statement.source).resumes_with;
    resumes_with = std::max(resumes_with, statement.resumes_with);
    note_workers(statement);
    for (const wire::Life& life : statement.lives) {
      if (closes) showing.lives[life.worker] = life;
      if (life.was_lived()) note_life(run, statement, life);
    }
    if (!run.launch.is_elastic()) return;
    turnouts_[showing.run].add(statement);
    if (!closes) return;
    const auto still_stated = std::views::keys(showing.lives);
    source(statement.source).workers.assign(still_stated.begin(), still_stated.end());
    source(statement.source).unstated.clear();
    run.coordinated |= statement.coordinated;
    if (const auto& untracked = statement.untracked)
      run.untracked = untracked->with(run.untracked.value_or(*untracked));
  }

  // A provisional watermark comes first, and may tell of less that was shed.
  void note_recorded(wire::Recorded recorded, Showing& showing) {
    const segment::Key key{recorded.worker, recorded.incarnation};
    showing.named[key] |= recorded.slices;
    recorded.shed &= recorded.slices & (bit(wire::Shed::kMostSlices) - 1U);
    if (recorded.shed == 0) return;
    showing.shed[key] = recorded;
    result_.spec.shed = std::max<int>(result_.spec.shed, std::bit_width(recorded.shed));
  }

  // A stop may be filed under earlier windows too, and counts in those that the source did not live to close. It does
  // not put the source among the departed, so one that speaks again is admitted again.
  void hear_stops() {
    for (const Statement& stop : first_stops(fenced_.statements)) {
      if (stop.stopped_at < end_) note_death(stop.source, stop.stopped_at);
      if (!showings_.contains(stop.source)) continue;
      Showing& showing = showings_.at(stop.source);
      Run& run = runs()[showing.run];
      if (run.launch != stop.launch || showing.departs || (showing.closed && stop.stopped_at >= end_)) continue;
      showing.stopped = showing.spoke = true;
      showing.closed = false;
      showing.departs = stop.stopped_at < end_;
      terminate_lives(run, stop, start_, ends_of(stop.source));
      if (run.launch.is_elastic()) add_to_turnout(run, stop, showing.departs, turnouts_[showing.run]);
    }
  }

  // The workers whose last segment from this source holds an end, with that slice's start.
  std::map<WorkerId, Nanos> ends_of(SourceId id) const {
    std::map<WorkerId, std::pair<int, bool>> last;  // with whether the life goes on
    for (const auto& [key, origin] : origins_) {
      if (origin.source != id) continue;
      const Delivered& delivered = fenced_.segments.at(key);
      const int slice = std::bit_width(delivered.slices) - 1;
      last[key.worker] = std::max(last[key.worker], {slice, delivered.ends == 0});
    }
    std::map<WorkerId, Nanos> ends;
    for (const auto& [worker, each] : last) {
      if (!each.second) ends[worker] = start_ + each.first * kSliceLength;
    }
    return ends;
  }

  void hear_coordinators() {
    static const Run kNew;
    for (std::size_t i = 0; i < runs().size(); ++i) {
      if (!runs()[i].launch.is_elastic()) continue;
      cluster::Turnout& turnout = turnouts_[i];
      const auto polled = std::ranges::find(fenced_.polled, runs()[i].launch, &cluster::Turnout::launch);
      if (polled != fenced_.polled.end()) turnout.hindsight = polled->hindsight;
      vouchings_.try_emplace(i, i < before_.runs.size() ? before_.runs[i] : kNew, turnout, fenced_.window);
    }
  }

  void note_workers(const Statement& statement) {
    std::vector<WorkerId>& workers = source(statement.source).workers;
    const auto known = std::ssize(workers);
    for (const wire::Life& life : statement.lives) {
      const bool was_unstated = source(statement.source).unstated.erase(life.worker) > 0;
      if (!was_unstated && std::binary_search(workers.begin(), workers.begin() + known, life.worker)) continue;
      workers.push_back(life.worker);
      WindowId from = lacking_from_.at(statement.source);
      // An earlier hello may have told of the lost windows before the source knew of this worker.
      const Nanos known_until = showings_.at(statement.source).known_until;
      const bool lived_since = known_until != kNever && (life.state == LifeState::running || life.until > known_until);
      if (lived_since && life.first_window() > 0) from = std::min(from, life.first_window());
      // Any statement but a goodbye may be followed by another life that is lost too.
      const bool was_over =
          statement.kind == Statement::Kind::goodbye && life.was_lived() && life.until < window_start(from);
      const bool is_new = showings_.at(statement.source).closed_the_last || life.first_window() >= fenced_.window;
      if (from >= fenced_.window || was_over || is_new) continue;
      missed_.insert(life.worker);
      WindowId& earliest = result_.spec.missed_from;
      earliest = earliest == 0 ? from : std::min(earliest, from);
    }
    if (std::ssize(workers) == known) return;
    std::ranges::sort(workers);
    workers.erase(std::ranges::unique(workers).begin(), workers.end());
  }

  void note_life(Run& run, const Statement& statement, const wire::Life& stated) {
    const bool closes = statement.closes(fenced_.window);
    if (!closes && stated.began >= end_) return;  // a hello may be filed under a window long past
    LatestLife life{statement.source, stated.state, stated.began, std::min(stated.until, end_)};
    if (!closes && stated.until > end_) life.state = LifeState::running;
    if (life.state == LifeState::running && statement.kind == Statement::Kind::goodbye) life.state = LifeState::failed;
    if (life.is_lost() && life.until >= start_) note_break(run, life.until);
    Nanos& heard_until = source(statement.source).heard_until;
    heard_until = std::max(heard_until, life.until);

    const auto order = [](const LatestLife& each) { return std::tuple(each.until, each.began, each.state); };
    LatestLife& latest = run.lives.try_emplace(stated.worker, life).first->second;
    const bool corrects = closes && latest.source == statement.source && latest.state <= LifeState::expired;
    if (corrects || order(life) > order(latest)) latest = life;
  }

  static void note_break(Run& run, Nanos time) {
    run.broken_at = run.broken_at == 0 ? time : std::min(run.broken_at, time);
  }

  void trace_segments() {
    std::multimap<Incarnation, SourceId> by_process;
    for (const auto& [id, showing] : showings_) {
      by_process.emplace(source(id).process, id);
      for (const auto& [key, slices] : showing.named) {
        if (fenced_.segments.contains(key)) origins_[key] = {id, showing.run};
      }
    }
    readmit_by_segments(by_process);
    for (const auto& [key, delivered] : fenced_.segments) {
      const auto [origin, unnamed] = origins_.try_emplace(key);
      if (unnamed) origin->second = guess_origin(key, by_process);
      if (origin->second.source == 0) {
        note_legacy_life(key.worker, delivered);
        continue;
      }
      showings_.at(origin->second.source).has_segments = true;
      Nanos& heard_until = source(origin->second.source).heard_until;
      heard_until = std::max(heard_until, start_ + std::bit_width(delivered.slices) * kSliceLength);
      if (!showings_.at(origin->second.source).closed) note_unstated_life(origin->second, key.worker, delivered);
    }
  }

  void readmit_by_segments(std::multimap<Incarnation, SourceId>& by_process) {
    if (result_.table.replaced.empty()) return;
    std::set<Incarnation> unnamed;
    for (const auto& [key, delivered] : fenced_.segments) {
      if (!origins_.contains(key)) unnamed.insert(segment::process_of(key.incarnation));
    }
    for (Run& replaced : result_.table.replaced) {
      for (auto each = replaced.sources.begin(); each != replaced.sources.end();) {
        const SourceId id = each->first;
        const Incarnation process = (each++)->second.process;
        if (!unnamed.contains(process)) continue;
        readmit(replaced, id);
        by_process.emplace(process, id);
      }
    }
  }

  // A life from before an upgrade has no source, so only its segments can tell whether it ended.
  void note_legacy_life(WorkerId worker, const Delivered& delivered) {
    const auto known = current().lives.find(worker);
    if (known == current().lives.end() || known->second.source != 0) return;
    LatestLife& life = known->second;
    const Nanos until = start_ + std::bit_width(delivered.slices) * kSliceLength - 1;
    if (until < life.until || (until == life.until && delivered.ends != 0)) return;
    life.until = until;
    life.state = delivered.ends != 0 ? LifeState::ended : LifeState::expired;
  }

  // Segments tell of a life that began after its source's last statement.
  void note_unstated_life(const Origin& origin, WorkerId worker, const Delivered& delivered) {
    const int first = std::countr_zero(delivered.slices), last = std::bit_width(delivered.slices) - 1;
    if (first >= last && std::ranges::max(delivered.events) == 0) return;  // it may be the note of a relay
    Source& known = source(origin.source);
    if (!has_opened(origin.source, worker)) {
      known.workers.insert(std::ranges::lower_bound(known.workers, worker), worker);
      known.unstated.insert(worker);
    }
    Run& run = runs()[origin.run];
    if (!run.launch.may_have(worker)) return;
    const LatestLife life{origin.source, delivered.ends != 0 ? LifeState::ended : LifeState::running,
                          start_ + first * kSliceLength, start_ + last * kSliceLength};
    LatestLife& latest = run.lives.try_emplace(worker, life).first->second;
    const bool is_stated = latest.source == origin.source && latest.state == LifeState::running;
    if (!is_stated && life.until > latest.until) latest = life;
    // A segment with no end outlasts an end in its own slice.
    const bool has_ended = latest.source == origin.source && latest.state == LifeState::ended;
    if (has_ended && life.state == LifeState::running && latest.until < life.until + kSliceLength)
      latest = {origin.source, LifeState::running, latest.until, latest.until};
  }

  // Two sources may have drawn the same number for their process. The worker is listed, whichever is chosen.
  Origin guess_origin(segment::Key key, const std::multimap<Incarnation, SourceId>& by_process) {
    const auto [first, last] = by_process.equal_range(segment::process_of(key.incarnation));
    if (first == last) return {};
    const auto likelihood = [&](const auto& entry) {
      const SourceId id = entry.second;
      return std::tuple(has_opened(id, key.worker), !showings_.at(id).closed, source(id).heard_until);
    };
    const SourceId id = std::ranges::max_element(first, last, {}, likelihood)->second;
    return {id, showings_.at(id).run};
  }

  bool has_opened(SourceId id, WorkerId worker) { return std::ranges::binary_search(source(id).workers, worker); }

  void choose_run() {
    std::vector<std::set<WorkerId>> at_start(runs().size()), at_end(runs().size()), ever(runs().size());
    for (const auto& [key, delivered] : fenced_.segments) {
      const std::size_t run = origins_.at(key).run;
      ever[run].insert(key.worker);
      if ((delivered.slices & bit(result_.spec.shed)) != 0) at_start[run].insert(key.worker);
      if ((delivered.slices & bit(kSlicesPerWindow - 1)) != 0) at_end[run].insert(key.worker);
    }
    std::vector<Contender> contenders;
    for (std::size_t i = 0; i < runs().size(); ++i) {
      const Run& run = runs()[i];
      contenders.push_back(
          {run.launch, run.began, !run.sources.empty(), ever[i].size(), at_start[i].size(), at_end[i].size()});
    }
    current_ = choose_launch(contenders);
  }

  // Nothing for the note of a relay, which belongs to no life.
  std::optional<Claim> claim_of(segment::Key key) {
    const SourceId id = origins_.at(key).source;
    Claim claim{.source = id, .began = kNever, .delivered = fenced_.segments.at(key)};
    if (id == 0) return claim;
    claim.began = source(id).began;
    const Showing& showing = showings_.at(id);
    if (!showing.closed) return has_opened(id, key.worker) ? std::optional(claim) : std::nullopt;
    const auto life = showing.lives.find(key.worker);
    if (life == showing.lives.end() || life->second.until < start_) return std::nullopt;
    claim.latest = life->second;
    claim.delivered.slices |= showing.shed_of(key);
    return claim;
  }

  // Whether the analysis has a place for the worker. Each holder keeps an elastic job to the limit, but not all
  // together.
  bool enrol(WorkerId worker) {
    if (!current().launch.is_elastic()) return current().launch.may_have(worker);
    if (enrolled_.size() < kMaxWorkers) enrolled_.insert(worker);
    return enrolled_.contains(worker);
  }

  void set_segments_aside() {
    for (const auto& [id, showing] : showings_) source(id).set_aside = false;
    const auto is_analysable = [&](segment::Key key) { return origins_.at(key).run == current_ && enrol(key.worker); };
    for (const auto& [key, origin] : origins_) {
      const auto claim = is_analysable(key) ? claim_of(key) : std::nullopt;
      if (claim) overlaps_.add(key, *claim);
    }
    for (const auto& [key, delivered] : fenced_.segments) {
      const std::uint16_t aside = is_analysable(key) ? overlaps_.displaced(key) & delivered.slices : delivered.slices;
      if (aside != 0) set_aside(key, aside);
      if (aside == delivered.slices) continue;
      any_analysed_ = true;
      // A slice that is spared only for a clock's error must not make a second launch a member of the generation.
      if ((delivered.slices & ~overlaps_.contested(key)) == 0) continue;
      if (const SourceId id = origins_.at(key).source; id != 0) showings_.at(id).analysed = true;
    }
  }

  void set_aside(segment::Key key, std::uint16_t slices) {
    result_.set_aside[key] = slices;
    refused_.insert(key.worker);  // even with no events, as the segment may tell of drops
    const SourceId id = origins_.at(key).source;
    if (id != 0 && (slices & bit(kSlicesPerWindow - 1)) != 0) source(id).set_aside = true;
    for (int i = 0; i < kSlicesPerWindow; ++i) {
      const std::uint32_t events = fenced_.segments.at(key).events[i];
      if ((slices & bit(i)) == 0 || events == 0) continue;
      refused_events_[key.worker] += events;
    }
  }

  // What a second launch lacks must not make the judge accuse a worker that was there.
  bool is_second(const Origin& origin, WorkerId worker) {
    return origin.run != current_ || !enrol(worker) || overlaps_.is_run_throughout(worker, origin.source);
  }

  void list(const Origin& origin, WorkerId worker) { list(origin, worker, was_stopped(origin, worker)); }

  void list(const Origin& origin, WorkerId worker, bool stopped) {
    if (is_second(origin, worker)) return void(refused_.insert(worker));
    silent_.insert(worker);
    if (!stopped) at_fault_.insert(worker);
  }

  const wire::Vouch* dismissal_of(std::size_t run, cluster::Handle handle, WorkerId worker) const {
    const auto vouching = vouchings_.find(run);
    return vouching == vouchings_.end() ? nullptr : vouching->second.dismissal_of(handle, worker);
  }

  const wire::Vouch* sure_dismissal_of(std::size_t run, cluster::Handle handle, WorkerId worker) const {
    const wire::Vouch* dismissed = dismissal_of(run, handle, worker);
    return dismissed != nullptr && !vouchings_.at(run).is_doubted(handle, worker) ? dismissed : nullptr;
  }

  // Whether the process was stopped on purpose, by its own word or its coordinator's.
  bool was_stopped(const Origin& origin, WorkerId worker) {
    const Run& run = runs()[origin.run];
    const wire::Vouch* dismissed = dismissal_of(origin.run, run.handle_of(origin.source), worker);
    const auto life = run.lives.find(worker);
    if (dismissed != nullptr && dismissed->was_stopped()) return true;
    if (life != run.lives.end() && life->second.state >= LifeState::failed) {
      return life->second.state == LifeState::terminated;
    }
    return showings_.contains(origin.source) && showings_.at(origin.source).stopped;
  }

  void list_shed() {
    std::map<WorkerId, std::uint64_t> dropped;
    for (const auto& [id, showing] : showings_) {
      for (const auto& [key, recorded] : showing.shed) {
        if (is_second({id, showing.run}, key.worker)) {
          refused_.insert(key.worker);
        } else {
          dropped[key.worker] += recorded.shed_events;
        }
      }
    }
    for (const auto& [worker, events] : dropped)
      result_.spec.shed_workers.push_back({.worker = worker, .dropped = events});
  }

  // Rules 1 and 2.
  void list_undelivered() {
    for (const auto& [id, showing] : showings_) {
      if (!showing.closed) {
        note_break(runs()[showing.run], source(id).heard_until);
        for (const WorkerId worker : source(id).workers) list({id, showing.run}, worker);
      }
      for (const auto& [key, slices] : showing.named) {
        const auto found = fenced_.segments.find(key);
        const std::uint16_t there = found == fenced_.segments.end() ? 0 : found->second.slices;
        if ((slices & ~there & ~showing.shed_of(key)) != 0) list({id, showing.run}, key.worker);
      }
    }
    for (const auto& [key, delivered] : fenced_.segments) {
      const Origin& origin = origins_.at(key);
      std::uint16_t named = 0;
      if (origin.source != 0) {
        const auto& all = showings_.at(origin.source).named;
        if (const auto found = all.find(key); found != all.end()) named = found->second;
      }
      if ((delivered.slices & ~named) != 0) list(origin, key.worker);
    }
  }

  // After how many windows with nothing of it a source is out of its run. At 0, it need only have stated nothing in
  // this one.
  std::uint32_t lease_of(SourceId id) {
    const Source& silent = source(id);
    const Run& run = runs()[showings_.at(id).run];
    if (&run != &current()) {
      const bool is_successor = current().launch.run != run.launch.run ||
                                (!current().launch.is_elastic() && current().lives.size() == current().launch.workers);
      return is_successor && current().began > run.began ? 1 : kSpareLeaseWindows;
    }
    std::uint32_t lease = 0;
    for (const WorkerId worker : silent.workers) {
      const auto life = run.lives.find(worker);
      if (life == run.lives.end() || life->second.source == id) return kLeaseWindows;
      const bool younger = run.sources.contains(life->second.source) ? source(life->second.source).began > silent.began
                                                                     : life->second.began > silent.began;
      const bool succeeded = life->second.began >= silent.heard_until;
      lease = std::max(lease, !younger ? kSpareLeaseWindows : succeeded ? 0 : 1);
    }
    return lease;
  }

  void expire() {
    for (auto& [id, showing] : showings_) {
      Source& known = source(id);
      const bool outlived = fenced_.window < known.resumes_with;
      if (!outlived) known.resumes_with = 0;
      known.silent_windows =
          showing.is_heard() || outlived ? 0 : known.silent_windows + (fenced_.adds_to(known.silent_windows) ? 1 : 0);
      if (showing.spoke || outlived) continue;
      const auto is_written_off = [&, &id = id, &showing = showing](WorkerId worker) {
        const wire::Vouch* dismissed = sure_dismissal_of(showing.run, {id, known.began}, worker);
        return dismissed != nullptr && listed_until(*dismissed) < end_;
      };
      const bool written_off =
          (fenced_.deliverable || known.silent_windows > 0) && std::ranges::all_of(known.workers, is_written_off);
      showing.drops_out = written_off || known.silent_windows >= std::min(lease_of(id), fenced_.lease);
    }
    all_leave_ = std::ranges::all_of(std::views::keys(showings_), [this](SourceId id) { return leaves(id); });
    for (const auto& [id, showing] : showings_) {
      if (!showing.drops_out) continue;
      const Source& known = source(id);
      if (is_owed(showing.run, id, known)) {
        run_of(result_.table.replaced, runs()[showing.run].launch).sources[id] = known;
        result_.replaced.push_back(id);
      } else {
        announce_expiry(id, known);
      }
    }
  }

  // Whether later windows have to list a source that is out of its run. A coordinator that closes the job releases its
  // processes without knowing that they have stopped, so that counts only once all the others have left.
  bool is_owed(std::size_t run, SourceId id, const Source& known) const {
    const auto is_dismissed = [&](WorkerId worker) {
      const wire::Vouch* dismissed = sure_dismissal_of(run, {id, known.began}, worker);
      return dismissed != nullptr && dismissed->until < end_ && (all_leave_ || !dismissed->released);
    };
    const bool is_dead = known.died_by != 0 && known.died_by < end_;
    return known.silent_windows < fenced_.lease && !is_dead && !std::ranges::all_of(known.workers, is_dismissed);
  }

  void announce_expiry(SourceId id, const Source& known) {
    result_.expired.push_back(id);
    expired_.insert(known.workers.begin(), known.workers.end());
  }

  // Rule 5. Rule 1 has listed the sources that are replaced in this window.
  void list_replaced() {
    std::vector<std::tuple<std::uint32_t, SourceId, Run*>> by_silence;
    for (Run& replaced : result_.table.replaced) {
      for (auto& [id, known] : replaced.sources) {
        if (!showings_.contains(id)) {
          replaced_.insert(known.workers.begin(), known.workers.end());
          known.silent_windows += fenced_.adds_to(known.silent_windows) ? 1 : 0;
        }
        by_silence.emplace_back(known.silent_windows, id, &replaced);
      }
    }
    std::ranges::sort(by_silence);
    std::size_t workers = 0;
    for (const auto& [silence, id, replaced] : by_silence) {
      const Source& known = replaced->sources.at(id);
      const auto run = std::ranges::find(runs(), replaced->launch, &Run::launch) - runs().begin();
      if (workers < kReplacedWorkersKept && is_owed(static_cast<std::size_t>(run), id, known)) {
        workers += known.workers.size();
        continue;
      }
      announce_expiry(id, known);
      replaced->sources.erase(id);
    }
    std::erase_if(result_.table.replaced, [](const Run& run) { return run.sources.empty(); });
    std::ranges::sort(result_.expired);
  }

  // Launches that give no run are told apart only by all their sources having been replaced. An elastic one may do that
  // at any time.
  bool is_relaunched() {
    const auto remains = [&](const auto& entry) {
      return entry.second.member && (showings_.at(entry.first).is_heard() || !showings_.at(entry.first).drops_out);
    };
    return current().launch.run.empty() && !current().launch.is_elastic() && any_analysed_ &&
           !before_.current().lives.empty() && std::ranges::none_of(current().sources, remains) &&
           std::ranges::any_of(showings_, [](const auto& entry) { return entry.second.analysed; });
  }

  void count_generation() {
    for (Run& run : runs()) {
      for (const auto& [worker, life] : run.lives) {
        if (life.is_lost()) note_break(run, life.until);
      }
    }
    const bool reopens = before_.reopened && (any_analysed_ || !has_run(before_.current()));
    result_.begins_generation = current_ != 0 || reopens || is_relaunched();
    if (result_.begins_generation) begin_generation();
    const auto goes_on = [&](const auto& entry) {
      const Showing& showing = showings_.at(entry.first);
      return entry.second.member && showing.closed && !showing.departs;
    };
    const bool admits = result_.begins_generation || std::ranges::any_of(current().sources, goes_on);
    for (auto& [id, known] : current().sources) {
      const Showing& showing = showings_.at(id);
      known.member |= admits && (showing.analysed || (result_.begins_generation && !any_analysed_ && showing.spoke));
    }
  }

  void begin_generation() {
    ++result_.table.generation;
    result_.table.reopened = false;
    Nanos began = end_;
    for (auto& [id, showing] : showings_) {
      source(id).member = false;
      if (showing.run == current_ && showing.is_heard()) began = std::min(began, source(id).began);
    }
    const auto broke_before = [&](const Run& run) { return run.broken_at != 0 && run.broken_at < began; };
    const bool crashed = broke_before(before_.current()) || broke_before(runs().front());
    result_.spec.handed_over = !crashed && has_run(before_.current());
    // A launch that had finished starts afresh. If it had not, only those of its workers that had not are owed.
    const bool finished = current_ == 0 ? !crashed : !broke_before(current());
    if (!finished) return;
    std::erase_if(current().lives, [&](const auto& entry) {
      const LatestLife& life = entry.second;
      return life.state == LifeState::ended && life.until <= began && !current().sources.contains(life.source);
    });
  }

  // Rule 3.
  void list_lives() {
    static const std::map<WorkerId, LatestLife> kNone;
    const auto& earlier = current_ < before_.runs.size() ? before_.runs[current_].lives : kNone;
    for (WorkerId worker = 0; worker < current().launch.workers; ++worker) {
      const auto found = current().lives.find(worker);
      if (found == current().lives.end()) {
        unborn_.push_back(worker);
        continue;
      }
      const LatestLife& life = found->second;
      if (life.is_lost()) lost_.push_back(worker);
      const bool only_stopped = !life.is_lost() && silent_.contains(worker) && !at_fault_.contains(worker);
      if (life.state == LifeState::terminated || only_stopped) result_.spec.terminated.push_back(worker);
      const auto last = earlier.find(worker);
      const bool rested = last != earlier.end() && last->second.state == LifeState::ended && life.began >= start_ &&
                          last->second.until < start_;
      if (rested || (life.state == LifeState::ended && life.until < start_)) result_.spec.ended.push_back(worker);
    }
  }

  // Rule 3, for elastic runs. Those that are not analysed list only the processes that were never heard.
  void list_owed() {
    const bool deserted = result_.table.replaced.empty() && all_leave_;
    for (const auto& [i, vouching] : vouchings_) {
      Run& run = runs()[i];
      const Owed owed = settle_accounts(run, vouching, fenced_.window, deserted);
      expired_.insert(owed.written_off.begin(), owed.written_off.end());
      replaced_.insert(owed.in_doubt.begin(), owed.in_doubt.end());
      if (i != current_) {
        replaced_.insert(owed.unheard.begin(), owed.unheard.end());
        continue;
      }
      for (const WorkerId worker : relieved_in(run)) at_fault_.erase(worker);
      for (const auto& [worker, stopped] : owed.unanswered) list({0, current_}, worker, stopped);
      for (const WorkerId worker : owed.lost) {
        enrol(worker) ? lost_.push_back(worker) : list({0, current_}, worker);
        if (!was_stopped({run.lives.at(worker).source, current_}, worker)) at_fault_.insert(worker);
      }
      std::set<WorkerId> listed = silent_;
      listed.insert(lost_.begin(), lost_.end());
      std::ranges::set_difference(listed, at_fault_, std::back_inserter(result_.spec.terminated));
    }
  }

  // The workers whose process was told to stop in this window, and that another already runs.
  std::set<WorkerId> relieved_in(const Run& run) const {
    std::set<WorkerId> workers;
    for (const auto& [id, showing] : showings_) {
      for (const auto& [worker, life] : showing.lives) {
        if (life.state != LifeState::terminated || life.until < start_) continue;
        const auto latest = run.lives.find(worker);
        if (latest != run.lives.end() && latest->second.until == end_) workers.insert(worker);
      }
    }
    return workers;
  }

  bool leaves(SourceId id) const { return showings_.at(id).departs || showings_.at(id).drops_out; }

  // Takes out the sources that have left, and puts the present run first.
  void tidy_table() {
    for (auto& [i, vouching] : vouchings_) {
      for (const auto& [id, known] : runs()[i].sources) {
        if (showings_.at(id).drops_out) vouching.note_loss({id, known.began}, known.workers);
      }
    }
    for (Run& run : runs()) {
      std::erase_if(run.sources, [&](const auto& entry) { return leaves(entry.first); });
      for (auto& [id, known] : run.sources) {
        if (showings_.at(id).closed) known.heard_until = 0;
      }
      for (auto& [worker, life] : run.lives) {
        if (life.state != LifeState::running) continue;
        if (!run.sources.contains(life.source)) {
          life.state = LifeState::expired;
        } else if (life.until == end_) {
          life.until = 0;
        }
      }
    }
    for (const auto& [i, vouching] : vouchings_) {
      vouching.store(runs()[i], i == current_);
      close_accounts(runs()[i], turnouts_.at(i), !result_.table.has_sources());
    }
    std::rotate(runs().begin(), runs().begin() + static_cast<std::ptrdiff_t>(current_),
                runs().begin() + static_cast<std::ptrdiff_t>(current_) + 1);
    for (std::size_t i = runs().size() - 1; i >= kRunsRemembered; --i) {
      if (runs()[i].sources.empty() && (runs()[i].vouches.empty() || i >= kOwingRunsRemembered))
        runs().erase(runs().begin() + static_cast<std::ptrdiff_t>(i));
    }
    current_ = 0;
    expired_.merge(bound_workers(runs()));
    std::erase_if(result_.table.departed, [&](const auto& entry) { return entry.second <= fenced_.window; });
  }

  void finish() {
    std::uint32_t& empty = result_.table.empty_windows;
    const bool was_mourned = empty < kLeaseWindows;
    empty = !fenced_.segments.empty() ? 0 : empty + (fenced_.deliverable ? 1 : 0);
    if (empty >= fenced_.lease) empty = kLeaseWindows;
    const bool any_running = std::ranges::any_of(
        current().lives, [](const auto& entry) { return entry.second.state == LifeState::running; });
    result_.reported = !fenced_.segments.empty() || !silent_.empty() || !refused_.empty() || !replaced_.empty() ||
                       !missed_.empty() || any_running || (!lost_.empty() && was_mourned);
    tidy_table();
    result_.over = !result_.table.has_sources() && !(current().has_lost_lives() && empty < kLeaseWindows);

    silent_.insert(unborn_.begin(), unborn_.end());
    silent_.insert(lost_.begin(), lost_.end());
    analysis::WindowSpec& spec = result_.spec;
    spec.stated = true;
    spec.window = fenced_.window;
    spec.generation = result_.table.generation;
    spec.workers = current().launch.workers;
    spec.silent.assign(silent_.begin(), silent_.end());
    std::ranges::set_difference(replaced_, refused_, std::back_inserter(spec.replaced));
    std::ranges::set_union(replaced_, refused_, std::back_inserter(spec.refused));
    spec.expired.assign(expired_.begin(), expired_.end());
    spec.missed.assign(missed_.begin(), missed_.end());
    spec.refused_events.assign(refused_events_.begin(), refused_events_.end());
    // A window with no report must not use up a generation's number, or its beginning.
    result_.reported |= fenced_.given_up || (result_.begins_generation && !fenced_.statements.empty());
    if (!result_.reported && result_.begins_generation) {
      result_.table.generation = before_.generation;
      result_.table.reopened = true;
    }
  }

  const cluster::SourceTable& before_;
  const FencedWindow& fenced_;
  const Nanos start_, end_;
  Attendance result_;
  std::size_t current_ = 0;  // the run that is analysed
  std::map<SourceId, Showing> showings_;
  std::map<SourceId, WindowId> lacking_from_;  // the earliest that any of its statements gives
  std::map<segment::Key, Origin> origins_;
  Overlaps overlaps_{fenced_.window};
  bool any_analysed_ = false;
  bool all_leave_ = false;                            // no source stays in any run
  std::map<std::size_t, cluster::Turnout> turnouts_;  // by elastic run
  std::map<std::size_t, Vouching> vouchings_;         // likewise
  std::set<WorkerId> at_fault_;  // those of the silent that some process lacks which was not stopped on purpose
  std::set<WorkerId> enrolled_, silent_, refused_, missed_, expired_, replaced_;
  std::vector<WorkerId> unborn_, lost_;
  std::map<WorkerId, std::uint64_t> refused_events_;
};

void check_invariants(const cluster::SourceTable& table) {
  std::set<SourceId> seen;
  for (const Run& run : table.runs) {
    for (const auto& [id, source] : run.sources) HOLDUP_ASSERT(seen.insert(id).second && !table.departed.contains(id));
    for (const auto& [worker, life] : run.lives) {
      HOLDUP_ASSERT(life.state != LifeState::running || run.sources.contains(life.source));
    }
  }
  for (const Run& run : table.replaced) {
    for (const auto& [id, source] : run.sources) HOLDUP_ASSERT(seen.insert(id).second && !table.departed.contains(id));
  }
}

}  // namespace

Attendance take_attendance(const cluster::SourceTable& table, const FencedWindow& fenced) {
  HOLDUP_ASSERT(!table.runs.empty() && fenced.previous < fenced.window);
  Attendance attendance = RollCall(table, fenced).take();
  check_invariants(attendance.table);
  HOLDUP_ASSERT(attendance.reported || (fenced.segments.empty() && attendance.expired.empty()));
  return attendance;
}

}  // namespace holdup::assembler
