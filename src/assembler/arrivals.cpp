#include "assembler/arrivals.hpp"

#include <algorithm>

#include "assembler/vouching.hpp"
#include "cluster/seats.hpp"
#include "segment/envelope.hpp"

namespace holdup::assembler {
namespace {

using Polled = cluster::Replies<cluster::Poll>;

// A watermark on one answering holder may be on a lost one too, or still on its way to the third.
constexpr Nanos kLinger = 400 * kMillisecond;
// A process that has been dismissed may be on its way out, with its last events still to deliver. Or it may have
// begun only in the next window, which that window's watermarks will show, so they must have time to arrive.
constexpr Nanos kGraceOnceDismissed = kWindowLength + 300 * kMillisecond;

// What the holders of a shard of a slice say of it.
class SliceNews {
 public:
  SliceNews(const cluster::LedgerState& ledger, const cluster::JobRecord& job, const wire::Span& span, SliceId slice,
            const wire::Holders& holders, const Polled& replies)
      : holders_(holders.size()), quorum_(span.quorum()) {
    for (const wire::Seat& seat : holders) {
      if (job.is_vacant(seat)) {
        graces_.push_back(kGrace);
        ++unbroken_;
        continue;
      }
      const auto found = replies.find(seat.peer);
      if (found == replies.end() || !ledger.is_latest({seat.peer, found->second.boot})) {
        if (!ledger.gave_up(seat.peer, window_of(slice))) unanswered_.push_back(seat.peer);
        continue;
      }
      const cluster::Poll::Reply& reply = found->second;
      quiet_for_ = std::min(quiet_for_, reply.quiet_for);
      const bool is_first = reply.boot == job.first_boot(seat);
      if (!reply.accepting || (!is_first && occupant(ledger, job, seat, window_of(slice)) == 0)) continue;
      graces_.push_back(reply.grace_used);
      unbroken_ += is_first ? 1 : 0;
    }
    std::ranges::sort(graces_, std::greater());
  }

  // A source needs a quorum of holders that take its segment.
  bool deliverable() const { return graces_.size() + unanswered_.size() >= quorum_; }
  // Nothing if too few holders answered to tell.
  std::optional<Nanos> grace_used() const {
    return graces_.size() >= quorum_ ? std::optional(graces_[quorum_ - 1]) : std::nullopt;
  }
  const std::vector<wire::Address>& unanswered() const { return unanswered_; }
  // How many of the holders that answered must have a statement before it is no longer waited for.
  int copies_awaited() const {
    const bool lingered = unanswered_.size() < quorum_ && quiet_for_ >= kLinger;
    return static_cast<int>(quorum_ - (lingered ? std::min(holders_ - unbroken_, quorum_ - 1) : 0));
  }

 private:
  std::size_t holders_, quorum_;
  std::size_t unbroken_ = 0;  // of those with a grace: they cannot have lost a statement in a restart
  std::vector<wire::Address> unanswered_;
  std::vector<Nanos> graces_;  // of the holders that take segments or are vacant, longest first
  Nanos quiet_for_ = kLinger;
};

std::vector<cluster::Turnout> merge_turnouts(const Polled& replies) {
  std::vector<cluster::Turnout> all;
  for (const auto& [peer, reply] : replies) {
    for (const cluster::Turnout& told : reply.elastic) cluster::turnout_of(all, told.launch).add(told);
  }
  std::erase_if(all, [](const cluster::Turnout& turnout) { return turnout.sources.empty(); });
  return all;
}

// What the coordinators of the elastic launches say of their sources.
struct Assurance {
  Assurance(const cluster::SourceTable& table, const std::vector<cluster::Turnout>& turnouts, WindowId window) {
    static const cluster::Run kNew;
    for (const cluster::Turnout& turnout : turnouts) {
      const auto run = std::ranges::find(table.runs, turnout.launch, &cluster::Run::launch);
      add(run == table.runs.end() ? kNew : *run, turnout, window);
    }
    for (const cluster::Run& run : table.runs) {
      const bool is_silent = std::ranges::count(turnouts, run.launch, &cluster::Turnout::launch) == 0;
      if (is_silent && !run.vouches.empty() && !run.sources.empty()) add(run, {}, window);
    }
  }

  void add(const cluster::Run& run, const cluster::Turnout& turnout, WindowId window) {
    coordinated &= !turnout.coordinators.empty();
    const Vouching vouching(run, run.vouches, turnout, window);
    const auto is_dismissed = [&](WorkerId worker) {
      return vouching.dismissal_of(worker) != nullptr && vouching.covers(worker);
    };
    for (const auto& [id, source] : run.sources) {
      if (!std::ranges::all_of(source.workers, is_dismissed)) continue;
      dismissed.insert(id);
      if (source.heard_until != 0 && !turnout.sources.contains(id)) gone.insert(id);
    }
    for (const auto& [id, presence] : turnout.sources) {
      if (std::ranges::all_of(presence.workers, is_dismissed)) dismissed.insert(id);
      any_stranger |= !turnout.coordinators.contains(id) &&
                      !std::ranges::all_of(presence.workers, [&](WorkerId worker) { return vouching.covers(worker); });
    }
    for (const Vouching::Entry* owed : vouching.owed()) {
      if (owed->is_stated || owed->vouch.has_left()) (owed->vouch.is_dismissed() ? any_leaving : any_owed) = true;
    }
  }

  bool coordinated = true;
  bool any_stranger = false;                   // a source that nobody vouches for shows that there may be others
  bool any_owed = false, any_leaving = false;  // of the processes that are unheard: one that stands, or was dismissed
  std::set<wire::SourceId> dismissed, gone;    // the second are those of the first that were silent already
};

// The sources whose watermarks are not in.
struct Stragglers {
  Stragglers(const cluster::SourceTable& table, const Polled& replies, int copies_awaited,
             const std::set<wire::SourceId>& dismissed) {
    std::map<wire::SourceId, int> copies;
    std::set<wire::SourceId> finished;
    for (const auto& [peer, reply] : replies) {
      for (const wire::SourceId id : reply.greeted) copies.try_emplace(id);
      for (const wire::SourceId id : reply.closed) ++copies[id];
      finished.insert(reply.finished.begin(), reply.finished.end());
    }
    for (const cluster::Run& run : table.runs) {
      for (const auto& [id, source] : run.sources) {
        if (copies[id] >= copies_awaited || dismissed.contains(id)) continue;
        known.push_back(&source);
      }
    }
    for (const auto& [id, count] : copies) {
      if (count < copies_awaited && !table.departed.contains(id)) sources.insert(sources.end(), id);
    }
    any = !std::ranges::includes(dismissed, sources);
    const auto is_done = [&](const auto& each) {
      return finished.contains(each.first) || dismissed.contains(each.first);
    };
    all_finished = !finished.empty() && std::ranges::all_of(copies, is_done) && !table.current().has_lost_lives();
  }

  std::vector<WorkerId> workers() const {
    std::vector<WorkerId> all;
    for (const cluster::Source* source : known) all.insert(all.end(), source->workers.begin(), source->workers.end());
    std::ranges::sort(all);
    all.erase(std::ranges::unique(all).begin(), all.end());
    return all;
  }

  std::set<wire::SourceId> sources;
  // The rest leave out those that have been dismissed.
  bool any = false, all_finished = false;
  std::vector<const cluster::Source*> known;  // to the table
};

// Any launch with a statement in the window may turn out to be the one that is analysed.
bool all_ran_throughout(const Polled& replies, bool any_elastic) {
  std::vector<std::pair<wire::Launch, cluster::BitSet>> launches;
  for (const auto& [peer, reply] : replies) {
    for (const auto& [launch, workers] : reply.steady) {
      const auto known = std::ranges::find(launches, launch, [](const auto& each) { return each.first; });
      (known != launches.end() ? *known : launches.emplace_back(launch, cluster::BitSet())).second |= workers;
    }
  }
  return (any_elastic || !launches.empty()) &&
         std::ranges::all_of(launches, [](const auto& each) { return each.second.count() == each.first.workers; });
}

}  // namespace

Awaited awaited(const cluster::LedgerState& ledger, const cluster::JobRecord& job, const cluster::SourceTable& table,
                const wire::Span& span, const Polled& replies, bool hurried) {
  // Another assembler has seen enough, and sources can no longer count on this window.
  if (std::ranges::any_of(replies, [](const auto& reply) { return reply.second.fenced; })) {
    return {.elastic = merge_turnouts(replies)};
  }

  const auto is_vacant = [&](const wire::Seat& seat) { return job.is_vacant(seat); };
  Awaited result{.grace_used = std::ranges::any_of(span.seats, is_vacant) ? 0 : kGrace};
  const SliceId stated_in = segment::envelope_slice(job.next);
  const SliceNews of_statements(ledger, job, span, stated_in, span.holders(job.stream, stated_in), replies);
  result.elastic = merge_turnouts(replies);
  const Assurance assurance(table, result.elastic, job.next);
  const Stragglers stragglers(table, replies, of_statements.copies_awaited(), assurance.dismissed);
  result.finished = stragglers.all_finished;
  const bool lets_go = of_statements.grace_used() >= kGraceOnceDismissed;
  const bool vouched =
      assurance.coordinated && !assurance.any_stranger && !assurance.any_owed && (lets_go || !assurance.any_leaving);
  const bool all_in = std::ranges::includes(lets_go ? assurance.dismissed : assurance.gone, stragglers.sources);
  const bool whole = all_in && vouched && all_ran_throughout(replies, !result.elastic.empty());
  std::optional<Nanos> least_used;  // of the slices that can be delivered
  for (const wire::Span::Part& part : span.parts_of(job.stream, job.next)) {
    const SliceNews news(ledger, job, span, part.slice, part.holders, replies);
    const std::optional<Nanos> used = news.grace_used();
    result.grace_used = std::min(result.grace_used, used.value_or(0));
    if (whole || !news.deliverable()) continue;
    if (!used) result.peers.insert(news.unanswered().begin(), news.unanswered().end());
    least_used = std::min(least_used.value_or(kGrace), used.value_or(0));
  }
  if (!least_used || !result.peers.empty()) return result;
  const bool in_grace = *least_used < kGrace;
  if (in_grace || !hurried) result.workers = stragglers.workers();
  result.returns = in_grace && !stragglers.any;
  result.watermarks = in_grace && stragglers.any;
  const bool may_learn_more = !result.elastic.empty() && assurance.coordinated;
  if (!stragglers.any && table.has_sources() && !may_learn_more) result.grace_left = kGrace - *least_used;
  return result;
}

}  // namespace holdup::assembler
