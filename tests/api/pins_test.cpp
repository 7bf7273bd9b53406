#include <fmt/format.h>

#include "api/fixture.hpp"
#include "api/pinner.hpp"

namespace holdup::api {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

void add(PinStore& store, const std::string& job, WindowId window, std::size_t bytes) {
  store.add(job, {window, window}, [&](const traces::ByteSink& sink) { sink(std::string(bytes, 'x')); });
}

std::vector<WindowId> held(const PinStore& store, const std::string& job) {
  std::vector<WindowId> windows;
  for (const PinStore::Bundle& bundle : store.list(job)) windows.push_back(bundle.windows.from);
  return windows;
}

TEST(PinStore, AJobThatFlapsEvictsItsOwnOldest) {
  const test::ScratchDirectory directory;
  {
    PinStore store(directory.path(), 350);
    add(store, "quiet", 1, 100);
    for (WindowId window = 2; window <= 6; ++window) add(store, "flapping", window, 100);
  }
  const PinStore reopened(directory.path(), 350);
  EXPECT_THAT(held(reopened, "quiet"), ElementsAre(1));
  EXPECT_THAT(held(reopened, "flapping"), ElementsAre(5, 6));
  EXPECT_EQ(reopened.usage().bytes, 300);
}

TEST(PinStore, KeepsNothingOfABundleThatFails) {
  const test::ScratchDirectory directory;
  PinStore store(directory.path(), 100);
  add(store, "j", 1, 100);
  EXPECT_THROW(add(store, "j", 2, 101), Error);
  EXPECT_THROW(store.add("j", {3, 3}, [](const traces::ByteSink&) { throw Error("aged out"); }), Error);
  EXPECT_THAT(held(store, "j"), ElementsAre(1));
  EXPECT_FALSE(exists(directory.path() / "unfinished"));
}

TEST(PinStore, ABundleThatProvesTooLargeEvictsNothing) {
  const test::ScratchDirectory directory;
  PinStore store(directory.path(), 10 * kMiB);
  add(store, "j", 1, 4 * kMiB);
  add(store, "j", 2, 4 * kMiB);
  const auto write_in_parts = [](const traces::ByteSink& sink) {
    for (int part = 0; part < 11; ++part) sink(std::string(kMiB, 'x'));
  };
  EXPECT_THROW(store.add("j", {3, 3}, write_in_parts), Error);
  EXPECT_THAT(held(store, "j"), ElementsAre(1, 2));
}

TEST(PinStore, AnOldBundleNeverEvictsALaterOneOfItsJob) {
  const test::ScratchDirectory directory;
  PinStore store(directory.path(), 250);
  add(store, "j", 5, 100);
  add(store, "j", 3, 100);
  EXPECT_FALSE(store.would_keep("j", {{2, 2}, 100}));
  EXPECT_THROW(add(store, "j", 2, 100), Error);
  EXPECT_TRUE(store.would_keep("j", {{2, 2}, 50}));
  add(store, "j", 4, 100);
  EXPECT_THAT(held(store, "j"), ElementsAre(4, 5));
}

TEST(PinStore, TheNewestStaysThoughItsJobHasTheMost) {
  const test::ScratchDirectory directory;
  PinStore store(directory.path(), 300);
  add(store, "a", 1, 100);
  add(store, "b", 2, 100);
  add(store, "large", 3, 200);
  EXPECT_THAT(held(store, "a"), IsEmpty());
  EXPECT_THAT(held(store, "b"), ElementsAre(2));
  EXPECT_THAT(held(store, "large"), ElementsAre(3));
}

TEST(Pinner, ExactlyTwoLivePeersKeepEachOnset) {
  peer::Status status;
  for (const char* address : {"a:1", "b:1", "c:1", "d:1"}) status.peers.push_back({address, true, true});
  status.peers.push_back({"dead:1"});
  std::map<std::string, int> kept;
  for (WindowId onset = 0; onset < 400; ++onset) {
    int keepers = 0;
    for (const char* self : {"a:1", "b:1", "c:1", "d:1"}) {
      status.self = self;
      keepers += is_keeper(status, "j", onset) ? 1 : 0;
      kept[self] += is_keeper(status, "j", onset) ? 1 : 0;
    }
    ASSERT_EQ(keepers, 2);
  }
  for (const auto& [address, count] : kept) EXPECT_NEAR(count, 200, 50) << address;
}

struct Download {
  std::string windows, bytes;
};

Download download(const TestPeer& peer, const std::string& query) {
  Download result;
  result.windows = peer.client().stream(job_path("j", "bundle") + query, kPatience, [&](std::string_view part) {
    result.bytes += part;
    return true;
  })["holdup-windows"];
  return result;
}

std::string span(WindowId from, WindowId to) { return fmt::format("{}-{}", kStart + from, kStart + to); }
std::string query(WindowId from, WindowId to) { return fmt::format("from={}&to={}", kStart + from, kStart + to); }

class AgedOut : public testing::Test {
 protected:
  AgedOut() {
    const std::string story = std::string(20, '.') + "33333" + std::string(35, '.');
    for (TestPeer* peer : {&keeper, &other}) peer->publish("j", story);
    other.backend.change([&](peer::Status& status) { status.peers = {{keeper.address(), true}, {"127.0.0.1:2"}}; });
    while_held = download(keeper, query(15, 22)).bytes;
    EXPECT_TRUE(eventually([&] { return !keeper.json(job_path("j", "pins"))["pins"].empty(); }));
    for (TestPeer* peer : {&keeper, &other}) {
      peer->backend.oldest_events = kStart + 30;
      peer->publish("j", ".");
    }
  }

  TestPeer keeper{kGiB}, other;
  std::string while_held;
};

TEST_F(AgedOut, AnyPeerServesTheOnsetAsItWas) {
  for (const TestPeer* peer : {&keeper, &other}) {
    for (const std::string& asked : {query(20, 24), query(20, 60), query(0, 21)}) {
      const Download pinned = download(*peer, asked);
      EXPECT_EQ(pinned.windows, span(15, 22)) << asked;
      EXPECT_TRUE(pinned.bytes == while_held) << asked;
    }
  }
  keeper.restart();
  EXPECT_TRUE(download(keeper, query(20, 20)).bytes == while_held);
}

TEST_F(AgedOut, AKeeperThatCannotGetTheEventsCopiesThePin) {
  TestPeer late{kGiB};
  late.backend.oldest_events = kStart + 30;
  late.backend.change([&](peer::Status& status) { status.peers = {{keeper.address(), true, true}}; });
  late.publish("j", std::string(20, '.') + "33333" + std::string(35, '.'));
  ASSERT_TRUE(eventually([&] { return !late.json(job_path("j", "pins") + "local=1")["pins"].empty(); }));
  EXPECT_TRUE(download(late, query(15, 22) + "&local=1").bytes == while_held);
  EXPECT_THAT(late.get("/metrics"), testing::HasSubstr("unpinned_incidents_total 0"));
}

TEST_F(AgedOut, OtherTimesGetWhatIsLeftOrAMessage) {
  EXPECT_EQ(download(other, query(40, 45)).windows, span(40, 45));
  EXPECT_EQ(download(other, "").windows, span(44, 60));
  EXPECT_THAT([&] { download(other, query(2, 4)); }, refuses(Code::gone, "pinned from 2027-01-15T08:00:15Z"));
  EXPECT_EQ(download(other, query(26, 60)).windows, span(44, 60));
  EXPECT_THAT([&] { download(other, query(26, 35)); }, refuses(Code::gone, "the cluster has them from"));
}

TEST(Pinner, CountsAnOnsetThatItCouldNotKeep) {
  TestPeer peer(100);
  peer.publish("j", ".3..");
  EXPECT_TRUE(eventually([&] { return peer.get("/metrics").find("unpinned_incidents_total 1") != std::string::npos; }));
  EXPECT_THAT(peer.json(job_path("j", "pins"))["pins"], IsEmpty());
}

}  // namespace
}  // namespace holdup::api
