// Plays a trace in corrected time. `analyze` and `feed` both do it this way, so they cut the same segments.
#pragma once

#include <algorithm>
#include <limits>

#include "traces/analyzer.hpp"
#include "traces/trace.hpp"

namespace holdup::traces {

// One life's events in corrected time, which never goes backward.
class Playback {
 public:
  // `floor` is the earliest time to give.
  Playback(const Life& life, Nanos floor);

  bool done() const { return done_; }
  const Event& event() const { return event_; }
  // The correction that the event has had.
  const segment::Clock& clock() const { return clock_; }
  void next();

 private:
  void load();

  const Life* life_;
  Spool::Reader reader_;
  std::size_t next_stretch_ = 0;
  segment::Clock clock_;
  Event event_;
  bool done_ = false;
};

// The window of the first event, in corrected time.
WindowId first_window(const Trace& trace);

// Cuts a closed trace into windows, from the first to the last that has an event.
void cut_windows(const Trace& trace, const std::string& job, Pool& pool,
                 const std::function<void(analysis::SealedWindow)>& sink);

// Events in, reports out: aligns the clocks of a closed trace, and analyses it as job `job`.
void analyze(Trace& trace, const std::string& job, Pool& pool, const ReportSink& sink);

}  // namespace holdup::traces
