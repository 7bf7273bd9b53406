#include "store/disk_probe.hpp"

#include <gtest/gtest.h>

#include <latch>

#include "sim/parts/disk.hpp"

namespace holdup::store {
namespace {

using namespace std::chrono_literals;

// Calls `before` as each probe begins, on the probe's thread.
class ProbedDisk final : public Disk {
 public:
  explicit ProbedDisk(std::function<void(sim::Disk&)> before) : before_(std::move(before)) {}

  std::shared_ptr<File> open(const std::string& name, Access access) override {
    ++begun;
    before_(disk_);
    return disk_.open(name, access);
  }
  std::vector<std::string> list() const override { return disk_.list(); }
  void rename(const std::string& from, const std::string& to) override { disk_.rename(from, to); }
  void remove(const std::string& name) override { disk_.remove(name); }
  std::uint64_t free_bytes() const override { return disk_.free_bytes(); }
  void overlap(std::span<const std::function<void()>> steps) override { disk_.overlap(steps); }

  std::atomic<int> begun = 0;

 private:
  std::function<void(sim::Disk&)> before_;
  sim::World world_{1};
  sim::Disk disk_{world_.random};
};

bool comes_true(const std::function<bool()>& condition) {
  const auto deadline = DiskProbe::Clock::now() + 20s;
  while (!condition() && DiskProbe::Clock::now() < deadline) std::this_thread::sleep_for(1ms);
  return condition();
}

TEST(DiskProbe, FailsWhileSyncsOrReadsDo) {
  for (const bool of_reads : {true, false}) {
    std::atomic<bool> broken = true;
    ProbedDisk disk([&](sim::Disk& real) {
      real.unreadable = broken && of_reads;
      real.failing_syncs = broken && !of_reads ? 1 : 0;
    });
    const DiskProbe probe(disk, 1h);
    EXPECT_TRUE(comes_true([&] { return !probe.passes(); }));
    broken = false;
    EXPECT_TRUE(comes_true([&] { return probe.passes(); }));
  }
}

TEST(DiskProbe, FailsForGoodOnceTheDiskHasBeenSwapped) {
  int probes = 0;
  ProbedDisk disk([&](sim::Disk& real) {
    if (++probes == 2) real.restore({});
  });
  const DiskProbe probe(disk, 1h);
  ASSERT_TRUE(comes_true([&] { return disk.begun > 3; }));
  EXPECT_FALSE(probe.passes());
}

TEST(DiskProbe, FailsWhileTheDiskHangs) {
  std::latch thawed(1);
  ProbedDisk disk([&](sim::Disk&) { thawed.wait(); });
  const DiskProbe probe(disk, 10ms);
  EXPECT_TRUE(comes_true([&] { return !probe.passes(); }));
  thawed.count_down();
  EXPECT_TRUE(comes_true([&] { return probe.passes(); }));
}

TEST(DiskProbe, AFullDiskHasNotFailed) {
  ProbedDisk disk([](sim::Disk& real) { real.capacity_bytes = 0; });
  const DiskProbe probe(disk, 1h);
  ASSERT_TRUE(comes_true([&] { return disk.begun > 1; }));
  EXPECT_TRUE(probe.passes());
}

}  // namespace
}  // namespace holdup::store
