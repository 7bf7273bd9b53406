#include "ledger/wal.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "base/units.hpp"
#include "ledger/harness.hpp"

namespace holdup::ledger::test {
namespace {

std::uint64_t bytes_read_by_this_thread() {
  std::string label;
  std::uint64_t bytes = 0;
  std::ifstream("/proc/thread-self/io") >> label >> bytes;
  return bytes;
}

// A round of recovery waits for each member to read its log, and etcd allocates 64 MB for it in advance.
TEST(LogEnds, AreFoundWithoutReadingTheUnusedPart) {
  Cluster cluster;
  cluster.start({0, 1, 2});
  cluster.await_voting({0, 1, 2});
  cluster.kill({0, 1, 2});
  const std::uint64_t before = bytes_read_by_this_thread();
  EXPECT_TRUE(read_log_end(cluster.directory(0) / "etcd").usable);
  EXPECT_LT(bytes_read_by_this_thread() - before, 8 * kMiB);
}

}  // namespace
}  // namespace holdup::ledger::test
