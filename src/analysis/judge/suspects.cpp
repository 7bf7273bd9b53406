#include "analysis/judge/suspects.hpp"

#include "analysis/judge/cause.hpp"
#include "analysis/judge/confirmation.hpp"
#include "analysis/judge/crowd.hpp"
#include "analysis/judge/excess.hpp"
#include "analysis/judge/limit.hpp"
#include "analysis/judge/measures/overtime.hpp"
#include "analysis/judge/newcomers.hpp"
#include "analysis/judge/same_work.hpp"
#include "analysis/judge/scale.hpp"
#include "analysis/judge/sequential_test.hpp"
#include "analysis/judge/slow_collectives.hpp"
#include "analysis/judge/speeds.hpp"
#include "analysis/judge/tcp_trouble.hpp"
#include "analysis/judge/victims.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kMostSuspects = 24;

// Where messages have always been long on their way, a worker that is newly and grossly slow is set beside the rest of
// the path.
void discount_old_flights(const Case& now, const Past& next, std::vector<Finding>& workers) {
  Nanos flights = 0;
  for (const auto& [id, link] : next.links)
    flights += std::max(link.first, next.unlisted_link.first) >= kScheduling ? link.on_path : 0;
  const Ratio factor = std::clamp(ratio(now.active, std::max<Nanos>(1, now.active - flights)), kOne, kFewPaths);
  for (Finding& worker : workers) {
    if (is_standing(worker) || worker.is_fitful() || worker.slowness < log_of(kOverdue)) continue;
    for (const auto field : {&Finding::excess, &Finding::fresh, &Finding::since_start})
      worker.*field = std::min(kOne, times(worker.*field, factor));
  }
}

// A balancer gives up on a receiver whose answers no longer reach it, and the others get that work. A key that took all
// of a sender's input would silence all of its other receivers, so with only two of them this is a guess.
void blame_abandoned_link(const Case& now, const Past& next, Finding& skew) {
  if (is_standing(skew) || now.seen.link_limit != kAllLinks) return;
  const FlatMap<WorkerId, Instance>& like = next.stages.at(skew.op).instances;
  std::vector<PieceId> silent;
  for (const auto& [id, link] : next.links) {
    const auto [receiver, balancer] = id;
    const bool answers_others = like.contains(receiver) && now.seen.workers[receiver].total(&WorkerSummary::heard) > 0;
    const auto instead = now.seen.links.find({skew.witness.first, balancer});
    if (link.usual > 0 && link.age >= kRateSteps && !now.seen.is_in_use(receiver, balancer) && answers_others &&
        !like.contains(balancer) && instead != now.seen.links.end() &&
        instead->second.woken + instead->second.queued >= kLasting)
      silent.push_back(id);
  }
  if (silent.size() != 1) return;
  const PieceId id = silent.front();
  skew.culprit = {Trouble::slow_link, id.first, id.second};
  skew.witness = id;
  skew.pieces = {id};
  skew.evidence = {"silent_ms", next.links.at(id).age * kWindowLength / kMillisecond};
  skew.guessed = true;
}

// Among many machines some are always a little slow, and the slowest of them holds the path.
bool is_mild(const Finding& finding) {
  const Nanos length = finding.evidence.value * kMicrosecond;
  if (!finding.culprit.is_accused() || (finding.is_fitful() && length > kLongPause)) return false;
  return finding.culprit.in_network() ? length < kScheduling : finding.slowness < log_of(kGross);
}

// In order; the same twice if it is on one.
std::pair<int, int> machines_of(const Case& now, const Finding& finding) {
  const bool one_end = finding.culprit.kind == Trouble::slow_network && finding.culprit.worker != kNobody;
  const auto [a, b] = one_end ? PieceId(finding.culprit.worker, kNobody) : finding.witness;
  return std::minmax({now.machine_of(a), now.machine_of(b == kNobody ? a : b)});
}

// Tells each suspect who else has a claim to the job's harm, and who would take its place. There may be thousands.
void set_side_by_side(const Case& now, std::vector<Finding>& suspects) {
  struct Crowd {
    int count = 0;
    Ratio excess = 0;
  };
  Ratio largest = 0;
  Crowd all;
  std::map<std::pair<int, int>, Crowd> crowds;  // of the mild suspects that are on both of two machines
  for (const Finding& suspect : suspects) {
    largest = std::max(largest, suspect.fresh + suspect.off_path);
    if (!is_mild(suspect)) continue;
    const auto [a, b] = machines_of(now, suspect);
    for (Crowd* crowd : std::set{&all, &crowds[{a, a}], &crowds[{b, b}], &crowds[{a, b}]})
      *crowd = {crowd->count + 1, crowd->excess + suspect.excess};
  }
  for (Finding& suspect : suspects) {
    suspect.rival = largest;
    if (!is_mild(suspect)) continue;
    const auto [a, b] = machines_of(now, suspect);
    const Crowd &on_a = crowds.at({a, a}), &on_b = crowds.at({b, b}), &on_both = crowds.at({a, b});
    // One other is a second fault, and no crowd.
    if (all.count - on_a.count - on_b.count + on_both.count > 1)
      suspect.next_in_line = all.excess - on_a.excess - on_b.excess + on_both.excess;
  }
}

// Where work goes to the least loaded, a very slow worker's like get more, through no fault of theirs. But they get no
// more than its share, and none if it keeps that. Among hundreds of machines, several are very slow in most
// windows. What they leave is usual, and keeps no one worker in overtime.
void excuse_displaced_work(const Case& now, const Past& next, WorkExcess& work) {
  const auto load_of = [&](const std::string& op, WorkerId id) {
    const Stage& stage = next.stages.at(op);
    const auto instance = stage.instances.find(id);
    const bool is_known = instance != stage.instances.end() && stage.usual_load() > 0;
    return is_known ? ratio(instance->second.load, stage.usual_load()) : 0;
  };
  const auto is_lame = [](const Witness& worker) { return worker.finding && worker.slowness >= log_of(kOverdue); };
  std::map<std::string, std::vector<WorkerId>> lame;
  for (const Witness& worker : work.dearer) {
    if (is_lame(worker) && !is_in_the_crowd(now, worker.id.first)) lame[worker.finding->op].push_back(worker.id.first);
  }
  std::erase_if(work.more, [&](const Finding& more) {
    if (is_in_overtime(now, more.witness.first)) return false;
    const Ratio load = load_of(more.op, more.witness.first);
    const Ratio typical = scale(load, more.evidence.typical, more.evidence.value);
    const auto has_given_up = [&](WorkerId id) {
      return more.evidence.like < 2 || times(load_of(more.op, id), kNotable) <= typical;
    };
    const std::int64_t shares = std::ranges::count_if(lame[more.op], has_given_up);
    return shares > 0 && load <= (1 + shares) * kGross && !is_lame(work.dearer.at(more.witness.first));
  });
}

// The few workers that get such a stage's tasks have more work, and longer runs, for no other reason.
void put_down_to_few_tasks(Finding narrow, WorkExcess& work) {
  std::erase_if(work.more, [&](const Finding& more) { return more.op == narrow.op; });
  std::erase_if(work.stages, [&](const Finding& stage) {
    return stage.op == narrow.op && !stage.evidence.measure.starts_with("ns_");
  });
  work.stages.push_back(std::move(narrow));
}

// Stages share their machines' cores. So one whose records take far more of those slows the others, whose workers then
// wait for a core, and the path need not lead through it.
void credit_rival_stage(const Case& now, std::vector<Finding>& stages) {
  const auto signs = [&](const Finding& stage) -> const segment::Vitals& {
    return now.seen.workers.at(stage.witness.first).vitals;
  };
  const auto slowness = [&](const Finding& stage) {
    const bool computes =
        stage.evidence.measure == "ns_per_record" && of_window(signs(stage).cpu_ns.value_or(0)) >= kAllowance;
    return computes && !is_standing(stage) ? stage.slowness : 0;
  };
  const auto rival = std::ranges::max_element(stages, {}, slowness);
  if (rival == stages.end() || slowness(*rival) < log_of(kOverdue)) return;
  const auto shares_cores = [&](const Finding& stage) {
    return std::ranges::any_of(now.before.stages.at(rival->op).instances, [&](const auto& instance) {
      return now.share_a_machine({instance.first, kNobody}, stage.witness);
    });
  };
  for (Finding& stage : stages) {
    if (stage.op == rival->op || stage.fresh == 0 || 2 * stage.slowness > rival->slowness ||
        !now.before.stages.contains(rival->op) || of_window(signs(stage).run_queue_ns.value_or(0)) < kExplains ||
        !shares_cores(stage))
      continue;
    for (const auto field : {&Finding::excess, &Finding::fresh, &Finding::since_start, &Finding::off_path})
      (*rival).*field = std::min(kOne, (*rival).*field + std::exchange(stage.*field, 0));
  }
}

// A call wakes a thread at each end, and machines have spells in which that is slow. What outlasts a spell is a fault,
// and so is what is there most of the time.
void excuse_slow_wake_ups(const Case& now, const Symptom& symptom, std::vector<Finding>& suspects, Past& next) {
  const auto may_be_one = [](const Finding& suspect) {
    return suspect.culprit.kind == Trouble::slow_dependency && suspect.fresh > 0 && !is_standing(suspect) &&
           suspect.evidence.measure == "ns_per_run" && suspect.evidence.value / 1000 < kScheduling;
  };
  const auto matters = [&](const Finding& suspect) { return may_be_one(suspect) && suspect.fresh > kAllowance; };
  int& windows = next.work.slow_wake_ups;
  const bool goes_on = (symptom.within_a_wake_up || windows >= kLasting) && std::ranges::any_of(suspects, matters);
  windows = goes_on ? std::min(windows, 2 * kLasting) + 1 : std::max(windows, 1) - 1;
  // A fault that has been over for some steps did not just have a break.
  if (now.before.incident.calm == kTrustAfter) windows = 0;
  std::erase_if(suspects, [&](const Finding& suspect) {
    return symptom.within_a_wake_up && may_be_one(suspect) && !now.accuses(suspect.culprit);
  });
}

}  // namespace

std::vector<Finding> find_suspects(const Case& now, const Symptom& symptom, Past& next) {
  WorkExcess work = excess_in_work(now, symptom, next);
  const std::vector<Witness> links = excess_in_links(now, work.dearer, next);
  if (now.mostly_missing()) return {};
  allow_for_the_crowd(now, symptom, work.dearer, next);
  allow_for_newcomers(now, symptom, work.dearer, next);
  excuse_displaced_work(now, next, work);
  if (std::optional<Finding> narrow = find_narrow_stage(now, next); narrow)
    put_down_to_few_tasks(std::move(*narrow), work);
  credit_rival_stage(now, work.stages);
  std::vector<Finding> suspects = explain(now, work.dearer);
  for (Finding& slow : suspects) slow.unlike_work |= may_be_unlike_work(now, slow, next.stages);
  discount_old_flights(now, next, suspects);
  const std::vector<Finding> in_links = explain(now, links);
  for (Finding& more : work.more) blame_abandoned_link(now, next, more);
  for (const std::vector<Finding>& more : {in_links, work.more, work.stages}) {
    suspects.insert(suspects.end(), more.begin(), more.end());
  }
  set_side_by_side(now, suspects);
  std::ranges::stable_sort(suspects, std::greater(),
                           [&](const Finding& f) { return std::pair(cost_of(f, symptom), f.excess); });
  if (suspects.size() > kMostSuspects) suspects.resize(kMostSuspects);
  for (Finding& suspect : suspects) {
    find_cause(now, suspect);
    suspect.guessed |= suspect.culprit.is_link() && suspect.direction_unsure && !was_confirmed(now, suspect);
  }
  excuse_slow_wake_ups(now, symptom, suspects, next);
  // What is left of a window after shedding may hold one worker's batch and not another's, but overtime is no chance.
  const auto may_be_chance = [&](const Finding& f) {
    const bool has_lasted = f.culprit.worker != kNobody && now.members[f.culprit.worker].overtime >= kOne;
    return f.cause == Cause::more_work && !has_lasted && !has_overtime(now, f);
  };
  if (!now.shows_loads()) std::erase_if(suspects, may_be_chance);
  find_tcp_trouble(now, symptom, suspects, next);
  put_down_to_network(now, suspects);
  std::erase_if(suspects, [](const Finding& f) { return is_measured_by_tcp(f) && f.excess == 0; });
  if (const auto network = find_slow_collectives(now, symptom, suspects, next)) suspects.push_back(*network);
  if (const std::optional<Finding> shrunk = find_shrunk_stage(now, symptom, next)) suspects.push_back(*shrunk);
  return suspects;
}

}  // namespace holdup::analysis
