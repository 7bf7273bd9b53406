#include "assembler/planner.hpp"

#include <algorithm>

#include "assembler/capacity.hpp"
#include "assembler/grouping.hpp"
#include "base/assert.hpp"
#include "wire/backlog.hpp"

namespace holdup::assembler {
namespace {

// Each window named in advance is one in which a restarted peer has no vote, so stay just far enough ahead to hide an
// election in the ledger.
constexpr Nanos kLead = kSecond;
constexpr Nanos kNextPlannerAfter = 300 * kMillisecond;
constexpr Nanos kPlanEvery = 100 * kMillisecond;
constexpr Nanos kFoundersEnrolWithin = 3 * kSecond;
constexpr Nanos kReturnersAnswerWithin = 400 * kMillisecond, kReturnersFollowWithin = kSecond;
constexpr std::size_t kSpansPerReply = 16;

}  // namespace

Planner::Planner(cluster::Context& context, const cells::Routing& routing, const SplitRule& split_rule)
    : context_(context), routing_(routing), split_rule_(split_rule) {
  context.router.on<wire::Locate>([this](wire::Locate request) { return locate(std::move(request)); });
  scope_.spawn(keep_ahead());
}

wire::Task<wire::Locate::Reply> Planner::locate(wire::Locate request) {
  context_.hearing.note(request.sources, context_.loop.now());
  context_.mirror.hear(request.mark, request.peers);
  wire::Locate::Reply reply{.mark = context_.mirror.mark()};
  if (const auto time = context_.roll.time()) {
    reply.time = time->now;
    reply.uncertainty = time->uncertainty;
  }
  if (!routing_.is_home(request.job)) {
    reply.cell = routing_.redirection(request.job);
    co_return reply;
  }
  for (auto span = context_.ledger().span_from(request.from); span && reply.spans.size() < kSpansPerReply;
       span = context_.ledger().span_from(span->last + 1)) {
    reply.spans.push_back(*span);
  }
  // This peer may be cut off, and the only one that the source knows.
  if (reply.spans.empty() && !context_.ledger().spans.empty())
    reply.spans.push_back(*context_.ledger().spans.rbegin()->second);
  const cluster::Job* job = context_.ledger().job(request.job);
  if (job != nullptr) {
    reply.stream = job->record->stream;
    reply.has_place = has_place(job, context_.open_window());
    reply.open_from = first_slice(job->record->decided + 1);
  }
  reply.suspects = suspects_.choose(job, request, context_.loop.now());
  co_return reply;
}

Seating Planner::choose_seats() const {
  std::vector<wire::Address> fit, spare;
  for (const auto& [peer, record] : context_.ledger().peers) {
    if (record->duty == cluster::Duty::removed) continue;
    const auto health = context_.roll.health(peer);
    // What was last heard of a peer that has been given up may be from before it was lost.
    const bool lost = record->is_given_up() && health && health->archived < record->revision;
    const bool able = health && health->following && health->disk_works() && !health->disk_full;
    (able && record->duty == cluster::Duty::active && !lost ? fit : spare).push_back(peer);
  }
  // A draining peer may be gone for good before the seal.
  std::ranges::stable_sort(spare, {}, [&](const wire::Address& peer) {
    const bool leaving = context_.ledger().peers.at(peer)->duty != cluster::Duty::active;
    return std::pair(leaving, !context_.roll.responsive(peer));
  });
  return {context_.ledger(), std::move(fit), spare};
}

wire::Span Planner::plan(WindowId first, WindowId last, const Seating& seating) const {
  const cluster::Redundancy& redundancy = seating.redundancy();
  wire::Span span{first, last, seating.seats(), redundancy.tolerate(), redundancy.zones_bind()};
  span.rotation = seating.rotation(context_.roll.starved_tiers());
  span.splits = plan_splits(context_.ledger(), seating, split_rule_);
  plan_groups(context_.ledger(), span);
  if (span.grouped) span.groups = seating.groups(wire::kGroups);
  level_groups(context_.ledger(), span);
  HOLDUP_ASSERT(span.is_valid());
  return span;
}

bool Planner::awaits_founders() {
  const cluster::Redundancy redundancy(context_.ledger());
  const bool too_few =
      redundancy.tolerate() < redundancy.wanted() || (redundancy.has_zones() && !redundancy.zones_bind());
  if (!too_few || !context_.ledger().spans.empty()) return false;
  waited_for_founders_ += kPlanEvery;
  return waited_for_founders_ < kFoundersEnrolWithin;
}

bool Planner::awaits_returners(WindowId windows) {
  const auto is_returning = [this](const auto& peer) {
    const auto& health = context_.roll.health(peer.first);
    return peer.second->is_to_stay() &&
           (health ? !health->following : context_.roll.silent_for(peer.first) < kReturnersAnswerWithin);
  };
  const bool any = windows > wire::kBacklogWindows && std::ranges::any_of(context_.ledger().peers, is_returning);
  waited_for_returners_ = any ? waited_for_returners_ + kPlanEvery : 0;
  return any && waited_for_returners_ <= kReturnersFollowWithin;
}

wire::Task<> Planner::keep_ahead() {
  for (;;) {
    co_await wire::sleep(context_.loop, kPlanEvery);
    const auto time = context_.roll.time();
    if (!time || !context_.mirror.fresh()) continue;
    const WindowId end = context_.ledger().spans_end();
    const auto rank = static_cast<Nanos>(std::min<std::size_t>(context_.roll.rank(end), 3));
    if (time->now + kLead - rank * kNextPlannerAfter < window_start(end + 1)) continue;

    const WindowId first = std::max(end + 1, window_at(time->now) - kReachBackWindows);
    const Seating seating = choose_seats();
    if (seating.seats().empty() || awaits_founders() || awaits_returners(window_at(time->now) - first)) continue;
    wire::Span span = plan(first, window_at(time->now + kLead), seating);
    span.shed = shedder_.plan(span.last);
    ledger::Transaction append{{{cluster::keys::kPlan, context_.ledger().plan_revision}},
                               {{cluster::keys::kPlan, ""}, {cluster::keys::span(first), pack(span)}}};
    co_await context_.mirror.commit(std::move(append));
  }
}

}  // namespace holdup::assembler
