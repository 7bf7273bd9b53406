#include "analysis/window/members.hpp"

#include "analysis/side_by_side.hpp"
#include "analysis/window/crews.hpp"
#include "analysis/window/message_count.hpp"

namespace holdup::analysis {
namespace {

// If sources stated what they recorded, the seal has decided who is silent. Otherwise gaps have to tell, as in a trace.
// The empty segments that a new incarnation sends for the time before its birth stand for a worker that had not begun,
// or had ended. They cannot stand for one that was alive. Nor can one of several incarnations stand for another,
// unless the other is a launch that was `refused`.
// In an elastic job nobody expects a worker that has not begun.
void call_roll(const Observation& seen, WorkerId id, Member& member) {
  const WindowSpec& spec = seen.spec;
  const WorkerFacts& worker = seen.workers[id];
  const bool refused = seen.is_among(spec.refused, id);
  const bool listed = seen.is_among(spec.silent, id), may_lack = listed || !spec.stated;
  bool silent = listed, cut_off = false;
  if (seen.is_among(spec.ended, id)) {
    silent |= may_lack && member.left_over && member.is_alive();  // that end is not of the launch before
    member.life = Life::ended;
  } else if (silent && member.life == Life::ended) {
    member.life = spec.stated ? Life::alive : Life::unborn;  // a new life has been heard of, or the end taken back
  }
  for (const WorkerSummary& slice : worker.slices) {
    const bool alive = member.is_alive();
    const bool expected = spec.is_elastic() ? alive : member.life != Life::ended;
    const bool lacking = may_lack && (slice.present ? slice.opened_unborn && alive : expected);
    const bool lost_a_twin = member.incarnations > 1 && slice.lives_in < member.incarnations && !slice.dropped;
    const bool lacks_birth = slice.present && !slice.opened_unborn && member.life == Life::ended && !slice.dropped &&
                             &slice != &worker.slices.front();
    silent |= lacking || slice.cut_off || (may_lack && (lacks_birth || (lost_a_twin && !refused)));
    member.incarnations = slice.lives_out;
    const bool has_lived = spec.is_elastic() ? alive : member.life != Life::unborn;
    member.reborn |= slice.born && slice.opened_unborn && has_lived && !member.left_over;
    member.left_over &= !slice.born;
    cut_off = slice.cut_off || (cut_off && slice.events == 0);
    const bool is_own_silence = lacking && !slice.born && (member.silent_slices > 0 || !spec.cluster_away);
    member.silent_slices = is_own_silence ? std::min(member.silent_slices, kMostSlices) + 1 : 0;
    member.heard_in_silence = member.silent_slices > 0 &&
                              (member.heard_in_silence || (member.silent_slices > kSlicesPerWindow && slice.heard > 0));
    if (slice.dropped && (!cut_off || slice.lost_events > 0)) member.absence = Member::Absence::dropped;
    if (slice.born && !alive) member.life = Life::alive;
    if (slice.outputs > 0) member.life = Life::marking;
    // A process in which the worker ended tells of a send that its relay lost. That does not end a life elsewhere.
    const bool only_a_loss = slice.opened_unborn && slice.events == 0 && slice.lost_events > 0;
    if (slice.ended && !(alive && only_a_loss)) member.life = Life::ended;
  }
  if (silent) member.absence = Member::Absence::silent;
}

// An elastic job's worker can leave without an `end`: its process was stopped on purpose, the job has carried on
// without it, or it has long been silent.
void let_leave(const Observation& seen, WorkerId id, Member& member) {
  const WindowSpec& spec = seen.spec;
  const WorkerFacts& worker = seen.workers[id];
  const int windows = std::max(member.written_off, member.silent_slices / kSlicesPerWindow);
  const bool expired = !seen.is_among(spec.silent, id) && !worker.ever(&WorkerSummary::present) &&
                       (spec.stated || windows >= kMissedWindows);
  if (seen.is_among(spec.terminated, id)) return member.write_off(1);
  if (expired && member.life != Life::unborn) return member.write_off(0);
  if ((std::exchange(member.written_off, 0) == 0 && windows < kMissedWindows) || worker.ever(&WorkerSummary::born))
    return;
  const bool heard = worker.total(&WorkerSummary::heard) > 0;
  if (!heard && worker.total(&WorkerSummary::addressed) == 0)
    return member.write_off(std::min(windows + 1, kMissedWindows));
  // The job still counts on it, or only its telemetry had stopped.
  member.life = Life::alive;
  member.absence = Member::Absence::silent;
  member.silent_slices = windows * kSlicesPerWindow;
  member.heard_in_silence = heard;
}

// Silence belongs to the process that fell silent, and not to one that has since taken its place.
const segment::Names& names_of(const WorkerFacts& worker, const Member& member, bool was_alive) {
  const segment::Names none;
  const segment::Names& before = member.names;
  if (member.absence != Member::Absence::silent) {
    return worker.names == none && (worker.shed || !worker.ever(&WorkerSummary::born)) ? before : worker.names;
  }
  if (worker.opening_names != none) return worker.opening_names;
  return before != none && (was_alive || worker.names == none) ? before : worker.names;
}

void rank_crews(const Observation& seen, std::vector<Member>& members) {
  constexpr int kTiny = 2;
  std::vector<WorkerId> crews;
  crews.reserve(members.size());
  for (const Member& member : members) crews.push_back(member.crew);
  crews = join_crews(seen, crews);
  std::vector<int> sizes(crews.size() + 1);
  std::vector<bool> marks(crews.size());
  for (WorkerId id = 0; id < crews.size(); ++id) {
    ++sizes[crews[id]];
    const bool has_marked = members[id].outputs.known || members[id].usual_outputs > 0;  // perhaps before a restart
    if (has_marked || seen.workers[id].total(&WorkerSummary::outputs) > 0) marks[crews[id]] = true;
  }
  const bool any_marks = std::ranges::count(marks, true) > 0;
  const int largest = std::ranges::max(sizes);
  for (WorkerId id = 0; id < crews.size(); ++id) {
    const WorkerId crew = members[id].crew = crews[id];
    // One that sent before a restart may first have its restored records to work through.
    const bool matters = marks[crew] || (sizes[crew] == 1 && members[id].usual_sent > 0 && !members[id].heard.known);
    members[id].feeds_outputs = !any_marks || matters;
    members[id].bystander = !matters && sizes[crew] <= kTiny && 2 * sizes[crew] <= largest && largest > kTiny;
  }
}

}  // namespace

void number_places(std::vector<Member>& members) {
  std::map<std::string_view, int> hosts;
  std::map<std::pair<std::string_view, std::string_view>, int> processes;
  for (const Member* last = nullptr; Member & member : members) {
    const auto& [worker, process, host] = member.names;
    // Neighbours mostly share both.
    const bool same_host = last != nullptr && last->names.host == host;
    const bool same_process = same_host && last->names.process == process;
    if (!host.empty()) member.host = same_host ? last->host : hosts.try_emplace(host, hosts.size()).first->second;
    if (!process.empty()) {
      member.process =
          same_process ? last->process : processes.try_emplace({process, host}, processes.size()).first->second;
    }
    last = &member;
  }
}

void rename_crews(std::vector<Member>& members) {
  std::map<WorkerId, WorkerId> firsts;
  for (WorkerId id = 0; id < members.size(); ++id) {
    if (WorkerId& crew = members[id].crew; crew != kNoPeer) crew = firsts.try_emplace(crew, id).first->second;
  }
}

bool is_stranger(const Observation& seen, WorkerId id, const Member& member) {
  return seen.spec.is_elastic() && member.life == Life::unborn && member.is_whole() &&
         !seen.workers[id].ever(&WorkerSummary::present);
}

std::vector<Member> update_members(const Observation& seen, std::vector<Member> members) {
  const Receivers receivers = receivers_in(seen, members);
  for_each_worker(seen.workers.size(), [&](WorkerId id) {
    const WorkerFacts& worker = seen.workers[id];
    Member& member = members[id];
    const bool was_alive = member.is_alive();
    call_roll(seen, id, member);
    if (seen.spec.is_elastic()) let_leave(seen, id, member);
    count_messages(seen, id, receivers, was_alive, member);
    // The others take over its part of the work, so the job's rates must not make up for it. A collective may miss it.
    if (seen.spec.is_elastic() && !was_alive && !member.is_alive())
      static_cast<Habits&>(member) = {.entries = member.entries, .groups = member.groups};
    member.names = names_of(worker, member, was_alive);
  });
  side_by_side(members.size(), 2,
               [&](std::size_t turn) { turn == 0 ? number_places(members) : rank_crews(seen, members); });
  return members;
}

}  // namespace holdup::analysis
