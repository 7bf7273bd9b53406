// ledger_load_bench [--jobs 50] [--peers 48] [--report-bytes 100000] [--seconds 60]
//
// Each job commits two small transactions and one report a second, through any peer, and every peer follows. Prints,
// every ten seconds, the time from the start of a commit until each peer has seen it, and what one member costs.
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <random>

#include "base/raw.hpp"
#include "ledger/harness.hpp"

namespace holdup::ledger::test {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr int kPeriodSeconds = 10;
constexpr std::size_t kSmallBytes = 500;

class Latencies {
 public:
  void add(Clock::time_point since) {
    const std::lock_guard lock(mutex_);
    samples_ms_.push_back(std::chrono::duration<double, std::milli>(Clock::now() - since).count());
  }

  std::string take() {
    const std::lock_guard lock(mutex_);
    std::vector<double> ms = std::exchange(samples_ms_, {});
    if (ms.empty()) return "none";
    std::ranges::sort(ms);
    return fmt::format("p50 {:.1f} p99 {:.1f} max {:.0f} ms", ms[ms.size() / 2], ms[ms.size() * 99 / 100], ms.back());
  }

 private:
  std::mutex mutex_;
  std::vector<double> samples_ms_;
};

struct Usage {
  double cpu_seconds = 0, resident_mb = 0;
};

Usage usage_of(int pid) {
  std::ifstream file(fmt::format("/proc/{}/stat", pid));
  const std::vector<std::string> field(std::istream_iterator<std::string>(file), {});
  return {(std::stod(field.at(13)) + std::stod(field.at(14))) / sysconf(_SC_CLK_TCK),
          std::stod(field.at(23)) * getpagesize() / 1e6};
}

double disk_mb(const std::filesystem::path& directory) {
  double bytes = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    std::error_code gone;
    const auto size = entry.file_size(gone);
    if (!gone) bytes += size;
  }
  return bytes / 1e6;
}

struct Load {
  int jobs = 50, peers = 48, seconds = 60;
  std::size_t report_bytes = 100'000;
  Latencies small, large;
  std::atomic<int> failures = 0;

  void follow(const std::stop_token& stop, Peer& peer) {
    for (Revision revision = 0; !stop.stop_requested();) {
      const std::optional<Update> update = peer.follow(revision);
      if (!update) continue;
      revision = update->revision;
      for (const Write& write : update->writes) {
        (write.value->size() > kSmallBytes ? large : small).add(from_raw<Clock::time_point>(*write.value));
      }
    }
  }

  void run_job(const std::stop_token& stop, Cluster& cluster, int job) {
    std::mt19937 random(job);
    Clock::time_point next = Clock::now() + random() % 1000 * 1ms;
    for (int step = 0; !stop.stop_requested(); ++step, next += 333ms) {
      std::string value(step % 3 == 0 ? report_bytes : kSmallBytes, '\0');
      std::ranges::generate(value, std::ref(random));
      std::this_thread::sleep_until(next);
      const Clock::time_point now = Clock::now();
      value.replace(0, sizeof now, raw_bytes(now));
      if (!cluster[random() % peers].commit({{}, {{fmt::format("{}/{}", job, step % 9), value}}})) ++failures;
    }
  }

  void run() {
    Cluster cluster;
    cluster.start_voting({0, 1, 2});
    for (int peer = 3; peer < peers; ++peer) cluster.start({peer});
    std::vector<std::jthread> threads;
    threads.reserve(peers + jobs);
    for (int i = 0; i < peers; ++i) threads.emplace_back([&, i](std::stop_token stop) { follow(stop, cluster[i]); });
    for (int i = 0; i < jobs; ++i) threads.emplace_back([&, i](std::stop_token stop) { run_job(stop, cluster, i); });

    const int leader = cluster.leader();
    const int pid = cluster[leader].status().pid;
    for (int second = kPeriodSeconds; second <= seconds; second += kPeriodSeconds) {
      const Usage before = usage_of(pid);
      std::this_thread::sleep_for(kPeriodSeconds * 1s);
      const Usage after = usage_of(pid);
      fmt::print(
          "{:3} s  small: {}  report: {}  failed: {}  leader: {:.2f} cores, {:.0f} MB resident, {:.0f} MB disk\n",
          second, small.take(), large.take(), failures.exchange(0),
          (after.cpu_seconds - before.cpu_seconds) / kPeriodSeconds, after.resident_mb,
          disk_mb(cluster.directory(leader)));
      std::fflush(stdout);
    }
    for (std::jthread& thread : threads) thread.request_stop();
  }
};

}  // namespace
}  // namespace holdup::ledger::test

int main(int argc, char** argv) {
  holdup::ledger::test::Load load;
  CLI::App app("The ledger's latency and cost under load");
  app.add_option("--jobs", load.jobs);
  app.add_option("--peers", load.peers)->check(CLI::Range(3, 48));
  app.add_option("--report-bytes", load.report_bytes)->check(CLI::Range(1000, 1'000'000));
  app.add_option("--seconds", load.seconds);
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::warn);
  load.run();
}
