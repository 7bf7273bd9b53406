// ledger_faults_bench [--seed 1] [--seconds 60]
//
// A peer that is no member counts upward by compare-and-swap, while members are killed at random moments: one, two or
// all, one of them coming back on an old or empty disk, and more of them again while they are recovering. Prints how
// long each kind of fault stopped the count, and fails if it ever goes back or does not resume.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <random>

#include "ledger/harness.hpp"

namespace holdup::ledger::test {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

class Counter {
 public:
  explicit Counter(Peer& peer) : thread_([this, &peer](std::stop_token stop) { count(stop, peer); }) {}

  // The longest stop since the last call, once the count has moved on.
  double await_progress_ms() {
    const std::int64_t before = value_;
    if (!eventually([&] { return went_back_ || value_ > before + 1; })) throw Error("the count did not resume");
    if (went_back_) throw Error("a committed write was lost");
    return longest_stop_ms_.exchange(0);
  }
  std::int64_t value() const { return value_; }

 private:
  void count(const std::stop_token& stop, Peer& peer) {
    Revision revision = 0;
    for (Clock::time_point last = Clock::now(); !stop.stop_requested(); std::this_thread::sleep_for(5ms)) {
      if (const auto written = peer.commit({{{"count", revision}}, {{"count", std::to_string(value_ + 1)}}})) {
        revision = *written;
        ++value_;
        const std::chrono::duration<double, std::milli> stopped = Clock::now() - std::exchange(last, Clock::now());
        longest_stop_ms_ = std::max(longest_stop_ms_.load(), stopped.count());
      } else if (const auto snapshot = peer.follow(0)) {
        const Write found = snapshot->writes.empty() ? Write{"", "0"} : snapshot->writes.front();
        if (std::stoll(*found.value) < value_ || found.revision < revision) went_back_ = true;
        value_ = std::stoll(*found.value);
        revision = found.revision;
      }
    }
  }

  std::atomic<std::int64_t> value_ = 0;
  std::atomic<double> longest_stop_ms_ = 0;
  std::atomic<bool> went_back_ = false;
  std::jthread thread_;
};

class Faults {
 public:
  explicit Faults(unsigned seed) : random_(seed) {}

  void run(int seconds) {
    cluster_.start({3});
    cluster_.start_voting({0, 1, 2});
    Counter counter(cluster_[3]);
    std::map<std::string, std::vector<double>> stops_ms;
    for (const auto end = Clock::now() + seconds * 1s; Clock::now() < end;) {
      counter.await_progress_ms();
      const std::string fault = strike();
      spdlog::info("fault: {}", fault);
      cluster_.await_voting({0, 1, 2});
      stops_ms[fault].push_back(counter.await_progress_ms());
    }
    for (auto& [fault, ms] : stops_ms) {
      std::ranges::sort(ms);
      fmt::print("{:32} {:3} times, writes stopped for: median {:5.0f} ms, max {:5.0f} ms\n", fault, ms.size(),
                 ms[ms.size() / 2], ms.back());
    }
    fmt::print("{} writes, none lost\n", counter.value());
  }

 private:
  std::string strike() {
    const int victim = static_cast<int>(random_() % 3);
    const int others = static_cast<int>(random_() % 4);
    const std::string role = cluster_.leader() == victim ? "leader" : "follower";
    if (random_() % 8 == 0) return hang(victim, role);
    const int companions = others == 3 ? 0 : others;
    for (int i = 0; i <= companions; ++i) cluster_.kill({(victim + i) % 3});
    spoil_disk(victim);
    for (int i = 0; i <= companions; ++i) cluster_.start({(victim + i) % 3});
    if (others < 3) return std::array<std::string, 3>{role + " restarted", "two restarted", "all restarted"}[others];

    for (int i = 0; i < 3; ++i) {
      std::this_thread::sleep_for(random_() % 400 * 1ms);
      const int next = static_cast<int>(random_() % 3);
      cluster_.kill({next});
      cluster_.start({next});
    }
    return "more restarted during recovery";
  }

  std::string hang(int victim, const std::string& role) {
    const int pid = cluster_[victim].status().pid;
    kill(pid, SIGSTOP);
    std::this_thread::sleep_for(2500ms);
    kill(pid, SIGCONT);
    return role + "'s etcd paused";
  }

  void spoil_disk(int peer) {
    if (random_() % 3 == 0) {
      cluster_.erase_disk(peer);
    } else if (kept_[peer]) {
      cluster_.restore_disk(peer);
      kept_[peer] = false;
    } else {
      cluster_.keep_disk(peer);
      kept_[peer] = true;
    }
  }

  std::mt19937 random_;
  Cluster cluster_;
  std::array<bool, 3> kept_{};
};

}  // namespace
}  // namespace holdup::ledger::test

int main(int argc, char** argv) {
  unsigned seed = 1;
  int seconds = 60;
  CLI::App app("The ledger under random faults");
  app.add_option("--seed", seed);
  app.add_option("--seconds", seconds);
  CLI11_PARSE(app, argc, argv);
  try {
    holdup::ledger::test::Faults(seed).run(seconds);
  } catch (const std::exception& error) {
    fmt::print("FAILED: {}\n", error.what());
    return 1;
  }
}
