#include "api/other_cells.hpp"

#include <fmt/format.h>

#include <future>
#include <nlohmann/json.hpp>

#include "api/client.hpp"

namespace holdup::api {
namespace {

// Commands give a peer 2 s for its whole answer.
constexpr std::chrono::milliseconds kCellPatience{1500}, kAskNextOfCellAfter{400}, kWatchCellEvery{5};

struct CellReply {
  std::optional<Json> answer;
  std::string failure;
};

// From whichever of the cell's peers answers first. A peer that hangs has yet to be missed.
CellReply answer_of_cell(const cluster::CellState& cell, const std::string& path,
                         const std::optional<wire::Credentials>& credentials) {
  std::stop_source hang_up;
  const auto ask = [&](const std::string& peer) -> CellReply {
    try {
      const std::string query = fmt::format("{}?{}={}", path, kCellMark, cell.number);
      return {Json::parse(Client(peer, credentials).get(query, kCellPatience, hang_up.get_token()))};
    } catch (const Json::exception&) {
      return {.failure = peer + ": its reply is not JSON"};
    } catch (const std::exception& error) {
      return {.failure = fmt::format("{}: {}", peer, error.what())};
    }
  };
  std::vector<std::future<CellReply>> calls;
  CellReply reply;
  const auto began = std::chrono::steady_clock::now();
  auto next = cell.live.begin();
  while (!reply.answer && (next != cell.live.end() || !calls.empty())) {
    const auto waited = std::chrono::steady_clock::now() - began;
    if (waited > kCellPatience) break;
    if (next != cell.live.end() && (calls.empty() || waited >= kAskNextOfCellAfter * (next - cell.live.begin())))
      calls.push_back(std::async(std::launch::async, ask, *next++));
    const auto done = std::ranges::find_if(
        calls, [](const auto& call) { return call.wait_for(kWatchCellEvery) == std::future_status::ready; });
    if (done == calls.end()) continue;
    reply = done->get();
    calls.erase(done);
  }
  hang_up.request_stop();
  return reply;
}

}  // namespace

std::shared_ptr<const OtherCells::Answers> OtherCells::get(const cluster::CellsView& cells) {
  const std::scoped_lock lock(mutex_);
  if (answers_ && std::chrono::steady_clock::now() < asked_at_ + fresh_for_) return answers_;
  std::map<cluster::CellNumber, std::future<CellReply>> calls;
  for (const cluster::CellState& cell : cells.others)
    calls[cell.number] = std::async(std::launch::async, answer_of_cell, cell, path_, credentials_);
  Answers answers;
  for (auto& [number, call] : calls) {
    CellReply reply = call.get();
    if (reply.answer) answers.given.emplace(number, std::move(*reply.answer));
    if (!reply.answer) answers.failures.emplace(number, std::move(reply.failure));
  }
  asked_at_ = std::chrono::steady_clock::now();
  return answers_ = std::make_shared<const Answers>(std::move(answers));
}

std::string lost_cell(cluster::CellNumber cell, const std::string& failure) {
  const std::string lost = fmt::format("cell {} does not answer, so its jobs are lacking", cell);
  return failure.empty() ? lost : fmt::format("{} ({})", lost, failure);
}

}  // namespace holdup::api
