#pragma once

#include <mutex>

namespace holdup::api {

// Readers unpack and compress reports in turn, so that together they take one core from the analysis at most. A low
// priority would not do: they share the report store's lock with the peer. Nothing may wait while it has the turn.
inline std::unique_lock<std::mutex> reader_turn() {
  static std::mutex turn;
  return std::unique_lock(turn);
}

}  // namespace holdup::api
