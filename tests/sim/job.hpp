#pragma once

#include "sim/scheduler.hpp"

namespace holdup::sim {

// A job through its restarts, rescales and accidents. Process i runs the workers whose numbers leave remainder i.
// In an elastic job it runs two of a block, which is always a new one, and process 0 may be the coordinator.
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
  // Starts a further process of the present run, at an address of its own.
  std::shared_ptr<Source> add_spare(WorkerId worker);
  // Starts a whole launch with a `run` of its own and one worker more, in one process at an address of its own.
  std::shared_ptr<Source> add_launch();
  // Opens each worker again in its own process, unless the last life that it had anywhere has ended there. At least one
  // runs afterwards.
  void reopen_failed_workers();
  wire::Launch present_launch() const { return {run_name(), elastic ? 0 : workers_}; }
  std::string run_name() const { return named ? std::to_string(run_) : ""; }
  // It keeps running beside whatever is started in its place.
  void abandon(std::size_t process);
  // Its processes end in good order, and the strays die.
  void finish();
  bool done() const;
  // Whether the present launch had a process with the worker that died or was never heard, and that no goodbye,
  // neighbour, coordinator or successor accounts for; or one in which it failed, while another ran it to an end
  // unheard.
  bool may_be_unaccounted_for(WorkerId worker, const std::set<WindowId>& given_up) const;
  // Whether the window has every worker that is running.
  bool is_counted_in(const cluster::Manifest& manifest) const;

  const std::string name;
  std::vector<std::shared_ptr<Source>> processes;  // null while dead
  std::vector<std::shared_ptr<Source>> strays;
  std::vector<std::shared_ptr<Source>> exiting;  // they have ended, and may still be delivering
  std::vector<std::shared_ptr<Source>> spares;
  std::map<std::size_t, Nanos> lateness;  // of a process, through its restarts
  Nanos last_start = 0;                   // of any process
  bool restarting = false;
  bool elastic = false, coordinated = false;
  bool reuses_blocks = false;  // against the rules
  bool careless = false;       // a new coordinator may not know of the blocks in use
  std::shared_ptr<Scheduler> scheduler = std::make_shared<Scheduler>();
  bool named = true;                     // each run gives a `run` of its own
  std::size_t buffer_bytes = 64 * kMiB;  // of each process

 private:
  void launch();
  void give_block(std::size_t process);
  std::vector<WorkerId> workers_of(std::size_t process) const;
  std::shared_ptr<Source> make_source(const wire::Address& address, const wire::Launch& launch,
                                      const std::vector<WorkerId>& workers, Nanos late_by);

  Stage& stage_;
  History& history_;
  Seeds seeds_;
  std::map<std::size_t, WorkerId> blocks_;  // of each process
  int run_ = 0, runs_ = 0;
  std::uint32_t workers_ = 0;
};

}  // namespace holdup::sim
