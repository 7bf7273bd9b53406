#include "cli/cluster.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <iostream>

#include "api/other_cells.hpp"
#include "api/words.hpp"
#include "base/parse.hpp"
#include "cli/race.hpp"
#include "cli/terminal.hpp"
#include "cli/time_range.hpp"
#include "wire/address.hpp"

namespace holdup::cli {
namespace {

using namespace std::chrono_literals;

constexpr api::Client::Patience kFindPatience = 2s, kProbePatience = 250ms;
constexpr const char* kStatusPath = "/api/v1/status";

// Runs `call`, and returns why this peer could not serve it, if another might.
std::optional<std::string> complaint_from(const std::function<void()>& call) {
  try {
    call();
    return std::nullopt;
  } catch (const api::Unreachable& error) {
    return error.what();
  } catch (const api::Refusal& refusal) {
    if (refusal.code >= api::Code::too_many_requests) return refusal.what();
    // While a token is being changed, peers differ.
    if (refusal.code == api::Code::unauthorized) return std::string(refusal.what()) + "; check --credentials";
    throw api::Refusal(refusal.code, printable(refusal.what()));
  }
}

Json parse(const std::string& body) {
  Json parsed = Json::parse(body, nullptr, false);
  if (!parsed.is_object()) throw api::Unreachable("it does not answer as a holdup peer does");
  return parsed;
}

// How well a peer's list of jobs serves a command. The peers of a cell that is cut off are ready, but lack the others.
struct Merit {
  bool is_ready = false;
  bool suffices = false;     // it has the job that is named, or lacks no cell; or at most one, if no job is named
  std::ptrdiff_t cells = 0;  // less one for each that it lacks

  Merit() = default;
  Merit(const Json& list, const std::string& name)
      : is_ready(list.value("ready", false)), cells(-std::ssize(list.value("lacking_cells", Json::array()))) {
    const auto is_it = [&](const Json& job) {
      return job.value("job", "") == name && !job.value("unavailable", false);
    };
    suffices =
        cells == 0 || (name.empty() ? cells == -1 : std::ranges::any_of(list.value("jobs", Json::array()), is_it));
  }
  auto operator<=>(const Merit&) const = default;
};

}  // namespace

void ClusterOptions::add_to(CLI::App& app) {
  app.add_option("--cluster", addresses, "Peers' addresses, or URLs if only reading (default: those of `holdup up`)")
      ->envname("HOLDUP_CLUSTER")
      ->type_name("ADDR,...");
  app.add_option("--credentials", credentials, "A directory from `holdup credentials` (default: $HOLDUP_CREDENTIALS)")
      ->type_name("DIR");
}

std::string unreported_in(const api::Client& peer, const std::string& job, api::Windows range) try {
  const std::string path = api::job_path(job, "timeline") + range_query(range) + "&buckets=1";
  return Json::parse(peer.get(path, Cluster::kPatience)).value("unreported", "");
} catch (const Error& error) {
  return fmt::format("cannot tell whether reports {} are missing: {}", api::describe(range), error.what());
}

void add_job_option(CLI::App& app, std::string& job) {
  app.add_option("--job", job, "The job (default: the only one, or the only one that is running)")->type_name("JOB");
}

bool tell_if_cut_off(const Json& jobs, const Json& job, api::Windows range) {
  if (job.value("unavailable", false)) {
    std::cerr << "holdup: " << api::lost_cell(job.at("cell")) << "; see `holdup status`\n";
    return true;
  }
  const Json last = job.value("last", Json());
  if (jobs.value("ready", false) || (!last.is_null() && last >= range.to)) return false;
  std::cerr << "holdup: the peer that answered is not ready, and may lack later reports; see `holdup status`\n";
  return true;
}

Cluster::Cluster(const ClusterOptions& options, std::string job) : job_(std::move(job)) {
  const std::optional<wire::Credentials> credentials = wire::Credentials::load(options.credentials);
  if (options.addresses.find("://") == std::string::npos) {
    for (const wire::Address& peer : wire::cluster_addresses(options.addresses)) peers_.emplace_back(peer, credentials);
  } else {
    for (const std::string& peer : wire::items_of(options.addresses)) peers_.emplace_back(peer, credentials);
  }
}

// A peer that is ready has just heard from the ledger. One that is only current may be cut off, but has the history.
Json Cluster::find_peer(std::map<std::string, std::string>& complaints) {
  const std::map<std::string, std::string> failed = complaints;
  const auto is_untried = [&](const api::Client& peer) { return !failed.contains(peer.url()); };
  const auto tried = std::ranges::stable_partition(peers_, is_untried);
  std::optional<std::size_t> best;
  Json jobs;
  Merit most;
  const std::string all = "/api/v1/jobs", path = job_.empty() ? all : all + "?job=" + api::percent_encode(job_);
  race({peers_.begin(), tried.begin()}, path, kFindPatience, [&](std::size_t peer, auto& answer) {
    const auto complaint = complaint_from([&] {
      Json listed = parse(answer.get());
      const bool lacks_job = !job_.empty() && listed.value("jobs", Json()).empty();
      if (lacks_job) listed = parse(peers_[peer].get(all, kFindPatience));
      const Merit merit(listed, job_);
      if (best && merit < most) return;
      best = peer;
      most = merit;
      jobs = std::move(listed);
    });
    if (complaint) complaints[peers_[peer].url()] = *complaint;
    return most.is_ready && most.suffices;
  });
  found_ = best.has_value();
  if (best) {
    complaints = failed;
    prefer(*best);
    return jobs;
  }
  std::string message = "no peer of the cluster can answer (is it running? see --cluster and `holdup up`)";
  for (const auto& [url, complaint] : complaints)
    message += fmt::format("\n  {}: {}", printable(url), printable(complaint));
  throw api::Unreachable(message);
}

void Cluster::with_peer(const std::function<void(const api::Client&)>& call) {
  std::map<std::string, std::string> complaints;
  for (;;) {
    if (!found_) find_peer(complaints);
    const auto complaint = complaint_from([&] { call(peers_.front()); });
    if (!complaint) return;
    complaints[peers_.front().url()] = *complaint;
    found_ = false;
    std::ranges::rotate(peers_, peers_.begin() + 1);
  }
}

void Cluster::prefer(std::size_t peer) {
  std::ranges::rotate(peers_, peers_.begin() + static_cast<std::ptrdiff_t>(peer));
}

std::string Cluster::get_soonest(const std::string& path) {
  std::string body;
  std::size_t first = 0;
  race(peers_, path, kPatience, [&](std::size_t peer, auto& answer) {
    try {
      body = answer.get();
      first = peer;
    } catch (const api::Refusal&) {
      body.clear();
    } catch (const api::Unreachable&) {
      return false;
    }
    return true;
  });
  prefer(first);
  return body;
}

Json Cluster::get_json(const std::string& path) {
  Json answer;
  with_peer([&](const api::Client& peer) { answer = parse(peer.get(path, kPatience)); });
  return answer;
}

Json Cluster::jobs() {
  std::map<std::string, std::string> complaints;
  return find_peer(complaints);
}

void Cluster::with_any_peer(const std::function<void(const api::Client&)>& call) {
  try {
    with_peer(call);
  } catch (const api::Unreachable&) {
    for (const api::Client& peer : peers_) {
      const auto call_if_running = [&] {
        peer.get(std::string(kStatusPath) + "?cell=0", kProbePatience);
        call(peer);
      };
      if (!complaint_from(call_if_running)) return;
    }
    throw;
  }
}

Json Cluster::status() {
  Json status;
  with_any_peer([&](const api::Client& peer) { status = parse(peer.get(kStatusPath, kPatience)); });
  return status;
}

Json Cluster::choose_job(const Json& jobs, const std::string& name) {
  const Json& list = jobs.at("jobs");
  std::vector<std::string> names;
  std::vector<const Json*> running, fresh;
  for (const Json& job : list) {
    if (name.empty() ? list.size() == 1 : job.at("job") == name) return job;
    names.push_back(job.at("job"));
    if (job.at("running") || job.value("unavailable", false)) running.push_back(&job);
    if (job.at("fresh")) fresh.push_back(&job);
  }
  const Json lacking = jobs.value("lacking_cells", Json::array());
  const std::string doubt = lacking.empty() ? "" : "; but " + api::lost_cell(lacking.front());
  if (!name.empty()) throw Error(printable(api::no_such_job(name, names)) + doubt);
  if (names.empty()) throw Error("the cluster has no jobs yet; `holdup synth` starts one");
  if (running.size() == 1) return *running.front();
  if (running.empty() && fresh.size() == 1) return *fresh.front();
  throw Error(printable("choose a job with --job: the cluster has " + api::list_names(names)));
}

}  // namespace holdup::cli
