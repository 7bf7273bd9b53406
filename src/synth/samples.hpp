// Keys and stacks for workers that only play at work.
#pragma once

#include "synth/job.hpp"
#include "synth/random.hpp"

namespace holdup::synth {

class PlayedSamples {
 public:
  explicit PlayedSamples(WorkerId worker) : worker_(worker), random_(mix(worker, 0)) {}

  WorkerId worker() const { return worker_; }
  // Tells so many keys in each operator. Where the worker has `heat` times its share, all the excess has one key.
  void tell_keys(holdup_worker* handle, std::span<const holdup_op> ops, int count, double heat);
  // Tells one stack in each slice, which is as large as a Flink subtask's, and ends in one of 200 lines.
  void tell_stack(holdup_job* job, Nanos time);

 private:
  WorkerId worker_;
  Random random_;
  double hot_keys_owed_ = 0;
  SliceId sampled_ = 0;
};

}  // namespace holdup::synth
