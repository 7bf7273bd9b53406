#pragma once

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "api/client.hpp"
#include "api/server.hpp"
#include "api/stored_backend.hpp"
#include "api/summary.hpp"
#include "base/scratch_directory.hpp"

namespace holdup::api {

inline constexpr WindowId kStart = 1'800'000'000;
inline constexpr Client::Patience kPatience = std::chrono::seconds(20);

// One report for each letter of a story: '.' is healthy, 'p' partial, '?' unknown, and a digit accuses that worker.
inline std::string make_report(const std::string& job, WindowId window, char letter, double share = 0.5) {
  Json verdict{{"kind", letter == '?' ? "unknown" : "none"}};
  if (std::isdigit(letter) != 0) verdict = {{"kind", "slow_worker"}, {"worker", letter - '0'}, {"share", share}};
  const bool complete = letter != 'p' && letter != '?';
  return Json{{"version", 1},
              {"job", job},
              {"generation", 1},
              {"window", window},
              {"complete", complete},
              {"missing", complete ? Json::array() : Json::array({{{"worker", 0}}})},
              {"events", 10},
              {"verdict", verdict},
              {"path", Json::array({{{"kind", "run"}, {"share", 0.75}}, {{"kind", "input"}, {"share", 0.25}}})},
              {"workers", Json::array({{{"worker", 0}}})}}
      .dump();
}

// A report of engine 4. `verdict` is JSON, and `more` is merged into the whole.
inline std::string make_judged(WindowId window, const std::string& verdict, const std::string& state,
                               const Json& more = Json::object()) {
  Json report = Json::parse(make_report("j", window, '.'));
  report.update({{"engine", 4}, {"verdict", Json::parse(verdict)}, {"health", {{"state", state}}}});
  report.update(more, true);
  return report.dump();
}

// A server over a StoredBackend, on a free port.
class TestPeer {
 public:
  explicit TestPeer(std::uint64_t incident_bytes = 0, const MemoryBudget& memory = {})
      : options_{.bind_host = "127.0.0.1", .incident_bytes = incident_bytes, .memory = memory} {
    options_.incident_directory = directory.path() / "incidents";
    restart();
  }

  void restart(const std::function<void()>& meanwhile = [] {}) {
    server_.reset();
    meanwhile();
    server_.emplace(options_, backend);
  }
  // Adds reports after the job's last, leaving out a window for each space, and moves the clock to their end.
  void publish(const std::string& job, std::string_view story) {
    const auto held = backend.reports().range(job);
    WindowId previous = held ? held->last : 0, window = held ? held->last : kStart - 1;
    std::vector<store::Published> reports;
    for (const char letter : story) {
      if (++window; letter == ' ') continue;
      reports.push_back(
          {job, window, std::exchange(previous, window), store::Published::compress(make_report(job, window, letter))});
    }
    backend.change([&](peer::Status& status) {
      status.time = window_start(window + 1);
      status.retained = status.time - window_start(std::max(kStart, backend.oldest_events.load()));
    });
    backend.reports().append(reports);
  }

  std::uint16_t port() const { return server_->port(); }
  std::string address() const { return "127.0.0.1:" + std::to_string(port() - 1); }
  Client client() const { return {address(), std::nullopt}; }
  std::string get(const std::string& path) const { return client().get(path, kPatience); }
  Json json(const std::string& path) const { return Json::parse(get(path)); }

  test::ScratchDirectory directory;
  test::StoredBackend backend{directory.path() / "reports"};

 private:
  ServerOptions options_;
  std::optional<Server> server_;
};

inline auto refuses(Code code, const std::string& words = "") {
  using namespace testing;
  return Throws<Refusal>(AllOf(Field(&Refusal::code, code), Property(&Refusal::what, HasSubstr(words))));
}

inline bool eventually(const std::function<bool()>& holds) {
  const auto deadline = std::chrono::steady_clock::now() + kPatience;
  while (!holds() && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  return holds();
}

}  // namespace holdup::api
