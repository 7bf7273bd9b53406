#include "base/cpu_meter.hpp"

#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include <fstream>

#include "base/scratch_directory.hpp"

namespace holdup {
namespace {

class CpuMeters : public testing::Test {
 protected:
  void write(const std::string& name, const std::string& text) {
    std::filesystem::create_directories((root.path() / name).parent_path());
    std::ofstream(root.path() / name) << text << '\n';
  }
  // Of a core that the test may run on, beside an idle one that it may not.
  void write_idle_seconds(long seconds) {
    const long ticks = sysconf(_SC_CLK_TCK);
    const auto line = [ticks](int number, long idle) {
      return "cpu" + std::to_string(number) + " 0 0 0 " + std::to_string(idle * ticks) + " 0\n";
    };
    write("proc/stat", "cpu  0 0 0 0 0\n" + line(core, seconds) + line(CPU_SETSIZE - 1, 9 * seconds) + "intr 1");
  }

  const int core = sched_getcpu();
  test::ScratchDirectory root;
  CpuMeter meter{root.path()};
};

TEST_F(CpuMeters, CountOnlyTheCoresThatTheProcessMayRunOn) {
  write_idle_seconds(0);
  EXPECT_EQ(meter.read(0, 0).cores, 0);
  write_idle_seconds(30);
  const CpuUse use = meter.read(100 * kSecond, 0);
  EXPECT_EQ(use.cores, 1);
  EXPECT_DOUBLE_EQ(use.busy, 0.7);
}

TEST_F(CpuMeters, CountWhatAHypervisorTakes) {
  const std::string name = "cpu  0 0 0 0 0\ncpu" + std::to_string(core);
  write("proc/stat", name + " 0 0 0 0 0 0 0 0");
  meter.read(0, 0);
  write("proc/stat", name + " 0 0 0 0 0 7 7 " + std::to_string(45 * sysconf(_SC_CLK_TCK)));
  EXPECT_DOUBLE_EQ(meter.read(100 * kSecond, 0).stolen, 0.45);
}

TEST_F(CpuMeters, CountAllThatShareAQuota) {
  write("proc/self/cgroup", "0::/");
  write("proc/self/mountinfo", "30 23 0:26 / /sys/fs/cgroup rw shared:4 - cgroup2 cgroup2 rw");
  write("sys/fs/cgroup/cpu.max", "50000 100000");
  write("sys/fs/cgroup/cpu.stat", "usage_usec 1000000\nuser_usec 5");
  write_idle_seconds(0);
  meter.read(0, 0);
  write("sys/fs/cgroup/cpu.stat", "usage_usec 41000000\nuser_usec 5");
  write_idle_seconds(60);
  const CpuUse use = meter.read(100 * kSecond, 0);
  EXPECT_EQ(use.cores, 0.5);
  EXPECT_DOUBLE_EQ(use.busy, 0.4);
}

TEST_F(CpuMeters, FindCoresThatAContainerNumbersFromZero) {
  cpu_set_t usual, one;
  sched_getaffinity(0, sizeof usual, &usual);
  int last = CPU_SETSIZE - 1;
  while (!CPU_ISSET(last, &usual)) --last;
  CPU_ZERO(&one);
  CPU_SET(last, &one);
  sched_setaffinity(0, sizeof one, &one);
  write("proc/stat", "cpu  0 0 0 0 0\ncpu0 0 0 0 0 0");
  meter.read(0, 0);
  write("proc/stat", "cpu  0 0 0 0 0\ncpu0 0 0 0 " + std::to_string(30 * sysconf(_SC_CLK_TCK)) + " 0");
  const CpuUse use = meter.read(100 * kSecond, 0);
  sched_setaffinity(0, sizeof usual, &usual);
  EXPECT_EQ(use.cores, 1);
  EXPECT_DOUBLE_EQ(use.busy, 0.7);
}

TEST_F(CpuMeters, CannotCountOnWhatHeavierGroupsTake) {
  write("proc/self/cgroup", "0::/");
  write("proc/self/mountinfo", "30 23 0:26 / /sys/fs/cgroup rw shared:4 - cgroup2 cgroup2 rw");
  write("sys/fs/cgroup/cpu.weight", "10");
  long seconds = 0, idle = 0, used = 0;
  const auto withheld_after = [&](long idle_seconds, long group_seconds) {
    write_idle_seconds(idle += idle_seconds);
    write("sys/fs/cgroup/cpu.stat", "usage_usec " + std::to_string((used += group_seconds) * 1'000'000));
    return meter.read((seconds += 100) * kSecond, 0).withheld;
  };
  withheld_after(0, 0);
  EXPECT_NEAR(withheld_after(0, 5), 0.9, 0.001);
  EXPECT_NEAR(withheld_after(50, 20), 0.3, 0.001);
  EXPECT_NEAR(withheld_after(0, 100), 0, 0.001);
}

}  // namespace
}  // namespace holdup
