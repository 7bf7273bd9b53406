#include <set>

#include "analysis/judges.hpp"

namespace holdup::analysis {
namespace {

using Kind = Culprit::Kind;

constexpr std::size_t kSuspects = 8;

// Who is judged: one worker, or all of a process's or host's.
using Group = std::set<WorkerId>;

// A group's part of one stage beside the rest of it.
struct Contrast {
  std::string op;
  bool counts_records = false;
  Instance ours;  // the mean of the group's instances
  std::vector<std::int64_t> costs, works, times;
  std::int64_t typical_cost = 0, typical_work = 0;

  Ratio slowness() const { return ratio(ours.cost(), typical_cost); }
  Ratio load() const { return ratio(ours.work, typical_work); }
  Nanos time_if_normal(std::int64_t work) const { return scale(work, typical_cost, 1000 * Instance::kParts); }
  Nanos lost_to_slowness() const { return ours.time - time_if_normal(ours.work); }
  Nanos lost_to_load() const { return time_if_normal(ours.work - typical_work); }
};

std::vector<Contrast> contrast(const Case& now, const Workload& load, const Group& group) {
  std::vector<Contrast> contrasts;
  for (const auto& [op, stage] : load.stages) {
    if (std::ranges::none_of(group, [&](WorkerId worker) { return stage.find(worker) != nullptr; })) continue;
    Contrast c{op, stage.counts_records};
    std::int64_t members = 0;
    for (const Instance& instance : stage.instances) {
      if (group.contains(instance.worker)) {
        ++members;
        c.ours.add(instance);
        continue;
      }
      c.costs.push_back(instance.cost());
      // A worker with gaps shows its speed, but not its load.
      if (now.members[instance.worker].absence != Member::Absence::none) continue;
      c.works.push_back(instance.work);
      c.times.push_back(instance.time);
    }
    if (c.costs.empty()) continue;
    c.ours.time /= members;
    c.ours.work /= members;
    c.ours.runs /= members;
    c.typical_cost = median(c.costs);
    c.typical_work = c.works.empty() ? c.ours.work : median(c.works);
    contrasts.push_back(std::move(c));
  }
  return contrasts;
}

// Whether a value is apart from its like, and not just the tail of their spread or one of many with another role. A few
// others may be as bad, since faults can come together.
bool stands_out(std::int64_t value, std::vector<std::int64_t> like) {
  const std::size_t allowed = like.size() >= 24 ? 3 : like.size() >= 8 ? 2 : like.size() >= 4 ? 1 : 0;
  std::ranges::sort(like, std::greater());
  const std::int64_t typical = median(like);
  const std::int64_t runner_up = like[allowed];
  return ratio(value, runner_up) >= percent(110) && value - runner_up >= runner_up - typical;
}

// How many times its like's usual scatter lies between a value and theirs.
std::int64_t deviations(std::int64_t value, std::vector<std::int64_t> like) {
  const std::int64_t typical = median(like);
  for (std::int64_t& other : like) other = std::abs(other - typical);
  return (value - typical) / std::max({median(like), typical / 100, std::int64_t{1}});
}

Evidence cost_evidence(const Case& now, const Contrast& c) {
  std::vector<std::int64_t> costs = c.costs;
  for (std::int64_t& cost : costs) cost = (cost + 500) / 1000;
  Evidence evidence = compare(c.counts_records ? "ns_per_record" : "ns_per_run", (c.ours.cost() + 500) / 1000, costs);
  if (const auto habit = now.before.habits.find(c.op); habit != now.before.habits.end()) {
    evidence.past = (habit->second.cost + 500) / 1000;
  }
  return evidence;
}

Evidence work_evidence(const Contrast& c, Ratio windows) {
  const auto in_a_window = [&](std::int64_t work) { return scale(work, kOne, windows * Instance::kParts); };
  std::vector<std::int64_t> works = c.works;
  for (std::int64_t& work : works) work = in_a_window(work);
  return compare(c.counts_records ? "records" : "runs", in_a_window(c.ours.work), works);
}

class WorkerJudge {
 public:
  WorkerJudge(const Case& now, const Workload& load, const Workload& window)
      : now_(now), load_(load), window_(window) {}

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
  std::vector<WorkerId> suspects() const {
    std::vector<WorkerId> workers;
    for (WorkerId worker = 0; worker < load_.shares.size(); ++worker) {
      if (load_.shares[worker] > 0) workers.push_back(worker);
    }
    keep_first(workers, kSuspects,
               [&](WorkerId a, WorkerId b) { return std::pair(load_.shares[b], a) < std::pair(load_.shares[a], b); });
    return workers;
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

  // Whether every member that does real work is slow too, and at least two are.
  bool all_slow(const Group& group, const std::vector<Contrast>& contrasts) const {
    std::vector<Ratio> slowness;
    for (const WorkerId worker : group) {
      Nanos time = 0, normal = 0;
      for (const Contrast& c : contrasts) {
        const Instance* instance = load_.stages.at(c.op).find(worker);
        if (instance == nullptr) continue;
        time += instance->time;
        normal += c.time_if_normal(instance->work);
      }
      if (time > times(kWindowLength / 200, load_.windows)) slowness.push_back(ratio(time, normal) - kOne);
    }
    if (slowness.size() < 2) return false;
    return quantile(slowness, percent(10)) > std::max(percent(8), std::ranges::max(slowness) / 4);
  }

  // The worker's host, or failing that its process, if all of it is slow.
  Finding judge_shared_cause(WorkerId worker, Group& explained) const {
    const segment::Names& names = now_.members[worker].names;
    const Group process = neighbours(worker, &segment::Names::process);
    const Group host = neighbours(worker, &segment::Names::host);
    for (const Group* group : {&host, &process}) {
      if (group->size() < 2) continue;
      if (!all_slow(*group, contrast(now_, load_, *group))) continue;
      const bool whole_host = group == &host && host != process;
      Finding finding = judge_group(*group, {.process = whole_host ? "" : names.process, .host = names.host});
      if (finding.strength == Strength::none || finding.culprit.kind != Kind::slow_worker) continue;
      explained.insert(group->begin(), group->end());
      return finding;
    }
    return {};
  }

  // The part of what the group received that it was also sent in this window. Less than all means a backlog is
  // clearing.
  Ratio fresh_mail(const Group& group) const {
    std::int64_t addressed = 0, received = 0;
    for (const WorkerId worker : group) {
      addressed += now_.seen.workers[worker].total(&WorkerSummary::addressed);
      received += now_.seen.workers[worker].total(&WorkerSummary::received);
    }
    const bool gaps =
        std::ranges::any_of(now_.members, [](const Member& m) { return m.absence != Member::Absence::none; });
    return received < 50 || (gaps && ratio(addressed, received) > percent(80)) ? kOne : ratio(addressed, received);
  }

  Finding judge_group(const Group& group, Culprit culprit) const {
    Finding finding{std::move(culprit)};
    Ratio share = 0, busy = 0;
    for (const WorkerId worker : group) {
      share += load_.shares[worker];
      busy = std::max(busy, load_.busy[worker]);
      finding.share += now_.members[worker].share;
    }
    const std::vector<Contrast> contrasts = contrast(now_, load_, group);
    if (contrasts.empty()) return finding;

    // Time that a slow worker no longer has for its other operators is not gained, so only losses are summed.
    Nanos time = 0, slowness = 0, load = 0;
    for (const Contrast& c : contrasts) {
      time += c.ours.time;
      slowness += c.lost_to_slowness();
      load += std::max<Nanos>(0, c.lost_to_load());
    }
    if (group.size() == 1) time = std::max(time, times(times(kWindowLength, load_.windows), busy));
    const bool skewed = load > slowness;
    const Contrast worst =
        std::ranges::max(contrasts, {}, skewed ? &Contrast::lost_to_load : &Contrast::lost_to_slowness);
    finding.culprit.kind = skewed ? Kind::skew : Kind::slow_worker;
    finding.op = worst.op;
    finding.like = static_cast<int>(worst.costs.size());
    finding.members = static_cast<int>(group.size());
    const Ratio lost = std::min(kOne, ratio(skewed ? load : slowness, time));
    finding.excess = times(share, lost);
    finding.evidence = {cost_evidence(now_, worst), work_evidence(worst, load_.windows)};
    if (skewed) std::ranges::reverse(finding.evidence);
    finding.strength = skewed ? weigh_skew(worst, finding.excess, busy, fresh_mail(group))
                              : weigh_slowness(worst, finding.excess, busy);
    if (!skewed && group.size() == 1) note_pauses(worst, finding);
    if (load_.pooled) check_latest(group, worst, finding);
    return finding;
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
    const Stage& all = load_.stages.at(pooled.op);
    const bool by_size = pooled.ours.runs <= all.typical(&Instance::runs) + Instance::kParts;
    const Ratio size = ratio(scale(latest.work, all.typical(&Instance::runs), latest.runs), pooled.typical_work);
    const Ratio apart = finding.culprit.kind == Kind::slow_worker ? ratio(latest.cost(), pooled.typical_cost)
                        : by_size                                 ? size
                                                                  : pooled.load();
    if (apart < percent(112)) {
      finding.strength = Strength::none;
    } else if (latest.longest_run >= kWindowLength && finding.strength >= Strength::weak) {
      finding.strength = Strength::strong;  // each sighting is a whole step
    }
  }

  // Says so when a few long runs, not a slower pace, account for the lost time.
  void note_pauses(const Contrast& c, Finding& finding) const {
    const Nanos usual = load_.stages.at(c.op).typical(&Instance::longest_run);
    if (load_.pooled || c.ours.longest_run < 4 * usual || 4 * (c.ours.longest_run - usual) < c.lost_to_slowness())
      return;
    finding.evidence.insert(finding.evidence.begin(),
                            {"pause_us", c.ours.longest_run / kMicrosecond, usual / kMicrosecond});
  }

  Strength weigh_slowness(const Contrast& c, Ratio excess, Ratio busy) const {
    const Ratio slowness = c.slowness();
    // Small batches cost more for each record, but then they add up to less time.
    if (c.ours.time < times(median(c.times), percent(90))) return Strength::none;
    if (slowness < percent(112) || excess < percent(1)) return Strength::none;
    const std::int64_t apart = deviations(c.ours.cost(), c.costs);
    if (slowness < percent(118) || excess < percent(3) || apart < 4 || !stands_out(c.ours.cost(), c.costs))
      return Strength::fading;
    if (busy < percent(15) && slowness < percent(200)) return Strength::fading;
    if (slowness < percent(135) || excess < percent(6)) return Strength::weak;
    if (slowness < percent(170) || excess < percent(15)) return Strength::fair;
    const Ratio steady = times(slowness, ratio(c.ours.time - c.ours.longest_run, c.ours.time));
    const bool many_runs = c.ours.runs >= 8 * Instance::kParts && !load_.pooled;
    return steady >= percent(250) && excess >= percent(40) && many_runs && busy >= percent(80) ? Strength::overwhelming
                                                                                               : Strength::strong;
  }

  Strength weigh_skew(const Contrast& c, Ratio excess, Ratio busy, Ratio fresh) const {
    const Ratio load = times(c.load(), std::min(fresh, percent(200)));
    if (std::min(load, c.load()) < percent(115) || excess < percent(2) || busy < percent(50)) return Strength::none;
    if (load < percent(122) || excess < percent(5) || !stands_out(times(c.ours.work, std::min(kOne, fresh)), c.works))
      return Strength::fading;
    if (busy < percent(70) && load < percent(200)) return Strength::fading;
    // Where the load is in the number of runs, a few more may be chance.
    const std::int64_t runs = load_.stages.at(c.op).typical(&Instance::runs);
    const std::int64_t more = c.ours.runs - runs;
    const bool by_number = 2 * ratio(more, runs) > c.load() - kOne;
    if (by_number && scale(more, more, Instance::kParts) < 12 * runs)
      return load_.pooled ? Strength::fading : Strength::weak;
    return load < percent(135)                           ? Strength::weak
           : load < percent(170) || excess < percent(15) ? Strength::fair
                                                         : Strength::strong;
  }

  const Case& now_;
  const Workload& load_;
  const Workload& window_;
};

}  // namespace

std::vector<Finding> judge_workers(const Case& now, const Workload& load, const Workload& window) {
  return WorkerJudge(now, load, window).judge();
}

}  // namespace holdup::analysis
