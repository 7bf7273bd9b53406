#pragma once

#include <string>

#include "api/http.hpp"
#include "api/windows.hpp"
#include "cli/command.hpp"

namespace holdup::cli {

// --last, --from and --to.
struct TimeRange {
  std::string last, from, to;

  void add_to(CLI::App& app);
  bool given() const { return !last.empty() || !from.empty() || !to.empty(); }
  // `now` is cluster time. An end that was not given is 0 or api::kLastWindow. Throws Error.
  // --last counts back from the newest report of `job` if it runs and that is fresh: reports trail the clock.
  api::Windows windows(Nanos now, const api::Json& job) const;
};

// The window that holds a time given as Unix seconds or milliseconds, as an ISO 8601 date and time (local unless it
// has a zone), or as a duration before `now`, such as 5m. Throws Error.
WindowId parse_time(const std::string& text, Nanos now);

// "from=…&to=…", to append to api::job_path.
std::string range_query(api::Windows windows);

}  // namespace holdup::cli
