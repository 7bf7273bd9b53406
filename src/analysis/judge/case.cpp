#include "analysis/judge/case.hpp"

#include <functional>
#include <numeric>

#include "analysis/judge/crews.hpp"
#include "analysis/window/undelivered.hpp"

namespace holdup::analysis {
namespace {

// Less than this is too little to divide up.
constexpr Ratio kLeastActive = percent(5);
// Work begins with a window that has this many times the events of any before it.
constexpr std::int64_t kOnsetOfWork = 4;

// The empty segments that a new incarnation sends for the time before its birth stand for a worker that had not begun,
// or had ended. They cannot stand for one that was alive.
// Nor can one of several `lives` stand for another.
Member call_roll(const WorkerFacts& worker, Life life, std::uint32_t lives) {
  Member member;
  bool silent = false, cut_off = false;
  for (const WorkerSummary& slice : worker.slices) {
    const bool alive = life == Life::alive || life == Life::marking;
    const bool lacking = slice.present ? slice.opened_unborn && alive : life != Life::ended;
    silent |= lacking || slice.cut_off || (slice.lives_in < lives && !slice.dropped);
    lives = slice.lives_out;
    cut_off = slice.cut_off || (cut_off && slice.events == 0);
    member.silent_slices = lacking && !slice.born ? member.silent_slices + 1 : 0;
    if (slice.dropped && (!cut_off || slice.lost_events > 0)) member.absence = Member::Absence::dropped;
    if (slice.born && !alive) life = Life::alive;
    if (slice.outputs > 0) life = Life::marking;
    if (slice.ended) life = Life::ended;
  }
  if (silent) member.absence = Member::Absence::silent;
  member.life = life;
  return member;
}

// Silence belongs to the process that fell silent, and not to one that has since taken its place.
const segment::Names& names_of(const WorkerFacts& worker, const Member& member, const segment::Names& before) {
  const segment::Names none;
  if (member.absence != Member::Absence::silent) {
    return worker.names == none && !worker.ever(&WorkerSummary::born) ? before : worker.names;
  }
  if (worker.opening_names != none) return worker.opening_names;
  const bool was_running = member.life != Life::unborn && !worker.slices.front().born;
  return before != none && (was_running || worker.names == none) ? before : worker.names;
}

Voice listen(const WorkerFacts& worker, const Member& member, Voice before) {
  // Messages that it sent before it fell silent may take a while to be received.
  if (member.silent_slices > 0)
    return member.silent_slices == kSlicesPerWindow && worker.last().heard > 0 ? Voice::unseen : before;
  if (worker.total(&WorkerSummary::heard) == 0) return before == Voice::none ? Voice::none : Voice::rare;
  return before == Voice::none || before == Voice::rare ? Voice::lately : Voice::regular;
}

void time_quiet(const WorkerFacts& worker, char quiet, char usual, Member& member) {
  member.quiet = quiet - '0';
  member.usual_quiet = std::max(0, usual - '0' - (worker.total(&WorkerSummary::heard) > 0 ? 1 : 0));
  for (const WorkerSummary& slice : worker.slices) {
    if (slice.heard > 0) member.usual_quiet = std::max(member.usual_quiet, member.quiet);
    member.quiet = slice.heard > 0 ? 0 : std::min(member.quiet + 1, Member::kLongestQuiet);
  }
}

void rank_crews(const std::vector<WorkerId>& crews, std::vector<Member>& members) {
  constexpr int kTiny = 2;
  std::vector<int> sizes(crews.size() + 1);
  std::vector<bool> marks(crews.size());
  for (WorkerId id = 0; id < crews.size(); ++id) {
    ++sizes[crews[id]];
    if (members[id].life == Life::marking) marks[crews[id]] = true;
  }
  const bool any_marks = std::ranges::count(marks, true) > 0;
  const int largest = std::ranges::max(sizes);
  for (WorkerId id = 0; id < crews.size(); ++id) {
    const WorkerId crew = crews[id];
    members[id].feeds_outputs = !any_marks || marks[crew];
    members[id].bystander = !marks[crew] && sizes[crew] <= kTiny && 2 * sizes[crew] <= largest && largest > kTiny;
  }
}

// Crews do not wait for each other, so each has a critical path of its own, of which the window's is a blend.
void measure_dilution(const std::vector<WorkerId>& crews, const PathFacts& path, std::vector<Member>& members) {
  const auto counts = [&](WorkerId id) { return members.at(id).feeds_outputs && !members[id].bystander; };
  std::vector<Nanos> times(crews.size());
  std::vector<std::int64_t> sizes(crews.size());
  for (const auto& [account, charge] : path.charges) {
    const bool in_crew = account.activity <= Activity::buffered;
    if (in_crew && counts(account.subject)) times[crews[account.subject]] += charge.time;
  }
  for (WorkerId id = 0; id < crews.size(); ++id) sizes[crews[id]] += counts(id) ? 1 : 0;
  const Nanos time = std::reduce(times.begin(), times.end());
  const std::int64_t size = std::reduce(sizes.begin(), sizes.end());
  for (WorkerId id = 0; id < crews.size(); ++id) {
    const WorkerId crew = crews[id];
    if (counts(id) && times[crew] > 0)
      members[id].dilution = std::min(ratio(time, times[crew]), ratio(size, sizes[crew]));
  }
}

// The path's time on anything but `input` and the workers that are `left_out`.
Nanos time_at_work(const PathFacts& path, const std::vector<Member>& members, auto left_out) {
  Nanos time = 0;
  for (const auto& [account, charge] : path.charges) {
    const bool on_worker = account.activity <= Activity::buffered || account.activity == Activity::unknown;
    if (account.activity != Activity::input && !(on_worker && left_out(members.at(account.subject))))
      time += charge.time;
  }
  return time;
}

// A timer ends a path as input does. Where no worker is plainly a source, and the paths from the outputs miss most of
// what the job does, they have probably ended at one that holds messages back for a batch.
bool timers_cut_paths(const Observation& seen, const std::vector<Member>& members) {
  const auto is_source = [](const WorkerFacts& worker) {
    const std::int64_t received = worker.total(&WorkerSummary::received);
    return worker.total(&WorkerSummary::idle) > 0 &&
           (received == 0 || 10 * received < 9 * worker.total(&WorkerSummary::sent));
  };
  if (seen.lanes.size() < 2 || std::ranges::any_of(seen.workers, is_source)) return false;
  const auto apart = [](const Member& member) { return !member.feeds_outputs; };
  return time_at_work(seen.lanes[1], members, apart) >=
         std::max(kWindowLength / 2, 2 * time_at_work(seen.lanes[0], members, apart));
}

}  // namespace

Case::Case(const Observation& observation, const Precedent& precedent) : seen(observation), before(precedent.history) {
  crews = join_crews(seen, before.crews);
  arrears = carry_arrears(seen, before.arrears);
  for (WorkerId id = 0; id < seen.workers.size(); ++id) {
    const WorkerFacts& worker = seen.workers[id];
    Member& member = members.emplace_back(
        call_roll(worker, static_cast<Life>(before.lives[id]), before.shared.contains(id) ? before.shared.at(id) : 0));
    member.names = names_of(worker, member, precedent.names[id]);
    member.voice = listen(worker, member, static_cast<Voice>(before.voices[id]));
    if (member.voice != Voice::none) time_quiet(worker, before.quiet[id], before.usual_quiet[id], member);
    outputs_say_little |= member.life == Life::marking && worker.total(&WorkerSummary::outputs) == 0;
  }
  rank_crews(crews, members);
  outputs_say_little |= timers_cut_paths(seen, members);
  path = outputs_say_little && seen.lanes.size() > 1 ? blend(seen.lanes[0], seen.lanes[1]) : seen.lanes[0];
  const std::vector<Ratio> shares = path.worker_shares(members.size());
  for (WorkerId id = 0; id < members.size(); ++id) members[id].share = shares[id];
  measure_dilution(crews, path, members);
  active = ratio(time_at_work(path, members, std::mem_fn(&Member::bystander)), kWindowLength);
}

int Case::windows_at_work() const {
  return seen.total(&WorkerSummary::events) > kOnsetOfWork * before.most_events ? 0 : before.at_work;
}

bool Case::mostly_missing() const {
  std::size_t missing = 0, expected = 0;
  for (const Member& member : members) {
    missing += member.absence != Member::Absence::none ? 1 : 0;
    expected += member.absence != Member::Absence::none || member.life != Life::ended ? 1 : 0;
  }
  return 2 * missing > expected;
}

bool Case::is_among(WorkerId worker, const Culprit& culprit) const {
  if (culprit.worker != kNobody) return culprit.worker == static_cast<int>(worker);
  const segment::Names& names = members.at(worker).names;
  return culprit.host == names.host && (culprit.process.empty() || culprit.process == names.process);
}

bool Case::same_process(WorkerId a, WorkerId b) const {
  const segment::Names& ours = members.at(a).names;
  const segment::Names& theirs = members.at(b).names;
  return a == b || (!ours.process.empty() && ours.process == theirs.process && ours.host == theirs.host);
}

Ratio Case::of_active(Ratio share) const { return std::min(kOne, ratio(share, std::max(active, kLeastActive))); }

std::map<WorkerId, std::int64_t> worst_by_process(const Case& now, const std::vector<std::int64_t>& values,
                                                  std::int64_t least) {
  constexpr std::size_t kProcesses = 8;
  std::vector<std::pair<std::int64_t, WorkerId>> ranked;
  for (WorkerId worker = 0; worker < values.size(); ++worker) {
    if (values[worker] >= least) ranked.emplace_back(values[worker], worker);
  }
  std::ranges::sort(ranked, std::greater());
  std::map<WorkerId, std::int64_t> worst;
  for (const auto& entry : ranked) {
    const auto beside = [&](const auto& kept) { return now.same_process(entry.second, kept.first); };
    if (worst.size() < kProcesses && std::ranges::none_of(worst, beside)) worst[entry.second] = entry.first;
  }
  return worst;
}

std::int64_t common_to_others(const Case& now, const std::map<WorkerId, std::int64_t>& values, WorkerId worker) {
  std::vector<std::int64_t> others;
  for (const auto& [other, value] : values) {
    if (!now.same_process(worker, other)) others.push_back(value);
  }
  keep_first(others, 2, std::greater());
  return others.size() < 2 ? 0 : others.back();
}

}  // namespace holdup::analysis
