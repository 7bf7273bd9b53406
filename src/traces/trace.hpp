#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "segment/segment.hpp"
#include "traces/spool.hpp"

namespace holdup::traces {

// A trace in which no worker has an event for this long is refused: every second of it would get a report.
inline constexpr Nanos kMaxTraceGap = 3600 * kSecond;
inline constexpr std::size_t kMaxLives = 65536;

// From `from` on the worker's own clock, this correction applies.
struct Stretch {
  Nanos from = 0;
  segment::Clock clock;
};

// One incarnation of a worker: its events up to an `end`.
struct Life {
  segment::Key key;
  segment::Names names;
  Spool events;
  Nanos first = 0;  // the time of the first event
  bool ended = false;
  std::vector<Stretch> stretches;  // in order; none if its clock is taken as it is
};

// A whole job's events, as they were recorded. Workers may be added in any interleaving. Once it is filled, any number
// of threads may read it. Failures are thrown as Error.
class Trace {
 public:
  // The label of the events that run or wait in this operator.
  segment::OpId op(std::string_view name);
  // Empty fields keep their values. After an `end`, the names are for the worker's next life, if it has one.
  void name(WorkerId worker, const segment::Names& names);
  // Each worker's events must come in time order. One that follows an `end` starts a new life.
  void add(const Event& event);
  // Call it once, after the last event. It refuses a trace that is empty or has a gap.
  void close();

  std::uint32_t workers() const { return static_cast<std::uint32_t>(workers_.size()); }
  std::string_view op_name(segment::OpId op) const { return op_names_[op]; }
  std::size_t ops() const { return op_names_.size(); }
  std::uint64_t events() const { return events_; }
  // In order of worker, and then of time.
  std::vector<Life>& lives() { return lives_; }
  const std::vector<Life>& lives() const { return lives_; }

 private:
  static constexpr std::size_t kNoLife = ~std::size_t{0};
  struct Worker {
    std::size_t life = kNoLife;
    segment::Names names;
    Nanos noted_until = 0;  // its events before this time are in a minute that `minutes_` has
  };

  void count_worker(WorkerId worker);
  void begin_life(const Event& event);

  std::unique_ptr<ScratchFile> scratch_ = std::make_unique<ScratchFile>();
  std::vector<std::string> op_names_{""};
  std::map<std::string, segment::OpId, std::less<>> op_ids_{{"", 0}};
  std::vector<Worker> workers_;
  std::vector<Life> lives_;
  std::map<std::int64_t, Event> minutes_;  // an event of each minute that has any
  std::uint64_t events_ = 0;
};

}  // namespace holdup::traces
