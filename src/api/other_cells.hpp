// How a peer answers for the cells that it is not of: it asks one of their peers.
#pragma once

#include <chrono>
#include <mutex>

#include "api/http.hpp"
#include "peer/status.hpp"

namespace holdup::api {

// A request with this in its query is answered for the peer's own cell alone. Its value is that cell's number, or 0.
inline constexpr const char* kCellMark = "cell";

// The other cells' answers to one request. Thread-safe. However many callers there are, it asks only so often.
class OtherCells {
 public:
  struct Answers {
    std::map<cluster::CellNumber, Json> given;
    std::map<cluster::CellNumber, std::string> failures;  // of the others: how a peer's call failed, if one ended
  };

  OtherCells(std::string path, std::chrono::milliseconds fresh_for, std::optional<wire::Credentials> credentials)
      : path_(std::move(path)), fresh_for_(fresh_for), credentials_(std::move(credentials)) {}

  std::shared_ptr<const Answers> get(const cluster::CellsView& cells);

 private:
  const std::string path_;
  const std::chrono::milliseconds fresh_for_;
  const std::optional<wire::Credentials> credentials_;
  std::mutex mutex_;
  std::chrono::steady_clock::time_point asked_at_;
  std::shared_ptr<const Answers> answers_;
};

// In words that begin a sentence.
std::string lost_cell(cluster::CellNumber cell, const std::string& failure = "");

}  // namespace holdup::api
