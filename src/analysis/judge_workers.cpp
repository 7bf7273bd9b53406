#include "analysis/contrast.hpp"
#include "analysis/judges.hpp"
#include "analysis/pauses.hpp"

namespace holdup::analysis {
namespace {

using Kind = Culprit::Kind;

constexpr std::size_t kSuspects = 8, kBusiest = 4;
constexpr std::int64_t kFewRuns = 4 * Instance::kParts, kManyRuns = 8 * Instance::kParts;

// What is known of a group apart from its operators.
struct Standing {
  Ratio share = 0;  // of its crew's active path, over the windows that are pooled
  Ratio busy = 0;   // of its busiest member
  std::int64_t addressed = 0, received = 0;
};

// By what factor the messages sent are undercounted, because their senders' events are missing.
Ratio unseen_mail(const Case& now) {
  std::int64_t heard = 0, unseen = 0;
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    const WorkerFacts& worker = now.seen.workers[id];
    heard += worker.total(&WorkerSummary::heard);
    if (now.members[id].absence == Member::Absence::none) continue;
    unseen += std::max<std::int64_t>(0, worker.total(&WorkerSummary::heard) - worker.total(&WorkerSummary::sent));
  }
  return heard > unseen ? ratio(heard, heard - unseen) : kOne;
}

// A stage that has slowed leaves backlogs, and the worker with the largest takes longest to clear its own.
bool is_slowed_stage(const Track& track) {
  return track.accused && track.finding.culprit.kind == Kind::slow_operator && track.finding.evidence.front().past > 0;
}

constexpr int kWarmUpWindows = 3;

class WorkerJudge {
 public:
  WorkerJudge(const Case& now, const Workload& load, const Workload& window)
      : now_(now), load_(load), window_(window), deaf_(find_deaf_spells(now)), unseen_mail_(unseen_mail(now)) {}

  std::vector<Finding> judge() const {
    std::vector<Finding> findings;
    Group explained;
    for (const WorkerId worker : suspects()) {
      if (explained.contains(worker)) continue;
      Finding finding = judge_shared_cause(worker, explained);
      if (finding.strength == Strength::none) finding = judge_group({worker}, {.worker = static_cast<int>(worker)});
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

  // Those most on the path, the busiest, slowest and deafest, and any that are already suspected.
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
    add_top(deaf_, 2);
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

  // Whether at least two members do real work, and nearly all of those are slow.
  bool all_slow(const Group& group, const std::vector<Contrast>& contrasts) const {
    std::vector<Ratio> slowness;
    for (const WorkerId worker : group) {
      Nanos time = 0, normal = 0;
      for (const Contrast& c : contrasts) {
        const Instance* instance = c.stage->find(worker);
        if (instance == nullptr) continue;
        time += instance->time;
        normal += c.time_if_normal(instance->work);
      }
      if (time > times(kWindowLength / 200, load_.windows)) slowness.push_back(ratio(time, normal) - kOne);
    }
    if (slowness.size() < 2) return false;
    return quantile(slowness, percent(12)) > std::clamp(std::ranges::max(slowness) / 4, percent(10), percent(50));
  }

  // The worker's host, or failing that its process, if all of it is slow.
  Finding judge_shared_cause(WorkerId worker, Group& explained) const {
    const segment::Names& names = now_.members[worker].names;
    const Group process = neighbours(worker, &segment::Names::process);
    const Group host = neighbours(worker, &segment::Names::host);
    for (const Group* group : {&host, &process}) {
      if (group->size() < 2 || !all_slow(*group, contrast(now_, load_, *group))) continue;
      const bool whole_host = group == &host && host != process;
      Finding finding = judge_group(*group, {.process = whole_host ? "" : names.process, .host = names.host});
      if (finding.strength == Strength::none || finding.culprit.kind != Kind::slow_worker) continue;
      explained.insert(group->begin(), group->end());
      finding.witness = worker;
      // A new process loads and compiles its code for a second or two, and a restart would only repeat that.
      const auto habit = now_.before.habits.find(finding.op);
      if (!load_.pooled && (habit == now_.before.habits.end() || habit->second.windows < kWarmUpWindows))
        finding.strength = std::min(finding.strength, Strength::weak);
      return finding;
    }
    return {};
  }

  Standing standing_of(const Group& group) const {
    Standing standing;
    for (const WorkerId worker : group) {
      standing.share = std::min(kOne, standing.share + times(load_.shares[worker], now_.members[worker].dilution));
      standing.busy = std::max(standing.busy, load_.busy[worker]);
      standing.addressed += now_.seen.workers[worker].total(&WorkerSummary::addressed);
      standing.received += now_.seen.workers[worker].total(&WorkerSummary::received);
    }
    return standing;
  }

  Finding judge_group(const Group& group, Culprit culprit) const {
    Finding finding{std::move(culprit)};
    finding.witness = *group.begin();
    finding.members = static_cast<int>(group.size());
    for (const WorkerId worker : group) finding.share += now_.members[worker].share;
    const std::vector<Contrast> contrasts = contrast(now_, load_, group);
    if (contrasts.empty()) return finding;
    Standing standing = standing_of(group);

    // Work that a loaded worker has no time left for is not a saving, so only surpluses count.
    Nanos time = 0, slowness = 0, load = 0;
    for (const Contrast& c : contrasts) {
      time += c.ours.time;
      slowness += c.lost_to_slowness();
      load += std::max<Nanos>(0, c.lost_to_load());
    }
    if (group.size() == 1) time = std::max(time, times(times(kWindowLength, load_.windows), standing.busy));
    const bool skewed = load > slowness;
    finding.culprit.kind = skewed ? Kind::skew : Kind::slow_worker;
    const Contrast& worst = worst_of(contrasts, finding.culprit);
    // A path has one start for each output, so a worker that holds up a few of many others gets little of it.
    if (standing.share > 0 && standing.busy >= percent(95)) standing.share = std::max(standing.share, percent(30));

    finding.op = worst.op;
    finding.like = static_cast<int>(worst.costs.size());
    finding.excess = times(standing.share, std::min(kOne, ratio(skewed ? load : slowness, time)));
    finding.evidence = {worst.cost_evidence(now_.before), worst.work_evidence()};
    if (skewed) std::ranges::reverse(finding.evidence);
    finding.strength =
        skewed ? weigh_skew(worst, finding, standing) : weigh_slowness(worst, finding.excess, standing.busy);
    if (!skewed && contradicted(worst, contrasts)) finding.strength = std::min(finding.strength, Strength::weak);
    if (load_.pooled) {
      check_latest(group, worst, finding);
    } else if (group.size() == 1 && (!skewed || finding.strength < Strength::weak)) {
      weigh_pauses(contrasts, standing, finding);
    }
    if (group.size() == 1) finding.excess = ratio(finding.excess, now_.members[finding.witness].dilution);
    return finding;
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
    const bool like_ended_too = stage->second.instances.size() >= group.size() + 3;
    const std::int64_t cost = std::max(pooled.typical_cost, like_ended_too ? stage->second.typical_cost() : 0);
    const bool sideline =
        median(pooled.times) < times(kWindowLength / 25, load_.windows) && pooled.slowness() < percent(1000);
    const bool by_chance = finding.culprit.kind != Kind::skew && ratio(latest.cost(), cost) < reach_of_chance(pooled);
    if ((finding.culprit.kind == Kind::skew ? load : ratio(latest.cost(), cost)) < percent(112)) {
      finding.strength = Strength::none;
    } else if (sideline || by_chance) {
      finding.strength = std::min(finding.strength, Strength::fading);
    } else if (latest.longest_run >= kWindowLength && finding.strength >= Strength::weak) {
      finding.strength = Strength::strong;  // each sighting is a whole step
    }
  }

  // A run is no pause just for being as slow as the worker's others, or for holding more records, as they do when a
  // worker has a backlog.
  static Nanos longest_to_expect(const Contrast& c) {
    const Nanos other_runs = scale(c.ours.time - c.ours.longest_run, Instance::kParts, c.ours.runs - Instance::kParts);
    const Nanos their_runs =
        scale(c.stage->typical(&Instance::time), Instance::kParts, c.stage->typical(&Instance::runs));
    const Ratio size = ratio(ratio(c.ours.work, c.ours.runs), ratio(c.typical_work, c.stage->typical(&Instance::runs)));
    const Ratio longer =
        std::max({kOne, size, 8 * other_runs >= c.ours.longest_run ? ratio(other_runs, their_runs) : 0});
    return std::max(times(quantile(c.longest_runs, percent(75)), longer), other_runs);
  }

  // A pause adds little to the time for a record, but all that passes through the worker waits for it. It may fall in a
  // run, or in a wait.
  void weigh_pauses(const std::vector<Contrast>& contrasts, const Standing& standing, Finding& finding) const {
    const auto overrun = [](const Contrast& c) { return c.ours.longest_run - quantile(c.longest_runs, percent(75)); };
    const Contrast& worst = *std::ranges::max_element(contrasts, {}, overrun);
    const Nanos usual = std::max(longest_to_expect(worst), quantile(deaf_, percent(75)));
    const Nanos in_run =
        overrun(worst) >= kLeastPause && worst.ours.longest_run >= 4 * usual ? worst.ours.longest_run : 0;
    const Nanos pause = std::max(in_run, deaf_[finding.witness]);
    if (pause < kLeastPause || pause < 4 * usual || worst.longest_runs.empty()) return;
    if (now_.seen.workers[finding.witness].most(&WorkerSummary::clock_uncertainty) >= pause / 2) return;
    if (pause < 2 * common_pause(now_, finding.witness)) return;

    const Ratio share = std::max(standing.share, now_.of_active(ratio(pause, kWindowLength)) / 2);
    const Strength strength = share < percent(3)                               ? Strength::fading
                              : pause < 2 * kLeastPause                        ? Strength::weak
                              : pause < 4 * kLeastPause || share < percent(10) ? Strength::fair
                                                                               : Strength::strong;
    const bool slow_anyway = finding.culprit.kind == Kind::slow_worker && finding.strength >= Strength::weak;
    if (slow_anyway && times(finding.excess, kWindowLength) > 4 * times(standing.share, pause)) return;
    finding.strength = slow_anyway ? std::max(finding.strength, strength) : strength;
    finding.culprit.kind = Kind::slow_worker;
    if (!slow_anyway)
      finding.op = std::ranges::max_element(contrasts, {}, [](const Contrast& c) { return c.ours.time; })->op;
    finding.excess = std::max(finding.excess, std::min(share, now_.of_active(ratio(pause, kWindowLength))));
    finding.evidence.insert(finding.evidence.begin(), {"pause_us", pause / kMicrosecond, usual / kMicrosecond});
  }

  // How slow a healthy instance can look, when its runs are few or of unknown size. One window's handful of others may
  // be close together by luck, so this goes by the operator's past.
  Ratio reach_of_chance(const Contrast& c) const {
    const auto habit = now_.before.habits.find(c.op);
    const bool well_measured = c.stage->counts_records && c.ours.runs >= kManyRuns;
    if (well_measured || habit == now_.before.habits.end()) return kOne;
    return kOne + (c.instances >= 4 ? 3 : 6) * habit->second.scatter;  // the mean of four scatters half as far
  }

  // One name may cover phases that have nothing in common, some of them serial. A few uncounted runs are no evidence
  // while even the others' are nothing like the operator's past.
  bool changes_work(const Contrast& c) const {
    const auto habit = now_.before.habits.find(c.op);
    return !c.stage->counts_records && c.ours.runs <= kFewRuns && habit != now_.before.habits.end() &&
           c.typical_cost > 3 * habit->second.cost;
  }

  Strength weigh_slowness(const Contrast& c, Ratio excess, Ratio busy) const {
    const Ratio slowness = c.slowness();
    // A few uncounted runs that dwarf all others are other work under the same name, such as a serial section.
    if (!c.stage->counts_records && slowness >= 100 * kOne && c.ours.runs <= kFewRuns) return Strength::none;
    // Small batches cost more for each record, but then they add up to less time.
    if (c.ours.time < times(median(c.times), percent(90))) return Strength::none;
    if (slowness < percent(112) || excess < percent(1)) return Strength::none;
    const bool apart = deviations(c.ours.cost(), c.costs) >= 4 && stands_out(c.ours.cost(), c.costs);
    if (slowness < std::max(percent(118), reach_of_chance(c)) || excess < percent(3) || !apart) return Strength::fading;
    if (changes_work(c)) return Strength::fading;
    if (busy < percent(15) && slowness < percent(200)) return Strength::fading;
    if (slowness < percent(135) || excess < percent(6)) return Strength::weak;
    const Ratio steady = times(slowness, ratio(c.ours.time - c.ours.longest_run, c.ours.time));
    const bool one_long_run = c.ours.runs >= 4 * Instance::kParts && steady < percent(110);
    if (slowness < percent(170) || excess < percent(15) || one_long_run) return Strength::fair;
    const bool many_runs = c.ours.runs >= kManyRuns && !load_.pooled;
    return steady >= percent(250) && excess >= percent(40) && many_runs && busy >= percent(80) ? Strength::overwhelming
                                                                                               : Strength::strong;
  }

  Strength weigh_skew(const Contrast& c, const Finding& finding, const Standing& standing) const {
    // A worker that takes more messages than it is sent is only clearing a backlog.
    const Ratio fresh = standing.received < 50
                            ? kOne
                            : std::min(ratio(times(standing.addressed, unseen_mail_), standing.received), percent(200));
    const Ratio load = times(c.load(), fresh);
    if (std::min(load, c.load()) < percent(115) || finding.excess < percent(2) || standing.busy < percent(50))
      return Strength::none;
    if (4 * now_.before.debt_of(finding.witness) > c.load() - kOne && accused_of(finding.culprit) == nullptr)
      return Strength::none;
    if (std::ranges::any_of(now_.before.tracks, is_slowed_stage) && accused_of(finding.culprit) == nullptr)
      return Strength::none;
    const std::int64_t runs = c.stage->typical(&Instance::runs);
    const std::int64_t more = c.ours.runs - runs;
    const bool by_number = 2 * ratio(more, runs) > c.load() - kOne;
    if (by_number && !load_.pooled && !fed_more(c, finding, standing)) return Strength::none;
    const bool apart = stands_out(times(c.ours.work, std::min(kOne, fresh)), c.works);
    if (load < percent(122) || finding.excess < percent(5) || !apart) return Strength::fading;
    if (standing.busy < percent(70) && load < percent(200)) return Strength::fading;
    // Partitions are seldom even, which is harmless while the fullest has time to spare and the job waits for input.
    if (standing.busy < percent(80) && load < percent(160) && now_.active < percent(97)) return Strength::fading;
    // A few more runs may be chance.
    if (by_number && scale(more, more, Instance::kParts) < 12 * runs)
      return load_.pooled ? Strength::fading : Strength::weak;
    return load < percent(135)                                   ? Strength::weak
           : load < percent(170) || finding.excess < percent(15) ? Strength::fair
                                                                 : Strength::strong;
  }

  // More runs are a load only if something imposes them: more messages, or outside input that keeps it busy while its
  // like are not. A source that catches up after an incident, or a worker that fills its waits, chooses its runs.
  bool fed_more(const Contrast& c, const Finding& finding, const Standing& standing) const {
    const auto incident = now_.before.recovering.find(finding.witness);
    const bool recovering = incident != now_.before.recovering.end();
    if (recovering && incident->second != c.op) return false;
    const WorkerFacts& worker = now_.seen.workers[finding.witness];
    const bool aside = ratio(worker.total(&WorkerSummary::aside), worker.total(&WorkerSummary::busy)) >= percent(90);
    if (aside && standing.received > 0 && !c.stage->counts_records) return false;
    if (ratio(standing.addressed, std::max<std::int64_t>(median(c.mail), 1)) >= percent(105)) return true;
    return standing.busy >= percent(85) && median(c.busy) < percent(95) &&
           (!recovering || accused_of(finding.culprit) != nullptr);
  }

  const Track* accused_of(const Culprit& culprit) const {
    const auto same = [&](const Track& track) { return track.windows > 0 && track.finding.culprit == culprit; };
    const auto track = std::ranges::find_if(now_.before.tracks, same);
    return track == now_.before.tracks.end() ? nullptr : &*track;
  }

  // The operator that loses most time. An accusation keeps its operator against one that loses only a little more.
  const Contrast& worst_of(const std::vector<Contrast>& contrasts, const Culprit& culprit) const {
    const Track* track = accused_of(culprit);
    return *std::ranges::max_element(contrasts, {}, [&](const Contrast& c) {
      const Nanos lost = culprit.kind == Kind::skew ? c.lost_to_load() : c.lost_to_slowness();
      return track != nullptr && track->finding.op == c.op ? 2 * lost : lost;
    });
  }

  const Case& now_;
  const Workload& load_;
  const Workload& window_;
  std::vector<Nanos> deaf_;
  Ratio unseen_mail_;
};

}  // namespace

std::vector<Finding> judge_workers(const Case& now, const Workload& load, const Workload& window) {
  return WorkerJudge(now, load, window).judge();
}

}  // namespace holdup::analysis
