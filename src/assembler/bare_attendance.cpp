#include "assembler/bare_attendance.hpp"

#include <algorithm>
#include <numeric>
#include <set>
#include "assembler/job_settings.hpp"

#include "assembler/vouching.hpp"

namespace holdup::assembler {
namespace {

using cluster::Run;
using wire::LifeState;
using wire::SourceId;
using wire::Statement;

class BareRollCall {
 public:
  BareRollCall(const cluster::SourceTable& table, const FencedWindow& fenced)
      : fenced_(fenced), start_(window_start(fenced.window)), end_(start_ + kWindowLength), result_{.table = table} {}

  Attendance take() && {
    for (std::vector<Run>* runs : {&table().runs, &table().absent}) {
      for (const Run& run : *runs) {
        for (const auto& [id, source] : run.sources) {
          known_.insert(id);
          if (!source.has_left) listed_.insert(source.workers.begin(), source.workers.end());
          if (runs == &table().absent) absent_workers_ += source.workers.size();
        }
      }
    }
    for (const Statement& statement : fenced_.statements) hear(statement);
    for (const Statement& statement : fenced_.statements) note_newcomer(statement);
    for (std::vector<Run>* runs : {&table().runs, &table().absent}) {
      for (Run& run : *runs) let_leave(run, runs == &table().absent);
    }
    for (auto& [launch, id, source] : long_silent_) absent_from(launch)[id] = std::move(source);
    std::erase_if(table().absent, [](const Run& run) { return run.sources.empty(); });
    std::erase_if(table().departed, [&](const auto& entry) { return entry.second <= fenced_.window; });
    finish();
    return std::move(result_);
  }

 private:
  cluster::SourceTable& table() { return result_.table; }

  std::map<SourceId, cluster::Source>& absent_from(const wire::Launch& launch) {
    const auto found = std::ranges::find(table().absent, launch, &Run::launch);
    return (found != table().absent.end() ? *found : table().absent.emplace_back(Run{.launch = launch})).sources;
  }

  void hear(const Statement& statement) {
    if (statement.kind >= Statement::Kind::refusal) return;
    heard_.insert(statement.source);
    for (const wire::Life& life : statement.lives) {
      listed_.insert(life.worker);
      if (known_.contains(statement.source) || !statement.is_own() || statement.unacknowledged_from >= fenced_.window)
        continue;
      missed_.insert(life.worker);
      WindowId& from = result_.spec.missed_from;
      from = std::min(from == 0 ? fenced_.window : from, statement.unacknowledged_from);
    }
    if (statement.kind == Statement::Kind::stop && statement.stopped_at < end_)
      stopped_[statement.source] = statement.failed ? LifeState::failed : LifeState::terminated;
    if (statement.kind == Statement::Kind::goodbye) {
      WindowId& deadline = table().departed[statement.source];
      deadline = std::max(deadline, statement.deadline);
    }
    const auto run = std::ranges::find(table().runs, statement.launch, &Run::launch);
    if (run == table().runs.end()) return;
    if (statement.kind == Statement::Kind::goodbye) note_last_lives(*run, statement);
    for (const wire::Vouch& vouch : statement.vouches) note_vouch(*run, vouch);
  }

  void note_last_lives(Run& run, const Statement& goodbye) const {
    for (const wire::Life& stated : goodbye.lives) {
      if (!stated.was_lived() || run.lives.size() > wire::kMaxStatedLives) continue;
      const cluster::LatestLife life{goodbye.source,
                                     stated.state == LifeState::running ? LifeState::failed : stated.state,
                                     stated.began, std::min(stated.until, end_)};
      cluster::LatestLife& latest = run.lives.try_emplace(stated.worker, life).first->second;
      if (latest.source == goodbye.source || (latest.until != 0 && life.state != LifeState::ended)) latest = life;
    }
  }

  void note_vouch(Run& run, const wire::Vouch& vouch) {
    listed_.insert(vouch.first);
    run.vouches.size() < kMaxWorkers ? void(learn(run.vouches, vouch, start_)) : run.lose_track(vouch.first);
  }

  void note_newcomer(const Statement& statement) {
    if (!statement.is_own() || table().departed.contains(statement.source) || !known_.insert(statement.source).second)
      return;
    std::set<WorkerId> workers;
    for (const wire::Life& life : statement.lives) workers.insert(life.worker);
    if (absent_workers_ >= kMaxWorkers) return table().runs.front().lose_track(*workers.begin());
    absent_workers_ += workers.size();
    absent_from(statement.launch)[statement.source] = {.began = statement.began,
                                                       .process = statement.process,
                                                       .workers = {workers.begin(), workers.end()},
                                                       .heard_until = end_,
                                                       .version = statement.version,
                                                       .whereabouts = statement.whereabouts};
  }

  void let_leave(Run& run, bool is_absent) {
    for (auto each = run.sources.begin(); each != run.sources.end();) {
      auto& [id, source] = *each;
      if (source.heard_until == 0 && !heard_.contains(id)) source.heard_until = start_;
      source.silent_windows =
          heard_.contains(id) ? 0 : source.silent_windows + (fenced_.adds_to(source.silent_windows) ? 1 : 0);
      source.silent_windows = std::min(source.silent_windows, kLeaseWindows);
      const bool has_left = stopped_.contains(id) || table().departed.contains(id);
      if (!has_left && source.is_long_silent() && !is_absent) long_silent_.emplace_back(run.launch, id, source);
      each = has_left || (source.is_long_silent() && !is_absent) ? run.sources.erase(each) : ++each;
    }
    for (auto& [worker, life] : run.lives) {
      if (life.state != LifeState::running || run.sources.contains(life.source)) continue;
      life.state = stopped_.contains(life.source) ? stopped_.at(life.source) : LifeState::expired;
      if (life.until == 0) life.until = start_;
    }
    for (const auto& [first, vouched] : run.vouches) {
      if (!vouched.written_off && !heard_.empty()) listed_.insert(first);
    }
  }

  // The analysis has no place for some workers. Their events are counted all the same.
  std::set<WorkerId> set_segments_aside() {
    std::set<WorkerId> enrolled;
    std::map<WorkerId, std::uint64_t> events;
    for (const auto& [key, delivered] : fenced_.segments) {
      listed_.insert(key.worker);
      if (table().current().launch.may_have(key.worker) && enrolled.size() < kMaxWorkers) enrolled.insert(key.worker);
      if (enrolled.contains(key.worker)) continue;
      result_.set_aside[key] = delivered.slices;
      events[key.worker] += std::reduce(delivered.events.begin(), delivered.events.end(), std::uint64_t{0});
    }
    result_.spec.refused_events.assign(events.begin(), events.end());
    std::set<WorkerId> aside;
    for (const auto& [worker, count] : events) aside.insert(worker);
    return aside;
  }

  void finish() {
    const Run& run = table().current();
    const std::set<WorkerId> aside = set_segments_aside();
    std::uint32_t& empty = table().empty_windows;
    empty = !fenced_.segments.empty() ? 0 : std::min(empty + (fenced_.deliverable ? 1 : 0), kLeaseWindows);
    const bool mourns = run.has_lost_lives() && empty < kLeaseWindows;
    result_.reported = may_run_ || !fenced_.segments.empty() || mourns || fenced_.given_up;
    result_.over = !table().has_sources() && !mourns;
    for (WorkerId worker = 0; worker < run.launch.workers; ++worker) listed_.insert(worker);
    for (const auto& [worker, life] : run.lives) listed_.insert(worker);

    analysis::WindowSpec& spec = result_.spec;
    spec.stated = true;
    spec.unanalysed = analysis::Unanalysed::undecodable;
    spec.window = fenced_.window;
    spec.workers = run.launch.workers;
    // The next attendance begins this generation in the table.
    spec.generation = table().generation + (table().reopened ? 1 : 0);
    spec.handed_over = table().reopened;
    spec.refused.assign(listed_.begin(), listed_.end());
    std::ranges::set_difference(listed_, aside, std::back_inserter(spec.replaced));
    spec.missed.assign(missed_.begin(), missed_.end());
  }

  const FencedWindow& fenced_;
  const Nanos start_, end_;
  Attendance result_;
  const bool may_run_ = table().has_sources() || !fenced_.statements.empty();
  std::set<SourceId> known_, heard_;
  std::map<SourceId, LifeState> stopped_;
  std::set<WorkerId> listed_, missed_;
  std::vector<std::tuple<wire::Launch, SourceId, cluster::Source>> long_silent_;
  std::size_t absent_workers_ = 0;
};

}  // namespace

Attendance take_bare_attendance(const cluster::SourceTable& table, const FencedWindow& fenced) {
  Attendance attendance = BareRollCall(table, fenced).take();
  follow_settings(fenced, attendance);
  await_orders(fenced, attendance);
  return attendance;
}

}  // namespace holdup::assembler
