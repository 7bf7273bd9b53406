// /api/v1/answers: one stream for all jobs. In a fleet, or with several cells, it merges the other peers' streams with
// this one's.
#include <fmt/format.h>
#include <simdjson.h>

#include <thread>

#include "api/client.hpp"
#include "api/index.hpp"
#include "api/routes.hpp"

namespace holdup::api {
namespace {

constexpr std::chrono::milliseconds kAnswersHeartbeat{250}, kTributaryPatience{2000}, kGatherAnswersFor{10};

// Adds another peer's own answers to a queue, until that peer hangs up.
class Tributary {
 public:
  Tributary(Client peer, std::shared_ptr<AnswerQueue> queue)
      : peer_(std::move(peer)), queue_(std::move(queue)), thread_([this](const std::stop_token& stop) { run(stop); }) {}

  bool has_ended() const { return ended_; }

 private:
  void run(const std::stop_token& stop) {
    try {
      peer_.stream("/api/v1/answers?local=1", kTributaryPatience, [&](std::string_view part) {
        take(part);
        return !stop.stop_requested();
      });
    } catch (const std::exception&) {  // other peers keep the same jobs, and this one is asked again
    }
    ended_ = true;
  }

  void take(std::string_view part) {
    constexpr std::string_view kData = "data: ";
    unread_ += part;
    std::size_t begin = 0;
    for (std::size_t end = 0; (end = unread_.find('\n', begin)) != std::string::npos; begin = end + 1) {
      std::string_view line = std::string_view(unread_).substr(begin, end - begin);
      if (!line.starts_with(kData)) continue;
      line.remove_prefix(kData.size());
      const simdjson::dom::element answer = parser_.parse(line.data(), line.size());
      queue_->add(std::string(answer["job"].get_string().value()), answer["window"].get_int64(), line);
    }
    unread_.erase(0, begin);
  }

  const Client peer_;
  const std::shared_ptr<AnswerQueue> queue_;
  simdjson::dom::parser parser_;
  std::string unread_;
  std::atomic<bool> ended_ = false;
  std::jthread thread_;
};

class AnswerStream {
 public:
  AnswerStream(const Call& call, bool merges)
      : services_(call.services),
        merges_(merges),
        until_(call.asked().to),
        slot_(merges ? services_.answers.take() : services_.own_answers.take()) {
    join_tributaries(call.status);
  }

  std::optional<Blob> next() {
    if (services_.stopping.stop_requested()) return std::nullopt;
    if (const auto now = std::chrono::steady_clock::now(); now >= reviewed_at_ + kAnswersHeartbeat) {
      reviewed_at_ = now;
      const peer::Status status = services_.backend.status();
      if (!status.ready) return std::nullopt;  // or its reader would take a peer that is cut off for a quiet cluster
      if (window_at(status.time) > until_) return std::nullopt;
      join_tributaries(status);
    }
    std::this_thread::sleep_for(kGatherAnswersFor);
    std::string events = queue_->take(kAnswersHeartbeat);
    events += std::exchange(notes_, {});
    return Blob(events.empty() ? ":\n\n" : std::move(events));
  }

 private:
  void join_tributaries(const peer::Status& status) {
    if (!merges_) return;
    std::erase_if(tributaries_, [](const auto& each) { return each.second.has_ended(); });
    const auto join = [this](const std::string& peer) {
      if (!tributaries_.contains(peer)) tributaries_.try_emplace(peer, Client(peer, services_.credentials), queue_);
    };
    for (const peer::PeerState& peer : status.peers) {
      if (status.keeping->is_fleet() && peer.ready && peer.address != status.self) join(peer.address);
    }
    for (const cluster::CellState& cell : status.cells.others) {
      std::ranges::for_each(cell.live, join);
      if (cell.is_lost()) notes_ += fmt::format(": {}\n\n", lost_cell(cell.number));
    }
  }

  Services& services_;
  const bool merges_;
  const WindowId until_;
  const std::shared_ptr<void> slot_;
  const std::shared_ptr<AnswerQueue> queue_ = services_.index.feed().subscribe();
  std::chrono::steady_clock::time_point reviewed_at_;
  std::string notes_;  // comments that are yet to be sent
  std::map<std::string, Tributary> tributaries_;
};

}  // namespace

Response get_answers(const Call& call) {
  const auto stream = std::make_shared<AnswerStream>(call, !call.is_local());
  return {.type = "text/event-stream", .stream = [stream] { return stream->next(); }};
}

}  // namespace holdup::api
