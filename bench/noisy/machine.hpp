// A rented machine of one core, whose host takes some of its time, and the library that records its one worker.
#pragma once

#include <deque>
#include <map>

#include "analysis/engine.hpp"
#include "plan.hpp"
#include "segment/cutter.hpp"

namespace holdup::noisy {

using Windows = std::map<WindowId, analysis::SealedWindow>;

class Machine {
 public:
  // The arguments must outlive it. Its segments go to `windows`.
  Machine(const Plan& plan, WorkerId id, Windows& windows);

  // The time that its host takes, as a multiple of the time that it gets. Times must not go back.
  double theft(Nanos time);
  // When so much CPU time has been had, from `time` on.
  Nanos compute(Nanos time, double cpu);

  // Each is in order of time, with `compute` too.
  void record(Nanos time, segment::Kind kind, std::uint32_t label, std::uint32_t peer = 0, std::uint64_t value = 0);
  void tell_backlog(Nanos time, double records);
  void count_keys(Nanos time, double records, double hot);
  void count_frame(WorkerId to, const segment::TcpFigures& figures);
  // Cuts the slices that end by `time`.
  void advance(Nanos time);

  Nanos stolen() const { return stolen_; }

 private:
  struct Usage {
    Nanos cpu = 0, queued = 0, stolen = 0, stopped = 0;
    double keys = 0, hot_keys = 0;
  };

  Usage& usage(Nanos time);
  Nanos spend(Nanos Usage::*on, Nanos time, Nanos length);
  segment::Vitals read_vitals();

  const Plan& plan_;
  const WorkerId id_;
  synth::Random moods_, gaps_;
  const double usual_theft_;
  const Nanos clock_error_;
  double slow_mood_ = 0, quick_mood_ = 0, theft_ = 0;
  Nanos mood_until_ = 0;
  Nanos turn_left_ = 0;  // of CPU time, before it next loses its core
  segment::Cutter cutter_;
  SliceId open_ = 0;
  std::deque<Usage> usage_;  // from the open slice on
  Usage untold_;
  std::map<WorkerId, segment::TcpFigures> sent_;
  Nanos stolen_ = 0;  // in the slices that have been cut
};

}  // namespace holdup::noisy
