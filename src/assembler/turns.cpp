#include "assembler/turns.hpp"

#include <algorithm>
#include <bitset>

namespace holdup::assembler {
namespace {

constexpr Nanos kStandInAfter = 700 * kMillisecond, kStandInLaterPerPiece = 20 * kMillisecond;
// Past the third in line, peers step in only when something is badly wrong, and still one at a time.
constexpr Nanos kAnyoneAfter = 10 * kSecond;
// The limit is for peers that are all stuck, each for a reason of its own.
constexpr int kStandInAfterTurns = 3;
constexpr Nanos kLongestAllowance = 60 * kSecond;
constexpr Nanos kReviewTurnsEvery = 50 * kMillisecond;
// New turns cost a look at every job, and busy peers seem to come and go all the time.
constexpr Nanos kTurnsLastPerJob = 500 * kMicrosecond;

bool has_waited_enough(std::size_t rank, Nanos stalled_for, Nanos allowance) {
  return stalled_for >= static_cast<Nanos>(rank) * allowance + (rank < 3 ? 0 : kAnyoneAfter);
}

}  // namespace

void Turns::note_progress(Step step, StreamId stream) {
  progress_at_[stream % wire::kGroups] = context_.loop.now();
  if (step == Step::publish) published_at_[stream % wire::kGroups] = context_.loop.now();
}

void Turns::count_work() {
  const cluster::LedgerState& ledger = context_.ledger();
  const cluster::Ref<wire::Span> span = ledger.span_of(ledger.spans_end());
  std::bitset<wire::kGroups> groups;
  pieces_of_work_ = 0;
  for (const auto& [name, job] : ledger.jobs) {
    if (!job.needed_from()) continue;
    const auto group = span ? span->group_of(job.record->stream) : std::nullopt;
    pieces_of_work_ += group && groups[*group % wire::kGroups] ? 0 : 1;
    if (group) groups.set(*group % wire::kGroups);
  }
}

// While most peers are slow, a second one only adds to the load.
Nanos Turns::allowance() const {
  return std::max({kStandInAfter, context_.roll.overdue_after(), kStandInLaterPerPiece * pieces_of_work_,
                   std::min(kStandInAfterTurns * context_.roll.usual_turn(), kLongestAllowance)});
}

std::shared_ptr<void> Turns::time_turn(StreamId stream, WindowId window) {
  const cluster::Ref<wire::Span> span = context_.ledger().span_from(window);
  if (!span || !span->group_of(stream) || is_for_another(stream, window)) return nullptr;
  return {nullptr, [this, begun = turns_begun_.insert(context_.loop.now())](void* /*nothing*/) {
            last_turn_ended_ = context_.loop.now();
            last_turn_took_ = last_turn_ended_ - turns_begun_.extract(begun).value();
          }};
}

// One job that is stuck does not count, as long as the others' turns end.
Nanos Turns::turn_length() const {
  const Nanos now = context_.loop.now();
  const Nanos last = now < last_turn_ended_ + cluster::kSymptomMemory ? last_turn_took_ : 0;
  if (turns_begun_.empty()) return last;
  return std::max(last, now - std::max(*turns_begun_.begin(), last_turn_ended_ + kWindowLength));
}

bool Turns::review() {
  if (!context_.ledger().keeping->is_fleet()) return false;
  if (reviewed_at_ && context_.loop.now() < *reviewed_at_ + kReviewTurnsEvery) return false;
  reviewed_at_ = context_.loop.now();
  allowance_ = allowance();
  const std::set<wire::Address> before = std::exchange(able_, {});
  for (const auto& [peer, record] : context_.ledger().peers) {
    if (record->duty != cluster::Duty::removed && context_.roll.able(peer)) able_.insert(peer);
  }
  if (able_ == before) return false;
  *reviewed_at_ += std::min(kTurnsLastPerJob * std::ssize(context_.ledger().jobs), kSecond);
  return true;
}

std::size_t Turns::rank_among(const wire::Span& span, wire::GroupId group) const {
  const auto own = able_.find(context_.self.peer);
  std::size_t rank = 0;
  for (const std::uint16_t place : span.groups[group]) {
    const auto holder = able_.find(span.seats[place].peer);
    if (holder == able_.end()) continue;
    if (holder == own) return rank;
    ++rank;
  }
  return own == able_.end() ? able_.size() + 1 : rank + std::distance(able_.begin(), own);
}

bool Turns::is_for_another(StreamId stream, WindowId window) const {
  const cluster::Ref<wire::Span> span = context_.ledger().span_from(window);
  const auto group = span ? span->group_of(stream) : std::nullopt;
  return group && rank_among(*span, *group) > 0;
}

bool Turns::is_mine(Step step, StreamId stream, WindowId window, Nanos stalled_for) const {
  const cluster::Ref<wire::Span> span = context_.ledger().span_from(window);
  const auto group = span ? span->group_of(stream) : std::nullopt;
  if (!group) return has_waited_enough(context_.roll.rank(stream + window), stalled_for, allowance());
  // A group that keeps up rests until the next window closes.
  const Nanos group_stalled_for = context_.loop.now() - progress_at(step, stream) - kWindowLength;
  const Nanos waited = std::max({std::min(stalled_for, group_stalled_for), stalled_for - kAnyoneAfter, Nanos{0}});
  return has_waited_enough(rank_among(*span, *group), waited, allowance_);
}

}  // namespace holdup::assembler
