#pragma once

#include <map>
#include <set>

#include "cluster/manifest.hpp"
#include "cluster/records.hpp"
#include "sim/machine.hpp"

namespace holdup::sim {

// Holds a run to the promises, from what sources sent and were told, what the ledger took as reports, and what peers
// would serve. Every check throws Violation.
class Oracle {
 public:
  struct Report {
    store::Published published;
    cluster::Manifest manifest;
    Nanos published_at = 0;
    bool complete = false;
  };
  using Reports = std::map<WindowId, Report>;

  // Watches the ledger, and checks each report's place in its chain as it is committed.
  explicit Oracle(Stage& stage);

  void opened(const std::string& job, segment::Key key, SliceId slice);
  // A source that has yet to be let in, or to be let in again, may say that it has something for the slices from one to
  // the other.
  void introduced(const std::string& job, SliceId from, SliceId to);
  // A source whose stream had closed is let into this one, having first asked at that time.
  void rejoined(const std::string& job, StreamId stream, Nanos asked_at);
  void recorded(const std::string& job, const segment::Header& header);
  // Also the notes that stand for dropped segments, and the empty ones that introduce a worker.
  void sent(const std::string& job, const Blob& segment);
  void acknowledged(const std::string& job, const segment::Header& header);
  // It is `in_time` unless its source began so late in the window that the cluster may not have heard of it.
  void refused(const std::string& job, const segment::Header& header, bool in_time);
  // Called once, as the job's generation next begins to close.
  void on_closing(const std::string& job, World::Callback callback) { jobs_[job].on_closing = std::move(callback); }

  const Reports& reports(const std::string& job) { return jobs_[job].reports; }
  // Whether each acknowledged segment's window has a report, or can no longer get one.
  bool caught_up() const;
  // A peer that answers for its reports has all that were published before it started.
  void check_current(const Machine& machine) const;
  // If reports are on the `lost` machines alone, a job's history may resume after them. All must be running.
  void excuse_reports(const std::vector<Machine*>& lost, const std::vector<Machine*>& survivors);
  // It holds the published bytes, from the first report on, with no gap. False if it is still fetching some.
  bool check_archive(const Machine& machine, bool may_be_full = false) const;
  // Promise 1, promise 3, and that every report replays to the same bytes.
  void check_reports() const;
  // Where every source reaches the cluster at once: a window's report lists each worker that had events refused in it.
  void check_refused() const;
  // Whatever the faults: the worker of a life that reports have counted is listed wherever its events are lacking,
  // until another life takes its place.
  void check_lives() const;
  // A worker whose lost events are neither counted nor listed is soon reported as `missed`, if its source and the
  // reports go on. So is one whose refused events' window has no report at all. Peers fail no more from `well_since`.
  void check_missed(Nanos well_since) const;
  // Where there is one launch, no peer restarts and no source is later than the grace: no events are refused, but those
  // of a worker that was already listed or that another process has introduced, and those that are too old to be taken.
  void check_grace() const;
  // Where no peer fails: once a life has had events refused, the next window to be sealed counts or lists it.
  void check_strangers() const;
  // The first launch that the ledger has as another's rival is listed in its windows that are sealed after that.
  void check_first_rivals() const;
  // No worker is listed without a cause.
  void check_causes() const;
  // Two launches that give no run are never summed in a complete report.
  void check_apart(const std::string& name) const;

 private:
  using SegmentId = std::pair<SliceId, segment::Key>;
  struct Refusal {
    Nanos at = 0;
    bool in_time = false;
  };
  struct Job {
    std::map<segment::Key, SliceId> opened;
    std::set<WindowId> claimed;
    std::map<WindowId, Nanos> sealed_at;
    std::map<StreamId, Nanos> rejoined;
    std::map<WindowId, cluster::Manifest> as_sealed;  // before any segments were given up
    std::map<SegmentId, segment::Header> recorded;
    std::map<SegmentId, Blob> sent;
    std::set<SegmentId> acknowledged;
    std::map<SegmentId, Refusal> refused;
    std::map<WindowId, std::set<SegmentId>> overdue;  // that reached a peer after their seal, by the next to be sealed
    Reports reports;
    WindowId excused_through = 0;
    std::map<StreamId, WindowId> began_with;  // before any earlier windows were added
    World::Callback on_closing;
    std::optional<cluster::Rival> first_rival;  // with the windows that were still to be sealed
  };

  // One that is `presumed` had ended when last seen, in an earlier generation that the cluster cannot tell from its own
  // launch.
  enum class Life { unborn, alive, ended, presumed };

  void observe(const ledger::Write& write);
  void observe_put(const wire::Frame& request);
  void observe_rivals(const std::string& name, const cluster::Rivals& rivals);
  static analysis::SealedWindow input_of(const Job& job, const cluster::Manifest& manifest);
  static void check_acknowledged(const std::string& name, const Job& job);
  // Whether the slice lacks events that the worker is known to owe. Moves `life` on to the slice's end.
  static bool lacks_events(const Job& job, SliceId id, const std::vector<Blob>& slice, WorkerId worker, Life& life);
  // Whether the report has anything of the life's process.
  static bool is_heard_in(const Report& report, const segment::Key& life);
  static bool has_ended(const Job& job, const SegmentId& id);
  // Whether the window's generation has the stream of the one before, or a source of an earlier stream was let into it.
  static bool may_go_on(const Job& job, WindowId window);
  static std::set<std::uint64_t> listed_in(const Report& report);
  static bool includes(const Report& report, const SegmentId& id);
  static bool ran_since(const Job& job, Incarnation process, WindowId window);
  static bool is_counted_whole(const Job& job, const SegmentId& id);
  // Whether all that the worker recorded in the window is counted, and no life of it can be thought to lack any.
  bool is_accounted_for(const Job& job, WindowId window, WorkerId worker) const;
  static bool is_introduced_in_part(const Job& job, WindowId window, WorkerId worker);
  static bool has_one_process(const Job& job);
  // Whether a launch began in the window, or any worker lost events there or ran twice.
  static bool was_contested(const Job& job, WindowId window, WorkerId worker);
  static void check_contents(const Job& job);
  static void check_replay(const Job& job);

  Stage& stage_;
  std::map<std::string, Job> jobs_;
  std::set<std::string> enrolled_;
  bool peers_changed_ = false;  // any has restarted, or had an order
};

}  // namespace holdup::sim
