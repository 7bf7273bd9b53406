// The plan of which pin is copied to which peer, with no peers running.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "api/pinner.hpp"

namespace holdup::api {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

PeerShelf shelf_of(const std::string& peer, const std::vector<Windows>& pins, bool staying,
                   std::uint64_t budget = kGiB) {
  PeerShelf shelf{peer, PinShelf(budget), staying};
  for (const Windows windows : pins) shelf.shelf.put({PinId::of("j", windows), 100});
  return shelf;
}

std::vector<std::string> planned(const std::vector<PeerShelf>& peers) {
  std::vector<std::string> copies;
  for (const PinCopy& copy : plan_pins(peers).copies)
    copies.push_back(fmt::format("{} to {}", copy.pin.id.from, copy.target));
  return copies;
}

TEST(PinCopies, ADrainingPeersCopyDoesNotCount) {
  EXPECT_THAT(planned({shelf_of("a", {{1, 8}}, true), shelf_of("b", {{1, 8}}, true), shelf_of("c", {}, true)}),
              IsEmpty());
  EXPECT_THAT(planned({shelf_of("a", {{1, 8}}, false), shelf_of("b", {{1, 8}}, false), shelf_of("c", {}, true),
                       shelf_of("d", {}, true)}),
              testing::UnorderedElementsAre("1 to c", "1 to d"));
}

TEST(PinCopies, CopiesInOneZoneCountOnce) {
  const std::vector<std::string> peers{"a", "b", "c", "d"};
  const cluster::Redundancy zoned(1, {{"a", "x"}, {"b", "x"}, {"c", "y"}, {"d", "z"}}, peers);
  const auto targets = [&](const std::vector<Windows>& on_b, std::uint64_t budget_of_c) {
    std::string found;
    const std::vector shelves{shelf_of("a", {{1, 8}}, true), shelf_of("b", on_b, true),
                              shelf_of("c", {}, true, budget_of_c)};
    for (const PinCopy& copy : plan_pins(shelves, {zoned}).copies) found += copy.target;
    return found;
  };
  EXPECT_EQ(targets({{1, 8}}, kGiB), "c");
  EXPECT_EQ(targets({}, kGiB), "c");
  EXPECT_EQ(targets({}, 0), "b");

  peer::Status status{.redundancy = zoned};
  for (const std::string& address : peers) status.peers.push_back({address, true, true});
  for (WindowId onset = 0; onset < 50; ++onset) {
    std::string keepers;
    for (const std::string& self : peers) {
      status.self = self;
      if (is_keeper(status, "j", onset)) keepers += self;
    }
    EXPECT_TRUE(keepers.size() == 2 && keepers != "ab") << keepers;
  }
}

TEST(PinCopies, PinsOfOneOnsetThatDifferInWidthAreEachCopied) {
  EXPECT_THAT(planned({shelf_of("a", {{1, 8}}, true), shelf_of("b", {{6, 6}}, true)}), ElementsAre("6 to a", "1 to b"));
}

TEST(PinCopies, NothingIsCopiedOnlyToBeEvicted) {
  EXPECT_THAT(planned({shelf_of("a", {{1, 1}, {2, 2}, {3, 3}}, true), shelf_of("b", {{2, 2}}, true, 100),
                       shelf_of("c", {}, true, 0)}),
              ElementsAre("3 to b"));
}

void put_evicting(PinShelf& shelf, const Pin& pin) {
  for (const PinId& id : shelf.surplus(pin)) shelf.remove(id);
  shelf.put(pin);
}

// As the peers do, each by itself. Returns how many rounds had anything to do.
int copy_until_done(std::vector<PeerShelf>& peers, int most_rounds, bool is_away = false) {
  for (int rounds = 0; rounds < most_rounds; ++rounds) {
    const PinPlan plan = plan_pins(peers, {.cautious = is_away});
    bool changed = !plan.copies.empty();
    for (PeerShelf& peer : peers) {
      for (const auto& [id, bytes] : PinSizes(peer.shelf.pins())) {
        if (peer.staying ? plan.gives(id, peer.peer) : is_away || plan.keepers.contains(id)) continue;
        peer.shelf.remove(id);
        changed = true;
      }
      for (const PinCopy& copy : plan.copies) {
        if (copy.target == peer.peer) peer.shelf.put(copy.pin);
      }
      EXPECT_LE(peer.shelf.bytes(), peer.shelf.budget_bytes());
    }
    if (!changed) return rounds;
  }
  return most_rounds;
}

TEST(PinCopies, PinsOfSeveralJobsDoNotChaseEachOtherRoundFullShelves) {
  std::mt19937 random(1);
  std::vector<PeerShelf> peers{shelf_of("a", {}, true, 1500), shelf_of("b", {}, true, 1500),
                               shelf_of("c", {}, true, 1500)};
  for (WindowId window = 1; window < 2000; ++window) {
    const Pin pin{PinId::of(std::to_string(random() % 6), {window, window}), 60 + random() % 80};
    const std::size_t left_out = random() % 3;
    for (const std::size_t keeper : {left_out + 1, left_out + 2}) put_evicting(peers[keeper % 3].shelf, pin);
    ASSERT_LE(copy_until_done(peers, 100), 1) << window;
    std::uint64_t bytes = 0;
    for (const PeerShelf& peer : peers) {
      bytes += peer.shelf.bytes();
      for (const auto& [id, size] : peer.shelf.pins()) ASSERT_EQ(holders_of(id, peers).size(), 2) << window;
    }
    ASSERT_TRUE(window < 50 || bytes > 3 * 1500 * 2 / 3) << window << ": " << bytes;
  }
}

TEST(PinCopies, AQuietJobsOldPinIsCopiedToAShelfThatAnotherJobFills) {
  std::vector<PeerShelf> peers{shelf_of("a", {{8, 8}, {9, 9}}, true, 300),
                               shelf_of("b", {{7, 7}, {8, 8}, {9, 9}}, true, 300)};
  peers[0].shelf.put({PinId::of("quiet", {1, 1}), 100});
  EXPECT_THAT(planned(peers), ElementsAre("1 to b"));
}

TEST(PinCopies, APinIsKeptOnEnoughPeersOrOnNone) {
  const std::vector peers{shelf_of("a", {{1, 1}, {2, 2}, {3, 3}}, true), shelf_of("b", {{3, 3}}, true, 200)};
  const PinPlan plan = plan_pins(peers);
  EXPECT_THAT(plan.keepers, ElementsAre(testing::Key(PinId::of("j", {2, 2})), testing::Key(PinId::of("j", {3, 3}))));
  EXPECT_EQ(plan.short_of_room, 0);
  const PinPlan cautious = plan_pins(peers, {.cautious = true});
  EXPECT_TRUE(cautious.keepers.size() == 3 && cautious.short_of_room == 1);
}

TEST(PinCopies, OneThatNoOtherQuotaCouldHoldIsKeptAndCounted) {
  const PinPlan plan = plan_pins({shelf_of("a", {{1, 1}, {2, 2}}, true), shelf_of("b", {}, true, 50)});
  EXPECT_TRUE(plan.keepers.size() == 2 && plan.short_of_room == 2);
}

TEST(PinCopies, ASpareCopyMakesWayWhileAPeerIsAway) {
  std::vector peers{shelf_of("a", {{1, 1}, {2, 2}}, true, 200), shelf_of("b", {{2, 2}, {3, 3}}, true, 200)};
  const PinPlan plan = plan_pins(peers, {.cautious = true});
  ASSERT_TRUE(plan.copies.size() == 1 && plan.copies[0].pin.id.from == 3);
  EXPECT_THAT(plan.keepers.at(PinId::of("j", {1, 1})), ElementsAre("a"));
  EXPECT_THAT(plan.keepers.at(PinId::of("j", {2, 2})), ElementsAre("b"));
  peers[1] = shelf_of("b", {{3, 3}, {4, 4}}, true, 200);
  EXPECT_EQ(plan_pins(peers).copies.size(), 2);
  const std::vector<PinCopy> without_spares = plan_pins(peers, {.cautious = true}).copies;
  EXPECT_TRUE(without_spares.size() == 1 && without_spares[0].pin.id.from == 4) << "only the newest may evict";
}

TEST(PinCopies, NoneIsSpareThatASecondToleratedFailureWouldNeed) {
  const std::vector peers{shelf_of("a", {{1, 1}, {2, 2}}, true, 200), shelf_of("b", {{1, 1}, {3, 3}}, true, 200),
                          shelf_of("c", {{2, 2}}, true, 100), shelf_of("d", {{2, 2}, {3, 3}}, true, 200)};
  const std::vector<std::string> all{"a", "b", "c", "d", "absent"};
  const PinPlan plan = plan_pins(peers, {cluster::Redundancy(2, {}, all), true});
  EXPECT_EQ(plan.keepers.at(PinId::of("j", {3, 3})).size(), 3);
  for (const WindowId window : {1, 2}) EXPECT_EQ(plan.keepers.at(PinId::of("j", {window, window})).size(), 2);
}

// The newest pin needs room on "a". Of the two pins there, only the one that "c" has too may make way.
TEST(PinCopies, NoneIsSpareThatTheLossOfTheAbsentPeersZoneWouldNeed) {
  const std::vector peers{shelf_of("a", {{1, 1}, {2, 2}}, true, 200), shelf_of("b", {{1, 1}, {3, 3}}, true, 200),
                          shelf_of("c", {{2, 2}}, true, 100)};
  const std::vector<std::string> all{"a", "b", "c", "absent"};
  const cluster::Redundancy zoned(1, {{"a", "x"}, {"b", "y"}, {"absent", "y"}, {"c", "z"}}, all);
  const PinPlan plan = plan_pins(peers, {.redundancy = zoned, .cautious = true, .absent{"absent"}});
  EXPECT_TRUE(plan.gives(PinId::of("j", {1, 1}), "a"));
  EXPECT_EQ(plan.keepers.at(PinId::of("j", {2, 2})).size(), 1);
  EXPECT_EQ(plan.keepers.at(PinId::of("j", {3, 3})).size(), 2);
}

TEST(PinCopies, ADrainingPeersLastCopyIsStillOwedToFullDisks) {
  std::vector peers{shelf_of("a", {{1, 1}}, false), shelf_of("b", {}, true), shelf_of("c", {}, true)};
  peers[1].disk_full = peers[2].disk_full = true;
  EXPECT_EQ(plan_pins(peers, {.cautious = true}).short_of_room, 1);
}

TEST(PinCopies, OneIsStillOwedToAFullDisk) {
  std::vector peers{shelf_of("a", {{1, 1}}, true), shelf_of("b", {}, true)};
  peers[1].disk_full = true;
  const PinPlan plan = plan_pins(peers, {.cautious = true});
  EXPECT_TRUE(plan.copies.empty() && plan.short_of_room == 1);
}

std::set<PinId> kept_by(const std::vector<PeerShelf>& peers) {
  std::set<PinId> ids;
  for (const PeerShelf& peer : peers) {
    for (const auto& [id, bytes] : peer.shelf.pins()) {
      if (peer.staying) ids.insert(id);
    }
  }
  return ids;
}

// Fills four to six shelves with the pins of one to five jobs. The last peer is then away for a while.
struct Absence {
  Absence(unsigned seed, bool first_drains, unsigned spread_bytes) {
    std::mt19937 random(seed);
    while (peers.size() < 4 + seed % 3) peers.push_back(shelf_of(std::to_string(peers.size()), {}, true, 1500));
    for (WindowId window = 1; window < 60; ++window) {
      const PinId id = PinId::of(std::to_string(random() % (1 + seed % 5)), {window, window});
      const Pin pin{id, 100 - spread_bytes / 2 + random() % (spread_bytes + 1)};
      const std::size_t one = random() % peers.size(), other = one + 1 + random() % (peers.size() - 1);
      for (const std::size_t keeper : {one, other}) put_evicting(peers[keeper % peers.size()].shelf, pin);
    }
    peers.front().staying = !first_drains;
    settle(false);
    const std::set<PinId> before = kept_by(peers);
    const PeerShelf away = peers.back();
    peers.pop_back();
    settle(true);
    peers.push_back(away);
    kept_meanwhile = std::ranges::includes(kept_by(peers), before);
    settle(false);
    kept_afterwards = std::ranges::includes(kept_by(peers), before);
  }
  void settle(bool is_away) { EXPECT_LT(copy_until_done(peers, 20, is_away), 20); }

  std::vector<PeerShelf> peers;
  bool kept_meanwhile = false, kept_afterwards = false;  // every pin
};

TEST(PinCopies, AnAbsenceCostsNoPin) {
  for (unsigned seed = 0; seed < 60; ++seed) EXPECT_TRUE(Absence(seed, false, 0).kept_afterwards) << seed;
}

TEST(PinCopies, NoPinGoesWhileAPeerIsAwayBesideADrainedOne) {
  for (unsigned seed = 0; seed < 60; ++seed) EXPECT_TRUE(Absence(seed, true, 80).kept_meanwhile) << seed;
}

TEST(PinCopies, ShelvesThatAreRepackedAfterAnAbsenceKeepTheirLastPins) {
  for (const bool first_drains : {true, false}) {
    for (unsigned seed = 0; seed < 500; ++seed) EXPECT_TRUE(Absence(seed, first_drains, 80).kept_afterwards) << seed;
  }
}

}  // namespace
}  // namespace holdup::api
