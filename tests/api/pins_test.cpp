// Peers that pin onsets, copy the pins and serve them.
#include <fmt/format.h>
#include <sys/stat.h>

#include <fstream>

#include "api/fixture.hpp"
#include "api/pinner.hpp"
#include "base/live.hpp"

namespace holdup::api {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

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

TEST_F(AgedOut, ADrainingPeerWaitsForTwoCopiesOfAPinWhoseReportsHaveGone) {
  TestPeer first{kGiB}, second{kGiB};
  const auto introduce = [&](TestPeer& peer) {
    peer.backend.change([&](peer::Status& status) {
      status.self = peer.address();
      status.peers = {{.address = keeper.address(), .live = true, .draining = true},
                      {first.address(), true},
                      {second.address(), true}};
      status.lineup = 7;
    });
  };
  const auto has_it = [](const TestPeer& peer) { return !peer.json("/api/v1/pins")["pins"].empty(); };
  introduce(keeper);
  introduce(first);
  ASSERT_TRUE(eventually([&] { return has_it(first); }));
  EXPECT_NE(keeper.backend.pins_doubled, 7);
  introduce(second);
  ASSERT_TRUE(eventually([&] { return keeper.backend.pins_doubled == 7; }));
  for (const TestPeer* peer : {&first, &second})
    EXPECT_TRUE(download(*peer, query(15, 22) + "&local=1").bytes == while_held);
  EXPECT_THAT([&] { first.get("/api/v1/pins?name=unfinished"); }, refuses(Code::not_found));
}

// Has each of the peers see them all, and the first as draining or not.
void introduce_all(const std::vector<TestPeer*>& peers, bool first_draining = false) {
  for (TestPeer* peer : peers) {
    peer->backend.change([&](peer::Status& status) {
      status.self = peer->address();
      status.peers.clear();
      for (const TestPeer* each : peers) status.peers.push_back({each->address(), true, true});
      status.peers.front().draining = first_draining;
      status.lineup = 7;
    });
  }
}

std::size_t pins_on(const TestPeer& peer) { return peer.json("/api/v1/pins")["pins"].size(); }

TEST_F(AgedOut, ADrainDoesNotWaitForACopyOntoAFullDisk) {
  TestPeer full{kGiB}, roomy{kGiB}, spare{kGiB};
  keeper.restart([&] {
    for (WindowId window = 21; window < 40; ++window)
      std::ofstream(keeper.directory.path() / "incidents" / "bundles" / PinId::of("j", {window, window}).file_name())
          << while_held;
  });
  for (TestPeer* peer : {&keeper, &roomy, &spare}) {
    peer->backend.change([&](peer::Status& status) {
      status.self = peer->address();
      status.peers = {{.address = keeper.address(), .live = true, .draining = true},
                      {.address = full.address(), .live = true, .disk_full = true},
                      {roomy.address(), true},
                      {spare.address(), true}};
      status.lineup = 7;
    });
  }
  EXPECT_TRUE(eventually([&] { return keeper.backend.pins_doubled == 7; }));
}

TEST_F(AgedOut, APinOnAFailedDiskIsCopiedAgainAndHasTwoCopiesOnceItIsBack) {
  TestPeer failed{kGiB}, spare{kGiB};
  introduce_all({&failed, &keeper});
  ASSERT_TRUE(eventually([&] { return pins_on(failed) == 1; }));
  introduce_all({&failed, &keeper, &spare, &other});
  ASSERT_TRUE(eventually([&] { return spare.backend.pins_doubled == 7; }));
  const auto set_failed = [&](bool has_failed) {
    for (TestPeer* peer : {&spare, &other}) {
      peer->backend.change([&](peer::Status& status) {
        status.peers.front().disk_failed = has_failed;
        ++status.lineup;
      });
    }
  };
  const std::string name = PinId::of("j", {kStart + 15, kStart + 22}).file_name();
  const auto file = failed.directory.path() / "incidents" / "bundles" / name;
  std::ofstream(file) << "unreadable";
  set_failed(true);
  EXPECT_TRUE(download(other, query(15, 22)).bytes == while_held);
  ASSERT_TRUE(eventually([&] { return pins_on(spare) == 1; }));
  std::ofstream(file) << while_held;
  set_failed(false);
  for (TestPeer* peer : {&failed, &keeper}) peer->backend.change([](peer::Status& status) { ++status.lineup; });
  EXPECT_TRUE(eventually([&] { return spare.backend.pins_doubled == 9 && !spare.backend.awaits_pins; }));
  EXPECT_EQ(pins_on(failed) + pins_on(keeper) + pins_on(spare), 2);
}

TEST_F(AgedOut, ADamagedPinIsNeitherCopiedNorCounted) {
  const std::string name = PinId::of("j", {kStart + 15, kStart + 22}).file_name();
  std::array<std::string, 3> forms{while_held, while_held, while_held};
  forms[0].pop_back();
  forms[1][while_held.size() / 2] ^= 1;
  forms[2][traces::kBundleMagic.size()] ^= 2;  // its version
  for (const std::string& damaged : forms) {
    TestPeer bad{kGiB}, fresh{kGiB};
    bad.restart([&] { std::ofstream(bad.directory.path() / "incidents" / "bundles" / name) << damaged; });
    ASSERT_EQ(pins_on(bad), 1);
    introduce_all({&bad, &fresh});
    ASSERT_TRUE(eventually([&] { return pins_on(bad) == 0; }));
    EXPECT_EQ(pins_on(fresh), 0);

    introduce_all({&keeper, &bad, &fresh}, true);
    for (TestPeer* peer : {&bad, &fresh}) peer->backend.change([](peer::Status& status) { ++status.lineup; });
    ASSERT_TRUE(eventually([&] { return pins_on(bad) == 1 && pins_on(fresh) == 1; }));
    for (const TestPeer* peer : {&bad, &fresh})
      EXPECT_TRUE(download(*peer, query(15, 22) + "&local=1").bytes == while_held);
  }
}

TEST_F(AgedOut, APinThatCannotBeReadIsCopiedAgain) {
  const std::string name = PinId::of("j", {kStart + 15, kStart + 22}).file_name();
  TestPeer bad{kGiB};
  bad.restart([&] { ASSERT_EQ(mkfifo((bad.directory.path() / "incidents" / "bundles" / name).c_str(), S_IRWXU), 0); });
  ASSERT_EQ(pins_on(bad), 1);
  EXPECT_THROW(download(bad, query(15, 22) + "&local=1"), Error);
  ASSERT_EQ(pins_on(bad), 0);
  introduce_all({&keeper, &bad});
  ASSERT_TRUE(eventually([&] { return pins_on(bad) == 1; }));
  EXPECT_TRUE(download(bad, query(15, 22) + "&local=1").bytes == while_held);
}

TEST_F(AgedOut, TheLastCopyOfAPinOutlastsAFaultThatPasses) {
  const auto path =
      keeper.directory.path() / "incidents" / "bundles" / PinId::of("j", {kStart + 15, kStart + 22}).file_name();
  std::fstream file(path, std::ios::in | std::ios::out);
  const auto write_first_byte = [&](char byte) { file.seekp(0).put(byte).flush(); };
  write_first_byte('x');
  EXPECT_THROW(download(keeper, query(15, 22) + "&local=1"), Error);
  ASSERT_TRUE(eventually([&] { return keeper.backend.pin_trouble().ends_with("no other peer has it"); }));
  keeper.restart([] {});
  EXPECT_EQ(pins_on(keeper), 0);
  write_first_byte(while_held[0]);
  ASSERT_TRUE(eventually([&] { return pins_on(keeper) == 1; }));
  EXPECT_TRUE(download(keeper, query(15, 22) + "&local=1").bytes == while_held);
}

TEST(Pinner, PeersWithNoQuotaAreNobodysKeepers) {
  TestPeer willing{kGiB}, first, second, third;
  introduce_all({&willing, &first, &second, &third});
  ASSERT_TRUE(eventually([&] { return willing.backend.pins_doubled == 7; }));
  constexpr std::size_t kJobs = 12;
  for (std::size_t job = 0; job < kJobs; ++job) willing.publish(std::to_string(job), "......33333.....");
  EXPECT_TRUE(eventually([&] { return pins_on(willing) == kJobs; }));
}

TEST_F(AgedOut, APinThatAQuotaEvictsIsCopiedToAPeerWithRoom) {
  TestPeer small{while_held.size()}, roomy{kGiB};
  introduce_all({&keeper, &small});
  ASSERT_TRUE(eventually([&] { return pins_on(small) == 1; }));
  introduce_all({&keeper, &small, &roomy});
  small.backend.change([](peer::Status& status) { status.lineup = 8; });
  ASSERT_TRUE(eventually([&] { return small.backend.pins_doubled == 8; }));
  ASSERT_TRUE(eventually([&] { return roomy.backend.pins_doubled == 7; }));

  std::string job = "k";
  while (!is_keeper(small.backend.status(), job, kStart + 40)) job += "k";
  small.publish(job, std::string(40, '.') + "33333" + std::string(20, '.'));
  ASSERT_TRUE(eventually([&] { return small.backend.awaits_pins.load(); }));
  EXPECT_TRUE(download(small, query(15, 22) + "&local=1").bytes == while_held) << "it still has two copies";
  for (TestPeer* peer : {&keeper, &roomy})
    peer->backend.change([&](peer::Status& status) { status.peers[1].awaits_pins = true; });
  EXPECT_TRUE(eventually([&] { return small.backend.pins_doubled == 8 && !small.backend.awaits_pins; }));
  EXPECT_TRUE(download(roomy, query(15, 22) + "&local=1").bytes == while_held);
}

TEST_F(AgedOut, APinIsDeletedOnlyOnceItIsCopiedAndRetired) {
  TestPeer small{while_held.size()}, roomy{kGiB};
  const auto file =
      small.directory.path() / "incidents" / "bundles" / PinId::of("j", {kStart + 15, kStart + 22}).file_name();
  introduce_all({&keeper, &small});
  ASSERT_TRUE(eventually([&] { return pins_on(small) == 1; }));
  introduce_all({&keeper, &small, &roomy});
  ASSERT_TRUE(eventually([&] { return small.backend.pins_doubled == 7 && roomy.backend.pins_doubled == 7; }));

  std::string job = "k";
  while (!is_keeper(small.backend.status(), job, kStart + 40)) job += "k";
  small.publish(job, std::string(40, '.') + "33333" + std::string(20, '.'));
  ASSERT_TRUE(eventually([&] { return small.backend.awaits_pins.load(); }));
  EXPECT_TRUE(exists(file)) << "no other peer has copied it yet";

  small.backend.has_ledger = false;
  for (TestPeer* peer : {&keeper, &roomy}) peer->backend.change([](peer::Status& status) { ++status.lineup; });
  ASSERT_TRUE(eventually([&] { return !roomy.json(job_path("j", "pins") + "local=1")["pins"].empty(); }));
  small.backend.change([](peer::Status& status) { ++status.lineup; });
  ASSERT_TRUE(eventually([&] { return small.backend.pins_doubled == 8; }));
  EXPECT_TRUE(download(roomy, query(15, 22) + "&local=1").bytes == while_held);
  EXPECT_TRUE(exists(file)) << "the ledger has not retired it";
  small.backend.has_ledger = true;
  EXPECT_TRUE(eventually([&] { return !exists(file); }));
}

// `full` has room only for its older pin, of which there is no other copy.
class FullShelf : public AgedOut {
 protected:
  FullShelf() {
    full.restart([&] { std::ofstream(older) << while_held; });
  }
  // Returns once the pinner has begun and ended a round.
  void await_round() {
    for (int round = 0; round < 2; ++round) {
      full.backend.pins_doubled = 1;
      full.backend.change([](peer::Status& status) { status.lineup += 2; });
      ASSERT_TRUE(eventually([&] { return full.backend.pins_doubled != 1; }));
    }
  }

  TestPeer full{while_held.size()};
  const std::filesystem::path older =
      full.directory.path() / "incidents" / "bundles" / PinId::of("j", {kStart - 9, kStart - 2}).file_name();
};

TEST_F(FullShelf, DoesNotPinAgainAfterARestartWhatPeersThatAreNotReadyYetHave) {
  TestPeer second{kGiB};
  introduce_all({&keeper, &second});
  ASSERT_TRUE(eventually([&] { return pins_on(second) == 1; }));
  full.restart([&] {
    full.backend.change([&](peer::Status& status) { status.peers = {{keeper.address()}, {second.address()}}; });
    full.publish("j", std::string(20, '.') + "33333");
  });
  await_round();
  await_round();
  EXPECT_EQ(full.json("/api/v1/pins")["pins"][0]["name"], older.filename().string()) << "while they have not answered";
  introduce_all({&keeper, &second, &full});
  for (TestPeer* peer : {&keeper, &second}) peer->backend.change([](peer::Status& status) { ++status.lineup; });
  await_round();
  EXPECT_EQ(full.json("/api/v1/pins")["pins"][0]["name"], older.filename().string());
}

TEST_F(FullShelf, StatusCountsThePinsThatNoOtherQuotaHasRoomFor) {
  TestPeer none;
  introduce_all({&full, &none, &other});
  ASSERT_TRUE(eventually([&] { return full.backend.pins_doubled == 7; }));
  full.backend.change([](peer::Status& status) {
    for (peer::PeerState& peer : status.peers) peer.accepting = true;
  });
  ASSERT_EQ(full.json("/api/v1/status")["survives"]["peers"], 1);
  const std::string trouble = full.backend.pin_trouble();  // as every peer is told
  full.backend.change([&](peer::Status& status) { status.peers.front().pin_trouble = trouble; });
  const Json status = full.json("/api/v1/status");
  EXPECT_THAT(status["problems"].dump(), testing::HasSubstr("--incident-bytes has no room: 1"));
  EXPECT_EQ(status["survives"]["peers"], 0);
  EXPECT_TRUE(exists(older));
}

// `large` has three pins, and `small` has room for two.
class Overfull : public AgedOut {
 protected:
  void stock(bool as_an_earlier_release) {
    const auto bundles = large.directory.path() / "incidents" / "bundles";
    large.restart([&] {
      if (as_an_earlier_release) std::filesystem::remove(bundles / "adopted");
      for (const WindowId window : {1, 2, 3})
        std::ofstream(bundles / PinId::of("j", {window, window}).file_name()) << while_held;
      large.backend.change([&](peer::Status& status) {
        status.time = window_start(kStart);
        status.peers = {{small.address(), true, true}};
      });
    });
    introduce_all({&large, &small});
  }
  bool is_settled() const {
    return large.backend.pins_doubled == 7 && small.backend.pins_doubled == 7 && !large.backend.awaits_pins &&
           !small.backend.awaits_pins;
  }

  TestPeer large{kGiB}, small{2 * while_held.size()};
};

TEST_F(Overfull, QuotasKeepOnlyThePinsThatTheyCanKeepTwice) {
  stock(false);
  ASSERT_TRUE(eventually([&] { return is_settled(); }));
  EXPECT_EQ(pins_on(large), 2);
  EXPECT_EQ(large.json("/api/v1/pins")["pins"], small.json("/api/v1/pins")["pins"]);
  EXPECT_EQ(large.backend.pin_trouble() + small.backend.pin_trouble(), "");
}

TEST_F(Overfull, PinsOfAnEarlierReleaseStayAndAreToldOfUntilANewOneComes) {
  stock(true);
  ASSERT_TRUE(eventually([&] { return is_settled(); }));
  EXPECT_EQ(pins_on(large), 3);
  EXPECT_THAT(large.backend.pin_trouble(), testing::EndsWith("has no room: 1"));
  large.publish("j", std::string(20, '.') + "33333" + std::string(35, '.'));
  ASSERT_TRUE(eventually([&] { return large.backend.awaits_pins.load(); }));
  small.backend.change([](peer::Status& status) { status.peers.front().awaits_pins = true; });
  ASSERT_TRUE(eventually([&] { return is_settled() && large.backend.pin_trouble().empty(); }));
  EXPECT_EQ(large.json("/api/v1/pins")["pins"], small.json("/api/v1/pins")["pins"]);
}

TEST_F(AgedOut, ARestartDoesNotPinAgainWhatTheQuotaHasEvicted) {
  constexpr std::size_t kJobs = 12;
  TestPeer peer{while_held.size()};
  for (std::size_t job = 0; job < kJobs; ++job)
    peer.publish(fmt::format("job{:02}", job), std::string(20 + job, '.') + "33333.....");
  ASSERT_TRUE(eventually([&] {
    const Json listed = peer.json("/api/v1/pins");
    return !listed["gone"].empty() && listed["gone"].size() + listed["pins"].size() == kJobs;
  }));
  peer.restart([&] {
    peer.backend.segments_of = [](SliceId) {
      ADD_FAILURE() << "it reads events for a pin";
      return std::vector<Blob>();
    };
  });
  for (std::uint64_t lineup = 7; lineup < 10; ++lineup) {
    peer.backend.change([&](peer::Status& status) { status.lineup = lineup; });
    ASSERT_TRUE(eventually([&] { return peer.backend.pins_doubled == lineup; }));
  }
}

TEST_F(AgedOut, ADrainOntoFullShelvesEndsBesideADeadPeer) {
  TestPeer leaver{kGiB}, heir{2 * while_held.size()};
  const auto stock = [&](TestPeer& peer, WindowId first) {
    for (const WindowId window : {first, first + 1})
      std::ofstream(peer.directory.path() / "incidents" / "bundles" / PinId::of("j", {window, window}).file_name())
          << while_held;
  };
  leaver.restart([&] { stock(leaver, 3); });
  heir.restart([&] {
    stock(heir, 1);
    heir.backend.change([&](peer::Status& status) {
      status.peers = {{.address = leaver.address(), .live = true, .draining = true}, {"127.0.0.1:2"}};
      status.lineup = 7;
    });
  });
  EXPECT_TRUE(eventually([&] { return heir.backend.pins_doubled == 7; }));
}

TEST_F(AgedOut, AThirdCopyMakesWayBeforeAnyPinsLast) {
  TestPeer first{2 * while_held.size()}, second{2 * while_held.size()}, third{2 * while_held.size()};
  const auto stock = [&](TestPeer& peer, const std::vector<WindowId>& windows) {
    peer.restart([&] {
      for (const WindowId window : windows)
        std::ofstream(peer.directory.path() / "incidents" / "bundles" / PinId::of("j", {window, window}).file_name())
            << while_held;
    });
  };
  stock(first, {22, 23});
  stock(second, {21, 23});
  stock(third, {23});
  introduce_all({&first, &second, &third});
  std::multiset<WindowId> held;
  for (TestPeer* peer : {&first, &second, &third}) {
    ASSERT_TRUE(eventually([&] { return peer->backend.pins_doubled == 7 && !peer->backend.awaits_pins; }));
    const Json listed = peer->json("/api/v1/pins");
    for (const Json& pin : listed["pins"]) held.insert(PinId::parse(pin["name"])->from);
  }
  EXPECT_THAT(held, ElementsAre(21, 21, 22, 22, 23, 23));
}

TEST(Pinner, AWidePinIsCopiedToAKeeperThatWroteANarrowOne) {
  TestPeer roomy{kGiB}, small{256 * kKiB};
  introduce_all({&roomy, &small});
  ASSERT_TRUE(eventually([&] { return roomy.backend.pins_doubled == 7 && small.backend.pins_doubled == 7; }));
  for (TestPeer* peer : {&roomy, &small}) peer->publish("j", std::string(20, '.') + "33333" + std::string(15, '.'));
  EXPECT_TRUE(eventually([&] { return pins_on(small) == 2; }));
  EXPECT_EQ(download(small, query(15, 22) + "&local=1").windows, span(15, 22));
}

TEST(Pinner, AWidePinWithOneCopyIsNotTakenForDoubled) {
  TestPeer roomy{kGiB}, small{256 * kKiB};
  introduce_all({&roomy, &small});
  ASSERT_TRUE(eventually([&] { return roomy.backend.pins_doubled == 7 && small.backend.pins_doubled == 7; }));
  const std::string story = std::string(20, '.') + "33333";
  roomy.publish("j", story);
  ASSERT_TRUE(eventually([&] { return pins_on(roomy) == 1; }));
  const auto pinned_at = std::chrono::steady_clock::now();
  ASSERT_TRUE(eventually([&] { return roomy.backend.pins_doubled == 0; }));
  if (asserts_real_times()) {
    EXPECT_LT(std::chrono::steady_clock::now() - pinned_at, std::chrono::seconds(8));
  }

  // The clock stands still, so the pin stays new.
  small.publish("j", story);
  ASSERT_TRUE(eventually([&] { return roomy.backend.pins_doubled == 7; }));
  EXPECT_EQ(download(small, query(15, 22) + "&local=1").windows, span(15, 22));
}

TEST(Pinner, NorIsOneWhoseOtherKeeperHadFewerReports) {
  TestPeer early{kGiB}, late{kGiB};
  introduce_all({&early, &late});
  ASSERT_TRUE(eventually([&] { return early.backend.pins_doubled == 7 && late.backend.pins_doubled == 7; }));
  early.publish("j", std::string(20, '.') + "3");
  ASSERT_TRUE(eventually([&] { return pins_on(early) == 1; }));
  late.publish("j", std::string(20, '.') + "33333");
  ASSERT_TRUE(eventually([&] { return pins_on(early) == 2; }));
  EXPECT_EQ(download(early, query(15, 22) + "&local=1").windows, span(15, 22));
}

TEST(Pinner, StepsInForKeepersThatHaveDied) {
  TestPeer survivor{kGiB}, first{kGiB}, second{kGiB};
  introduce_all({&survivor, &first, &second});
  std::string job = "j";
  while (is_keeper(survivor.backend.status(), job, kStart + 6)) job += "j";
  const std::string later = [&] {
    std::string name = job + "k";
    while (!is_keeper(survivor.backend.status(), name, kStart + 6)) name += "k";
    return name;
  }();
  for (const std::string& name : {job, later}) survivor.publish(name, "......33333.....");
  ASSERT_TRUE(eventually([&] { return pins_on(survivor) == 1; }));  // so it has passed the first job's onset
  introduce_all({&survivor});
  EXPECT_TRUE(eventually([&] { return pins_on(survivor) == 2; }));
}

TEST(Pinner, LeasesTheEventsOfOnsetsThatWaitTheirTurn) {
  constexpr std::size_t kJobs = 20;
  std::atomic<bool> slow = true;
  TestPeer peer{kGiB};
  peer.restart([&] {
    peer.backend.segments_of = [&](SliceId) {
      if (slow) std::this_thread::sleep_for(std::chrono::milliseconds(10));
      return std::vector<Blob>();
    };
    for (std::size_t job = 0; job < kJobs; ++job) peer.publish(std::to_string(job), "......33333.....");
  });
  const auto leased_jobs = [&] {
    std::map<std::uint64_t, peer::Lease> latest;
    for (const peer::Lease& lease : peer.backend.leases()) latest[lease.id] = lease;
    std::set<std::string> jobs;
    for (const auto& [id, lease] : latest) {
      if (lease.time > 0) jobs.insert(lease.job);
    }
    return jobs.size();
  };
  EXPECT_TRUE(eventually([&] { return leased_jobs() > kJobs / 2; }));
  slow = false;
  EXPECT_TRUE(eventually([&] { return pins_on(peer) == kJobs && leased_jobs() == 0; }));
}

TEST(Pinner, TriesAgainAfterAnOutage) {
  std::atomic<int> tries = 0;
  std::atomic<bool> cut_off = true;
  TestPeer peer{kGiB};
  peer.backend.segments_of = [&](SliceId) {
    ++tries;
    return cut_off ? throw Error("out of reach") : std::vector<Blob>();
  };
  peer.backend.change([](peer::Status& status) { status.peers = {{"127.0.0.1:2", false}}; });
  peer.publish("j", "......33333.....");
  ASSERT_TRUE(eventually([&] { return tries >= 4; }));
  cut_off = false;
  EXPECT_TRUE(eventually([&] { return pins_on(peer) == 1; }));
  EXPECT_THAT(peer.get("/metrics"), testing::HasSubstr("unpinned_incidents_total 0"));
}

TEST(Pinner, KeepsToTheEngineOfTheOnset) {
  TestPeer peer{kGiB};
  std::vector<store::Published> reports;
  for (WindowId window = kStart; window < kStart + 20; ++window) {
    Json report = Json::parse(make_report("j", window, window < kStart + 10 ? '.' : '3'));
    report["engine"] = window < kStart + 8 || window > kStart + 11 ? 2 : 3;
    reports.push_back({"j", window, window == kStart ? 0 : window - 1, store::Published::compress(report.dump())});
  }
  peer.backend.reports().append(reports);
  ASSERT_TRUE(eventually([&] { return pins_on(peer) == 1; }));
  EXPECT_EQ(peer.json("/api/v1/pins")["pins"][0]["name"], PinId::of("j", {kStart + 8, kStart + 11}).file_name());
}

TEST(Pinner, NamesAPortThatItCannotReach) {
  TestPeer peer{kGiB};
  peer.backend.change([](peer::Status& status) {
    status.peers = {{"127.0.0.1:2", true}};
    ++status.lineup;
  });
  ASSERT_TRUE(eventually([&] { return !peer.backend.pin_trouble().empty(); }));
  EXPECT_THAT(peer.backend.pin_trouble(), testing::HasSubstr("http://127.0.0.1:3, the HTTP port of 127.0.0.1:2"));
}

TEST_F(AgedOut, OtherTimesGetWhatIsLeftOrAMessage) {
  EXPECT_EQ(download(other, query(40, 45)).windows, span(40, 45));
  EXPECT_EQ(download(other, "").windows, span(42, 60));
  EXPECT_THAT([&] { download(other, query(2, 4)); }, refuses(Code::gone, "pinned from 2027-01-15T08:00:15Z"));
  EXPECT_EQ(download(other, query(26, 60)).windows, span(42, 60));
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
