// Plays a trace in corrected time. `analyze` and `feed` both do it this way, so they cut the same segments.
#pragma once

#include "traces/analyzer.hpp"
#include "traces/input.hpp"
#include "traces/trace.hpp"

namespace holdup::traces {

// One life's events in corrected time, which never goes backward. A kClockChange comes first, and again wherever the
// correction changes. The last is an `end` or a kCease.
class Playback {
 public:
  // `first` is the trace's first window, in which a worker's first life begins.
  Playback(const Trace& trace, const Life& life, WindowId first);

  bool done() const { return done_; }
  const Event& event() const { return event_; }
  void next() {
    if (reader_.done() || reader_.event().time >= clock_until_) return next_with_care();
    const Nanos time = std::max(event_.time, reader_.event().time + clock_.offset);
    event_ = reader_.event();
    event_.time = time;
    reader_.next();
  }

 private:
  void next_with_care();
  void take_stretches();

  const Life* life_;
  Spool::Reader reader_;
  std::size_t next_stretch_ = 0;
  segment::Clock clock_;
  Nanos clock_until_ = 0;  // when the next stretch begins
  Event event_;
  bool done_ = false;
};

// The time of its first event.
Nanos corrected_first(const Life& life);
// The window of the first event, in corrected time.
WindowId first_window(const Trace& trace);

// These take a closed trace and align its clocks. The reports of a plain trace, from its first event to its last, call
// the job `job`; those of an export keep the name that they had.
void analyze(Trace& trace, const std::string& job, Pool& pool, const ReportSink& sink,
             const std::function<void(analysis::SealedWindow&)>& amend = nullptr);
void write_bundle(Trace& trace, const std::string& job, Pool& pool, const ByteSink& sink);

}  // namespace holdup::traces
