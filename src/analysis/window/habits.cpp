#include "analysis/window/habits.hpp"

#include "analysis/window/members.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kGroupsKept = 4, kFillersKept = 4;
constexpr int kLongestMs = 600'000, kLongestSlices = kLongestMs / 100;
// The time before something first happens counts as a gap, up to this.
constexpr int kFirstSlices = 63;
// Each window in which a rhythm goes on takes this part off its usual gap.
constexpr int kRhythmFade = 16;

int in_ms(Nanos time) { return static_cast<int>(std::clamp<Nanos>(time / kMillisecond, 0, kLongestMs)); }

void note_groups(const WorkerFacts& worker, std::vector<std::uint32_t>& groups) {
  for (const WorkerSummary& slice : worker.slices) {
    if (slice.group == kNoPeer) continue;
    std::erase(groups, slice.group);
    groups.push_back(slice.group);
    if (groups.size() > kGroupsKept) groups.erase(groups.begin());
  }
}

// A length stands for about two of the worker's own steps, so a long run and a long wait may end in different windows.
// What a fault made longer is forgotten once the worker is back at its `usual` step.
void note_lengths(const Observation& seen, const WorkerFacts& worker, Nanos usual, Member& member) {
  const Nanos longest = std::max({worker.longest_run(), worker.most(&WorkerSummary::longest_wait),
                                  seen.running_for(worker), seen.waiting_for(worker)});
  if (2 * longest < kWindowLength && longest <= 2 * usual && usual < kWindowLength) member.run_ms = member.wait_ms = 0;
  const int step_ms = std::clamp(member.run_ms, 0, kLongestMs) + std::clamp(member.wait_ms, 0, kLongestMs);
  const auto follow = [&](int& ms, Nanos now) {
    ms = std::max(in_ms(now), in_ms(scale(ms * kMillisecond, 2 * step_ms, 2 * step_ms + 1000)));
  };
  follow(member.run_ms, worker.longest_run());
  follow(member.wait_ms, worker.most(&WorkerSummary::longest_wait));
}

}  // namespace

void Rhythm::add(const WorkerFacts& worker, std::int64_t WorkerSummary::*count, bool learn) {
  if (worker.total(count) > 0) usual_ms -= usual_ms / kRhythmFade;
  for (const WorkerSummary& slice : worker.slices) {
    if (slice.*count == 0) {
      if (known || slice.born) gap = std::min(gap + 1, known ? kLongestSlices : kFirstSlices);
      continue;
    }
    if (learn) usual_ms = std::max(usual_ms, in_ms(since()));
    gap = 0;
    known = true;
  }
}

std::vector<Member> update_habits(const Observation& seen, const std::set<std::string>& fillers, bool learn,
                                  Nanos usual_step, std::vector<Member> members) {
  for (WorkerId id = 0; id < seen.workers.size(); ++id) {
    const WorkerFacts& worker = seen.workers[id];
    Member& member = members[id];
    member.heard.add(worker, &WorkerSummary::heard, learn);
    member.outputs.add(worker, &WorkerSummary::outputs, learn && member.is_whole());
    if (!member.is_whole()) member.outputs.gap = 0;
    member.input.add(worker, &WorkerSummary::idle, learn && member.is_whole());
    member.entries.add(worker, &WorkerSummary::entries, learn && member.is_whole());
    if (!member.is_whole()) member.input.gap = member.entries.gap = 0;
    if (learn && worker.total(&WorkerSummary::idle) >= kWindowLength / 50) {
      member.source |= 2 * worker.total(&WorkerSummary::sent) > worker.total(&WorkerSummary::received);
    }
    for (const OpUse& use : worker.uses)
      (fillers.contains(seen.ops[use.op]) ? member.filling : member.busy) += of_window(use.busy);
    member.receives |= worker.total(&WorkerSummary::received) > 0;
    note_groups(worker, member.groups);
    if (learn) note_lengths(seen, worker, usual_step, member);
  }
  return members;
}

std::set<std::string> find_fillers(const Observation& seen, std::set<std::string> fillers) {
  const std::vector<int> instances = seen.instances();
  std::vector<int> votes(seen.ops.size());
  std::vector<bool> ended_by_message(seen.ops.size());
  for (const WorkerFacts& worker : seen.workers) {
    const Nanos accounted =
        worker.total(&WorkerSummary::busy) + worker.total(&WorkerSummary::blocked) + worker.total(&WorkerSummary::idle);
    const bool awaits =
        std::ranges::any_of(worker.slices, [](const WorkerSummary& slice) { return slice.awaited != kNoPeer; });
    for (const OpUse& use : worker.uses) {
      const bool fills = 2 * use.looping > use.busy && of_window(accounted) >= percent(99);
      votes[use.op] += fills ? 1 : -1;
      if (fills && awaits) ended_by_message[use.op] = true;
    }
  }
  for (OpId op = 0; op < votes.size(); ++op) {
    if (votes[op] > 0 && ended_by_message[op] && fillers.size() < kFillersKept) fillers.insert(seen.ops[op]);
    if (2 * votes[op] < -instances[op]) fillers.erase(seen.ops[op]);
  }
  return fillers;
}

Nanos step_of(std::span<const Member> members) {
  std::vector<Nanos> steps;
  for (const Member& member : members) {
    const Nanos step = (Nanos{member.run_ms} + member.wait_ms) * kMillisecond;
    if (member.is_live() && member.is_whole()) steps.push_back(step);
  }
  return median(std::move(steps));
}

}  // namespace holdup::analysis
