// What a cluster says that it would survive, and where it wants its ledger's members.
#include "peer/margin.hpp"

#include <gmock/gmock.h>

#include "peer/ledger_seats.hpp"

namespace holdup::peer {
namespace {

// Each letter is a peer's zone, in capitals if the peer runs a member. Peers are named by their places.
Status status_in_zones(std::string_view letters, int tolerate = 1) {
  Status status{.self = "0", .ready = true};
  cluster::Redundancy::Zones zones;
  for (const char letter : letters) {
    PeerState& peer = status.peers.emplace_back(std::to_string(status.peers.size()), true, true, true);
    peer.ledger_member = std::isupper(letter) != 0;
    zones[peer.address] = peer.zone = std::string(1, static_cast<char>(std::tolower(letter)));
  }
  status.redundancy = {tolerate, zones, addresses_of(status, &PeerState::live)};
  return status;
}

Margin margin_without(Status status, std::initializer_list<int> dead) {
  for (const int peer : dead) status.peers[peer].live = false;
  return margin_of(status);
}

TEST(Margin, AZoneTakesThreeZonesWithAMemberInEach) {
  EXPECT_EQ(margin_of(status_in_zones("ABCabc")), (Margin{1, true}));
  EXPECT_EQ(margin_of(status_in_zones("ABAb")), (Margin{1, false}));
  EXPECT_THAT(hazards(status_in_zones("ABAb")), testing::IsEmpty());
  EXPECT_EQ(margin_of(status_in_zones("ABAc")), (Margin{1, false}));
  EXPECT_THAT(hazards(status_in_zones("ABAc")), testing::ElementsAre(testing::HasSubstr("spread over the zones")));
}

TEST(Margin, EachDeadPeerCountsUnlessAnotherCanTakeItsPlace) {
  EXPECT_EQ(margin_without(status_in_zones("ABCabc"), {3}), (Margin{1, true}));
  EXPECT_EQ(margin_without(status_in_zones("ABCabc"), {1}), Margin{});
  const Status six = status_in_zones("ABCABc", 2);
  EXPECT_EQ(margin_without(six, {}), (Margin{2, true}));
  EXPECT_EQ(margin_without(six, {5}), (Margin{2, true}));
  EXPECT_EQ(margin_without(six, {1}), (Margin{1, false}));
  EXPECT_EQ(margin_without(six, {1, 2}), Margin{});
}

TEST(Margin, AFailureMustLeaveEachGroupOfAFleetAKeeper) {
  Status status = status_in_zones("ABCabc");
  const std::vector<std::string> keepers{"3", "4", "5"};
  status.keeping = std::make_shared<cluster::Keeping>(cluster::Keeping{{{keepers, keepers}}});
  EXPECT_EQ(margin_without(status, {3}), (Margin{1, true}));
  EXPECT_EQ(margin_without(status, {3, 4}), Margin{});
}

TEST(Margin, NothingIsPromisedWhileCopiesAreRestoredOrAHolderIsUnwell) {
  Status status = status_in_zones("ABCabc");
  status.repairing = true;
  EXPECT_EQ(margin_of(status), Margin{});
  status.repairing = status.peers[4].ready = false;
  EXPECT_EQ(margin_of(status), Margin{});
}

TEST(LedgerSeats, MembersMoveOneAtATimeToZonesThatHaveNone) {
  EXPECT_EQ(next_members_change(status_in_zones("AAAabc")), (MembersChange{{"2"}, {"4"}}));
  EXPECT_EQ(next_members_change(status_in_zones("AAaaBc")), (MembersChange{{"1"}, {"5"}}));
  EXPECT_EQ(next_members_change(status_in_zones("AaaaBC")), MembersChange{});
  EXPECT_EQ(next_members_change(status_in_zones("AABcc"), {"3"}), (MembersChange{{"1"}, {"4"}}));
  EXPECT_EQ(heirs_of(status_in_zones("ABCabc"), "1").front(), "4");
}

TEST(LedgerSeats, NoneGoesToAFullDisk) {
  Status status = status_in_zones("ABCabc");
  status.peers[4].disk_full = true;
  EXPECT_THAT(heirs_of(status, "1"), testing::ElementsAre("3", "5"));
}

TEST(LedgerSeats, TheLedgerGrowsAndShrinksOnlyWhileAllMembersAreReady) {
  Status status = status_in_zones("ABCaab", 2);
  EXPECT_THAT(next_members_change(status).joining, testing::ElementsAre("3", "5"));
  status.peers[1].ready = false;
  EXPECT_EQ(next_members_change(status), MembersChange{});
  EXPECT_THAT(next_members_change(status_in_zones("AABBC")).leaving, testing::UnorderedElementsAre("1", "3"));
}

}  // namespace
}  // namespace holdup::peer
