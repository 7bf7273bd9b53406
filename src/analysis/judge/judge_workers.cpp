#include "analysis/judge/chance.hpp"
#include "analysis/judge/judges.hpp"
#include "analysis/judge/pauses.hpp"
#include "analysis/judge/skew.hpp"

namespace holdup::analysis {
namespace {

using Kind = Culprit::Kind;

constexpr std::size_t kSuspects = 8, kBusiest = 4, kFleet = 24;
constexpr int kWarmUpWindows = 3;
constexpr std::int64_t kFewRuns = 4 * Instance::kParts, kManyRuns = 8 * Instance::kParts;

class WorkerJudge {
 public:
  WorkerJudge(const Case& now, const Workload& load, const Workload& window)
      : now_(now),
        load_(load),
        window_(window),
        leads_(weigh_runs(now.before, load, window, true)),
        stops_(find_stops(now)) {}

  std::vector<Finding> judge() const {
    std::vector<Finding> findings;
    Group explained;
    for (const WorkerId worker : suspects()) {
      if (explained.contains(worker)) continue;
      Finding finding = judge_suspect(worker, explained);
      if (finding.strength != Strength::none || finding.stale) findings.push_back(std::move(finding));
    }
    return findings;
  }

 private:
  // By each worker, to being slower than its like.
  std::vector<Nanos> time_lost() const {
    std::vector<Nanos> lost(now_.members.size());
    for (const auto& [op, stage] : load_.stages) {
      const std::int64_t cost = stage.typical_cost();
      for (const Instance& instance : stage.instances)
        lost[instance.worker] += instance.time - time_for(instance.work, cost);
    }
    return lost;
  }

  // Those most on the path, the busiest, slowest and deafest, those whose runs stand out, and any that are already
  // suspected.
  std::vector<WorkerId> suspects() const {
    std::vector<WorkerId> chosen;
    const auto add_top = [&](const std::vector<std::int64_t>& scores, std::size_t count) {
      std::vector<std::pair<std::int64_t, WorkerId>> ranked;
      for (WorkerId worker = 0; worker < scores.size(); ++worker) {
        if (scores[worker] > 0 && !now_.members[worker].bystander) ranked.emplace_back(-scores[worker], worker);
      }
      keep_first(ranked, count, std::less());
      for (const auto& [score, worker] : ranked) chosen.push_back(worker);
    };
    add_top(load_.shares, kSuspects);
    add_top(load_.busy, kBusiest);
    add_top(time_lost(), kBusiest);
    add_top(stops_, 2);
    std::vector<Ratio> leading(now_.members.size());
    for (const Lead& lead : leads_) leading.at(lead.worker) += lead.odds * lead.level;
    add_top(leading, kBusiest);
    for (const Track& track : now_.before.tracks) {
      if (const Kind kind = track.finding.culprit.kind; kind == Kind::slow_worker || kind == Kind::skew)
        chosen.push_back(track.finding.witness);
    }
    Group seen;
    std::erase_if(chosen,
                  [&](WorkerId worker) { return worker >= now_.members.size() || !seen.insert(worker).second; });
    return chosen;
  }

  Group neighbours(WorkerId worker, std::string segment::Names::*place) const {
    const segment::Names& names = now_.members[worker].names;
    Group group;
    for (WorkerId other = 0; other < now_.members.size() && !(names.*place).empty(); ++other) {
      const segment::Names& theirs = now_.members[other].names;
      if (theirs.*place == names.*place && theirs.host == names.host) group.insert(other);
    }
    return group;
  }

  enum class Extent { unseen, part, unclear, whole };

  // A group is slow as a whole if at least two members do real work, and nearly all of those are slow beyond chance.
  // It is unseen while the only ones that work are those of `part`, a smaller group that would explain as much.
  Extent extent_of(const Group& group, const Group& part, bool accused) const {
    const std::vector<Contrast> contrasts = contrast(now_, load_, group);
    // Widening an accusation takes more than one window's evidence.
    const bool widens = !accused && std::ranges::any_of(now_.before.tracks, [&](const Track& track) {
      return track.windows > 0 && track.finding.culprit.kind == Kind::slow_worker &&
             group.contains(track.finding.witness);
    });
    std::vector<Ratio> slowness, certainties;
    bool beyond_part = false;
    for (const WorkerId worker : group) {
      Nanos time = 0, normal = 0;
      Ratio certain = 0;
      for (const Contrast& c : contrasts) {
        const Instance* instance = c.stage->find(worker);
        if (instance == nullptr) continue;
        time += instance->time;
        normal += c.time_if_normal(instance->work);
        Contrast own = {.op = c.op, .stage = c.stage, .ours = *instance, .typical_cost = c.typical_cost};
        certain += !widens && beyond_chance(now_.before, own, Trait::cost)
                       ? kOne
                       : certainty(leads_, c, {worker}, Trait::cost);
      }
      if (time <= times(kWindowLength / 200, load_.windows)) continue;
      slowness.push_back(ratio(time, normal) - kOne);
      certainties.push_back(certain);
      beyond_part |= !part.contains(worker);
    }
    if (slowness.size() < 2 || !beyond_part) return Extent::unseen;
    const Ratio least = quantile(slowness, percent(12)), most = std::ranges::max(slowness);
    const Ratio certain = quantile(certainties, percent(12));
    if (accused && certain >= percent(30) && least > most / 8) return Extent::whole;
    if (least <= std::clamp(times(most, percent(40)), percent(10), percent(50))) return Extent::part;
    if (certain >= percent(widens ? 100 : 50)) return Extent::whole;
    return certain >= percent(15) || 2 * least > most ? Extent::unclear : Extent::part;
  }

  // A new process loads and compiles its code for a second or two, and a restart would only repeat that. Unlike a
  // fault, that gets better from one window to the next.
  Strength allow_for_warming_up(const Finding& finding) const {
    const int age = now_.windows_at_work();
    if (load_.pooled || age >= kWarmUpWindows) return finding.strength;
    const auto slowness = [](const Finding& f) { return ratio(f.evidence.front().value, f.evidence.front().typical); };
    const Track* track = now_.before.track_of(finding.culprit);
    if (track == nullptr || ratio(slowness(finding), slowness(track->finding)) < percent(85))
      return std::min(finding.strength, Strength::weak);
    return age + 1 < kWarmUpWindows ? std::min(finding.strength, Strength::fair) : finding.strength;
  }

  // The worker's host, or failing that its process, if all of it is slow; or else the worker. While it is unclear how
  // much is slow, nothing new is accused.
  Finding judge_suspect(WorkerId worker, Group& explained) const {
    const segment::Names& names = now_.members[worker].names;
    const Group process = neighbours(worker, &segment::Names::process);
    const Group host = neighbours(worker, &segment::Names::host);
    Strength most = Strength::overwhelming;
    for (const Group* group : {&host, &process}) {
      if (group->size() < 2) continue;
      const bool whole_host = group == &host && host != process;
      const Culprit place{Kind::slow_worker, kNobody, kNobody, whole_host ? "" : names.process, names.host};
      const bool accused = now_.before.accuses(place);
      const Extent extent = extent_of(*group, whole_host ? process : Group(), accused);
      if (const Track* track = now_.before.track_of(place);
          extent == Extent::unseen && track != nullptr && (accused || track->count(1, Strength::weak) > 0)) {
        Finding finding{.culprit = place, .witness = worker};
        for (const WorkerId member : *group) finding.share += now_.members[member].share;
        finding.stale = load_.pooled || (track->unseen < 2 && finding.share >= percent(50));
        explained.insert(group->begin(), group->end());
        return finding;
      }
      if (extent == Extent::unclear) most = Strength::fading;
      if (extent != Extent::whole) continue;
      Finding finding = judge_group(*group, place);
      if ((finding.strength == Strength::none && !(accused && finding.stale)) || finding.culprit != place) continue;
      explained.insert(group->begin(), group->end());
      finding.witness = worker;
      if (!finding.stale) finding.strength = allow_for_warming_up(finding);
      if (!accused) finding.strength = std::min(finding.strength, most);
      return finding;
    }
    Finding finding = judge_group({worker}, {Kind::slow_worker, static_cast<int>(worker)});
    if (finding.culprit.kind == Kind::slow_worker && !now_.before.accuses(finding.culprit))
      finding.strength = std::min(finding.strength, most);
    return finding;
  }

  Finding judge_group(const Group& group, Culprit culprit) const {
    Finding finding{std::move(culprit)};
    finding.witness = *group.begin();
    finding.members = static_cast<int>(group.size());
    for (const WorkerId worker : group) finding.share += now_.members[worker].share;
    const std::vector<Contrast> contrasts = contrast(now_, load_, group);
    // While the job waits for it, its like may have nothing to do that it could be compared with.
    const Track* track = now_.before.track_of(finding.culprit);
    finding.stale = !load_.pooled && track != nullptr && track->unseen < 2 && finding.share >= percent(50) &&
                    std::ranges::count(contrasts, track->finding.op, &Contrast::op) == 0;
    if (contrasts.empty() || finding.stale) return finding;
    Standing standing = standing_of(now_, load_, group);

    // Work that a loaded worker has no time left for is not a saving, so only surpluses count.
    Nanos time = 0, slowness = 0, load = 0, filled = 0, both = 0;
    for (const Contrast& c : contrasts) {
      time += c.ours.time;
      filled += c.filler ? c.time_if_normal(c.ours.work) : 0;
      slowness += c.lost_to_slowness();
      load += std::max<Nanos>(0, c.lost_to_load());
      if (c.stage->counts_records)
        both += times(std::max<Nanos>(0, c.lost_to_load()), std::max<Ratio>(0, c.slowness() - kOne));
    }
    if (group.size() == 1) time = std::max(time, times(times(kWindowLength, load_.windows), standing.busy));
    // A flooded worker also slows down. Doing its surplus slowly is due to both causes, and speaks for neither.
    // Uncounted runs are no measure of a flood: in long steps, a straggler still has some when its like are done.
    const bool skewed = load > slowness - both;
    finding.culprit.kind = skewed ? Kind::skew : Kind::slow_worker;
    const Contrast& worst = worst_of(contrasts, finding.culprit);
    if (!worst.filler) time -= filled;
    // A path has one start for each output, so a worker that holds up a few of many others gets little of it.
    // Nor does a path find the sender of a message that ended no wait.
    if ((standing.share > 0 && standing.busy >= percent(95)) || filled > 0)
      standing.share = std::max(standing.share, percent(30));

    finding.op = worst.op;
    finding.like = static_cast<int>(worst.costs.size());
    finding.excess = times(standing.share, std::min(kOne, ratio(skewed ? load : slowness, time)));
    finding.evidence = {worst.cost_evidence(now_.before), worst.work_evidence()};
    if (skewed) std::ranges::reverse(finding.evidence);
    finding.strength = skewed ? weigh_skew(now_, load_, worst, finding, standing)
                              : weigh_slowness(worst, group, finding.excess, standing.busy);
    if (!skewed && contradicted(worst, contrasts)) finding.strength = std::min(finding.strength, Strength::weak);
    if (may_be_chance(worst, group, skewed) || is_harmless(ratio(skewed ? load : slowness, time)))
      finding.strength = std::min(finding.strength, Strength::fading);
    if (load_.pooled) {
      check_latest(group, worst, finding);
    } else if (group.size() == 1 && (!skewed || finding.strength < Strength::weak)) {
      weigh_pauses(now_, stops_, contrasts, standing, finding);
    }
    if (group.size() == 1) finding.excess = ratio(finding.excess, now_.members[finding.witness].dilution);
    return finding;
  }

  // Where no input queues up, a job loses no more than the part of its time that the worker does. Cores that share a
  // machine often differ by a sixth for a few seconds.
  bool is_harmless(Ratio part_lost) const { return !load_.pooled && !now_.awaits_input() && part_lost < percent(16); }

  bool may_be_chance(const Contrast& c, const Group& group, bool skewed) const {
    const Trait trait = skewed ? Trait::size : Trait::cost;
    if (skewed && c.by_number()) return false;
    return certainty(leads_, c, group, trait) < kOne && (load_.pooled || !beyond_chance(now_.before, c, trait));
  }

  // Runs that count no records may differ in size, so they are poor evidence beside counted work at a normal speed.
  static bool contradicted(const Contrast& worst, const std::vector<Contrast>& contrasts) {
    const auto normal = [](const Contrast& c) { return c.stage->counts_records && c.slowness() < percent(112); };
    return !worst.stage->counts_records && worst.slowness() < percent(500) && std::ranges::any_of(contrasts, normal);
  }

  // Pooled sums are slow to forget, so the runs that ended in this window must agree with them.
  void check_latest(const Group& group, const Contrast& pooled, Finding& finding) const {
    Instance latest;
    const auto stage = window_.stages.find(pooled.op);
    for (const WorkerId worker : group) {
      const Instance* instance = stage == window_.stages.end() ? nullptr : stage->second.find(worker);
      if (instance != nullptr) latest.add(*instance);
    }
    finding.stale = latest.runs == 0;
    if (finding.stale) return;
    const std::int64_t runs = pooled.stage->typical(&Instance::runs);
    const Ratio size = ratio(scale(latest.work, runs, latest.runs), pooled.typical_work);
    const Ratio load = pooled.ours.runs <= runs + Instance::kParts ? size : pooled.load();
    const bool like_ended_too = 4 * stage->second.instances.size() >= 3 * pooled.stage->instances.size() &&
                                stage->second.instances.size() > 2 * group.size();
    const std::int64_t cost = std::max(pooled.typical_cost, like_ended_too ? stage->second.typical_cost() : 0);
    const bool sideline =
        median(pooled.times) < times(kWindowLength / 25, load_.windows) && pooled.slowness() < percent(1000);
    const bool skewed = finding.culprit.kind == Kind::skew;
    const Ratio lead = (skewed ? pooled.load() : pooled.slowness()) - kOne;
    if ((skewed ? load : ratio(latest.cost(), cost)) - kOne < std::clamp(lead / 3, percent(12), percent(50))) {
      finding.strength = Strength::none;
    } else if (sideline) {
      finding.strength = std::min(finding.strength, Strength::fading);
    } else if (finding.strength >= Strength::weak && !(skewed && pooled.by_number()) &&
               latest.longest_run >= kWindowLength) {
      // Its runs have already been weighed one by one, and each is a whole step.
      const Track* track = now_.before.track_of(finding.culprit);
      const bool cleared = track != nullptr && track->accused && track->windows == 0;
      finding.strength = latest.overdue || group.size() > 1 || cleared ? Strength::strong : Strength::overwhelming;
    }
  }

  // One name may cover phases that have nothing in common, some of them serial. A few uncounted runs are no evidence
  // while even the others' are nothing like the operator's past.
  bool changes_work(const Contrast& c) const {
    const auto habit = now_.before.habits.find(c.op);
    return !c.stage->counts_records && c.ours.runs <= kFewRuns && habit != now_.before.habits.end() &&
           c.typical_cost > 3 * habit->second.cost;
  }

  Strength weigh_slowness(const Contrast& c, const Group& group, Ratio excess, Ratio busy) const {
    // The path understates the harm where a queue builds before the worker, and where few paths start in a long step.
    // Elsewhere a machine that is a little slower than the rest, as one always is, holds nothing up.
    const Ratio least = percent(load_.pooled || busy >= percent(55) ? 3 : 6);
    const Ratio slowness = c.slowness();
    // A few uncounted runs that dwarf all others are other work under the same name, such as a serial section.
    if (!c.stage->counts_records && slowness >= 100 * kOne && c.ours.runs <= kFewRuns) return Strength::none;
    // Small batches cost more for each record, but then they add up to less time.
    const bool whole_batches =
        c.stage->counts_records && ratio(c.load(), ratio(c.ours.runs, c.typical_runs)) >= percent(90);
    if (!whole_batches && c.ours.time < times(median(c.times), percent(90))) return Strength::none;
    if (slowness < percent(112) || excess < least / 2) return Strength::none;
    // A large fleet has a long tail of slow machines, which must not hide the slowest of all while the job waits for
    // it.
    const bool dominant =
        slowness >= percent(200) && excess >= percent(33) && c.ours.cost() > std::ranges::max(c.costs);
    const bool apart = deviations(c.ours.cost(), c.costs) >= 4 && (dominant || stands_out(c.ours.cost(), c.costs));
    // Among many uneven runs some other is as long in most windows, but not the same one time after time.
    const bool persists =
        c.costs.size() >= kFleet && slowness >= percent(135) && excess >= percent(10) && leads_alone(leads_, c, group);
    if (slowness < percent(118) || excess < least || !(apart || persists)) return Strength::fading;
    if (changes_work(c)) return Strength::fading;
    if (busy < percent(15) && slowness < percent(200)) return Strength::fading;
    const bool telling =
        slowness >= percent(135) || (excess >= percent(15) && (c.stage->counts_records || c.instances > 1));
    if (!telling || excess < percent(6)) return Strength::weak;
    const Ratio steady = times(slowness, ratio(c.ours.time - c.ours.longest_run, c.ours.time));
    const bool one_long_run = c.ours.runs >= 4 * Instance::kParts && steady < percent(110);
    if (slowness < percent(170) || excess < percent(15) || one_long_run) return Strength::fair;
    const bool many_runs = c.ours.runs >= kManyRuns && !load_.pooled;
    return steady >= percent(250) && excess >= percent(40) && many_runs && busy >= percent(80) ? Strength::overwhelming
                                                                                               : Strength::strong;
  }

  // The operator that loses most time. An accusation keeps its operator against one that loses only a little more.
  const Contrast& worst_of(const std::vector<Contrast>& contrasts, const Culprit& culprit) const {
    const Track* track = now_.before.accuses(culprit) ? now_.before.track_of(culprit) : nullptr;
    return *std::ranges::max_element(contrasts, {}, [&](const Contrast& c) {
      const Nanos lost = culprit.kind == Kind::skew ? c.lost_to_load() : c.lost_to_slowness();
      return track != nullptr && track->finding.op == c.op ? 2 * lost : lost;
    });
  }

  const Case& now_;
  const Workload& load_;
  const Workload& window_;
  std::vector<Lead> leads_;
  std::vector<Nanos> stops_;
};

}  // namespace

std::vector<Finding> judge_workers(const Case& now, const Workload& load, const Workload& window) {
  return WorkerJudge(now, load, window).judge();
}

}  // namespace holdup::analysis
