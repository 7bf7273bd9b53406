#include "analysis/judge/visits.hpp"

#include <bitset>

#include "analysis/judge/overruns.hpp"
#include "analysis/judge/rare_tasks.hpp"
#include "base/assert.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kVisitsKept = 48, kNewVisits = 8, kStagesWithVisits = 6;
// The turns for which a visit is remembered, and the most that a brief one lasts.
constexpr int kTurnsRemembered = kMemory / 2, kBrief = 3;
// A worker has had more than its share of the turns from this many standard deviations on.
constexpr int kDeviations = 3;
// One handover may be two faults that meet by chance.
constexpr int kHandovers = 2;
constexpr Ratio kLargeTask = percent(250);

bool is_load(Overrun why) { return why == Overrun::larger || why == Overrun::more_runs; }
bool is_same_sort(Overrun a, Overrun b) { return a == b || (is_load(a) && is_load(b)); }

// Each of its turns is then only a run or two.
bool is_in_long_runs(const Visit& visit) { return visit.run >= kManyRuns * kSliceLength; }

// A few long runs are brief too, beside a visit that has not outlasted them.
bool was_brief(const Visit& visit, const Visit& own) {
  return visit.passed &&
         (visit.turns <= kBrief || (is_in_long_runs(visit) && visit.turns < kTrustAfter && own.turns <= visit.turns));
}

class VisitJudge {
 public:
  VisitJudge(const Case& now, const Symptom& symptom, const std::string& op, const Stage& stage, const Like& like,
             Visits& visits)
      : now_(now),
        symptom_(symptom),
        op_(op),
        stage_(stage),
        visits_(visits),
        overruns_(measure_overruns(now, op, stage, like, visits.typical)) {}

  OfTheWork judge() {
    take_turn();
    OfTheWork work;
    std::vector<PieceId> pieces;
    for (const auto& [id, instance] : stage_.instances) {
      const Visit* own = latest_of(id);
      const bool visited = own != nullptr && !own->passed;
      if (!visited ? was_passed_on(own) : is_of_work(*own)) work.excused.insert(id);
      if (visited && is_undecided(*own)) work.undecided.insert(id);
      // The test of a worker that was accused before the work moved on goes on as the work's.
      const PieceId piece(id, kNobody);
      if (visited ? work.excused.contains(id) : own != nullptr && now_.accuses(piece) && is_of_work(*own))
        pieces.push_back(piece);
    }
    work.cost = cost_in_window([&](WorkerId id) { return work.excused.contains(id); });
    const Ratio cost = cost_in_window([](WorkerId) { return true; });
    visits_.windows = visits_.list.empty() ? 0 : std::min(visits_.windows + 1, kLearning * now_.span);
    visits_.cost = visits_.list.empty() ? 0 : visits_.cost + (cost - visits_.cost) / visits_.windows;

    if (const Visit* latest = latest_of_work())
      work.finding = describe(*latest, std::max(work.cost, mean_cost(*latest)));
    if (work.finding) work.finding->pieces = std::move(pieces);
    return work;
  }

 private:
  const Lateness* lateness_of(WorkerId id) const {
    const auto found = std::ranges::find(overruns_.workers, id, &Lateness::worker);
    return found == overruns_.workers.end() ? nullptr : &*found;
  }
  Visit* latest_of(WorkerId id) const {
    const auto found = std::ranges::find(visits_.list.rbegin(), visits_.list.rend(), id, &Visit::worker);
    return found == visits_.list.rend() ? nullptr : &*found;
  }
  bool is_elsewhere(const Visit& a, const Visit& b) const {
    return !now_.share_a_machine({a.worker, kNobody}, {b.worker, kNobody});
  }
  bool matters(const Lateness& late) const { return now_.of_job(late.lost / now_.span, late.worker) >= kAllowance / 2; }

  void take_turn() {
    visits_.dealt |= overruns_.dealt;

    const bool is_turn = std::ranges::any_of(overruns_.workers, &Lateness::ended);
    for (Visit& visit : visits_.list) {
      visit.age += is_turn ? 1 : 0;
      visit.began = std::min(visit.began + (is_turn ? 1 : 0), kMostLessons);
    }
    if (is_turn) fade_returned(visits_.returned);
    std::size_t begun = 0;
    for (const Lateness& late : overruns_.workers) {
      Visit* visit = latest_of(late.worker);
      if (visit != nullptr && !visit->passed && late.ended) {
        visit->passed = kBrief * late.beyond < visit->lost || (late.open && visit->turns > 0 && late.singled_out);
        if (visit->passed && is_harmless(*visit)) note_returned(now_, {visit->worker, visit->run}, visits_.returned);
      }
      if (!matters(late) || (visit != nullptr && visit->passed && kBrief * late.lost < visit->lost && !late.open))
        continue;
      if (visit == nullptr || visit->passed) {
        if (++begun > kNewVisits) continue;
        visit = &visits_.list.emplace_back(Visit{.worker = late.worker, .partition = late.partition});
      }
      prolong(late, *visit);
    }
    for (Visit& visit : visits_.list) {
      if (visit.passed) continue;
      visit.held_up |= !goes_on_meanwhile(symptom_);
      visit.rare = is_harmless(visit) && may_be_rare_task(now_, symptom_, op_, visit.worker, visit.run);
      take_over(visit);
    }
    std::erase_if(visits_.list, [](const Visit& visit) { return visit.age > kTurnsRemembered; });
    while (visits_.list.size() > kVisitsKept)
      visits_.list.erase(std::ranges::max_element(visits_.list, {}, &Visit::age));
  }

  // A run that has ended says more than one that goes on.
  static void prolong(const Lateness& late, Visit& visit) {
    HOLDUP_ASSERT(!visit.passed && visit.worker == late.worker);
    if (2 * late.lost >= visit.lost) visit.why = late.why;
    if (2 * late.lost >= visit.lost && visit.partition != late.partition)
      visit.partition = late.lost > 2 * visit.lost ? late.partition : kUntold;
    if (late.lost > visit.lost)
      std::tie(visit.lost, visit.run, visit.slowness) = std::tie(late.lost, late.run, late.slowness);

    visit.turns = std::min(visit.turns + (late.open ? 0 : 1), kMostLessons);
    visit.age = 0;
  }

  // Brief visits meet by chance, and among many machines mild ones are common.
  static bool may_hand_over(const Visit& last, const Visit& own) {
    return last.passed && last.turns >= (last.slowness >= log_of(kSlowestCore) ? kBrief : kTrustAfter) &&
           last.why == own.why && last.worker != own.worker && last.began > own.began &&
           std::abs(last.age - own.began) <= std::clamp(last.turns / 4, 1, kBrief);
  }

  // Machines do not recover just as others fall as ill. Only vital signs can clear a job's one host.
  void take_over(Visit& own) const {
    const bool is_cleared = now_.on_one_host && now_.seen.workers[own.worker].vitals.run_queue_ns.has_value();
    for (const Visit& last : visits_.list) {
      if (!may_hand_over(last, own) || !(is_cleared || is_elsewhere(last, own))) continue;
      const int handed = std::min(is_like_the_last(last) ? last.handed + 1 : 1, kHandovers);
      if (handed >= own.handed)
        std::tie(own.handed, own.last_turns, own.last_slowness) = std::tie(handed, last.turns, last.slowness);
    }
  }

  static bool is_like_the_last(const Visit& visit) {
    return std::abs(visit.slowness - visit.last_slowness) <= std::min(log_of(kGross), visit.last_slowness / 3) &&
           visit.turns <= 2 * visit.last_turns;
  }

  static bool travels(const Visit& own) {
    return own.handed == kHandovers && own.why != Overrun::in_machine && is_like_the_last(own);
  }

  static bool is_undecided(const Visit& own) {
    return (own.turns <= 1 && is_in_long_runs(own)) ||
           (own.handed > 0 && is_like_the_last(own) && own.turns < kLasting);
  }

  static bool is_harmless(const Visit& visit) {
    return !visit.held_up && visit.turns <= kBrief && visit.why != Overrun::in_machine;
  }

  // Under chance, the turns fall on the stage's workers as a binomial does.
  bool is_beyond_chance(int own, int all) const {
    const std::int64_t workers = std::max(workers_, 2);
    const std::int64_t surplus = (own - 1) * workers - all;
    return surplus > 0 && surplus * surplus >= std::int64_t{kDeviations} * kDeviations * all * (workers - 1);
  }

  bool moves(const Visit& own) const {
    // Sizes differ by chance, so once the work is accused a machine must stand out further.
    const int leeway = accuses_the_work() ? 4 : 2;
    int own_turns = 0, all_turns = 0;
    std::multiset<WorkerId> elsewhere;
    std::set<std::pair<int, int>> occasions;  // by their first and last turns
    for (const Visit& visit : visits_.list) {
      if (leeway * visit.lost < own.lost || leeway * visit.slowness < own.slowness || !is_same_sort(visit.why, own.why))
        continue;
      const bool here = visit.worker == own.worker, brief = was_brief(visit, own);
      const int turns = here || brief ? std::clamp(visit.turns, 1, kTurnsRemembered) : 0;
      own_turns += here ? turns : 0;
      all_turns += turns;
      if (!brief) continue;
      if (is_elsewhere(visit, own)) elsewhere.insert(visit.worker);
      occasions.emplace(visit.began, is_in_long_runs(visit) ? visit.age : 0);
    }
    // Many visits to one other worker were its own fault.
    const bool spread = !elsewhere.empty() && (*elsewhere.begin() != *elsewhere.rbegin() || elsewhere.size() < kBrief);
    return spread && (occasions.size() > 1 || accuses_the_work()) && own.turns < kLearning &&
           !is_beyond_chance(own_turns, all_turns) && !hangs_with_its_machine(now_, own.worker);
  }

  bool follows_partition(const Visit& own) const {
    if (own.partition == kUntold || !visits_.dealt || own.why == Overrun::in_machine) return false;
    const Lateness* late = lateness_of(own.worker);
    return own.why == Overrun::larger || (own.turns > 1 && late != nullptr && late->singled_out) ||
           std::ranges::any_of(visits_.list, [&](const Visit& visit) {
             return &visit != &own && visit.partition == own.partition && (visit.passed || is_elsewhere(visit, own));
           });
  }

  // A short one that a worker has in every turn is found by its load.
  bool is_large_task(const Visit& own) const {
    if (own.why != Overrun::larger) return false;
    const auto as_late = [&](const Lateness& late) { return 2 * late.lost >= own.lost; };
    const auto came_and_went = [&](const Visit& visit) {
      return &visit != &own && visit.why == own.why && visit.passed && 2 * visit.lost >= own.lost &&
             2 * own.lost >= visit.lost;
    };
    return (own.turns <= kBrief && std::ranges::any_of(visits_.list, came_and_went)) ||
           (own.run > std::max(kPatience, times(stage_.usual_longest, kOverdue)) &&
            2 * std::ranges::count_if(overruns_.workers, as_late) <= workers_);
  }

  bool is_of_work(const Visit& own) const {
    return moves(own) || follows_partition(own) || is_large_task(own) || own.rare || travels(own);
  }

  // Means over a step still hold a visit that has just passed.
  bool was_passed_on(const Visit* own) const { return own != nullptr && own->age < now_.span && is_of_work(*own); }

  bool accuses_the_work() const {
    return std::ranges::any_of(now_.before.tracks, [&](const Track& track) {
      return track.accused && track.finding().culprit.op == op_ && !track.finding().culprit.by_design;
    });
  }

  Ratio cost_in_window(auto counts) const {
    Ratio done = 0, open = 0;
    for (const Lateness& late : overruns_.workers) {
      if (late.why == Overrun::more_runs || !counts(late.worker)) continue;
      const Ratio cost = now_.of_job(late.on_path, late.worker);
      late.open ? open = std::max(open, cost) : done += cost;
    }
    return std::min(kOne, done + open);
  }

  // The mean over all visits says nothing of this one while a machine has a larger, or if it is a small one among them.
  Ratio mean_cost(const Visit& latest) const {
    const bool outdone = std::ranges::any_of(visits_.list, [&](const Visit& visit) {
      return !visit.passed && 2 * visit.lost > latest.lost && !is_of_work(visit);
    });
    return outdone ? 0 : std::min(visits_.cost, now_.of_job(2 * latest.lost, latest.worker));
  }

  // Whether the next visit of its size is overdue, at twice the mean gap between those before. A job that is still
  // slower is given a few turns in any case.
  bool is_over(const Visit& latest) const {
    // It came while the whole stage was slow, which that no longer is.
    if (latest.passed && !symptom_.is_slower() && latest.run - latest.lost > times(visits_.typical.run, kOverdue))
      return true;
    std::bitset<kTurnsRemembered + 1> visited;
    int oldest = 0;
    for (const Visit& visit : visits_.list) {
      if (2 * visit.lost < latest.lost) continue;
      oldest = std::clamp(visit.began, oldest, kTurnsRemembered);
      for (int age = visit.age; age <= std::min(visit.began, kTurnsRemembered); ++age) visited.set(age);
    }
    const int turns = static_cast<int>(visited.count()), gaps = oldest + 1 - latest.age - turns;
    return (!symptom_.is_slower() || latest.age > kBrief) &&
           latest.age * turns > std::max(0, 2 * gaps + (gaps > 0 ? turns : 0));
  }

  // The visit that speaks for the stage. Tasks that are shared out unevenly cost only what rounding does.
  const Visit* latest_of_work() const {
    const auto weight = [&](const Visit& visit) {
      return visit.lost * (follows_partition(visit) ? kManyRuns : 1) / (1 + visit.age);
    };
    // Rare tasks are the stage's way. A harm is theirs only if no other long run may be its cause.
    const auto may_hang = [](const Visit& visit) { return !visit.passed && !visit.rare && visit.run >= kPatience; };
    const bool rare_tasks_harm = symptom_.is_slower() && std::ranges::none_of(visits_.list, may_hang);
    const Visit* latest = nullptr;
    for (const Visit& visit : visits_.list) {
      if (is_over(visit) || visit.why == Overrun::more_runs) continue;
      if (visit.rare && !rare_tasks_harm && visit.why != Overrun::larger && !follows_partition(visit)) continue;
      if ((latest == nullptr || weight(visit) > weight(*latest)) && is_of_work(visit)) latest = &visit;
    }
    return latest;
  }

  Culprit culprit_of(const Visit& latest) const {
    const bool is_partition = follows_partition(latest);
    const auto took_it_elsewhere = [&](const Visit& visit) {
      return visit.worker != latest.worker &&
             (is_partition ? visit.partition == latest.partition
                           : visit.why == latest.why && 2 * visit.lost >= latest.lost && visit.passed);
    };
    const bool moved = std::ranges::any_of(visits_.list, took_it_elsewhere);
    // Among many tasks, some are twice as large as most.
    const bool is_large =
        latest.why == Overrun::larger && (!moved || latest.run >= times(visits_.typical.run, kLargeTask));
    const bool outside = !split_op(op_).system.empty() && latest.why != Overrun::in_machine;
    if (!is_partition && !is_large)
      return {.kind = outside ? Trouble::slow_dependency : Trouble::slow_operator, .op = op_};
    return {.kind = Trouble::skew,
            .worker = moved ? kNobody : static_cast<int>(latest.worker),
            .op = moved ? op_ : "",
            .partition = is_partition ? latest.partition : kNobody};
  }

  // Runs differ by chance in any job. What it has always had is a finding only if one task is far larger than the rest.
  std::optional<Finding> describe(const Visit& latest, Ratio cost) const {
    const bool is_new =
        now_.has_past() && stage_.lessons >= kTrustAfter && cost >= times(stage_.first_visits, kOverdue);
    Finding finding{.culprit = culprit_of(latest),
                    .witness{latest.worker, kNobody},
                    .op = op_,
                    .evidence{"run_us", latest.run / kMicrosecond, visits_.typical.run / kMicrosecond},
                    .members = workers_,
                    .excess = cost,
                    .slowness = log_of(ratio(latest.run, visits_.typical.run))};
    if (is_new) finding.fresh = finding.since_start = cost - stage_.first_visits;
    const bool is_gross = finding.culprit.kind == Trouble::skew && latest.run >= kManyRuns * visits_.typical.run;
    if (!is_new && latest.run < kPatience) finding.excess = std::min(cost, visits_.cost);
    if (!is_gross) finding.excess = finding.fresh;
    if (latest.why == Overrun::larger) finding.cause = Cause::more_work;
    if (finding.culprit.kind == Trouble::slow_dependency) finding.cause = Cause::blocked;

    return finding.excess > 0 ? std::optional(finding) : std::nullopt;
  }

  const Case& now_;
  const Symptom& symptom_;
  const std::string& op_;
  const Stage& stage_;

  Visits& visits_;
  const Overruns overruns_;
  const int workers_ = std::max(stage_.usual_workers, static_cast<int>(stage_.instances.size()));
};

}  // namespace

OfTheWork follow_visits(const Case& now, const Symptom& symptom, const std::string& op, const Stage& stage,
                        const Like& like, Visits& visits) {
  return VisitJudge(now, symptom, op, stage, like, visits).judge();
}

void learn_visits(const Case& now, bool well, Past& next) {
  std::vector<std::pair<Ratio, std::string>> ranked;
  for (auto& [op, visits] : next.work.visits) {
    const auto stage = next.stages.find(op);
    if (stage != next.stages.end() &&
        stage->second.lessons < (well ? kLearning : kRateSteps) * windows_in(now.before.usual_step))
      stage->second.first_visits = std::max(stage->second.first_visits, visits.cost);
    const bool of_use = stage != next.stages.end() && stage->second.unseen < kMemory * now.span;
    ranked.emplace_back(of_use ? visits.cost + std::ssize(visits.list) + std::ssize(visits.returned) : -1, op);
  }
  std::ranges::sort(ranked, std::greater());
  for (std::size_t rank = 0; rank < ranked.size(); ++rank) {
    if (rank >= kStagesWithVisits || ranked[rank].first < 0) next.work.visits.erase(ranked[rank].second);
  }
}

bool is_long_large_task(const Finding& suspect) {
  const Evidence& run = suspect.evidence;
  return suspect.culprit.kind == Trouble::skew && suspect.cause == Cause::more_work && run.measure == "run_us" &&
         run.value >= std::max(kManyRuns * run.typical, 2 * kWindowLength / kMicrosecond) && suspect.excess >= kAlike;
}

bool is_newly_large_partition(const Finding& suspect) {
  const Evidence& run = suspect.evidence;
  return suspect.culprit.partition != kNobody && suspect.cause == Cause::more_work && run.measure == "run_us" &&
         run.value >= kManyRuns * run.typical && suspect.excess >= kAlike && 2 * suspect.fresh > suspect.excess;
}

void put_down_to_work(const std::vector<Finding>& suspects, std::vector<Finding>& findings) {
  for (const Finding& suspect : suspects) {
    const auto is_its_task = [&](const Finding& root) {
      const auto is_excused = [&](PieceId piece) { return std::ranges::count(suspect.pieces, piece) > 0; };
      return root.evidence.measure == "running_ms" && root.op == suspect.op &&
             std::ranges::all_of(root.pieces, is_excused);
    };
    const bool is_of_tasks = suspect.evidence.measure == "run_us" || suspect.evidence.measure == "tasks";
    if (!is_of_tasks || std::erase_if(findings, is_its_task) == 0 || !findings.empty()) continue;
    findings.push_back(suspect);
    findings.back().cost = suspect.excess;
  }
}

}  // namespace holdup::analysis
