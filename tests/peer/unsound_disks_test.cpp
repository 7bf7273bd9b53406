// Disks that fail, hang or cannot be read while their peers run on, beside shedding, drains and repair.
#include "peer/stores_fixture.hpp"
#include "store/samples.hpp"

namespace holdup::peer {
namespace {

class UnsoundDisks : public StoresFixture {
 protected:
  void fail_disk_of(const wire::Address& peer) {
    peers.at(peer).disk.failing_syncs = INT_MAX;
    peers.at(peer).disk.unreadable = true;
  }

  // Of an old segment, which the tests put on the disks that they choose.
  std::ptrdiff_t copies_among(const std::set<wire::Address>& some) {
    return std::ranges::count_if(some, [&](auto& peer) { return store::test::holds(peers.at(peer).segments, item); });
  }

  const store::SegmentStore::Item item = store::test::item(10, 0);
};

TEST_F(UnsoundDisks, NothingIsShedOnTheWordOfOneThatHasFailed) {
  run_on({{"a", 200}, {"b", 200}, {"c", 30}});
  const WindowId last = published();
  fail_disk_of("b");
  ASSERT_TRUE(run_until([&] { return shed_by("c") > last; }, 60 * kSecond));
  EXPECT_EQ(fewest_copies("job", 0, last, {"a"}), 1);
}

TEST_F(UnsoundDisks, NorOfOneThatHangs) {
  run_on({{"a", 200}, {"b", 200}, {"c", 30}});
  const WindowId last = published();
  peers.at("b").loop.hang_disk_for(60 * kSecond);
  ASSERT_TRUE(run_until([&] { return shed_by("c") > last; }, 50 * kSecond));
  EXPECT_EQ(fewest_copies("job", 0, last, {"a"}), 1);
}

TEST_F(UnsoundDisks, APeerIsNotDrainedOntoOneThatHasFailed) {
  run_on({{"a", 200}, {"b", 200}, {"c", 200}, {"d", 200}, {"e", 200}});
  for (const char* peer : {"b", "d"}) peers.at(peer).segments.append({&item, 1});
  peers.at("b").disk.failing_syncs = INT_MAX;
  world.run_for(kSecond);
  peers.at("b").disk.failing_syncs = 0;
  drain("d");
  ASSERT_TRUE(run_until([&] { return drained("d"); }, 60 * kSecond));
  EXPECT_EQ(copies_among({"a", "c", "e"}), 2);
}

}  // namespace
}  // namespace holdup::peer
