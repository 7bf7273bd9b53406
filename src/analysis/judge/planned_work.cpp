#include "analysis/judge/planned_work.hpp"

#include "analysis/judge/recess.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kPlannedNamesKept = 8;
constexpr Ratio kFarLonger = percent(300);

// One name's work in this window, on all workers.
struct PlannedTotal {
  PlannedUse use;   // `time` is summed. The rest is of the run that has lasted longest, or that is over its limit
  int workers = 0;  // in it
  Ratio on_path = 0;
  WorkerId heaviest = 0;  // on the path
  bool is_open = false;   // on any worker

  bool is_over_its_limit() const { return use.limit > 0 && use.elapsed > use.limit; }
};

std::map<std::string, PlannedTotal> total_planned_work(const Case& now) {
  std::map<std::string, PlannedTotal> totals;
  if (now.seen.planned.empty()) return totals;
  const std::vector<Ratio> shares = now.path.worker_shares(now.members.size());
  for (const auto& [key, use] : now.seen.planned) {
    PlannedTotal& total = totals[use.name];
    if (total.workers++ == 0 || shares[use.worker] > shares[total.heaviest]) total.heaviest = use.worker;
    total.on_path += std::min(shares[use.worker], of_window(use.time));
    total.is_open |= use.is_open;
    const Nanos time = bounded(total.use.time + use.time);
    if (std::pair(PlannedTotal{use}.is_over_its_limit(), use.elapsed) >
        std::pair(total.is_over_its_limit(), total.use.elapsed))
      total.use = use;
    total.use.time = time;
  }
  // The path of work that all do together also lies in its collectives and its waits for input.
  const std::ptrdiff_t live = std::ranges::count_if(now.members, &Member::is_live);
  for (auto& [name, total] : totals) {
    if (total.workers >= live) total.on_path = std::max(total.on_path, of_window(total.use.time / total.workers));
  }
  return totals;
}

// One earlier run says too little, as a program may try its evaluation on a few batches first.
Nanos time_allowed(const PlannedRuns& runs) {
  const Nanos far_longer = std::max(times(runs.longest, kFarLonger), runs.longest + kPatience);
  return runs.ended < kLeastPast ? std::max(far_longer, kLongestPhase) : far_longer;
}

// An overrun moves what is allowed only while there are few runs to go by.
void end_planned_run(PlannedRuns& runs) {
  if (runs.so_far == 0) return;
  const Nanos allowed = time_allowed(runs);
  if (runs.so_far <= allowed || runs.ended < kTrustAfter)
    runs.longest = std::max(runs.longest, std::min(runs.so_far, allowed));
  runs.ended = std::min(runs.ended, kMostLessons) + 1;
  runs.so_far = 0;
  runs.holds = false;
}

void forget_planned_names(PlannedPast& past) {
  std::vector<std::pair<std::string, PlannedRuns>> ranked(past.begin(), past.end());
  keep_first(ranked, kPlannedNamesKept, [](const auto& a, const auto& b) {
    return std::tie(a.second.unseen, a.first) < std::tie(b.second.unseen, b.first);
  });
  past = {ranked.begin(), ranked.end()};
}

// No program plans for a worker to be lost or frozen, for a deadlock, or for another worker to hang in other work.
bool is_unplanned(const Case& now, const Finding& finding) {
  const Trouble kind = finding.culprit.kind;
  if (kind == Trouble::silent_worker || kind == Trouble::restarting || !finding.cycle.empty() || is_imposed(finding))
    return true;
  const auto is_witness = [&](const auto& entry) { return std::cmp_equal(entry.second.worker, finding.witness.first); };
  const bool hangs = kind == Trouble::slow_worker || kind == Trouble::slow_operator || kind == Trouble::slow_dependency;
  return finding.certain && hangs && finding.witness.first != kNobody &&
         std::ranges::none_of(now.seen.planned, is_witness);
}

void take_overrun(const Case& now, const PlannedTotal& total, Nanos allowed, Nanos earlier, Verdict& verdict) {
  // A machine that is known to be slow is the better answer.
  if (!verdict.findings.empty() && verdict.findings.front().culprit.is_accused() && !verdict.findings.front().certain &&
      now.accuses(verdict.findings.front().culprit) && !is_standing(verdict.findings.front()))
    return;
  const int worker = static_cast<int>(total.on_path > 0 ? total.heaviest : total.use.worker);
  Finding finding = root_of_waits(Trouble::slow_operator, worker, kNobody, total.use.elapsed);
  finding.culprit = {.kind = Trouble::slow_operator, .op = total.use.name};
  finding.op = total.use.name;
  finding.members = total.workers;
  finding.evidence = {.measure = "planned_ms",
                      .value = total.use.elapsed / kMillisecond,
                      .typical = allowed / kMillisecond,
                      .past = total.use.limit > 0 ? 0 : earlier / kMillisecond};
  finding.frame = now.seen.workers[worker].vitals.frame;
  verdict.findings = {finding};
  verdict.second.reset();
  verdict.fading = false;
  verdict.cost = std::min(total.on_path, kOne);
}

// The tests and the measures stay as the last window of ordinary work left them.
void take_planned(const Case& now, const PlannedTotal& total, Verdict& verdict) {
  Verdict calm{.in_recess = true, .in_interlude = true, .next = std::move(verdict.next)};
  calm.symptom.since_output = verdict.symptom.since_output;
  calm.planned = total.use;
  verdict = std::move(calm);
  const Past& before = now.before;
  Past& next = verdict.next;
  std::tie(next.tracks, next.job, next.harm, next.stages, next.phase, next.supply) =
      std::tie(before.tracks, before.job, before.harm, before.stages, before.phase, before.supply);
  std::tie(next.flow.worked, next.flow.spared) = std::tie(before.flow.worked, before.flow.spared);
  next.root.reset();
  if (const Finding* fault = find_hidden_fault(next)) verdict.findings = {*fault};
}

}  // namespace

bool allow_for_planned_work(const Case& now, Verdict& verdict) {
  PlannedPast& past = verdict.next.planned;
  const std::map<std::string, PlannedTotal> totals = total_planned_work(now);
  const bool makes_progress = now.seen.total(&WorkerSummary::outputs) > 0;
  const bool is_decided = !verdict.findings.empty() && is_unplanned(now, verdict.findings.front());
  for (auto& [name, runs] : past) {
    runs.unseen = totals.contains(name) ? 0 : std::min(runs.unseen, kMostLessons) + 1;
    if (runs.unseen == 0 || now.mostly_missing()) continue;
    end_planned_run(runs);
    runs.usual_share -= runs.usual_share / kLearning;
  }
  const PlannedTotal* holding = nullptr;
  bool overruns = false;
  Ratio new_share = 0;  // one name's work may follow another's within the window
  for (const auto& [name, total] : totals) new_share += std::max<Ratio>(0, total.on_path - past[name].usual_share);
  for (const auto& [name, total] : totals) {
    PlannedRuns& runs = past[name];
    if (total.use.elapsed < runs.so_far) end_planned_run(runs);
    runs.so_far = total.use.elapsed;
    const bool holds =
        (runs.holds && total.on_path > 0) || (total.on_path > runs.usual_share && new_share >= kExplains);
    if (holds && (holding == nullptr || total.on_path > holding->on_path)) holding = &total;
    runs.holds = holds;
    const Nanos allowed = total.use.limit > 0 ? total.use.limit : time_allowed(runs);
    if (total.use.elapsed > allowed && (holds || total.use.limit > 0) && !is_decided && !std::exchange(overruns, true))
      take_overrun(now, total, allowed, runs.longest, verdict);
    if (makes_progress && total.use.elapsed < kWindowLength)
      runs.usual_share += (total.on_path - runs.usual_share) / kLearning;
    if (!total.is_open) end_planned_run(runs);
  }
  forget_planned_names(past);
  // A harm that goes on is still measured through work that is brief.
  if (holding != nullptr && now.before.harmed && holding->use.elapsed < kPatience) holding = nullptr;
  if (holding != nullptr && !overruns && !is_decided) take_planned(now, *holding, verdict);
  return holding != nullptr || overruns;
}

}  // namespace holdup::analysis
