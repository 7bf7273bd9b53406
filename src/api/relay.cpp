#include "api/relay.hpp"

#include <fmt/format.h>

#include <charconv>
#include <future>
#include <list>

#include "api/client.hpp"
#include "api/pushed_stream.hpp"

namespace holdup::api {
namespace {

// Longer than a peer makes a reader wait for memory.
constexpr std::chrono::seconds kRelayPatience{6};
// A peer that is paused or cut off says nothing, so the next is asked too.
constexpr std::chrono::milliseconds kAskNextKeeperAfter{300}, kWatchKeepersEvery{10};

std::string relayed_path(const Call& call, cluster::CellNumber cell) {
  const Request& request = call.request;
  std::map<std::string, std::string> query = request.query;
  if (std::string last = request.header("last-event-id"); !last.empty()) query["after"] = std::move(last);
  query.erase(kRelayedMark);
  query.erase(kCellMark);
  if (cell != 0) query[kCellMark] = std::to_string(cell);
  const WindowId newest = std::max(call.services.served.newest(call.job), request.number(kRelayedMark).value_or(0));
  std::string path = fmt::format("{}?{}={}", request.path, kRelayedMark, newest);
  for (const auto& [name, value] : query) path += fmt::format("&{}={}", percent_encode(name), percent_encode(value));
  return path;
}

// Notes the windows that a keeper's answer tells of, before the reader gets them.
class WindowWatch {
 public:
  explicit WindowWatch(const Call& call) : served_(&call.services.served), job_(call.job) {}

  void begin(const Client::Headers& headers) {
    if (headers.contains(kNewestHeader)) note(headers.at(kNewestHeader));
    has_events_ = headers.contains("content-type") && headers.at("content-type").starts_with("text/event-stream");
  }
  // Each report in a stream of events follows a line with its window. A part may end anywhere in a line.
  void read(std::string_view part) {
    constexpr std::string_view kId = "id: ";
    constexpr std::size_t kLongestId = 24;
    while (has_events_ && !part.empty()) {
      const std::size_t end = part.find('\n');
      line_ += part.substr(0, std::min(end, kLongestId - line_.size()));
      if (end == std::string_view::npos) return;
      if (line_.starts_with(kId)) note(std::string_view(line_).substr(kId.size()));
      line_.clear();
      part.remove_prefix(end + 1);
    }
  }

 private:
  void note(std::string_view digits) {
    WindowId window = 0;
    std::from_chars(digits.begin(), digits.end(), window);
    served_->note(job_, window);
  }

  Served* served_;
  std::string job_, line_;
  bool has_events_ = false;
};

// A call to one keeper. Unless its response is taken, it hangs up when it is destroyed.
class Attempt {
 public:
  Attempt(const Call& call, std::string keeper, cluster::CellNumber cell, std::shared_ptr<void> slot)
      : keeper_(std::move(keeper)) {
    const auto begun = std::make_shared<std::promise<Client::Headers>>();
    headers_ = begun->get_future();
    const auto fetch = [peer = Client(keeper_, call.services.credentials), path = relayed_path(call, cell),
                        unread = WindowWatch(call), slot = std::move(slot), begun,
                        stop = hang_up_.get_token()](const traces::ByteSink& sink) {
      bool has_begun = false;
      WindowWatch watch = unread;
      const auto begin = [&](Client::Headers theirs) {
        watch.begin(theirs);
        theirs.erase(kNewestHeader);
        if (!std::exchange(has_begun, true)) begun->set_value(theirs);
      };
      const auto pass_on = [&](std::string_view part) {
        watch.read(part);
        sink(part);
        return true;
      };
      try {
        begin(peer.stream(path, kRelayPatience, pass_on, begin, stop));
      } catch (...) {
        if (has_begun) throw;
        begun->set_exception(std::current_exception());
      }
    };
    stream_ = pushed_stream(fetch, call.services.memory.small_bytes());
  }
  ~Attempt() {
    if (stream_) hang_up_.request_stop();
  }

  const std::string& keeper() const { return keeper_; }
  bool await_briefly() const { return headers_.wait_for(kWatchKeepersEvery) == std::future_status::ready; }
  Response take() try {
    Response response;
    for (const auto& [name, value] : headers_.get()) {
      if (name == "content-type") response.type = value;
      if (name == "content-disposition" || name.starts_with("holdup-")) response.headers[name] = value;
    }
    response.stream = std::exchange(stream_, {});
    return response;
  } catch (...) {
    stream_ = {};  // joins the thread, which shares the exception by a count that ThreadSanitizer cannot see
    throw;
  }

 private:
  const std::string keeper_;
  std::stop_source hang_up_;
  std::future<Client::Headers> headers_;
  Response::Stream stream_;
};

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
  // The two peers have read the ledger at different times. One of another cell does not know the keepers.
  if (call.request.query.contains(kRelayedMark) && !call.is_for_own_cell())
    throw Refusal(Code::unavailable, "the job's reports are moving to other peers");
  return relay(call, servers_of(call.status, call.status.keeping->group_of(call.job)), 0,
               fmt::format("no peer that keeps the reports of job '{}' answers", call.job));
}

Response relay(const Call& call, const std::vector<std::string>& peers, cluster::CellNumber cell,
               const std::string& if_none_answers) {
  const std::shared_ptr<void> slot = call.services.relays.take();
  Refusal failure(Code::unavailable, if_none_answers);
  std::list<Attempt> attempts;
  std::chrono::steady_clock::time_point ask_next_at;
  for (auto next = peers.begin(); next != peers.end() || !attempts.empty();) {
    const auto now = std::chrono::steady_clock::now();
    if (next != peers.end() && (attempts.empty() || now >= ask_next_at)) {
      attempts.emplace_front(call, *next++, cell, slot);
      ask_next_at = now + kAskNextKeeperAfter;
    }
    const auto answered = std::ranges::find_if(attempts, &Attempt::await_briefly);
    if (answered == attempts.end()) continue;
    const std::string& peer = answered->keeper();
    try {
      return answered->take();
    } catch (const Refusal& refusal) {
      if (refusal.code < Code::too_many_requests && refusal.code != Code::unauthorized) throw;
      if (refusal.code != Code::unauthorized) failure = {refusal.code, fmt::format("{}: {}", peer, refusal.what())};
    } catch (const Unreachable&) {  // the next may answer
    }
    attempts.erase(answered);
  }
  throw Refusal(failure);
}

}  // namespace holdup::api
