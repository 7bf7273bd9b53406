// How one job's reports keep up with its windows, as one peer sees it, and what the job should therefore shed.
//
// It goes by outcomes, and need not know what is short or what an event costs. Three times matter:
//   lateness  how long ago the job's first window without a report closed;
//   delay     the cluster's own part of that: delivering the segments, and the wait from the seal to the report;
//   ground    the lateness that has built up while the cluster was pressed, and has not been made up since.
//
// A job begins to shed when it has lost seconds of ground, and the pressure lasts. Lateness that comes from a pause, a
// failure or a late source is no lost ground, and a backlog that is clearing loses none, however long it is. It also
// sheds when a sealed window is overdue, and no outage is to blame. Once it sheds, it gets its slices back one by one,
// and loses some again as soon as its reports queue.
#pragma once

#include <array>
#include <deque>
#include <optional>

#include "cluster/protocol.hpp"

namespace holdup::assembler {

// From a window's seal. A decision and the counting then leave its report within 10 s.
inline constexpr Nanos kOverdueWait = 7 * kSecond;

class Pace {
 public:
  struct Reading {
    Nanos at = 0;  // by the loop's clock
    Nanos lateness = 0;
    Nanos sealed_for = 0;                 // that window, or 0 if it is not
    std::optional<Nanos> reported_after;  // its seal, if a report has come since the last reading
    cluster::Strain strain;               // as cluster::strain_of gives it
    wire::Shed shed;
    bool upset = false;     // a peer has just come, gone or paused
    bool relieved = false;  // some job has just begun to shed more
  };

  // For a job that has grown heavy while the cluster was well. If its sources lag already, no outage has made them.
  void begin_as_grown() {
    grown_ = true;
    starting_until_ = 0;
  }
  // Call it several times a second.
  void note(const Reading& reading);
  bool is_behind() const;
  // For the span that ends with that window. Unless the job `may_pay` or is overdue, it is only given slices back.
  wire::Shed next(wire::Shed shed, WindowId window, bool may_pay) const;

 private:
  // By how much the delay has fallen in the last moments.
  Nanos fall() const { return delays_.empty() ? 0 : delays_.front().second - delay_; }
  bool queues(int kept) const;
  void note_report(int kept);
  void note_backlog(Nanos delivery, bool blameless);
  void note_slow_delivery(const Reading& reading);

  Nanos delay_ = 0, last_report_delay_ = 0;
  std::deque<std::pair<Nanos, Nanos>> delays_;      // lately, each after its time
  std::deque<std::pair<Nanos, Nanos>> deliveries_;  // likewise
  Nanos excused_ = 0, lost_ = 0;                    // the two parts of its lateness; the second is ground
  // The most that a report of one slice, of two and so on takes with no queue, as the reports have lately shown.
  std::array<std::optional<Nanos>, kSlicesPerWindow> least_delays_;
  // How long deliveries took when they began to be slow through no fault of the job, and the least since. Only what
  // they take beyond that is lost ground.
  Nanos backlog_ = 0;
  std::optional<Nanos> least_delivery_;
  Nanos gained_at_ = 0;  // when that last fell
  bool sinks_ = false;   // that was long ago, and deliveries are still getting slower
  // A source's last delivery stays in the readings for seconds, though it may only have been cut off, and then ended.
  // So pressure lasts only while slow deliveries keep coming. These are the times of recent ones, about one a second.
  std::deque<Nanos> slow_deliveries_at_;
  bool pressed_ = false, lasting_ = false, nearly_full_ = false, full_ = false;
  bool grown_ = false;       // until its deliveries are quick, or the cluster is upset
  bool recovering_ = false;  // its reports have not been in time since the last upset
  bool overdue_ = false;
  std::optional<Nanos> starting_until_;
  WindowId raised_ = 0;
};

}  // namespace holdup::assembler
