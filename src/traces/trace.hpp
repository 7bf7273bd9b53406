#pragma once

#include <array>
#include <bitset>
#include <map>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "analysis/engine.hpp"
#include "traces/spool.hpp"

namespace holdup::traces {

// A trace in which no worker has an event for this long is refused: every second of it would get a report.
// An elastic job may be without workers for any time, as those seconds get none.
inline constexpr Nanos kMaxTraceGap = 3600 * kSecond;
inline constexpr std::size_t kMaxLives = 1U << 18U;

// A time in nanoseconds lies between 1973 and 2116. No present-day time in another unit does.
inline constexpr Nanos kEarliestTime = 100'000'000 * kSecond, kLatestTime = Nanos{1} << 62U;

inline constexpr std::string_view kElasticLine = "{\"ev\":\"job\",\"elastic\":true}\n";

// From `from` on the worker's own clock, this correction applies.
struct Stretch {
  Nanos from = 0;
  segment::Clock clock;
};

// One incarnation of a worker: its events up to an `end`. In an export, an unbroken run of an incarnation's segments.
struct Life {
  segment::Key key;
  segment::Names names;
  Spool events;
  Nanos first = 0;  // the time of the first event
  bool ended = false;
  // Set by align_clocks.
  std::vector<Stretch> stretches;  // in order; none if its clock is taken as it is
  Nanos not_before = 0;            // the end of the worker's previous life, in corrected time
  // Set in an export.
  std::uint32_t generation = 1;
  segment::State opening;
};

// A whole job's events, as they were recorded. Workers may be added in any interleaving. Once it is closed, any number
// of threads may read it. Failures are thrown as Error.
class Trace {
 public:
  // Its workers may then have any numbers below kWorkerNumbers, and none exists before its first event. It must come
  // before the first event or name.
  void make_elastic();
  // The label of the events that run or wait in this operator, or the peer of a wait for this outside system.
  segment::OpId op(std::string_view name);
  // The label of a kFrame.
  std::uint32_t frame(std::string_view text, FrameText holds = kOneFrame);
  // Empty fields keep their values. After an `end`, or if one of them changes, the names are for the worker's next
  // life, which then begins with its next event.
  void name(WorkerId worker, const segment::Names& names);
  // Each worker's events must come in time order. One that follows an `end` starts a new life, unless it
  // is a vital sign, which is then ignored.
  void add(const Event& event);
  // Call it once, after the last event. It refuses a trace that is empty or has a gap.
  void close();

  // An export says what a plain trace leaves to be worked out: see export_notes.hpp.
  void begin_export(std::string previous_report, bool has_last_note);
  void end_export() { awaits_last_note_ = false; }
  void add_window(const analysis::WindowSpec& spec);
  void begin_life(segment::Key key, const segment::Names& names, Nanos time, const segment::State& opening);
  // The worker's next events are this incarnation's.
  void select(segment::Key key);

  bool is_export() const { return is_export_; }
  const std::string& previous_report() const { return previous_report_; }
  const std::vector<analysis::WindowSpec>& exported_windows() const { return windows_; }

  bool is_elastic() const { return is_elastic_; }
  std::uint32_t workers() const { return static_cast<std::uint32_t>(workers_.size()); }
  // As a job that plays it would declare them.
  std::uint32_t declared_workers() const { return is_elastic_ ? 0 : workers(); }
  // Each worker has a place below `workers()`. That is the place of every number that no worker has.
  std::uint32_t place_of(WorkerId worker) const {
    return is_elastic_ ? find_place(worker) : std::min(worker, workers());
  }
  std::string_view op_name(segment::OpId op) const { return op_names_[op]; }
  // What a kFrame says.
  segment::Vitals vitals_in(const Event& frame) const;
  std::size_t ops() const { return op_names_.size(); }
  std::uint64_t events() const { return events_; }
  // About how many workers the one in this place sends to, or receives from.
  std::size_t receivers(std::uint32_t place) const { return workers_[place].peers[kReceivers].count(); }
  std::size_t senders(std::uint32_t place) const { return workers_[place].peers[kSenders].count(); }
  // From the first stamp to the last.
  Nanos length() const { return length_; }
  // In order of generation, worker and time.
  std::vector<Life>& lives() { return lives_; }
  const std::vector<Life>& lives() const { return lives_; }

 private:
  static constexpr std::size_t kNoLife = ~std::size_t{0};
  static constexpr std::size_t kPeerBits = 1024, kReceivers = 1, kSenders = 2;
  struct Worker {
    std::size_t life = kNoLife;
    segment::Names names;
    Nanos noted_until = 0;    // its events before this time are in a minute that `minutes_` has
    bool is_renamed = false;  // since its life began
    std::array<std::bitset<kPeerBits>, kSenders + 1> peers;  // the first takes those that are no workers
  };

  std::uint32_t find_place(WorkerId worker) const;
  Worker& count_worker(WorkerId worker);
  Life& add_life(segment::Key key, Nanos first);
  void refuse_gaps() const;
  void refuse_lives_beyond_windows() const;
  void refuse_unended_lives() const;

  std::unique_ptr<ScratchFile> scratch_ = std::make_unique<ScratchFile>();
  std::vector<std::string> op_names_{""};
  std::map<std::string, segment::OpId, std::less<>> op_ids_{{"", 0}};
  std::map<std::string, std::uint32_t, std::less<>> frame_labels_;
  std::vector<const std::string*> frames_;
  bool is_elastic_ = false;
  std::vector<Worker> workers_;                         // by place
  std::unordered_map<WorkerId, std::uint32_t> places_;  // if it is elastic
  std::vector<Life> lives_;
  std::map<std::int64_t, Event> minutes_;  // an event of each minute that has any
  std::uint64_t events_ = 0;
  Nanos length_ = 0;

  bool is_export_ = false, awaits_last_note_ = false;
  std::string previous_report_;
  std::vector<analysis::WindowSpec> windows_;
  std::map<segment::Key, std::size_t> latest_lives_;
};

}  // namespace holdup::traces
