// The virtual job's training shape: synchronous steps of about two seconds, with nested collectives.
//
// A host's ranks form a tensor group, which meets after every layer. At the end of a step each rank meets the ranks
// that have its place on the other hosts, and then its tensor group again. So one slow rank delays its host at once,
// and all others through that host. How long a group takes is a hash of the step and the group, so a thread finds the
// end of a step without playing the ranks of other threads. In the sharded shape, all ranks are one group.
#pragma once

#include <optional>

#include "synth/event.hpp"
#include "synth/timetable.hpp"

namespace holdup::synth {

// When the steps begin and end. It is a pure function of the constructor's arguments, which must outlive it.
// It is played in epochs that are short parts of a step, so that few events wait to be recorded. Not thread-safe.
class TrainingPlan {
 public:
  enum Phase : std::uint8_t { load, forward, backward, tensor_sync, gradient_sync, optimizer };
  static constexpr std::array kOperators = {"load", "forward", "backward", "tensor_sync", "gradient_sync", "optimizer"};

  TrainingPlan(const Settings& settings, const Scenario& scenario, WorkerId first, std::uint32_t size);

  void advance();

  WorkerId first() const { return first_; }
  std::uint32_t size() const { return size_; }
  Shape shape() const { return scenario_.shape; }
  // The end of the last whole step. The job stops only there.
  Nanos input_end() const { return horizon_ == step_end_ ? step_end_ : step_begin_; }
  // Every event before this time belongs to an epoch that has been worked out.
  Nanos known_until() const { return horizon_; }

 private:
  friend class TrainingRank;

  void plan_step();
  // The time that a rank computes for in an average layer of this step, and the longest in a group.
  double layer_work(std::uint32_t rank) const;
  double longest_work(std::uint32_t group) const;
  Nanos pause(std::uint32_t rank) const;
  Nanos longest_pause(std::uint32_t group) const;

  // A group's times in the present step.
  struct GroupStep {
    Nanos layer = 0, pause = 0;
  };

  const Settings& settings_;
  const Scenario& scenario_;
  const WorkerId first_;
  const std::uint32_t size_;
  const std::uint32_t group_ranks_;
  std::vector<GroupStep> groups_;
  const std::uint32_t layers_;  // forward and backward, of all micro-batches
  std::uint64_t step_;
  Nanos last_begin_, step_begin_, gradients_synced_ = 0, step_end_, horizon_;
};

// One rank's events. Not thread-safe.
class TrainingRank {
 public:
  // The plan must outlive it.
  TrainingRank(const TrainingPlan& plan, WorkerId worker);

  // Call it once for every epoch. Returns the length of the step, if the epoch ends one.
  std::optional<Nanos> append_epoch(std::vector<Event>& events);
  // Every event before this time has been played.
  Nanos now() const { return now_; }
  std::uint64_t records_sunk() const { return tokens_trained_; }

 private:
  void begin_step(std::vector<Event>& events);
  void play_layer(std::vector<Event>& events);
  void end_step(std::vector<Event>& events);
  void meet_group(std::vector<Event>& events, Nanos time);

  const TrainingPlan& plan_;
  const std::uint32_t rank_, group_;
  Random random_;
  Nanos now_;
  std::uint64_t step_ = 0;
  std::uint32_t layer_ = 0;
  Nanos layer_length_ = 0, longest_pause_ = 0;
  double layer_work_ = 0;
  std::uint32_t tokens_ = 0;
  std::uint64_t tokens_trained_ = 0;
};

}  // namespace holdup::synth
