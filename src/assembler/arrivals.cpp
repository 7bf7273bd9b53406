#include "assembler/arrivals.hpp"

#include <algorithm>

namespace holdup::assembler {
namespace {

// A segment on one answering holder may be on a lost one too, or still on its way to the third.
constexpr Nanos kLinger = 400 * kMillisecond;

// What a slice's holders say of it.
class SliceNews {
 public:
  SliceNews(const cluster::LedgerState& ledger, const cluster::JobRecord& job, const wire::Span& span, SliceId slice,
            const cluster::Replies<cluster::Poll>& replies)
      : index_(slice % kSlicesPerWindow) {
    for (const wire::Seat& seat : span.holders(job.stream, slice)) {
      if (std::ranges::count(job.vacant, seat) > 0) {
        graces_.push_back(kGrace);
        continue;
      }
      const auto found = replies.find(seat.peer);
      if (found == replies.end()) {
        if (!ledger.gave_up(seat.peer, window_of(slice))) unanswered_.push_back(seat.peer);
        continue;
      }
      const cluster::Poll::Reply& reply = found->second;
      answers_.push_back(&reply);
      quiet_for_ = std::min(quiet_for_, reply.quiet_for);
      if (reply.boot == seat.boot && reply.accepting) graces_.push_back(reply.grace_used);
    }
    std::ranges::sort(graces_, std::greater());
  }

  // A source needs two holders that take its segment.
  bool deliverable() const { return graces_.size() + unanswered_.size() >= 2; }
  // Nothing if too few holders answered to tell.
  std::optional<Nanos> grace_used() const { return graces_.size() >= 2 ? std::optional(graces_[1]) : std::nullopt; }
  const std::vector<wire::Address>& unanswered() const { return unanswered_; }

  std::ptrdiff_t copies(WorkerId worker) const {
    return count([&](const auto& reply) { return reply.present[index_].has(worker); });
  }
  bool arrived(WorkerId worker) const {
    return copies(worker) >= (graces_.size() < 3 && unanswered_.size() < 2 && quiet_for_ >= kLinger ? 1 : 2);
  }
  bool continues(WorkerId worker) const {
    return count([&](const auto& reply) { return reply.continuing[index_].has(worker); }) > 0;
  }
  bool heard(WorkerId worker) const {
    return count([&](const auto& reply) { return reply.heard.has(worker); }) > 0;
  }

 private:
  template <class Test>
  std::ptrdiff_t count(Test test) const {
    return std::ranges::count_if(answers_, [&](const cluster::Poll::Reply* reply) { return test(*reply); });
  }

  std::size_t index_;
  std::vector<const cluster::Poll::Reply*> answers_;
  std::vector<wire::Address> unanswered_;
  std::vector<Nanos> graces_;  // of the holders that take segments or are vacant, longest first
  Nanos quiet_for_ = kLinger;
};

}  // namespace

Awaited awaited(const cluster::LedgerState& ledger, const cluster::JobRecord& job, const wire::Span& span,
                const cluster::Replies<cluster::Poll>& replies, bool hurried) {
  // Another assembler has seen enough, and sources can no longer count on this window.
  if (std::ranges::any_of(replies, [](const auto& reply) { return reply.second.fenced; })) return {};

  const auto is_vacant = [&](const wire::Seat& seat) { return std::ranges::count(job.vacant, seat) > 0; };
  Awaited result{.grace_used = std::ranges::any_of(span.seats, is_vacant) ? 0 : kGrace};
  cluster::BitSet left = job.left;
  cluster::BitSet workers, still_ended;
  for (const auto& [peer, reply] : replies) {
    still_ended |= reply.still_ended;
    still_ended |= reply.shut_out;  // its successor is refused until this window is sealed
  }
  for (SliceId slice = first_slice(job.next); slice < first_slice(job.next + 1); ++slice) {
    const SliceNews news(ledger, job, span, slice, replies);
    const std::optional<Nanos> grace_used = news.grace_used();
    result.grace_used = std::min(result.grace_used, grace_used.value_or(0));
    bool incomplete = false;
    for (WorkerId worker = 0; worker < job.workers; ++worker) {
      const bool present = news.copies(worker) > 0;
      const bool gone = !present && left.has(worker);
      if (present) left.set(worker, !news.continues(worker));
      if ((gone && still_ended.has(worker)) || !news.deliverable() || news.arrived(worker)) continue;
      incomplete = true;
      const Nanos grace = job.silent.has(worker) && !gone && !news.heard(worker) ? kShortGrace : kGrace;
      if (!grace_used || (hurried && *grace_used >= grace)) continue;
      result.returns |= gone;
      if (!gone) workers.set(worker);
    }
    if (incomplete && !grace_used) result.peers.insert(news.unanswered().begin(), news.unanswered().end());
  }
  for (WorkerId worker = 0; worker < job.workers; ++worker) {
    if (workers.has(worker)) result.workers.push_back(worker);
  }
  return result;
}

}  // namespace holdup::assembler
