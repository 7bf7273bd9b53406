// Tells the cluster how a process ended when its job handle no longer can, as the handle is closed or the process gone.
#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "wire/statement.hpp"

namespace holdup::client {

// What it takes to speak for one job handle.
struct Account {
  std::string job, cluster, credentials;  // as in holdup_options
  wire::Statement identity;               // of its newest source
  std::vector<wire::SourceId> sources;    // that have not said goodbye
  std::vector<wire::Life> lives;          // once it is closed: the latest of each worker
  bool is_closed = false;
  bool is_unanswered = false;   // by the cluster
  bool must_close = false;      // or even an exit with 0 is a failure
  bool hears_launcher = false;  // a library from before 0.7 takes any packet for a release
  bool was_told = false;        // how it ended, so a further word amends that. Only the launcher sets this

  MSGPACK_DEFINE(job, cluster, credentials, identity, sources, lives, is_closed, is_unanswered, must_close,
                 hears_launcher)
};

enum class Exit { none, success, failure, termination };  // the last is a stop on purpose

inline constexpr int kSignalled = 128;  // a shell's status for a death by a signal is this plus the signal

bool means_stop(int signal);
// How a process ended, from the status that it gave to `exit`. A shell's for a signal that means a stop is a stop.
Exit exit_with(int status);
// Whether `tell_of_exit` has anything to say.
bool has_news(const Account& account, Exit exit);

// Says that the sources are gone. A failure takes back the ends among the lives, and a stop excuses their failures.
// With `none` it says only that nobody will tell how they ended.
// Returns why that could not be told by the deadline, or nothing.
std::string tell_of_exit(const Account& account, Exit exit, std::chrono::steady_clock::time_point deadline);
// The same for the account's `identity`, which is a status. With a `program`, its job's name is only a default.
std::string tell_as_manager(const Account& account, const std::string& program,
                            std::chrono::steady_clock::time_point deadline);

}  // namespace holdup::client
