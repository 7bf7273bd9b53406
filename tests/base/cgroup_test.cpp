#include "base/cgroup.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "base/scratch_directory.hpp"

namespace holdup {
namespace {

class Cgroups : public testing::Test {
 protected:
  void write(const std::string& name, const std::string& text) {
    std::filesystem::create_directories((root.path() / name).parent_path());
    std::ofstream(root.path() / name) << text << '\n';
  }

  test::ScratchDirectory root;
};

TEST_F(Cgroups, OfVersion2GiveTheLowestLimitOnTheWayUp) {
  write("proc/self/cgroup", "0::/system.slice/holdup.service");
  write("proc/self/mountinfo", "30 23 0:26 / /sys/fs/cgroup rw shared:4 - cgroup2 cgroup2 rw,nsdelegate");
  write("sys/fs/cgroup/system.slice/memory.max", "3000");
  write("sys/fs/cgroup/system.slice/cpu.max", "max 100000");
  write("sys/fs/cgroup/system.slice/holdup.service/memory.max", "max");
  write("sys/fs/cgroup/system.slice/holdup.service/cpu.max", "150000 100000");
  EXPECT_EQ(read_cgroup_limits(root.path()).memory_bytes, 3000);
  EXPECT_EQ(read_cgroup_limits(root.path()).cores, 1.5);
  write("sys/fs/cgroup/system.slice/holdup.service/memory.high", "2000");
  EXPECT_EQ(read_cgroup_limits(root.path()).memory_bytes, 2000);
}

TEST_F(Cgroups, OfVersion1AreFoundInAContainer) {
  write("proc/self/cgroup", "5:cpuset:/other\n4:memory:/docker/a:b\n2:cpu,cpuacct:/docker/a:b\n0::/");
  write("proc/self/mountinfo",
        "39 36 0:35 /other /sys/fs/cgroup/cpuset ro - cgroup cgroup rw,cpuset\n"
        "40 36 0:36 /docker/a:b /sys/fs/cgroup/memory ro master:1 - cgroup cgroup rw,memory\n"
        "41 36 0:37 /docker/a:b /sys/fs/cgroup/cpu,cpuacct ro - cgroup cgroup rw,cpu,cpuacct");
  write("sys/fs/cgroup/memory/memory.limit_in_bytes", "4096");
  write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "50000");
  write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000");
  EXPECT_EQ(read_cgroup_limits(root.path()).memory_bytes, 4096);
  EXPECT_EQ(read_cgroup_limits(root.path()).cores, 0.5);

  write("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712");
  write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1");
  EXPECT_EQ(read_cgroup_limits(root.path()).memory_bytes, std::nullopt);
  EXPECT_EQ(read_cgroup_limits(root.path()).cores, std::nullopt);
}

TEST_F(Cgroups, AreFoundThroughEscapedNames) {
  write("proc/self/cgroup", R"(4:memory:/machine.slice/my\x2dbox.scope)");
  write("proc/self/mountinfo", R"(40 36 0:36 /machine.slice/my\134x2dbox.scope /my\0401 ro - cgroup cgroup rw,memory)");
  write("my 1/memory.limit_in_bytes", "4096");
  EXPECT_EQ(read_cgroup_limits(root.path()).memory_bytes, 4096);
}

TEST_F(Cgroups, ThatAreAbsentSetNoLimit) { EXPECT_EQ(read_cgroup_limits(root.path()).memory_bytes, std::nullopt); }

}  // namespace
}  // namespace holdup
