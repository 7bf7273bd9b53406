// The sampler, on real threads, with the slices' times made up and the kernel's other files written by the test.
#include "client/vitals/sampler.hpp"

#include <gmock/gmock.h>

#include <fstream>
#include <latch>
#include <sstream>
#include <thread>

#include "base/cgroup.hpp"
#include "base/scratch_directory.hpp"
#include "client/recording/roster.hpp"

namespace holdup::client {
namespace {

using segment::Vitals;

class Sampling : public testing::Test {
 protected:
  void write(const std::string& name, const std::string& text) const {
    const std::filesystem::path path = scratch.path() / name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << text;
  }
  Worker& open() { return *workers.emplace_back(roster.open_worker(workers.size(), {})); }
  static void record(Worker& worker) { worker.record_now({.kind = segment::Kind::output}); }

  // Lets that many slices pass, and returns the signs of each, for the worker at `place`.
  std::vector<Vitals> pass(SliceId slices, std::size_t place = 0) {
    if (!sampler) sampler.emplace(roster.runtime_pauses(), scratch.path(), 1);
    std::vector<Vitals> signs;
    slice += slices;
    sampler->sample(slice, slice_start(slice), workers, [&](std::size_t given, SliceId of, const Vitals& vitals) {
      if (given != place) return;
      EXPECT_EQ(of, slice - slices + std::ssize(signs));
      signs.push_back(vitals);
    });
    return signs;
  }
  Vitals sum_of(SliceId slices) {
    Vitals sum;
    for (SliceId i = 0; i < slices; ++i) sum.add(pass(1).at(0));
    return sum;
  }
  void begin() { EXPECT_TRUE(pass(kSlicesPerWindow).empty()); }

  holdup::test::ScratchDirectory scratch;
  Roster roster{8, 1024};
  std::vector<Worker*> workers;
  std::optional<Sampler> sampler;
  SliceId slice = first_slice(1'800'000'000);
};

void burn(Nanos cpu) {
  const auto used = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * kSecond + time.tv_nsec;
  };
  for (const Nanos until = used() + cpu; used() < until;) {
  }
}

TEST_F(Sampling, FollowsTheThreadThatRecordsAndNotTheOneThatOpened) {
  Worker& worker = open();
  std::latch recorded{1}, begun{1}, burnt{1}, sampled{1};
  const std::jthread thread([&] {
    record(worker);
    recorded.count_down();
    begun.wait();
    burn(20 * kMillisecond);
    burnt.count_down();
    sampled.wait();
  });
  recorded.wait();
  begin();
  begun.count_down();
  burn(80 * kMillisecond);
  burnt.wait();
  const Vitals vitals = pass(1).at(0);
  sampled.count_down();
  EXPECT_EQ(vitals.sampled_ns, kSliceLength);
  EXPECT_THAT(vitals.cpu_ns,
              testing::Optional(testing::AllOf(testing::Ge(20 * kMillisecond), testing::Lt(80 * kMillisecond))));
  EXPECT_TRUE(vitals.major_faults);
  EXPECT_GT(vitals.process_cpu_ns, 90 * kMillisecond) << "it has both threads' time";
}

TEST_F(Sampling, SaysNothingOfAThreadThatIsSharedOrOfAWorkerThatMoves) {
  Worker &first = open(), &second = open();
  record(first);
  begin();
  EXPECT_TRUE(pass(1).at(0).cpu_ns);
  EXPECT_FALSE(pass(1, 1).at(0).cpu_ns) << "it has not recorded";
  record(second);
  EXPECT_FALSE(sum_of(3).cpu_ns);

  sampler->forget(second);
  workers.pop_back();
  EXPECT_TRUE(pass(1).at(0).cpu_ns);
  std::jthread([&] { record(first); }).join();
  record(first);
  const Vitals unsettled = sum_of(15);
  EXPECT_FALSE(unsettled.cpu_ns || unsettled.run_queue_ns || unsettled.major_faults);
  EXPECT_TRUE(sum_of(10).cpu_ns);
}

TEST_F(Sampling, FollowsTheThreadThatAWorkerNamesWhicheverRecords) {
  Worker &loop = open(), &task = open();
  std::latch named{1}, begun{1}, burnt{1}, sampled{1};
  const std::jthread thread([&] {
    task.named_thread = this_thread_number();
    record(task);
    named.count_down();
    begun.wait();
    burn(20 * kMillisecond);
    burnt.count_down();
    sampled.wait();
  });
  named.wait();
  record(loop);
  record(task);
  begin();
  begun.count_down();
  burnt.wait();
  EXPECT_THAT(pass(1, 1).at(0).cpu_ns, testing::Optional(testing::Ge(20 * kMillisecond)));
  EXPECT_TRUE(pass(1, 0).at(0).cpu_ns);
  task.named_thread = -1;
  const Vitals of_process = pass(1, 1).at(0);
  EXPECT_TRUE(of_process.sampled_ns && !of_process.cpu_ns);
  task.named_thread = 0;
  EXPECT_FALSE(pass(1, 0).at(0).cpu_ns) << "the two share this thread again";
  sampled.count_down();
}

TEST_F(Sampling, FindsANewThreadThatTookTheMemoryOfTheOld) {
  Worker& worker = open();
  std::jthread([&] { record(worker); }).join();
  begin();
  std::jthread([&] {
    for (int i = 0; i < 40; ++i) {
      record(worker);
      pass(1);
    }
    EXPECT_TRUE(pass(1).at(0).cpu_ns);
  }).join();
}

TEST_F(Sampling, LeavesUnavailableWhatTheKernelDoesNotKeep) {
  open();
  begin();
  const Vitals sum = sum_of(20);
  EXPECT_EQ(sum, (Vitals{.sampled_ns = 2 * kSecond, .stopped_ns = 0, .process_cpu_ns = sum.process_cpu_ns.value()}));
}

TEST_F(Sampling, ReadsTheQuotaOfAGroupAboveInVersion2) {
  write("proc/self/cgroup", "0::/pod/app\n");
  write("proc/self/mountinfo", "30 20 0:26 / /cg rw - cgroup2 cgroup2 rw\n");
  write("cg/pod/app/cpu.stat", "usage_usec 5\n");
  write("cg/pod/cpu.max", "40000 100000\n");
  write("cg/pod/cpu.stat", "usage_usec 5\nnr_periods 7\nnr_throttled 0\nthrottled_usec 0\n");
  open();
  begin();
  EXPECT_EQ(pass(1).at(0).throttled_ns, 0);
  write("cg/pod/cpu.stat", "usage_usec 5\nnr_periods 8\nnr_throttled 1\nthrottled_usec 60000\n");
  EXPECT_EQ(pass(1).at(0).throttled_ns, 60 * kMillisecond);
  // Four threads use the quota up in 10 ms, and each then waits for 90.
  write("cg/pod/cpu.stat", "usage_usec 5\nnr_periods 9\nnr_throttled 2\nthrottled_usec 420000\n");
  EXPECT_EQ(pass(1).at(0).throttled_ns, 90 * kMillisecond);
}

// Beside version 1, which then has the CPU controller, the process's other groups are hidden from it.
TEST_F(Sampling, ReadsThisMachinesOwnGroupOfVersion2) {
  const std::vector<std::filesystem::path> groups = cgroup_directories("/", "");
  std::ifstream membership("/proc/self/cgroup");
  for (std::string line; std::getline(membership, line);) {
    if (line.starts_with("0::")) write("proc/self/cgroup", line + "\n");
  }
  write("proc/self/mountinfo", (std::ostringstream() << std::ifstream("/proc/self/mountinfo").rdbuf()).str());
  std::filesystem::create_directory_symlink("/sys", scratch.path() / "sys");
  open();
  begin();
  sum_of(kSlicesPerWindow);  // a group with no quota is read only as a window ends
  EXPECT_EQ(pass(1).at(0).throttled_ns.has_value(), !groups.empty());
}

TEST_F(Sampling, NoticesANewQuotaAndANewGroupInVersion1) {
  write("proc/self/cgroup", "3:cpu,cpuacct:/a\n0::/\n");
  write("proc/self/mountinfo", "30 20 0:26 / /cg rw - cgroup cgroup rw,cpu,cpuacct\n");
  for (const char* group : {"cg/a/", "cg/b/"})
    write(std::string(group) + "cpu.stat", "nr_periods 0\nnr_throttled 0\nthrottled_time 0\n");
  open();
  begin();
  EXPECT_EQ(sum_of(10).throttled_ns, 0);
  write("cg/a/cpu.cfs_quota_us", "50000\n");
  write("cg/a/cpu.cfs_period_us", "100000\n");
  write("cg/a/cpu.stat", "nr_periods 4\nnr_throttled 4\nthrottled_time 200000000\n");
  EXPECT_EQ(sum_of(10).throttled_ns, 200 * kMillisecond);
  write("proc/self/cgroup", "3:cpu,cpuacct:/b\n0::/\n");
  sum_of(10);
  write("cg/b/cpu.stat", "nr_periods 1\nnr_throttled 1\nthrottled_time 7\n");
  EXPECT_EQ(sum_of(10).throttled_ns, 7);
}

TEST_F(Sampling, ReadsTheMachineInEachWindowsLastSlice) {
  const auto set = [&](int steal_ticks, int segments, int retransmissions) {
    std::string stat = "cpu  1 2 3 4 5 6 7 99999 0 0\n";
    const cpu_set_t ours = cores_of(0);
    for (int core = 0; core < 64; ++core) {
      const int ticks = CPU_ISSET(core, &ours) ? steal_ticks : 50 * steal_ticks;
      stat += "cpu" + std::to_string(core) + " 1 2 3 4 5 6 7 " + std::to_string(ticks) + " 0 0\n";
    }
    write("proc/stat", stat + "intr 5\n");
    write("proc/self/net/snmp", "Ip: A\nIp: 1\nTcp: MaxConn OutSegs RetransSegs\nTcp: -1 " + std::to_string(segments) +
                                    " " + std::to_string(retransmissions) + "\n");
  };
  set(10, 100, 5);
  record(open());
  begin();
  sum_of(10);
  set(30, 1100, 45);
  const Vitals early = sum_of(9), last = pass(1).at(0);
  EXPECT_EQ(early.steal_ns, 0);
  EXPECT_EQ(early.retransmissions, 0);
  EXPECT_EQ(last.steal_ns, 200 * kMillisecond);
  EXPECT_EQ(last.tcp_segments, 1000);
  EXPECT_EQ(last.retransmissions, 40);
}

TEST_F(Sampling, WhatWasSentAgainThoughItHadArrivedIsNoLoss) {
  const auto set = [&](int sent_again, int duplicates) {
    write("proc/self/net/snmp", "Tcp: OutSegs RetransSegs\nTcp: 1000 " + std::to_string(sent_again) + "\n");
    write("proc/self/net/netstat",
          "TcpExt: TCPDSACKRecvSegs TCPDSACKRecv\nTcpExt: 0 " + std::to_string(duplicates) + "\n");
  };
  set(5, 5);
  MachineMeter meter(scratch.path());
  meter.read();
  for (const auto& [sent_again, duplicates, lost] : {std::array{45, 35, 10}, {50, 45, 0}}) {
    set(sent_again, duplicates);
    meter.read();
    EXPECT_EQ(meter.retransmissions(), lost);
  }
}

TEST_F(Sampling, PutsAStopInTheSlicesThatItFilled) {
  open();
  begin();
  sampler->note_lateness(290 * kSliceLength + kSliceLength / 2);
  const std::vector<Vitals> signs = pass(300);
  ASSERT_EQ(signs.size(), 300);
  EXPECT_EQ(signs[8].stopped_ns, 0);
  EXPECT_EQ(signs.back().stopped_ns, kSliceLength);
  EXPECT_EQ(signs.back().sampled_ns, kSliceLength);
  EXPECT_EQ(pass(1).at(0).stopped_ns, 0);
}

TEST_F(Sampling, CoversAllOfALoneWorkersWindowWithTwoSamples) {
  sampler.emplace(roster.runtime_pauses(), scratch.path());
  open();
  begin();
  std::vector<segment::Sign> lengths;
  for (int i = 0; i < kSlicesPerWindow; ++i) {
    for (const Vitals& vitals : pass(1)) lengths.push_back(vitals.sampled_ns);
  }
  EXPECT_THAT(lengths, testing::ElementsAre(kSecond / 2, kSecond / 2));
  for (int i = 0; i < 4; ++i) pass(1);
  const std::vector<Vitals> late = pass(8);
  EXPECT_EQ(late.at(0).sampled_ns, kSecond / 2);
  EXPECT_EQ(late.at(7).sampled_ns, kSliceLength);
}

TEST_F(Sampling, SeesARuntimesPauseWhileItLasts) {
  open();
  roster.runtime_pauses().set(false, 0);
  begin();
  roster.runtime_pauses().set(true, slice_start(slice) + 30 * kMillisecond);
  EXPECT_EQ(pass(1).at(0).runtime_pause_ns, 70 * kMillisecond);
  EXPECT_EQ(pass(1).at(0).runtime_pause_ns, kSliceLength);
  roster.runtime_pauses().set(false, slice_start(slice) + 5);
  EXPECT_EQ(pass(1).at(0).runtime_pause_ns, 5);
  EXPECT_EQ(pass(1).at(0).runtime_pause_ns, 0);
}

}  // namespace
}  // namespace holdup::client
