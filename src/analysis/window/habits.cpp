#include "analysis/window/habits.hpp"

#include "analysis/side_by_side.hpp"
#include "analysis/window/members.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kGroupsKept = 4, kFillersKept = 4;
constexpr int kLongestMs = 600'000;
// Each window in which a rhythm goes on takes this part off its usual gap.
constexpr int kRhythmFade = 16;
// A gap is as long as usual if it is within this part of that.
constexpr int kLeeway = 8;
// After this many windows of short steps, a long one before them was no step.
constexpr int kBrisk = 5;
// A worker is seldom woken if it takes this many times as long to come round as the job, and does that much less.
constexpr int kSeldom = 8;
// A worker that fills its waits is usually busier than this, until its background work is known for that.
constexpr Ratio kNeverIdle = percent(90);

int in_ms(Nanos time) { return static_cast<int>(std::clamp<Nanos>(time / kMillisecond, 0, kLongestMs)); }

void note_groups(const WorkerFacts& worker, std::vector<std::uint32_t>& groups) {
  for (const WorkerSummary& slice : worker.slices) {
    if (slice.group == kNoPeer) continue;
    std::erase(groups, slice.group);
    groups.push_back(slice.group);
    if (groups.size() > kGroupsKept) groups.erase(groups.begin());
  }
}

// It is the only operator that makes records of what the worker receives. That is work, however its runs are cut.
bool takes_the_input(const WorkerFacts& worker, const OpUse& use) {
  const auto counts_too = [&](const OpUse& other) { return &other != &use && other.done_records > 0; };
  return use.done_records > 0 && std::ranges::none_of(worker.uses, counts_too);
}

Nanos own_step(const Member& member) { return (Nanos{member.run_ms} + member.wait_ms) * kMillisecond; }

// A length stands for about two of the worker's own steps, so a long run and a long wait may end in different windows.
// What a fault made longer is forgotten once the worker is back at its `usual` step.
void note_lengths(const Observation& seen, const WorkerFacts& worker, Nanos usual, Member& member) {
  const Nanos longest = std::max({worker.longest_run(), worker.most(&WorkerSummary::longest_wait),
                                  seen.running_for(worker), seen.waiting_for(worker)});
  const bool brisk = 2 * longest < kWindowLength;
  const bool far_shorter = 2 * kSeldom * longest < own_step(member);
  member.brisk = worker.longest_run() > 0 && (brisk || far_shorter) ? std::min(member.brisk + 1, kBrisk)
                 : far_shorter && longest > 0                       ? member.brisk
                                                                    : 0;
  const bool outlived =
      member.brisk == kBrisk && std::max(member.run_ms, member.wait_ms) * kMillisecond >= kWindowLength;
  if (outlived || (brisk && longest <= 2 * usual && usual < kWindowLength)) member.run_ms = member.wait_ms = 0;
  const int step_ms = std::clamp(member.run_ms, 0, kLongestMs) + std::clamp(member.wait_ms, 0, kLongestMs);
  const auto follow = [&](int& ms, Nanos now) {
    ms = std::max(in_ms(now), in_ms(scale(ms * kMillisecond, 2 * step_ms, 2 * step_ms + 1000)));
  };
  follow(member.run_ms, worker.longest_run());
  follow(member.wait_ms, worker.most(&WorkerSummary::longest_wait));
}

// Where collectives are nested, inner groups go at their own pace until all meet for the step's output. Only such a
// whole step is typical of the job. Outputs that are rarer than this are checkpoints, and no steps.
Nanos outer_step(const std::vector<const Member*>& members) {
  constexpr Nanos kLongestStep = 15 * kSecond;
  Nanos step = kMaxAmount;
  for (const Member* member : members) {
    if (member->groups.size() < 2 || !member->outputs.known) return 0;
    step = std::min(step, member->outputs.usual());
  }
  return step > kWindowLength && step <= kLongestStep ? step : 0;
}

}  // namespace

void Rhythm::add(const WorkerFacts& worker, std::initializer_list<std::int64_t WorkerSummary::*> counts, bool learn,
                 bool whole) {
  const auto happened = [&](const WorkerSummary& slice) {
    return std::ranges::any_of(counts, [&](auto count) { return slice.*count > 0; });
  };
  if (std::exchange(blind, !whole) && whole) gap = 0;
  const Nanos last = usual();
  if (std::ranges::any_of(worker.slices, happened)) {
    // The time before it first happened says little, and is soon forgotten.
    usual_ms -= is_regular() ? usual_ms / kRhythmFade : usual_ms * 2 / 3;
    windows = std::min(windows + 1, kRegular);
  }
  for (const WorkerSummary& slice : worker.slices) {
    if (!happened(slice)) {
      if (known || slice.born) gap = std::min(gap + 1, known ? kMostSlices : kFirstSlices);
      continue;
    }
    if (since() >= kWindowLength)
      beats = std::abs(since() - last) <= kSliceLength + last / kLeeway ? std::min(beats + 1, kRegular) : 0;
    if (learn && whole) usual_ms = std::max(usual_ms, in_ms(since()));
    gap = 0;
    known = true;
  }
}

std::vector<Member> update_habits(const Observation& seen, const std::set<std::string>& fillers, bool learn,
                                  Nanos usual_step, std::vector<Member> members) {
  std::set<WorkerId> lacking;  // crews
  for (const Member& member : members) {
    if (!member.is_whole()) lacking.insert(member.crew);
  }
  for_each_worker(seen.workers.size(), [&](WorkerId id) {
    const WorkerFacts& worker = seen.workers[id];
    Member& member = members[id];
    const bool whole = member.is_whole();
    const Habits before = static_cast<const Habits&>(member);
    // Its messages may have gone to those whose receives are lacking.
    const bool unheard = member.heard.known && lacking.contains(member.crew);
    member.heard.add(worker, {&WorkerSummary::heard, unheard ? &WorkerSummary::sent : &WorkerSummary::heard}, learn,
                     whole);
    member.outputs.add(worker, {&WorkerSummary::outputs}, learn, whole);
    member.input.add(worker, {&WorkerSummary::idle}, learn, whole);
    member.entries.add(worker, {&WorkerSummary::entries}, learn, whole);
    if (!whole) member.outputs.gap = member.input.gap = member.entries.gap = 0;
    // What is rare may have happened in the slices that were shed.
    for (const auto field : {&Habits::heard, &Habits::outputs, &Habits::input, &Habits::entries}) {
      Rhythm& rhythm = member.*field;
      if (!seen.covers((before.*field).usual())) rhythm.usual_ms = std::max(rhythm.usual_ms, (before.*field).usual_ms);
      if (worker.shed && whole && !seen.covers(kSeldom * rhythm.usual())) rhythm.gap = 0;
    }
    if (learn && worker.total(&WorkerSummary::idle) >= kWindowLength / 50) {
      member.source |= 2 * worker.total(&WorkerSummary::sent) > worker.total(&WorkerSummary::received);
    }
    for (const OpUse& use : worker.uses)
      (fillers.contains(seen.ops[use.op]) ? member.filling : member.busy) += of_window(use.busy);
    member.receives |= worker.total(&WorkerSummary::received) > 0;
    member.takes_tasks |= !worker.tasks.empty();
    note_groups(worker, member.groups);
    if (learn) note_lengths(seen, worker, usual_step, member);
  });
  return members;
}

std::set<std::string> find_fillers(const Observation& seen, std::span<const Member> before,
                                   std::set<std::string> fillers) {
  const std::vector<int> instances = seen.instances();
  std::vector<int> votes(seen.ops.size());
  std::vector<bool> ended_by_message(seen.ops.size());
  for (WorkerId id = 0; id < seen.workers.size(); ++id) {
    const WorkerFacts& worker = seen.workers[id];
    const bool used_to_wait = before[id].usual_busy > 0 && before[id].usual_busy < kNeverIdle;
    const auto is_accounted_for = [&] {
      return of_window(worker.total(&WorkerSummary::busy) + worker.total(&WorkerSummary::blocked) +
                       worker.total(&WorkerSummary::idle)) >= percent(99);
    };
    const auto awaits = [](const WorkerSummary& slice) { return slice.awaited != kNoPeer; };
    for (const OpUse& use : worker.uses) {
      const bool fills = 2 * use.looping > use.busy && is_accounted_for() && !takes_the_input(worker, use);
      votes[use.op] += fills ? 1 : -1;
      if (fills && !used_to_wait && std::ranges::any_of(worker.slices, awaits)) ended_by_message[use.op] = true;
    }
  }
  for (OpId op = 0; op < votes.size(); ++op) {
    if (votes[op] > 0 && ended_by_message[op] && fillers.size() < kFillersKept) fillers.insert(seen.ops[op]);
    if (2 * votes[op] < -instances[op]) fillers.erase(seen.ops[op]);
  }
  return fillers;
}

Nanos step_on_path(const PathFacts& path, std::span<const Member> members) {
  const std::vector<Ratio> shares = path.worker_shares(members.size());
  std::vector<std::pair<Nanos, Ratio>> steps;
  steps.reserve(members.size());
  for (WorkerId id = 0; id < members.size(); ++id) steps.emplace_back(own_step(members[id]), shares[id]);
  // The longest quarter of the path is left out.
  return weighted_quantile(std::move(steps), percent(75));
}

Nanos step_of(std::span<const Member> members, Nanos on_path) {
  const auto work_of = [](const Member& member) { return std::max(member.usual_busy, member.busy); };
  Nanos cycle = kMaxAmount;
  Ratio work = 0;
  std::vector<const Member*> present;
  for (const Member& member : members) {
    if (!member.is_live() || !member.is_whole()) continue;
    present.push_back(&member);
    work += work_of(member);
    if (member.outputs.is_regular()) cycle = std::min(cycle, member.outputs.usual() + kSliceLength);
  }
  const Nanos round = std::max(on_path, cycle == kMaxAmount ? kSliceLength : cycle);
  std::vector<Nanos> steps;
  for (const Member* member : present) {
    // Without outputs, the path may be that of any chatty pair.
    const bool idles = kSeldom * work_of(*member) * std::ssize(present) < work;
    const bool seldom = own_step(*member) > (idles ? std::max(kWindowLength, 2 * round) : kSeldom * round);
    if (!seldom || (!idles && cycle == kMaxAmount)) steps.push_back(own_step(*member));
  }
  return std::max(steps.empty() ? on_path : median(std::move(steps)), outer_step(present));
}

}  // namespace holdup::analysis
