#include "api/remote_jobs.hpp"

#include <fmt/format.h>

#include <future>
#include <nlohmann/json.hpp>
#include <set>

#include "api/client.hpp"
#include "api/relay.hpp"

namespace holdup::api {
namespace {

constexpr std::chrono::milliseconds kGatherJobsEvery{1000}, kJobsPatience{1000};

std::optional<Json> jobs_of(const Client& peer, const std::vector<std::size_t>& groups) try {
  Json answer = Json::parse(peer.get(fmt::format("/api/v1/jobs?groups={}", fmt::join(groups, ",")), kJobsPatience));
  return std::move(answer.at("jobs"));
} catch (const std::exception&) {
  return std::nullopt;
}

}  // namespace

std::shared_ptr<const RemoteJobs::Entries> RemoteJobs::get(const peer::Status& status) {
  const std::scoped_lock lock(mutex_);
  if (keeping_ != status.keeping || std::chrono::steady_clock::now() >= gathered_at_ + kGatherJobsEvery) {
    entries_ = std::make_shared<const Entries>(gather(status));
    keeping_ = status.keeping;
    gathered_at_ = std::chrono::steady_clock::now();
  }
  return entries_;
}

RemoteJobs::Entries RemoteJobs::gather(const peer::Status& status) {
  const std::vector<cluster::Keeping::Group>& groups = status.keeping->groups;
  std::set<std::size_t> lacking;
  for (std::size_t group = 0; group < groups.size(); ++group) {
    if (!groups[group].is_served_by(status.self)) lacking.insert(group);
  }
  Entries entries;
  for (std::set<std::string> failed;;) {
    std::map<std::string, std::vector<std::size_t>> asked;
    for (const std::size_t group : lacking) {
      std::vector<std::string> servers = servers_of(status, groups[group]);
      std::erase_if(servers, [&](const std::string& peer) { return failed.contains(peer); });
      if (!servers.empty()) asked[servers.front()].push_back(group);
    }
    if (asked.empty()) return entries;
    std::map<std::string, std::future<std::optional<Json>>> answers;
    for (const auto& [peer, its] : asked)
      answers[peer] = std::async(std::launch::async, jobs_of, Client(peer, credentials_), its);
    for (auto& [peer, answer] : answers) {
      std::optional<Json> jobs = answer.get();
      if (!jobs) {
        failed.insert(peer);
        continue;
      }
      for (const std::size_t group : asked.at(peer)) lacking.erase(group);
      for (Json& job : *jobs) {
        const std::string name = job.value("job", "");
        const WindowId last = job["last"].is_number() ? job["last"].get<WindowId>() : 0;
        if (has_listed_after(name, last) && !job.contains("aged_out")) {
          failed.insert(peer);
          lacking.insert(status.keeping->number_of(name));
          continue;
        }
        listed_.note(name, last);
        entries[name].swap(job);
      }
    }
  }
}

}  // namespace holdup::api
