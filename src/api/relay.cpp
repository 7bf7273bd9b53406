#include "api/relay.hpp"

#include <fmt/format.h>

#include <future>

#include "api/client.hpp"
#include "api/pushed_stream.hpp"

namespace holdup::api {
namespace {

// Longer than a peer makes a reader wait for memory.
constexpr std::chrono::seconds kRelayPatience{6};
constexpr const char* kRelayedMark = "relayed";

std::string relayed_path(const Request& request) {
  std::map<std::string, std::string> query = request.query;
  if (std::string last = request.header("last-event-id"); !last.empty()) query["after"] = std::move(last);
  std::string path = fmt::format("{}?{}=1", request.path, kRelayedMark);
  for (const auto& [name, value] : query) path += fmt::format("&{}={}", percent_encode(name), percent_encode(value));
  return path;
}

Response relay_to(Client peer, std::string path, std::shared_ptr<void> slot) {
  const auto begun = std::make_shared<std::promise<Client::Headers>>();
  std::future<Client::Headers> headers = begun->get_future();
  auto copy = [peer = std::move(peer), path = std::move(path), slot = std::move(slot),
               begun](const traces::ByteSink& sink) {
    bool has_begun = false;
    const auto begin = [&](const Client::Headers& theirs) {
      if (!std::exchange(has_begun, true)) begun->set_value(theirs);
    };
    const auto pass_on = [&](std::string_view part) {
      sink(part);
      return true;
    };
    try {
      begin(peer.stream(path, kRelayPatience, pass_on, begin));
    } catch (...) {
      if (has_begun) throw;
      begun->set_exception(std::current_exception());
    }
  };
  Response response{.stream = pushed_stream(std::move(copy))};
  for (const auto& [name, value] : headers.get()) {
    if (name == "content-type") response.type = value;
    if (name == "content-disposition" || name.starts_with("holdup-")) response.headers[name] = value;
  }
  return response;
}

}  // namespace

std::vector<std::string> servers_of(const peer::Status& status, const cluster::Keeping::Group& group) {
  std::vector<std::string> servers;
  for (const bool ready : {true, false}) {
    const auto first = std::ssize(servers);
    for (const peer::PeerState& peer : status.peers) {
      if (peer.live && peer.ready == ready && group.is_served_by(peer.address)) servers.push_back(peer.address);
    }
    // Each peer begins with the one after itself, which spreads the load.
    const auto begin = servers.begin() + first;
    std::rotate(begin, std::upper_bound(begin, servers.end(), status.self), servers.end());
  }
  return servers;
}

Response relay(const Call& call) {
  const std::string& job = call.job;
  // The two peers have read the ledger at different times.
  if (call.request.query.contains(kRelayedMark))
    throw Refusal(Code::unavailable, "the job's reports are moving to other peers");
  const std::shared_ptr<void> slot = call.services.relays.take();
  Refusal failure(Code::unavailable, fmt::format("no peer that keeps the reports of job '{}' answers", job));
  for (const std::string& peer : servers_of(call.status, call.status.keeping->group_of(job))) {
    try {
      return relay_to({peer, call.services.credentials}, relayed_path(call.request), slot);
    } catch (const Refusal& refusal) {
      if (refusal.code < Code::too_many_requests && refusal.code != Code::unauthorized) throw;
      if (refusal.code != Code::unauthorized) failure = {refusal.code, fmt::format("{}: {}", peer, refusal.what())};
    } catch (const Unreachable&) {  // the next may answer
    }
  }
  throw Refusal(failure);
}

}  // namespace holdup::api
