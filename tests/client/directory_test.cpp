#include "client/delivery/directory.hpp"

#include <gtest/gtest.h>

namespace holdup::client {
namespace {

// As when the cluster has been restored from a backup, and plans those windows again.
// A small job is spread over all peers until it is given its group.
TEST(Directory, PeersThatNoLongerTakePutsSayNothingOfTheLink) {
  Directory directory({"a"});
  const auto put = [&](const char* peer, Nanos sent, Nanos took) {
    directory.peer(peer).put_sent(sent, kKiB);
    directory.put_returned(peer, sent, sent + took, kKiB, false);
  };
  for (const char* peer : {"a", "b", "c", "d", "e", "f"}) put(peer, kSecond, kMillisecond);
  EXPECT_EQ(directory.slow_after(), Directory::kSoonestSlow);
  for (const char* peer : {"a", "b", "c"}) put(peer, 60 * kSecond, 2 * kSecond);
  EXPECT_EQ(directory.slow_after(), Directory::kLatestSlow);
}

TEST(Directory, ASpanReplacesThoseThatItCovers) {
  const auto span = [](WindowId first, WindowId last, std::uint64_t boot) {
    return wire::Span{.first = first, .last = last, .seats = {{"a", boot}, {"b", boot}, {"c", boot}}};
  };
  Directory directory({"a"});
  directory.learn({span(10, 14, 1), span(15, 19, 1)});
  directory.learn({span(5, 30, 2)});
  for (WindowId window = 5; window <= 30; ++window) {
    ASSERT_NE(directory.span_of(window), nullptr) << window;
    EXPECT_EQ(directory.span_of(window)->seats[0].boot, 2) << window;
  }
}

TEST(PeerHealth, OnlyCallsSinceItCameBackCountAgainstAPeer) {
  PeerHealth peer;
  peer.put_sent(kSecond, 6 * kMiB);
  peer.call_returned(kSecond, false);
  ASSERT_TRUE(peer.down);
  peer.call_returned(3 * kSecond, true);
  EXPECT_TRUE(peer.has_room(3 * kSecond) && !peer.slow(3 * kSecond, Directory::kSoonestSlow));
  peer.call_returned(kSecond, false);
  peer.put_returned(kSecond, 6 * kSecond, 6 * kMiB, true, Directory::kSoonestSlow);
  EXPECT_TRUE(peer.has_room(6 * kSecond) && !peer.wants_offer());
  peer.call_returned(4 * kSecond, false);
  EXPECT_TRUE(peer.down);
}

// As when its disk hangs.
TEST(PeerHealth, APeerThatAnswersOtherCallsIsStillSlowOverItsPuts) {
  PeerHealth peer;
  peer.put_sent(kSecond, kKiB);
  peer.call_returned(2 * kSecond, true);
  EXPECT_TRUE(peer.slow(2 * kSecond, Directory::kSoonestSlow));
}

}  // namespace
}  // namespace holdup::client
