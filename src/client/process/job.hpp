#pragma once

#include <sys/types.h>

#include <csignal>
#include <mutex>

#include "base/error.hpp"
#include "client/process/launcher_link.hpp"
#include "client/process/notices.hpp"
#include "client/process/process_hooks.hpp"
#include "client/process/shipper_thread.hpp"
#include "client/shipper.hpp"
#include "wire/runtime.hpp"

namespace holdup::client {

// The fault is in where the job runs, and not in its code.
struct BadSettings : Error {
  using Error::Error;
};

// What becomes of the lives that are open when their job is closed.
wire::LifeState state_after(Exit exit);

// holdup_tell_status. Throws Error if the cluster could not be told.
void tell_status(const holdup_options& options, wire::JobStatus status, const char* reason, Nanos submitted,
                 Nanos patience);

// What a holdup_job is: a roster, and the thread that ships its events. Thread-safe.
class Job : public std::enable_shared_from_this<Job> {
 public:
  using Clock = std::chrono::steady_clock;
  using Deadline = Clock::time_point;
  static constexpr std::chrono::seconds kExitPatience{2};

  // It lasts until `close`. Throws Error if the options are invalid.
  static Job* open(const holdup_options& options);
  // No thread may be recording, unless the process is exiting. `counters` may be null.
  void close(Nanos patience, holdup_counters* counters);

  // The process is exiting, and its other threads may still be recording. Unless that is a success, the open workers
  // get no end, so that the reports show them missing. These three neither take nor free memory, as a signal's handler
  // may have called exit.
  void begin_exit(Deadline due, Exit exit);
  // With TLS, until it has connections to holders, as shown by a first delivery.
  void await_handshakes(Deadline due);
  void await_stop(Deadline due);
  // Has the thread step outside the fork gate.
  void step_aside() { runtime_.step_aside(); }
  // A child of fork has the job's memory but not its thread, and perhaps a held lock, so it must leave the job alone.
  bool forked() const;
  // Throws Error if there are too many, and tells the user the first time.
  segment::OpId add_operator(const char* name);
  Worker* open_worker(WorkerId id, const char* name, const char* process, const char* host);
  Relay* open_relay();
  void should_run() { should_run_ = true; }
  LauncherLink& launcher() { return launcher_; }
  Roster& roster() { return roster_; }

 private:
  Job(const holdup_options& options, std::optional<wire::Credentials> credentials);
  static Job* open_checked(const holdup_options& options);
  void start_thread();
  void begin_finish(Deadline due, Exit exit);
  void finish_if_asked();
  Account account() const;
  void introduce(const std::string& job, wire::SourceId source);
  void after_round(Sources& sources);
  void leave_accounts();
  void take_leave(holdup_counters* counters);
  void await_delivery(Deadline deadline);
  void watch_process();
  Shipper::Options shipper_options(const holdup_options& options);
  void ship();
  void tell_if_undelivered();
  void tell_what_is_left();
  void announce_arrival();

  const std::shared_ptr<Roster> shared_roster_;
  Roster& roster_ = *shared_roster_;
  const Account settings_;
  const pid_t process_;
  const bool paced_;
  Notices notices_;           // belongs to the shipper's thread
  Notices name_notices_;      // so does this
  Notices operator_notices_;  // belongs to the thread that sets the next
  std::atomic<bool> told_of_operators_{false};
  std::atomic<bool> finishing_{false};
  Shipper::Finish finish_;  // the thread that sets the last writes it, and then sets the next
  std::atomic<bool> finish_is_due_{false};
  std::atomic<bool> muted_{false}, closed_{false};  // after either, the context of `on_acknowledged` may be gone
  std::recursive_mutex telling_;                    // held during that callback
  std::atomic<bool> should_run_{switched_on("HOLDUP_SHOULD_RUN")};
  LauncherLink launcher_;  // belongs to the shipper's thread, as does the next
  wire::SourceId introduced_ = 0;
  sigset_t opener_signals_{};
  const bool uses_tls_;
  wire::Runtime runtime_;
  Shipper shipper_;
  const std::shared_ptr<ShipperThread> thread_ = std::make_shared<ShipperThread>();
  std::shared_ptr<Job> handle_;  // the thread has another, so that a close need not wait for it
};

}  // namespace holdup::client
