#pragma once

#include <sys/types.h>

#include <thread>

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
  // A child of fork has the job's memory but not its thread, and perhaps a held lock, so it must leave the job alone.
  bool forked() const;
  segment::OpId add_operator(const char* name);
  Worker* open_worker(WorkerId id, const char* name, const char* process, const char* host);
  Relay* open_relay();
  Roster& roster() { return roster_; }

 private:
  void ship();
  void announce_arrival();

  Roster roster_;
  const pid_t process_;
  const bool paced_;
  wire::Runtime runtime_;
  Shipper shipper_;
  std::thread thread_;
};

}  // namespace holdup::client
