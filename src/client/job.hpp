#pragma once

#include <sys/types.h>

#include <future>
#include <thread>

#include "client/notices.hpp"
#include "client/shipper.hpp"
#include "wire/runtime.hpp"

namespace holdup::client {

// What a holdup_job is: a roster, and the thread that ships its events. Thread-safe.
class Job {
 public:
  // Throws Error if the options are invalid.
  explicit Job(const holdup_options& options);

  // Stops the thread; this must precede destruction. No thread may be recording.
  void close(Nanos patience);
  // The process is exiting, and its other threads may still be recording. Unless it `succeeded`, the open workers get
  // no end, so that the reports show the failure.
  void begin_exit(Nanos patience, bool succeeded);
  void await_exit(std::chrono::steady_clock::time_point deadline);
  // A child of fork has the job's memory but not its thread, and perhaps a held lock, so it must leave the job alone.
  bool forked() const;
  // Throws Error if there are too many, and tells the user the first time.
  segment::OpId add_operator(const char* name);
  Worker* open_worker(WorkerId id, const char* name, const char* process, const char* host);
  Relay* open_relay();
  Roster& roster() { return roster_; }

 private:
  Shipper::Options shipper_options(const holdup_options& options);
  void ship();
  void tell_if_undelivered();
  void announce_arrival();

  Roster roster_;
  const pid_t process_;
  const bool paced_;
  Notices notices_;           // belongs to the shipper's thread
  Notices operator_notices_;  // belongs to the thread that sets the next
  std::atomic<bool> told_of_operators_{false};
  std::atomic<bool> exiting_{false};
  std::promise<void> stopping_;
  std::future<void> stopped_ = stopping_.get_future();
  wire::Runtime runtime_;
  Shipper shipper_;
  std::thread thread_;
};

}  // namespace holdup::client
