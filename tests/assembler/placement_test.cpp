#include <fmt/core.h>
#include <gtest/gtest.h>

#include "assembler/splitting.hpp"
#include "cluster/asking_order.hpp"

namespace holdup::assembler {
namespace {

class Placement : public testing::Test {
 protected:
  template <class T>
  static cluster::Ref<T> stored(T record) {
    return std::make_shared<cluster::Stored<T>>(std::move(record));
  }

  // Each letter is a peer's zone, and a dash is none.
  void enrol(std::string_view zones, int tolerate = 1) {
    ledger.peers.clear();
    all.clear();
    for (const char zone : zones) {
      const cluster::PeerRecord record{.zone = zone == '-' ? "" : std::string(1, zone), .tolerate = tolerate};
      ledger.peers[all.emplace_back(fmt::format("{}{:02}", zone, all.size()))] = stored(record);
    }
  }

  Seating without(const std::string& prefix) const {
    std::vector<wire::Address> fit, spare;
    for (const wire::Address& peer : all) (peer.starts_with(prefix) ? spare : fit).push_back(peer);
    return {ledger, fit, spare};
  }

  static wire::Span span_of(const Seating& seating) {
    return {1,
            1,
            seating.seats(),
            seating.redundancy().tolerate(),
            true,
            seating.rotation(),
            seating.groups(wire::kGroups)};
  }

  void run_job(std::uint32_t workers, std::uint64_t events) {
    cluster::Job& job = ledger.jobs["j"];
    job.record = stored(cluster::JobRecord{.stream = 7});
    job.table = stored(cluster::SourceTable{.runs = {{.launch = {"", workers}}}});
    if (events > 0) job.manifests[1] = stored(cluster::Manifest{.events = events});
  }

  const wire::Span& plan_next() {
    wire::Span span{1, 1, without("nobody").seats()};
    span.splits = plan_splits(ledger, without("nobody"), {});
    return *(ledger.spans[1] = stored(span));
  }

  cluster::LedgerState ledger;
  std::vector<wire::Address> all;
};

TEST_F(Placement, NoZoneHasAQuorumOfAnySetEvenWhileAnotherIsDown) {
  for (const auto& [zones, tolerate] : std::vector<std::pair<const char*, int>>{
           {"abc", 1}, {"aaaabc", 1}, {"aabbccd", 1}, {"aabbc", 2}, {"aaabbcc", 2}, {"abcde", 2}}) {
    enrol(zones, tolerate);
    for (const char* down : {"nobody", "a"}) {
      const wire::Span span = span_of(without(down));
      ASSERT_TRUE(span.is_valid()) << zones;
      for (const auto& table : {span.rotation, span.groups}) {
        for (const wire::HolderSet& set : table) {
          std::string letters;
          for (const std::uint16_t place : set) letters += span.seats[place].peer.front();
          for (const char zone : letters) ASSERT_LT(std::ranges::count(letters, zone), span.quorum()) << zones;
          ASSERT_GE(letters.find(down), span.quorum()) << "sources go to live holders first";
        }
      }
    }
  }
}

TEST_F(Placement, ASlowPeerIsSentNothingButStaysAHolder) {
  for (const char* zones : {"---", "-----", "------", "abc", "aabbcc"}) {
    enrol(zones);
    const wire::Span usual = span_of(without("nobody"));
    wire::Span span = usual;
    span.rotation = without("nobody").rotation({std::set{all[1]}});
    ASSERT_TRUE(span.is_valid()) << zones;
    EXPECT_TRUE(cluster::is_spare(span, 1, 1, all[1])) << zones;
    EXPECT_FALSE(cluster::is_spare(usual, 1, 1, all[1])) << zones;
    EXPECT_TRUE(span.places_alike(usual, 1)) << zones;
  }
}

TEST_F(Placement, TwoSlowPeersOfThreeShareTheSecondCopies) {
  enrol("---");
  std::map<int, int> seconds;
  for (const wire::HolderSet& set : without("nobody").rotation({std::set{all[0], all[1]}})) {
    EXPECT_EQ(set[0], 2);
    ++seconds[set[1]];
  }
  EXPECT_EQ(seconds[0], seconds[1]);
}

TEST_F(Placement, OneZoneAloneGetsNoSpanUntilTheOthersAreGivenUp) {
  enrol("aaabc");
  const std::vector<wire::Address> fit{"a00", "a01", "a02"}, spare{"b03", "c04"};
  EXPECT_TRUE(Seating(ledger, fit, spare).seats().empty());
  ledger.peers["c04"] = stored(cluster::PeerRecord{.given_up_through = 9, .zone = "c"});
  EXPECT_EQ(Seating(ledger, fit, spare).seats().size(), 3);
}

TEST_F(Placement, TwoZonesEachGetACopy) {
  enrol("aabb");
  const wire::Span span = span_of(without("nobody"));
  for (const wire::Span::Part& part : span.parts_of(1, 1)) EXPECT_NE(part.holders[0].peer[0], part.holders[1].peer[0]);
}

TEST_F(Placement, NoPeerGetsMuchMoreThanItsShareOfTheGroups) {
  enrol("abcabcabcabc");
  const wire::Span span = span_of(without("nobody"));
  std::map<std::uint16_t, int> first, holding;
  for (const wire::HolderSet& set : span.groups) {
    ++first[set[0]];
    for (const int place : {0, 1}) ++holding[set[place]];
  }
  for (const auto& [seat, groups] : holding) {
    EXPECT_EQ(first[seat], 5);
    EXPECT_LE(groups, 11);
  }
}

TEST_F(Placement, ADeadPeersGroupsPassToTheirNextHoldersAndNoOthersMove) {
  enrol("------");
  const wire::Span before = span_of(without("nobody")), after = span_of(without("-02"));
  for (wire::GroupId group = 0; group < wire::kGroups; ++group) {
    wire::Holders left = before.holders_of_group(group), now = after.holders_of_group(group);
    std::erase(left, wire::Seat{"-02"});
    now.resize(left.size());
    EXPECT_EQ(now, left);
  }
}

TEST_F(Placement, ANewPeerMovesFewGroups) {
  enrol("---------");
  const wire::Span before = span_of(without("nobody"));
  enrol("----------");
  const wire::Span after = span_of(without("nobody"));
  int moved = 0;
  for (wire::GroupId group = 0; group < wire::kGroups; ++group)
    moved += before.holders_of_group(group)[0] != after.holders_of_group(group)[0] ? 1 : 0;
  EXPECT_GE(moved, wire::kGroups / 10);
  EXPECT_LE(moved, wire::kGroups / 4);
}

TEST_F(Placement, ASpanThatNamesNoSuchSeatOrOneTwiceIsInvalid) {
  enrol("abc");
  for (const wire::HolderSet& set : {wire::HolderSet{0, 1, 3}, wire::HolderSet{0, 1, 1}, wire::HolderSet{0, 1}}) {
    wire::Span span{1, 1, without("nobody").seats()};
    ASSERT_TRUE(span.is_valid());
    span.splits[1] = {2, {set}};
    EXPECT_FALSE(span.is_valid());
  }
}

TEST_F(Placement, AJobIsSplitWhileItsSlicesAreLarge) {
  enrol("------");
  for (const auto& [millions, split] : {std::pair(120, false), {200, true}, {120, true}, {60, false}}) {
    run_job(1000, millions * 1'000'000ULL);
    EXPECT_EQ(plan_next().shards(7) > 1, split) << millions;
  }
  enrol("-----");
  run_job(1000, 200'000'000);
  EXPECT_EQ(plan_next().shards(7), 1);
}

TEST_F(Placement, TheLargestJobIsSpreadEvenlyBeforeItsFirstSeal) {
  enrol(std::string(32, '-'));
  run_job(16384, 0);
  const wire::Span& span = plan_next();
  ASSERT_TRUE(span.is_valid());
  std::map<wire::Address, int> ranges;
  for (WorkerId worker = 0; worker < 16384; worker += 256) {
    for (const int place : {0, 1}) ++ranges[span.holders(7, 0, span.shard_of(7, worker))[place].peer];
  }
  for (const wire::Address& peer : all) EXPECT_NEAR(ranges[peer], 4, 1);
}

}  // namespace
}  // namespace holdup::assembler
