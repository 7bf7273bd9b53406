// What the client library costs a job: nanoseconds an event in the recording thread and in the shipper, memory, and the
// time to close, with a cluster that is healthy, refusing, hung or dead. The peers are stand-ins that keep nothing.
#include <sys/wait.h>

#include <cstdio>
#include <fstream>
#include <list>

#include "client/fake_cluster.hpp"
#include "measuring.hpp"
#include "wire/harness.hpp"

namespace holdup {
namespace {

constexpr std::uint32_t kLocalWorkers = 8;
constexpr int kSeconds = 6;
constexpr std::size_t kBudgetBytes = 16 * kMiB;  // small enough to fill up during a run

enum class Health { healthy, refusing, hung, dead };

double resident_mib() {
  std::size_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages >> pages;
  return 1.0 * pages * getpagesize() / kMiB;
}

class StandIns {
 public:
  explicit StandIns(Health health) : seed_(health == Health::hung ? never_read_.listen() : wire::test::free_address()) {
    if (health == Health::hung || health == Health::dead) return;
    cluster_.time = [] { return read_clock(CLOCK_REALTIME); };
    cluster_.peers = {seed_, wire::test::free_address(), wire::test::free_address()};
    cluster_.keeps_segments = false;
    if (health == Health::refusing) cluster_.answer = [](auto&&...) { return wire::PutStatus::retry; };
    for (const wire::Address& address : cluster_.peers)
      peers_.emplace_back(cluster_.handler(address), std::nullopt, address);
  }
  const char* seed() const { return seed_.c_str(); }

 private:
  wire::test::RawSocket never_read_;
  wire::Address seed_;
  client::test::FakeCluster cluster_;
  std::list<wire::test::Process> peers_;
};

bool measure(const char* name, Health health, const std::vector<Timed>& load) {
  const StandIns peers(health);
  const double resident_before = resident_mib();
  Job job({.job = "bench", .workers = kJobWorkers, .cluster = peers.seed(), .buffer_bytes = kBudgetBytes});
  add_operators(job);
  std::vector<Worker> workers;
  for (WorkerId id = 0; id < kLocalWorkers; ++id) workers.push_back(job.worker(id));

  const Recording recording = record_in_bursts(workers, load);
  const double shipping = 1.0 * shipper_cpu() / (load.size() * kLocalWorkers);
  const double memory = resident_mib() - resident_before;
  workers.clear();
  const Nanos closing = read_clock(CLOCK_MONOTONIC);
  const holdup_counters end = job.close(1000);
  std::printf("%-9s %9.1f %8.1f %8.1f %7.0f %9.0f %13lu %8lu %9lu\n", name, recording.on_ns, recording.off_ns, shipping,
              memory, 1.0 * (read_clock(CLOCK_MONOTONIC) - closing) / kMillisecond, end.acknowledged, end.dropped,
              end.buffered);
  return end.recorded == load.size() * kLocalWorkers && (health != Health::healthy || end.acknowledged == end.recorded);
}

}  // namespace
}  // namespace holdup

int main() {
  using namespace holdup;
  const std::vector<Timed> load = HonestLoad(kJobWorkers, 0, 1, 1).until(kSeconds * kSecond);
  std::printf("%u workers at 150,000 events a second for %d s, with a budget of %zu MiB and the default rings.\n",
              kLocalWorkers, kSeconds, kBudgetBytes / kMiB);
  std::printf("cluster   record ns   off ns  ship ns     MiB  close ms  acknowledged  dropped  buffered\n");
  for (const auto& [name, health] : {std::pair("healthy", Health::healthy),
                                     {"refusing", Health::refusing},
                                     {"hung", Health::hung},
                                     {"dead", Health::dead}}) {
    std::fflush(stdout);
    // A process for each, so that memory is measured from the same start.
    const pid_t child = fork();
    if (child == 0) std::exit(measure(name, health, load) ? EXIT_SUCCESS : EXIT_FAILURE);
    int status = 0;
    if (waitpid(child, &status, 0) != child || status != 0) {
      std::printf("The counts are wrong.\n");
      return EXIT_FAILURE;
    }
  }
}
