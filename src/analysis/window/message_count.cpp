#include "analysis/window/message_count.hpp"

namespace holdup::analysis {
namespace {

// A message is taken to be lost once its sender's others have come promptly for so many windows. While none comes at
// all, its receiver may be stalled, and it is awaited for kMissedWindows.
constexpr int kOvertakenWindows = 3;

std::int64_t sent_in_last(const WorkerFacts& worker, std::int64_t slices) {
  std::int64_t sent = 0;
  for (const WorkerSummary& slice : std::span(worker.slices).last(slices)) sent += slice.sent;
  return sent;
}

// How much of the count the delays of the window's messages leave no room for. `opening` is as the window began.
std::int64_t unclaimed_in(const WorkerFacts& worker, std::int64_t opening, std::int64_t closing) {
  const Transit& transit = worker.transit;
  const std::int64_t heard = worker.total(&WorkerSummary::heard);
  if (transit.longest >= kWindowLength) return 0;
  const std::int64_t spare = transit.timed >= heard
                                 ? opening - transit.carried
                                 : closing - sent_in_last(worker, transit.longest / kSliceLength + 1);
  return std::clamp<std::int64_t>(spare, 0, closing);
}

void forget_lost_messages(const WorkerFacts& worker, std::int64_t opening, Member& member) {
  const bool is_heard = worker.total(&WorkerSummary::heard) > 0;
  member.unclaimed = std::min(member.unclaimed, member.in_flight);
  if (is_heard && worker.transit.timed == 0 && worker.transit.longest == 0) return;  // the sample has none of them
  const std::int64_t unclaimed = unclaimed_in(worker, opening, member.in_flight);
  member.unclaimed = member.unclaimed_for == 0 ? unclaimed : std::min(member.unclaimed, unclaimed);
  member.unclaimed_for = member.unclaimed > 0 ? member.unclaimed_for + 1 : 0;
  if (member.unclaimed_for < (is_heard ? kOvertakenWindows : kMissedWindows)) return;
  member.in_flight -= std::exchange(member.unclaimed, 0);
  member.unclaimed_for = 0;
}

// The count does not rise across a gap, but for what has only just been sent. It is then checked at the first chance.
void bridge_gap(const WorkerFacts& worker, std::int64_t opening, bool all_sent, bool all_received, Member& member) {
  const std::int64_t usual = member.usual_sent / kOne;
  const std::int64_t just_sent = std::min(sent_in_last(worker, 1), usual / kSlicesPerWindow + 1);
  if (!all_received) member.in_flight = std::min(member.in_flight, std::max(opening, just_sent));
  if (!all_sent) member.in_flight = std::max({member.in_flight, std::min(opening, usual + 1), just_sent});
  member.unclaimed = member.in_flight;
  member.unclaimed_for = member.in_flight > 0 ? std::max(member.unclaimed_for, kOvertakenWindows - 1) : 0;
}

}  // namespace

Receivers receivers_in(const Observation& seen, std::span<const Member> members) {
  Receivers worst = seen.spec.shed > 0 ? Receivers::lacking_events : Receivers::whole;
  for (const WorkerId id : seen.ids()) {
    const WorkerFacts& worker = seen.workers[id];
    if (worker.is_whole() || worker.total(&WorkerSummary::addressed) == 0) continue;
    const bool lacks_events = worker.ever(&WorkerSummary::dropped) || seen.is_among(seen.spec.silent, id) ||
                              (members[id].is_alive() && !worker.ever(&WorkerSummary::ended));
    worst = std::max(worst, lacks_events ? Receivers::lacking_events : Receivers::not_running);
  }
  return worst;
}

void count_messages(const Observation& seen, WorkerId id, Receivers receivers, bool was_alive, Member& member) {
  const WorkerFacts& worker = seen.workers[id];
  const std::int64_t sent = worker.total(&WorkerSummary::sent), heard = worker.total(&WorkerSummary::heard);
  const bool has_events = worker.ever(&WorkerSummary::born);
  member.unseen_for = has_events || heard > 0 ? 0 : std::min(member.unseen_for + 1, kMissedWindows);
  if (has_events || member.unseen_for == kMissedWindows || seen.is_among(seen.spec.expired, id))
    member.ran_unrecorded = 0;
  const std::int64_t opening = std::max(member.in_flight, worker.transit.carried), left = opening + sent - heard;
  member.in_flight = std::clamp<std::int64_t>(left, 0, kMaxAmount);
  const std::int64_t surplus = member.silent_slices > kSlicesPerWindow ? member.surplus + heard : -left;
  member.surplus = member.silent_slices == 0 ? 0 : std::clamp(surplus, -kMaxAmount, kMaxAmount);
  // A life that is heard more than it has sent was sending before it was recorded.
  const bool began_unseen = !was_alive && ((worker.slices.front().born && !worker.slices.front().opened_unborn) ||
                                           (left < 0 && member.is_alive()));
  const bool all_sent = member.is_whole() && member.written_off == 0 && seen.spec.shed == 0 && !began_unseen;
  const bool all_received = receivers != Receivers::lacking_events;
  // They may wait in a queue, or be taken by a process that nobody has heard of.
  if (receivers == Receivers::not_running) member.in_flight = std::min(member.in_flight, std::max(opening, sent));
  if (all_sent) forget_lost_messages(worker, opening, member);
  if (!all_sent || !all_received) bridge_gap(worker, opening, all_sent, all_received, member);
  if (!all_sent) return;
  const auto is_only_heard = [](const WorkerSummary& slice) { return !slice.born && slice.heard > 0; };
  const bool shows = left < 0 && !member.is_alive() && std::ranges::any_of(worker.slices, is_only_heard);
  member.ran_unrecorded = std::min(member.ran_unrecorded + (shows ? 1 : 0), 2);
  if (shows || member.ran_unrecorded == 2) member.absence = Member::Absence::silent;
}

}  // namespace holdup::analysis
