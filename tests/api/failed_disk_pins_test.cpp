// The drain of a peer whose disk has failed, and which has the last copy of a pin.
#include <fstream>

#include "api/fixture.hpp"
#include "api/pin_shelf.hpp"

namespace holdup::api {
namespace {

class LastPinOnAFailedDisk : public testing::Test {
 protected:
  LastPinOnAFailedDisk() {
    failed.publish("j", std::string(20, '.') + "33333" + std::string(35, '.'));
    EXPECT_TRUE(eventually([&] { return has_pin(failed); }));
    failed.backend.oldest_events = kStart + 30;
  }

  void show_drain_to(TestPeer& peer) const {
    peer.backend.change([&](peer::Status& status) {
      status.self = peer.address();
      status.peers = {{.address = failed.address(), .live = true, .draining = true, .disk_failed = true},
                      {first.address(), true},
                      {second.address(), true}};
      status.lineup = kLineup;
    });
  }
  static bool has_pin(const TestPeer& peer) { return !peer.json("/api/v1/pins")["pins"].empty(); }

  static constexpr std::uint64_t kLineup = 7;
  TestPeer failed{kGiB}, first{kGiB}, second{kGiB};
};

TEST_F(LastPinOnAFailedDisk, IsCopiedBeforeTheDrainEnds) {
  for (TestPeer* peer : {&failed, &first, &second}) show_drain_to(*peer);
  const auto is_drained = [&] { return first.backend.pins_doubled == kLineup; };
  ASSERT_TRUE(eventually(is_drained) || eventually(is_drained));
  EXPECT_TRUE(has_pin(first));
  EXPECT_TRUE(has_pin(second));
}

TEST_F(LastPinOnAFailedDisk, IsSetAsideIfItCannotBeRead) {
  const std::string name = PinId::of("j", {kStart + 15, kStart + 22}).file_name();
  std::ofstream(failed.directory.path() / "incidents" / "bundles" / name) << "unreadable";
  for (TestPeer* peer : {&failed, &first, &second}) show_drain_to(*peer);
  const auto is_told = [&] { return first.backend.pin_trouble().ends_with("no other peer has it"); };
  EXPECT_TRUE(eventually(is_told) || eventually(is_told));
  EXPECT_NE(first.backend.pins_doubled, kLineup);
  EXPECT_FALSE(has_pin(failed) || has_pin(first) || has_pin(second));
}

TEST(PinOnADiskThatHangs, DoesNotHoldUpTheDrain) {
  constexpr std::uint64_t kLineup = 7;
  std::atomic<bool> hangs = true, is_stuck = false;
  TestPeer hung{kGiB}, heir{kGiB};
  hung.backend.is_lost = [&](WindowId) {
    is_stuck = true;
    hangs.wait(true);
    return false;
  };
  hung.publish("j", std::string(20, '.') + "33333" + std::string(35, '.'));
  EXPECT_TRUE(eventually([&] { return is_stuck.load(); }));
  heir.backend.change([&](peer::Status& status) {
    status.self = heir.address();
    status.peers = {{.address = hung.address(), .live = true, .draining = true, .disk_failed = true},
                    {heir.address(), true}};
    status.lineup = kLineup;
  });
  const auto is_drained = [&] { return heir.backend.pins_doubled == kLineup; };
  EXPECT_TRUE(eventually(is_drained));
  hangs = false;
  hangs.notify_all();
}

}  // namespace
}  // namespace holdup::api
