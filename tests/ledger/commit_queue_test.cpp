#include "ledger/commit_queue.hpp"

#include <gmock/gmock.h>

#include "sim/parts/network.hpp"

namespace holdup::ledger {
namespace {

using testing::ElementsAre;

class CommitQueueTest : public testing::Test {
 protected:
  ~CommitQueueTest() override { loop.stop(); }

  // A transaction is known by the first key that it writes, which is also its outcome.
  wire::Task<CommitQueue::Outcomes> send(std::vector<Transaction> group) {
    CommitQueue::Outcomes outcomes;
    std::string& names = groups.emplace_back();
    for (const Transaction& each : group) {
      names += each.writes.front().key;
      outcomes.emplace_back(each.writes.front().key.front());
    }
    co_await wire::sleep(loop, takes);
    co_return outcomes;
  }
  wire::Task<> await(Transaction transaction) {
    const char name = transaction.writes.front().key.front();
    const std::optional<Revision> outcome = co_await queue.commit(std::move(transaction));
    EXPECT_EQ(outcome, name);
    ++finished;
  }
  void commit(const std::string& key, const std::string& tested = "none", std::optional<std::string> value = "") {
    scope.spawn(await({{{tested, 0}}, {{key, std::move(value)}}}));
  }

  // Uses up the rounds that leave at once.
  void rush() {
    for (const char* key : {"w", "x", "y", "z"}) commit(key);
    EXPECT_THAT(std::exchange(groups, {}), ElementsAre("w", "x", "y", "z"));
  }

  sim::World world{1};
  sim::Loop loop{world};
  Nanos takes = 5 * kMillisecond;
  std::vector<std::string> groups;
  int finished = 0;
  CommitQueue queue{loop, std::bind_front(&CommitQueueTest::send, this)};
  wire::Scope scope;
};

TEST_F(CommitQueueTest, AFewLeaveAtOnceAndTheNextTogether) {
  rush();
  for (const char* key : {"a", "b", "c"}) commit(key);
  world.run_for(kSecond);
  EXPECT_THAT(std::exchange(groups, {}), ElementsAre("abc"));
  EXPECT_EQ(finished, 7);
  rush();
}

TEST_F(CommitQueueTest, ThoseThatShareAWrittenKeyGoApart) {
  rush();
  commit("b", "e");
  commit("c", "b");
  commit("b");
  commit("e");
  commit("f");
  world.run_for(kSecond);
  EXPECT_THAT(groups, ElementsAre("bf", "ce", "b"));
  EXPECT_EQ(finished, 9);
}

TEST_F(CommitQueueTest, DeletionsAndLargeValuesGoAlone) {
  rush();
  commit("b");
  commit("c", "none", std::nullopt);
  commit("d", "none", std::string(kMiB, 'x'));
  world.run_for(kSecond);
  EXPECT_THAT(groups, ElementsAre("c", "b", "d"));
}

TEST_F(CommitQueueTest, ThoseThatHangHoldUpNoOther) {
  takes = kSecond;
  rush();
  takes = kMillisecond;
  commit("b");
  world.run_for(50 * kMillisecond);
  EXPECT_EQ(finished, 1);
}

}  // namespace
}  // namespace holdup::ledger
