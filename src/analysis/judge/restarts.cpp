#include "analysis/judge/restarts.hpp"

#include <ranges>

#include "analysis/judge/incident.hpp"

namespace holdup::analysis {
namespace {

// Workers that end cleanly and begin again, with no harm to the job, are recycled or have their next task.
bool starts_again(const Case& now, Verdict& verdict) {
  bool reborn = false;
  bool& broke = verdict.next.broke;
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    const Member& member = now.members[id];
    // An end that is told again after a cut looks like a life of one event.
    reborn |= member.reborn && (member.is_alive() || now.seen.workers[id].total(&WorkerSummary::busy) > 0);
    broke |= now.seen.workers[id].vitals.failures > 0 ||
             (member.reborn && (member.absence == Member::Absence::silent || now.before.members[id].silent_slices > 0));
  }
  verdict.next.since_rebirth = reborn ? 0 : std::min(verdict.next.since_rebirth, kRestartWindows) + 1;
  if (!reborn || now.seen.spec.window == now.seen.spec.earliest) return false;
  return std::exchange(broke, false) || !verdict.symptom.halted.empty() || (now.before.stopped && now.before.harmed);
}

// Some seconds after a failure every worker goes on with its work, but for others that slept or had finished before.
// So none is winding down.
bool has_outlived_failure(const Case& now, const Verdict& verdict) {
  const int since = kRestartWindows - verdict.next.failed_for;
  const auto rested = [&](WorkerId id) {
    const Member& member = now.members[id];
    const Nanos rest = member.is_alive() ? now.seen.waiting_for(now.seen.workers[id]) : now.since_end * kSliceLength;
    return static_cast<int>(id) != verdict.next.failed && member.is_whole() && member.life != Life::unborn &&
           rest > (since + 2) * kWindowLength;
  };
  const auto goes_on = [&](WorkerId id) {
    const Member& member = now.members[id];
    const WorkerFacts& worker = now.seen.workers[id];
    const bool relays = member.usual_busy == 0 && worker.total(&WorkerSummary::sent) > 0;
    // A long run shows that only if it began those seconds later.
    const bool works = (worker.longest_run() > 0 || member.busy > 0 || relays) &&
                       now.seen.running_for(worker) < std::max(kPatience, (since - kRateSteps) * kWindowLength);
    return member.is_alive() && member.is_whole() && worker.vitals.failures.value_or(0) == 0 && works &&
           2 * member.busy >= member.usual_busy;
  };
  return verdict.next.failed_for > 0 && since >= kRateSteps && verdict.symptom.halted.empty() &&
         std::ranges::all_of(now.seen.ids(), [&](WorkerId id) { return goes_on(id) || rested(id); });
}

// An elastic job tries failed work again. That has succeeded if the worker lived on, and a result came afterwards.
bool has_made_up_for_failure(const Case& now, const Past& next) {
  if (!now.seen.spec.is_elastic() || next.failed_for == 0 || next.failed == kNobody) return false;
  const auto& slices = now.seen.workers.at(next.failed).slices;
  int failed_by = 0;  // a slice of this window
  for (int slice = 0; slice < kSlicesPerWindow && next.failed_for == kRestartWindows; ++slice) {
    if (slices[slice].busy > 0 || slices[slice].ended) failed_by = slice;
  }
  const auto has_later_result = [&](const WorkerFacts& worker) {
    return std::ranges::any_of(worker.slices | std::views::drop(failed_by), &WorkerSummary::outputs);
  };
  return slices[failed_by].present && !slices[failed_by].ended &&
         std::ranges::any_of(now.seen.workers, has_later_result);
}

// The last of its workers have just ended, and none has failed or fallen silent since it last began.
bool has_finished(const Case& now, const Past& next) {
  const auto is_over = [](const Member& member) { return !member.is_alive() && member.is_whole(); };
  const auto was_heard = [](const Member& member) { return member.silent_slices == 0 && !member.left_over; };
  return !next.broke && std::ranges::all_of(now.members, is_over) &&
         std::ranges::any_of(now.before.members, &Member::is_alive) &&
         std::ranges::all_of(now.before.members, was_heard);
}

// A window analyses one launch. If the next begins in the same window as a failure, it may fail there too, unseen. What
// is left of it then looks like a clean end.
bool has_failed_unseen(const Case& now) {
  const auto began_earlier = [](const WorkerFacts& worker) {
    return worker.slices.front().born && !worker.slices.front().opened_unborn;
  };
  return now.seen.spec.window == now.seen.spec.earliest && now.before.restarts > 0 && !now.before.failure.empty() &&
         std::ranges::any_of(now.seen.workers, began_earlier) &&
         2 * std::ranges::count_if(now.members, &Member::is_alive) <= std::ssize(now.members);
}

// A scheduler that has yet to notice a loss launches the job again on the dead process too, and then cancels the rest.
// Those workers end cleanly, but the job has not finished.
bool has_failed_to_return(const Case& now, Past& next) {
  if (now.seen.spec.is_elastic()) return false;
  const auto is_owed = [](const Member& member) { return member.left_over || member.life == Life::unborn; };
  if (std::ranges::none_of(now.members, is_owed)) {
    const auto is_lost = [&](WorkerId id) {
      return now.members[id].absence == Member::Absence::silent && !now.seen.is_among(now.seen.spec.terminated, id);
    };
    next.awaits_return = next.failed_for > 0 || std::ranges::any_of(now.seen.ids(), is_lost);
    return false;
  }
  const auto is_over = [&](const Member& member) { return is_owed(member) || member.has_ended(); };
  return next.awaits_return && std::ranges::all_of(now.members, is_over) && !std::ranges::all_of(now.members, is_owed);
}

// It has come out of one once it has run for much longer than it did between its restarts. That is never as long as a
// page takes, so only further restarts bring one.
bool is_in_a_loop(const Case& now, const Past& next) {
  constexpr int kLeastProof = 5, kMostProof = 40;
  const bool has_proved = next.since_restart > kMostProof || next.since_rebirth > kLeastProof + 2 * next.longest_life;
  return next.restarts >= kRestarts && (!has_proved || std::ranges::none_of(now.members, &Member::is_alive));
}

// An elastic job does not start again, but replaces the workers that die. A large one loses a few all the time.
bool keeps_losing_workers(const Case& now, Past& next) {
  if (!now.seen.spec.is_elastic()) return false;
  Deaths& deaths = next.deaths;
  int alive = 0, died = 0;
  bool has_newcomer = false;
  for (const WorkerId id : now.seen.ids()) {
    const Member &before = now.before.members[id], &after = next.members[id];
    const bool failed = before.silent_slices > 0 || now.seen.workers[id].vitals.failures > 0;
    alive += after.is_alive() ? 1 : 0;
    died +=
        before.is_alive() && !after.is_alive() && failed && !now.seen.is_among(now.seen.spec.terminated, id) ? 1 : 0;
    has_newcomer |= before.life == Life::unborn && after.is_alive();
  }
  if (++deaths.since_last > kRestartWindows || alive == 0) deaths = {};
  deaths.part -= deaths.part / kRestartWindows;
  deaths.replaced |= has_newcomer;
  if (died > 0 && (deaths.count == 0 || deaths.replaced)) {
    deaths = {.count = std::min(deaths.count, kMostLessons) + 1,
              .gap = deaths.count == 0 ? 0 : std::max(deaths.gap, deaths.since_last),
              .part = deaths.part + ratio(died, alive + died)};
  }
  return deaths.count >= kRestarts && deaths.part >= kAllowance &&
         deaths.since_last <= std::min(2 * deaths.gap, kMemory);
}

void name_as_restarting(Evidence evidence, Verdict& verdict) {
  if (!verdict.findings.empty()) verdict.second = verdict.findings.front();
  verdict.findings = {{.culprit = verdict.next.lost,
                       .evidence = std::move(evidence),
                       .since_start = kOne,
                       .certain = true,
                       .frame = verdict.next.failure}};
  verdict.findings.front().culprit.kind = Trouble::restarting;
}

bool may_come_of_deaths(const Finding& finding) {
  const Trouble kind = finding.culprit.kind;
  return kind == Trouble::unexplained || kind == Trouble::silent_worker || finding.has_shrunk() || is_standing(finding);
}

}  // namespace

void count_restarts(const Case& now, Verdict& verdict) {
  Past& next = verdict.next;
  const bool again = starts_again(now, verdict);
  next.failed_for = again ? 0 : std::max(next.failed_for, 1) - 1;
  const auto forget_failure = [&] { std::tie(next.failed_for, next.broke) = std::pair(0, false); };
  if (has_outlived_failure(now, verdict)) forget_failure();
  if (has_failed_unseen(now)) std::tie(next.failed_for, next.broke) = std::pair(kRestartWindows, true);
  // One restart may take several windows, but a new failure makes it another.
  const bool fails = std::ranges::any_of(now.seen.workers, [](const WorkerFacts& w) { return w.vitals.failures > 0; });
  if (again && (next.since_restart > 0 || fails)) ++next.restarts;
  if (again) next.longest_life = next.restarts > 1 ? std::max(next.longest_life, next.since_restart) : 0;
  next.since_restart = again ? 0 : std::min(next.since_restart, kRestartWindows) + 1;
  if (next.since_restart > kRestartWindows || (!again && has_finished(now, next))) next.restarts = 0;
  const bool has_come_back =
      next.restarts < kRestarts && next.since_restart > kRateSteps &&
      std::ranges::any_of(now.members, [](const Member& m) { return m.busy > 0 && m.is_alive(); });
  if (!verdict.findings.empty() && verdict.findings.front().culprit.kind == Trouble::silent_worker) {
    const segment::Names& names = now.members.at(verdict.findings.front().culprit.worker).names;
    next.lost = {.process = names.process, .host = names.host};
    next.failure.clear();
  } else if (!now.before.stopped && (next.restarts == 0 || has_come_back)) {
    next.lost = {};
  }
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    const Member& member = now.members[id];
    // A process that dies leaves its workers silent, while the others end.
    if (member.absence == Member::Absence::silent && member.silent_slices > 0 && member.is_alive() &&
        next.lost == Culprit())
      next.lost = {.process = member.names.process, .host = member.names.host};
    if (now.seen.workers[id].vitals.failures > 0) {
      std::tie(next.lost, next.failure) = std::pair(Culprit(), now.seen.workers[id].vitals.frame);
      next.failed = static_cast<int>(id);
      next.failed_for = next.broke ? kRestartWindows : 0;
    }
  }
  if (has_made_up_for_failure(now, next)) forget_failure();
  const bool is_down = (next.failed_for > 0 || (next.restarts > 0 && next.lost != Culprit())) &&
                       std::ranges::none_of(now.members, [](const Member& m) { return m.is_alive(); });
  const bool loses_workers = keeps_losing_workers(now, next);
  const bool stays_down = has_failed_to_return(now, next);
  if (now.seen.spec.fate == Fate::over) {
    forget_failure();
    std::tie(next.restarts, next.awaits_return, next.lost) = std::tuple(0, false, Culprit());
  } else if (is_in_a_loop(now, next) || is_down || stays_down) {
    name_as_restarting({"restarts", next.restarts}, verdict);
  } else if (loses_workers && verdict.symptom.halted.empty() &&
             std::ranges::all_of(verdict.findings, may_come_of_deaths)) {
    name_as_restarting({"deaths", next.deaths.count}, verdict);
  }
}

void heed_manager(const Case& now, Verdict& verdict) {
  if (now.seen.spec.down_reason.empty()) return;
  const Trouble kind = verdict.findings.empty() ? Trouble::unexplained : verdict.findings.front().culprit.kind;
  const bool is_harmed = verdict.health == Verdict::Health::stopped || verdict.health == Verdict::Health::slower;
  if (is_harmed && kind == Trouble::restarting) verdict.findings.front().confirmed = true;
  if (is_harmed && (kind == Trouble::restarting || kind == Trouble::silent_worker)) return;
  const bool works = now.seen.total(&WorkerSummary::sent) + now.seen.total(&WorkerSummary::outputs) > 0;
  verdict = {.health = works ? Verdict::Health::slower : Verdict::Health::stopped,
             .cost = works ? 0 : kOne,
             .next = std::move(verdict.next)};
  verdict.next.incident = now.before.incident;
  name_as_restarting({"managers_word", 1}, verdict);
  verdict.findings.front().confirmed = true;
  follow_incident(now, verdict);
}

}  // namespace holdup::analysis
