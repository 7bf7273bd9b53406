#include "analysis/judge/case.hpp"

#include <ranges>

#include "analysis/judge/measures/overtime.hpp"
#include "analysis/judge/measures/throughput.hpp"
#include "analysis/window/path_choice.hpp"
#include "analysis/window/undelivered.hpp"

namespace holdup::analysis {
namespace {

constexpr int kStepsForSpeed = 2, kStepsForLoads = 8;

// A path that lies on no worker says nothing.
Nanos follow_path_step(Nanos now, Nanos before) { return now == 0 ? before : std::max(now, before / 2); }

int slices_since_end(const Observation& seen, const Past& past) {
  int since = std::min(past.since_end, kMostSlices) + kSlicesPerWindow;
  for (WorkerId id = 0; id < seen.workers.size(); ++id) {
    if (past.members[id].is_alive() && seen.is_among(seen.spec.ended, id)) since = std::min(since, kSlicesPerWindow);
    bool alive = past.members[id].is_alive();
    for (int slice = 0; slice < kSlicesPerWindow; ++slice) {
      const WorkerSummary& summary = seen.workers[id].slices[slice];
      // An end is not counted among the events.
      if (summary.ended && (std::exchange(alive, false) || summary.events > 0))
        since = std::min(since, kSlicesPerWindow - 1 - slice);
    }
  }
  return since;
}

// A driver is a source that also takes its workers' answers.
bool driver_withholds(const Case& now) {
  const auto usual = now.before.job.series.find("told latency");
  if (usual == now.before.job.series.end() || usual->second.trusted < kLeastPast) return false;
  const Results results = now.seen.results();
  const Nanos latency = results.timed > 0 ? results.mean_latency : now.before.harm.latency;
  if (latency < std::max(kPatience, times(median(usual->second.values), kOverdue))) return false;
  auto sources = now.members | std::views::filter([](const Member& m) { return m.source && m.is_live(); });
  return !sources.empty() && std::ranges::all_of(sources, [&](const Member& source) {
    return source.receives && std::max(source.heard.since(), source.heard.usual()) < latency;
  });
}

// Where a step does not fit in what was kept of a window, its long runs and waits are never seen whole.
bool shows_habits(const Observation& seen, const Past& past) { return !past.stopped && seen.covers(past.usual_step); }

// The rests between a driver's batches are part of its step, however the windows fall.
Nanos least_step(const JobTotals& totals) {
  const bool is_triggered = totals.goes_in_batches() && totals.triggered > 0;
  return is_triggered && totals.cycle > times(kWindowLength, kGross) ? std::min(totals.cycle, 2 * kWindowLength) : 0;
}

// Workers in lock step may have several runs between two exchanges.
Nanos usual_step_of(const Case& now) {
  std::vector<Nanos> exchanges;
  for (const Member& member : now.members) {
    if (member.entries.known) exchanges.push_back(scale(kWindowLength, kOne, member.usual_sent));
  }
  const bool is_drawn_out = now.before.harmed && now.before.usual_step > 0;
  return std::max(is_drawn_out ? std::min(now.before.usual_step, now.step) : now.step, median(std::move(exchanges)));
}

}  // namespace

Case::Case(const Observation& observation, const Past& past)
    : seen(observation),
      before(past),
      fillers(find_fillers(seen, past.members, past.fillers)),
      members(add_overtime(seen, past,
                           update_habits(seen, fillers, shows_habits(seen, past), past.harmed ? past.usual_step : 0,
                                         update_members(seen, past.members)))),
      totals(add_up(seen, members)),
      arrears(carry_arrears(seen, past.arrears)),
      path(choose_path(seen, members)),
      dilution(dilution_of(path, members)),
      path_step(follow_path_step(step_on_path(path, members), past.path_step)),
      step(std::max(step_of(members, path_step), least_step(totals))),
      span(windows_in(step)),
      active(smooth(past.active, time_at_work(path, members))),
      since_end(slices_since_end(seen, past)),
      usual_burst(usual_burst_of(past, totals)) {
  for (const WorkerFacts& worker : seen.workers) longest_running = std::max(longest_running, seen.running_for(worker));
  for (const Member& member : members) on_one_host &= member.host <= 0;
  const PathFacts& first = seen.lanes[0];
  has_gaps = first.time_in(Activity::unknown) > times(first.time_at_work(), kCollapsed) &&
             std::ranges::any_of(members, [](const Member& member) { return !member.is_whole(); });
  // A path that ends where a worker dropped its events has not come to the job's input.
  const bool ends_unsure =
      has_gaps || (!past.kept_up && std::ranges::count(members, Member::Absence::dropped, &Member::absence) > 0);
  keeps_up = span == 1 && (ends_unsure && has_past() ? past.kept_up
                                                     : first.votes > 0 && ratio(first.carried, first.votes) < kKeepsUp);
  withholds = driver_withholds(*this);
}

Case::Case(const Case& of_job, const Observation& observation, const Past& past)
    : whole(&of_job),
      seen(observation),
      before(past),
      fillers(of_job.fillers),
      totals(of_job.totals),
      arrears(of_job.arrears),
      path_step(of_job.path_step),
      step(of_job.step),
      span(of_job.span),
      active(of_job.active),
      longest_running(of_job.longest_running),
      since_end(of_job.since_end),
      usual_burst(of_job.usual_burst),
      on_one_host(of_job.on_one_host),
      keeps_up(of_job.keeps_up),
      has_gaps(of_job.has_gaps),
      withholds(of_job.withholds) {}

bool Case::shows_speed() const { return seen.spec.shed == 0 || seen.covers(kStepsForSpeed * usual_step_of(*this)); }

bool Case::shows_loads() const {
  return seen.spec.shed == 0 || (shows_rates(*this) && seen.covers(kStepsForLoads * usual_step_of(*this)));
}

bool Case::is_rare(const std::string& op) const {
  const auto stage = before.stages.find(op);
  return stage == before.stages.end() || kManyRuns * stage->second.lessons < before.lessons;
}

bool Case::accuses(const Culprit& culprit) const {
  return std::ranges::any_of(before.tracks,
                             [&](const Track& t) { return t.accused && t.finding().culprit == culprit; });
}

bool Case::accuses(PieceId piece) const {
  return std::ranges::any_of(
      before.tracks, [&](const Track& t) { return t.accused && std::ranges::count(t.finding().pieces, piece) > 0; });
}

int Case::machine_of(int worker) const {
  const Member& member = members.at(worker);
  const int count = static_cast<int>(members.size());
  if (!on_one_host && member.host != kNobody) return 2 * count + member.host;
  return member.process != kNobody ? count + member.process : worker;
}

bool Case::share_a_machine(PieceId a, PieceId b) const {
  const auto together = [&](int x, int y) { return x != kNobody && y != kNobody && machine_of(x) == machine_of(y); };
  return together(a.first, b.first) || together(a.first, b.second) || together(a.second, b.first) ||
         together(a.second, b.second);
}

std::strong_ordering Case::missing_against_rest() const {
  std::size_t missing = 0, expected = 0;
  for (const Member& member : job().members) {
    missing += member.is_whole() ? 0 : 1;
    expected += !member.is_whole() || member.life != Life::ended ? 1 : 0;
  }
  return 2 * missing <=> std::max<std::size_t>(expected, 1);
}

bool Case::is_preparing() const {
  const auto works = [](const WorkerFacts& worker) {
    return worker.total(&WorkerSummary::busy) >= kWindowLength / 200;
  };
  const auto has_begun = [](const WorkerFacts& worker) {
    return worker.total(&WorkerSummary::outputs) + worker.total(&WorkerSummary::sent) +
                   worker.total(&WorkerSummary::entries) >
               0 ||
           std::ranges::any_of(worker.uses, [](const OpUse& use) { return use.done_records > 0; });
  };
  return before.lessons == 0 && (members.size() > 1 || seen.spec.is_elastic()) &&
         std::ranges::count_if(seen.workers, works) <= 1 && std::ranges::none_of(seen.workers, has_begun);
}

bool Case::has_lost_sight() const {
  const auto marks = [](const Member& member) { return member.life == Life::marking; };
  const auto shows_nothing = [&](const Member& member) {
    const bool has_dropped = member.absence == Member::Absence::dropped;
    return member.busy < kCollapsed && (has_dropped || (!marks(member) && (member.is_whole() || !member.is_alive())));
  };
  return std::ranges::any_of(members, marks) && std::ranges::all_of(members, shows_nothing) && is_blind();
}

bool Case::is_blind() const {
  if (seen.spec.shed > 0) return true;
  const auto marks = [](const Member& member) { return member.life == Life::marking; };
  const auto marks_in_sight = [&](WorkerId id) {
    return marks(members[id]) && (members[id].is_whole() || seen.workers[id].total(&WorkerSummary::outputs) > 0);
  };
  // Without outputs, results end in the workers that only receive. Nobody would miss those if they froze.
  const auto is_last = [](const Member& member) {
    return member.is_live() && member.receives && member.usual_sent == 0;
  };
  const auto is_last_in_sight = [&](const Member& member) {
    return is_last(member) && member.silent_slices < kSlicesPerWindow;
  };
  if (std::ranges::none_of(members, marks) && std::ranges::any_of(members, is_last) &&
      std::ranges::none_of(members, is_last_in_sight))
    return true;
  return std::is_gteq(missing_against_rest()) || 2 * path.time_in(Activity::unknown) >= kWindowLength ||
         (std::ranges::any_of(members, marks) && std::ranges::none_of(seen.ids(), marks_in_sight));
}

bool Case::is_silenced_by_cluster() const {
  const Case& all = job();
  return seen.spec.cluster_away && std::ranges::any_of(all.seen.ids(), [&](WorkerId id) {
           return all.members[id].absence == Member::Absence::silent && all.seen.is_among(seen.spec.silent, id) &&
                  all.before.members[id].silent_slices == 0;
         });
}

bool Case::lacks_through_cluster() const {
  return is_silenced_by_cluster() ||
         (seen.spec.cluster_away && std::ranges::count(job().members, Member::Absence::dropped, &Member::absence) > 0);
}

Evidence compare(std::string measure, std::int64_t value, std::int64_t typical, std::span<const std::int64_t> sorted,
                 std::int64_t unit, std::size_t own) {
  Evidence evidence{.measure = std::move(measure), .value = value / unit, .typical = typical / unit};
  evidence.like = static_cast<int>(sorted.size() - (own < sorted.size() ? 1 : 0));
  for (int quarter = 0; quarter <= 4 && evidence.like > 0; ++quarter) {
    const std::size_t place = ((evidence.like - 1) * quarter + 2) / 4;
    evidence.others.push_back(sorted[place < own ? place : place + 1] / unit);
  }
  return evidence;
}

}  // namespace holdup::analysis
