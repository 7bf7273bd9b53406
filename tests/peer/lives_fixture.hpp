#pragma once

#include "cluster/protocol.hpp"
#include "peer/launch_fixture.hpp"

namespace holdup::peer {

using Workers = std::vector<WorkerId>;

class Lives : public Launches {
 protected:
  static constexpr segment::Key kSteady{0, 1};

  void open_pair(const std::string& run = "1") {
    join("a", run, 2, 0);
    run_to(500 * kMillisecond);
  }

  // Worker 1 ends in the first window.
  void open_with_an_end() {
    open_pair();
    deliver(kSteady, 0, 9);
    deliver({1, 1}, 0, 4, true);
    run_to(kSecond);
  }

  // Delivers each of these windows just before it closes, and stops as the last has closed.
  void keep_running(const std::vector<segment::Key>& keys, int from, int to) {
    for (int window = from; window <= to; ++window) {
      run_to(window * kSecond + 950 * kMillisecond);
      for (const segment::Key& key : keys) deliver(key, 10 * window, 10 * window + 9);
      run_to((window + 1) * kSecond);
    }
  }

  void tell_all(const wire::Put& request) {
    for (const auto& [address, peer] : peers) tell(address, request);
  }

  void say_still_ended(WorkerId worker, int before_window) {
    tell_all({.stream = record().stream, .ended = {first_slice(first + before_window), {worker}}});
  }

  // Asks as a source does, until it is let in or has tried for a while.
  void keep_joining(wire::Join request, Nanos patience = kSecond) {
    for (Nanos waited = 0; waited < patience; waited += 100 * kMillisecond) {
      request.last_window = window_at(world.now());
      const auto reply = ask("a", request, 100 * kMillisecond);
      if (reply && reply->status == wire::JoinStatus::joined) return;
    }
  }

  Workers listed(int window) const {
    Workers workers;
    for (const nlohmann::json& entry : reports.at(first + window).at("missing")) workers.push_back(entry.at("worker"));
    return workers;
  }

  bool counts(int window, segment::Key key) const {
    return std::ranges::any_of(manifests.at(first + window).keys,
                               [&](const segment::Key& each) { return each == key; });
  }
};

}  // namespace holdup::peer
