// What the client library costs a job: nanoseconds an event in the recording thread and in the shipper, memory, and the
// time to close, with a cluster that is healthy, refusing, hung or dead. The peers are stand-ins that keep nothing.
#include <sys/wait.h>

#include <cstdio>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <list>

#include "client/fake_cluster.hpp"
#include "holdup/holdup.hpp"
#include "segment/honest_load.hpp"
#include "wire/harness.hpp"

namespace holdup {
namespace {

using segment::Kind;
using segment::test::HonestLoad;
using segment::test::Timed;

constexpr std::uint32_t kJobWorkers = 400, kLocalWorkers = 8;
constexpr int kSeconds = 6;
constexpr std::size_t kBudgetBytes = 16 * kMiB;  // small enough to fill up during a run
constexpr Nanos kBurst = kMillisecond;

enum class Health { healthy, refusing, hung, dead };

Nanos read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

Nanos shipper_cpu() {
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    Nanos cpu = 0;
    std::ifstream(thread.path() / "comm") >> name;
    std::ifstream(thread.path() / "schedstat") >> cpu;
    if (name == "holdup-shipper") return cpu;
  }
  return 0;
}

double resident_mib() {
  std::size_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages >> pages;
  return 1.0 * pages * getpagesize() / kMiB;
}

double median(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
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

void record(holdup_worker* worker, const Timed& event) {
  switch (event.kind) {
    case Kind::run:
      return holdup_run(worker, event.label, event.value);
    case Kind::wait:
      return holdup_wait(worker, event.label);
    case Kind::wait_on:
      return holdup_wait_on(worker, event.label, event.peer);
    case Kind::send:
      return holdup_send(worker, event.peer, event.label, event.value);
    case Kind::recv:
      return holdup_recv(worker, event.peer, event.label, event.value);
    default:
      return holdup_output(worker);
  }
}

bool measure(const char* name, Health health, const std::vector<Timed>& load) {
  const StandIns peers(health);
  const double resident_before = resident_mib();
  Job job({.job = "bench", .workers = kJobWorkers, .cluster = peers.seed(), .buffer_bytes = kBudgetBytes});
  for (segment::OpId op = 1; op <= HonestLoad::kOperators; ++op) job.op(HonestLoad::op_name(op).data());
  std::vector<Worker> workers;
  for (WorkerId id = 0; id < kLocalWorkers; ++id) workers.push_back(job.worker(id));

  // The median burst leaves out those in which the thread lost its core. `empty_costs` are of the same loop and
  // calls with the library turned off.
  std::vector<double> burst_costs, empty_costs;
  const Nanos began = read_clock(CLOCK_MONOTONIC);
  for (auto first = load.begin(); first != load.end();) {
    const Nanos until = first->time + kBurst;
    const auto last = std::ranges::find_if(first, load.end(), [&](const Timed& event) { return event.time >= until; });
    std::this_thread::sleep_for(std::chrono::nanoseconds(began + until - read_clock(CLOCK_MONOTONIC)));
    const auto time_burst = [&](holdup_worker* worker) {
      const Nanos before = read_clock(CLOCK_MONOTONIC);
      for (auto event = first; event != last; ++event) record(worker, *event);
      return 1.0 * (read_clock(CLOCK_MONOTONIC) - before) / (last - first);
    };
    for (const Worker& worker : workers) burst_costs.push_back(time_burst(worker.get()));
    empty_costs.push_back(time_burst(nullptr));
    first = last;
  }

  const double shipping = 1.0 * shipper_cpu() / (load.size() * kLocalWorkers);
  const double memory = resident_mib() - resident_before;
  workers.clear();
  const Nanos closing = read_clock(CLOCK_MONOTONIC);
  const holdup_counters end = job.close(1000);
  std::printf("%-9s %9.1f %8.1f %8.1f %7.0f %9.0f %13lu %8lu %9lu\n", name, median(burst_costs), median(empty_costs),
              shipping, memory, 1.0 * (read_clock(CLOCK_MONOTONIC) - closing) / kMillisecond, end.acknowledged,
              end.dropped, end.buffered);
  return end.recorded == load.size() * kLocalWorkers && (health != Health::healthy || end.acknowledged == end.recorded);
}

}  // namespace
}  // namespace holdup

int main() {
  using namespace holdup;
  const std::vector<Timed> load = HonestLoad(kJobWorkers, 0, 1, 1).until(kSeconds * kSecond);
  std::printf("%u workers at 150,000 events a second for %d s, with a budget of %zu MiB and 2 MiB a ring.\n",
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
