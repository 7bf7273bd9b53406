// How commands reach a cluster: over HTTP, through whichever peer can answer.
#pragma once

#include <chrono>
#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "api/client.hpp"
#include "api/windows.hpp"
#include "base/units.hpp"
#include "cli/command.hpp"

namespace holdup::cli {

using api::Json;

struct ClusterOptions {
  std::string addresses, credentials;

  void add_to(CLI::App& app);  // --cluster and --credentials
};

// Not thread-safe. Messages of the errors that it throws are safe to print.
class Cluster {
 public:
  // For a peer that has just answered to go silent in the middle of a call.
  static constexpr std::chrono::seconds kPatience{3};

  // Given the only `job` that matters, `jobs()` lists no other while that exists. A fleet's whole list is long.
  explicit Cluster(const ClusterOptions& options, std::string job = "");

  // Runs `call` on a peer that has caught up, and again on the next if it throws api::Unreachable or the peer turns
  // out to be unavailable. Throws api::Refusal for a peer's other refusals, and api::Unreachable, with each peer's
  // reason, if none could serve.
  void with_peer(const std::function<void(const api::Client&)>& call);
  // Like `with_peer`, but if no peer has caught up, any that runs will do.
  void with_any_peer(const std::function<void(const api::Client&)>& call);
  // The body from whichever peer answers first, even if the one that last did has just been paused. It is empty if that
  // peer refuses, or none answers.
  std::string get_soonest(const std::string& path);
  Json get_json(const std::string& path);
  // A peer's /api/v1/status, even if no peer has caught up.
  Json status();

  // The body of /api/v1/jobs, as it is now.
  Json jobs();
  // The entry of `jobs()` for the job named, or if `name` is empty for the only job, or else the only one that is
  // running. Throws Error, naming the jobs that exist.
  static Json choose_job(const Json& jobs, const std::string& name);

 private:
  // Moves the best peer that is not in `complaints` to the front, and returns its jobs.
  Json find_peer(std::map<std::string, std::string>& complaints);
  void prefer(std::size_t peer);

  std::string job_;
  std::vector<api::Client> peers_;
  bool found_ = false;  // the first of them answered last time
};

// The time in a body of /api/v1/jobs or /api/v1/status.
inline Nanos cluster_time(const Json& body) { return body.at("time_ms").get<Nanos>() * kMillisecond; }

// Whether the peer that gave `jobs` has lost the ledger, and `range` goes past its last report of `job`, which is then
// not the last that there is. If so, it says that on standard error.
bool tell_if_cut_off(const Json& jobs, const Json& job, api::Windows range);

// In words, which reports of its range a body of /timeline does not cover; or empty.
inline std::string lacking_in(const Json& timeline) {
  return timeline.value("aged_out", timeline.value("unreported", ""));
}

// In words, the times in the range for which the job ran and got no reports, or why the peer cannot tell; or empty.
std::string unreported_in(const api::Client& peer, const std::string& job, api::Windows range);

// Declares --job, which may be left out when only one job could be meant.
void add_job_option(CLI::App& app, std::string& job);

}  // namespace holdup::cli
