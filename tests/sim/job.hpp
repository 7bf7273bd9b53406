#pragma once

#include "client/courier.hpp"
#include "segment/cutter.hpp"
#include "sim/oracle.hpp"

namespace holdup::sim {

// One life of one of a job's processes: a few workers, and the real courier. The workers form a ring, and each message
// is received in the slice after it was sent, so every window's analysis has to look into the one before.
class Source final : wire::Network {
 public:
  Source(Stage& stage, Oracle& oracle, const wire::Address& address, client::Courier::Options options,
         const std::vector<WorkerId>& workers, Nanos lateness = 0);

  // Begins a life of the worker, unless it has one.
  void open(WorkerId worker);
  // The worker ends at its next slice.
  void end(WorkerId worker) { ending_.insert(worker); }
  // The worker stops at once, with no end.
  void abandon(WorkerId worker);
  // All end, and the process exits once it has delivered them.
  void finish() { finishing_ = true; }
  std::vector<WorkerId> running() const;
  bool done() const { return cutters_.empty() && cut_.empty() && held_back_ == 0 && courier_.idle(); }
  const std::string& problem() const { return courier_.problem(); }

  Loop loop;
  Nanos lateness;     // for how long it holds segments back
  bool live = true;   // unlike a paced or an older library, it repeats lost ends and says who is still ended
  bool twin = false;  // it began beside an earlier copy, which may outlive its workers and then die with no end

 private:
  // The courier's network, which shows the oracle what really leaves.
  void call(const wire::Address& to, wire::Frame request, Nanos timeout, Respond respond) override;
  void serve(Handler handler) override { network_.serve(std::move(handler)); }

  void tick();
  void linger();
  // Steps keep their order when the lateness changes.
  void hold_back(std::function<void()> step);
  void record(WorkerId worker, segment::Cutter& cutter);

  Stage& stage_;
  Oracle& oracle_;
  std::string job_;
  std::uint32_t job_workers_;
  sim::Network network_;
  client::Courier courier_;
  wire::Address address_;
  Incarnation first_incarnation_;
  std::map<WorkerId, segment::Cutter> cutters_;
  std::map<WorkerId, Incarnation> lives_;      // how many each has had
  std::map<WorkerId, SliceId> cut_to_;         // the first slice with no segment of its last life
  std::map<StreamId, Nanos> asked_to_rejoin_;  // first, after each had closed
  std::set<WorkerId> ending_, uncut_;
  std::vector<Blob> cut_;
  SliceId slice_;
  int held_back_ = 0;
  Nanos held_until_ = 0;
  bool finishing_ = false, submitted_ = false;
};

// A job through its restarts, rescales and accidents. Process i runs the workers whose numbers leave remainder i.
class Job {
 public:
  using Seeds = std::function<std::vector<wire::Address>()>;

  Job(Stage& stage, Oracle& oracle, std::string name, std::size_t processes, Seeds seeds);

  wire::Address address(std::size_t process) const { return name + "-" + std::to_string(process); }
  // Starts every process of a new run, perhaps of another size, each at some time within `spread`.
  void begin_run(Nanos spread = 0);
  // Starts every process again under a run that the job has had, which may be the last.
  void repeat_run();
  // Starts the process unless it is running.
  void start(std::size_t process);
  // Starts a stray that says the job has one worker more, and runs that one.
  void intrude(const std::string& run, Nanos late_by);
  std::string run_name() const { return named ? std::to_string(run_) : ""; }
  // It keeps running beside whatever is started in its place.
  void abandon(std::size_t process);
  // Its processes end in good order, and the strays die.
  void finish();
  bool done() const;
  // Whether the window has every worker that is running.
  bool is_counted_in(const cluster::Manifest& manifest) const;

  const std::string name;
  std::vector<std::shared_ptr<Source>> processes;  // null while dead
  std::vector<std::shared_ptr<Source>> strays;
  std::vector<std::shared_ptr<Source>> exiting;  // they have ended, and may still be delivering
  std::map<std::size_t, Nanos> lateness;         // of a process, through its restarts
  Nanos last_start = 0;                          // of any process
  bool restarting = false;
  bool named = true;                     // each run gives a `run` of its own
  bool live = true;                      // as in Source
  std::size_t buffer_bytes = 64 * kMiB;  // of each process

 private:
  void launch();

  Stage& stage_;
  Oracle& oracle_;
  Seeds seeds_;
  int run_ = 0, runs_ = 0;
  std::uint32_t workers_ = 0;
};

}  // namespace holdup::sim
