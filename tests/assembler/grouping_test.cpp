#include "assembler/grouping.hpp"

#include <gmock/gmock.h>

#include "assembler/opening.hpp"
#include "assembler/scripted_source.hpp"
#include "assembler/seating.hpp"

namespace holdup::assembler {
namespace {

void add_job(cluster::LedgerState& ledger, StreamId stream, std::uint32_t workers, std::uint64_t events) {
  cluster::Job& job = ledger.jobs[std::to_string(stream)];
  job.record = std::make_shared<cluster::Stored<cluster::JobRecord>>(cluster::JobRecord{.stream = stream});
  job.table = std::make_shared<cluster::Stored<cluster::SourceTable>>(table_of_new_job({"a", workers}));
  job.manifests[1] = std::make_shared<cluster::Stored<cluster::Manifest>>(cluster::Manifest{.events = events});
  job.manifests[2] = std::make_shared<cluster::Stored<cluster::Manifest>>();
}

TEST(Grouping, OnlyAFleetsSmallJobsAreGrouped) {
  cluster::LedgerState ledger;
  add_job(ledger, 1, 8, 8000);
  add_job(ledger, 2, 1000, 8000);
  add_job(ledger, 3, 8, 5'000'000);
  add_job(ledger, 4, 0, 8000);
  wire::Span span;
  plan_groups(ledger, span);
  EXPECT_FALSE(span.grouped);
  ledger.keeping = std::make_shared<cluster::Stored<cluster::Keeping>>(cluster::Keeping{{{{"a"}, {"a"}}}});
  plan_groups(ledger, span);
  EXPECT_TRUE(span.grouped);
  EXPECT_THAT(span.rotating, testing::ElementsAre(2, 3));
}

// Six peers, of which the last is lost.
class Levelling : public testing::Test {
 protected:
  Levelling() {
    for (const char* peer : {"a", "b", "c", "d", "e", "f"})
      ledger.peers[peer] = std::make_shared<cluster::Stored<cluster::PeerRecord>>();
    for (StreamId stream = 1; stream <= 1200; ++stream) add_job(ledger, stream, 8, 8000);
  }
  wire::Span plan() const {
    const Seating seating(ledger, {"a", "b", "c", "d", "e"});
    return {.seats = seating.seats(), .groups = seating.groups(wire::kGroups), .grouped = true};
  }
  wire::Span levelled() const {
    wire::Span span = plan();
    level_groups(ledger, span);
    return span;
  }
  static int most_groups_led(const wire::Span& span) {
    std::vector<int> led(span.seats.size());
    for (const wire::HolderSet& set : span.groups) ++led[set.front()];
    return std::ranges::max(led);
  }

  cluster::LedgerState ledger;
};

TEST_F(Levelling, SharesALostPeersWorkOutAndMovesNoSegments) {
  const wire::Span before = plan(), after = levelled();
  EXPECT_GT(most_groups_led(before), 12);
  EXPECT_EQ(most_groups_led(after), 12);
  for (wire::GroupId group = 0; group < wire::kGroups; ++group) {
    EXPECT_TRUE(std::ranges::is_permutation(before.groups[group], after.groups[group]));
    EXPECT_EQ(before.groups[group].back(), after.groups[group].back());
  }
}

TEST_F(Levelling, IsNotUndoneByAJobThatComesOrGoes) {
  const wire::Span first = levelled();
  ledger.spans[1] = std::make_shared<cluster::Stored<wire::Span>>(first);
  for (StreamId stream = 1; stream <= wire::kGroups; ++stream) {
    ledger.jobs.erase(std::to_string(stream));
    EXPECT_EQ(levelled().groups, first.groups);
    add_job(ledger, stream, 8, 8000);
  }
}

TEST(Grouping, AStreamTellsItsGroupAndItsBirthWhateverIsDrawn) {
  for (int i = 0; i < 200; ++i) {
    const std::string job = std::to_string(i);
    for (const std::uint64_t random : {std::uint64_t{0}, hash(job, 1), UINT64_MAX}) {
      const StreamId stream = stream_for(job, 1'800'000'000 + i, random);
      EXPECT_EQ(cluster::birth_of(stream), 1'800'000'000 + i);
      EXPECT_EQ(stream % wire::kGroups, cluster::group_of_job(job, wire::kGroups));
    }
  }
}

TEST(Grouping, TwoJobsCannotBeGivenOneStream) {
  const auto create = [](const std::string& job) { return create_job({}, job, 7, {.window = 10}, 10, std::nullopt); };
  const ledger::Transaction first = create("one"), second = create("other");
  EXPECT_TRUE(std::ranges::any_of(second.conditions, [&](const ledger::Transaction::Condition& condition) {
    return std::ranges::count(first.writes, condition.key, &ledger::Write::key) > 0;
  }));
}

}  // namespace
}  // namespace holdup::assembler
