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

}  // namespace
}  // namespace holdup
