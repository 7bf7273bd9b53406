#include "api/lookout.hpp"

#include <nlohmann/json.hpp>

#include "api/client.hpp"

namespace holdup::api {
namespace {

constexpr std::chrono::milliseconds kAskEvery{1000}, kPeerPatience{500}, kCallerPatience{150};

bool knows_whom(const peer::JobState& job) {
  return !job.waiting_for_workers.empty() || !job.waiting_for_peers.empty() || job.waiting_for_returns || job.departed;
}

std::vector<peer::JobState> waiting_jobs_of(const Client& peer) try {
  const Json status = Json::parse(peer.get("/api/v1/status?cell=0", kPeerPatience));
  std::vector<peer::JobState> jobs;
  for (const Json& job : status.at("jobs")) {
    peer::JobState state{.job = job.at("job"),
                         .sealed = job.at("sealed").is_null() ? 0 : job["sealed"].get<WindowId>(),
                         .waiting_for_workers = job.at("waiting_for_workers"),
                         .waiting_for_peers = job.at("waiting_for_peers"),
                         .waiting_for_returns = job.at("waiting_out_grace"),
                         .departed = job.at("ended")};
    if (knows_whom(state)) jobs.push_back(std::move(state));
  }
  return jobs;
} catch (const std::exception&) {
  return {};  // a peer that cannot answer has nothing to add
}

}  // namespace

peer::JobState Lookout::complete(peer::JobState job, const peer::Status& status) {
  if (knows_whom(job)) return job;
  std::unique_lock lock(mutex_);
  const auto is_pending = [](const auto& answer) {
    return answer.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
  };
  if (const auto now = std::chrono::steady_clock::now();
      now - asked_at_ >= kAskEvery && std::ranges::none_of(answers_, is_pending)) {
    asked_at_ = now;
    answers_.clear();
    for (const peer::PeerState& peer : status.peers) {
      if (peer.live && peer.address != status.self)
        answers_.push_back(std::async(std::launch::async, waiting_jobs_of, Client(peer.address, credentials_)));
    }
  }
  const auto answers = answers_;
  const auto deadline = asked_at_ + kCallerPatience;
  lock.unlock();

  for (const auto& answer : answers) {
    if (answer.wait_until(deadline) != std::future_status::ready) continue;
    for (const peer::JobState& theirs : std::ranges::equal_range(answer.get(), job.job, {}, &peer::JobState::job)) {
      if (theirs.sealed != job.sealed) continue;
      job.waiting_for_workers = theirs.waiting_for_workers;
      job.waiting_for_peers = theirs.waiting_for_peers;
      job.waiting_for_returns = theirs.waiting_for_returns;
      job.departed = theirs.departed;
      return job;
    }
  }
  return job;
}

}  // namespace holdup::api
