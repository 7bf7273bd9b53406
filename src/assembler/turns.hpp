// Whose turn it is to seal or publish a window. Turns only save work: the ledger settles every race.
//
// A rotating job's windows go round all peers. A grouped job's go to its first holder, which has its slices. The next
// in line steps in at once if pings show that peer to be away or slow, and otherwise when the work has stalled. A job
// that only waits behind the others of its group has not, and standing in for its peer would double the work. Nor has
// one that takes about as long as most peers' jobs do.
#pragma once

#include "cluster/context.hpp"

namespace holdup::assembler {

// From this size on, a job's steps are long enough to make a peer miss pings, and too costly to do twice.
inline constexpr std::size_t kLargeJobWorkers = 1024;
// How much longer a peer that is at work on such a job is left to it: a quarter of a second, for the largest.
constexpr Nanos head_start(std::size_t workers) {
  return workers < kLargeJobWorkers ? 0 : std::min(static_cast<Nanos>(workers) * 15 * kMicrosecond, kSecond);
}

class Turns {
 public:
  enum class Step { seal, publish };

  explicit Turns(const cluster::Context& context) : context_(context) {}

  bool is_mine(Step step, StreamId stream, WindowId window, Nanos stalled_for) const;
  // Whether the window is of a group, and another peer comes first for it.
  bool is_for_another(StreamId stream, WindowId window) const;
  // Judges the peers again, now and then. Returns whether that has changed any group's line.
  bool review();
  // Another peer has taken that step for a window of this stream.
  void note_progress(Step step, StreamId stream);
  bool is_advancing(Step step, StreamId stream) const {
    return context_.loop.now() < progress_at(step, stream) + kWindowLength / 2;
  }
  // Times a turn at publishing while the result lives, if the window is of one of this peer's own groups.
  std::shared_ptr<void> time_turn(StreamId stream, WindowId window);
  // As in cluster::Health.
  Nanos turn_length() const;
  // Counts the groups and rotating jobs that are running. The more there are, the longer each waits for its turn.
  void count_work();

 private:
  Nanos allowance() const;
  // A peer that cannot read its disk still seals, so seals are no sign that reports will come.
  Nanos progress_at(Step step, StreamId stream) const {
    return (step == Step::publish ? published_at_ : progress_at_)[stream % wire::kGroups];
  }
  // How many able holders come before this peer.
  std::size_t rank_among(const wire::Span& span, wire::GroupId group) const;

  const cluster::Context& context_;
  std::array<Nanos, wire::kGroups> progress_at_{}, published_at_{};
  Nanos pieces_of_work_ = 0;
  std::multiset<Nanos> turns_begun_;  // of those that are being timed
  Nanos last_turn_took_ = 0, last_turn_ended_ = 0;
  // Judging a peer takes too long to do for each of thousands of jobs, so these are as of `reviewed_at_`.
  std::set<wire::Address> able_;
  Nanos allowance_ = 0;
  std::optional<Nanos> reviewed_at_;
};

}  // namespace holdup::assembler
