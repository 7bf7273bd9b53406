// A directory belongs to one address and one ledger, and a ledger's members are not what a command line says.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "ledger/harness.hpp"

namespace holdup::ledger::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

class Identities : public testing::Test {
 protected:
  Identities() {
    cluster.start_voting({0, 1, 2});
    for (const int peer : {0, 1, 2}) cluster[peer].read(cluster[peer].put("history", "real"));
  }

  ServiceOptions in_directory_of(int peer, int other) const {
    ServiceOptions options = cluster.options(peer);
    options.directory = cluster.directory(other);
    options.identity_file = cluster.options(other).identity_file;
    return options;
  }

  void found_another_ledger() {
    cluster.kill({0, 1, 2});
    for (const int peer : {0, 1, 2}) cluster.start(peer, in_directory_of(peer, peer + 10));
    cluster.await_voting({0, 1, 2});
    cluster[0].put("history", "accidental");
  }

  void expect_refusal(int peer, Revision seen) {
    EXPECT_TRUE(eventually([&] { return cluster[peer].follow(seen) || !cluster[peer].status().refusal.empty(); }));
    EXPECT_THAT(cluster[peer].status().refusal, HasSubstr("another cluster"));
  }

  // Peers 3 to 5 become the members, and no longer name the founders, whose disks are then emptied.
  void retire_the_founders() {
    cluster.start({3, 4, 5});
    for (const int heir : {3, 4, 5}) {
      ASSERT_TRUE(eventually([&] {
        try {
          cluster[heir].replace_member(cluster.address(heir - 3), cluster.address(heir));
        } catch (const Error&) {
          return cluster[heir].status().voting;
        }
        return true;
      }));
    }
    const std::vector<wire::Address> heirs = {cluster.address(3), cluster.address(4), cluster.address(5)};
    for (const int heir : {3, 4, 5}) ASSERT_TRUE(eventually([&] { return cluster[heir].status().members == heirs; }));
    cluster.kill({0, 1, 2});
    for (const int heir : {3, 4, 5}) {
      ServiceOptions options = cluster.options(heir);
      options.founders = heirs;
      cluster.erase_disk(heir - 3);
      cluster.kill({heir});
      cluster.start(heir, options);
      cluster.await_voting({heir});
    }
  }

  Cluster cluster;
};

TEST_F(Identities, ADirectoryDoesNotChangeItsAddress) {
  cluster.kill({0});
  EXPECT_THAT([&] { cluster.start(3, in_directory_of(3, 0)); },
              testing::ThrowsMessage<Error>(HasSubstr("belongs to the peer " + cluster.address(0))));
}

TEST_F(Identities, NoLogIsErasedForAnotherLedger) {
  found_another_ledger();
  for (const int peer : {0, 1, 2}) {
    cluster.kill({peer});
    cluster.start({peer});
    if (peer != 0) continue;
    ASSERT_TRUE(cluster.comes_to_say(0, "its directory belongs to another cluster"));
    expect_refusal(0, 0);
  }
  cluster.await_voting({0, 1, 2});
  for (const int peer : {0, 1, 2}) EXPECT_THAT(cluster[peer].contents(), ElementsAre(Pair("history", "real")));
}

TEST_F(Identities, APeerThatRunsOnNeitherReadsNorWritesAnotherLedger) {
  cluster.start({3});
  const Revision seen = cluster[3].read(0).revision;
  found_another_ledger();
  expect_refusal(3, seen);
  EXPECT_FALSE(cluster[3].commit({{}, {{"stray", "write"}}}));
  EXPECT_THAT(cluster[0].contents(), ElementsAre(Pair("history", "accidental")));
}

TEST_F(Identities, NoLedgerIsFoundedInDirectoriesThatHadOne) {
  cluster.kill({0, 1, 2});
  for (const int peer : {0, 1, 2}) std::filesystem::remove_all(cluster.directory(peer) / "etcd");
  cluster.start({0, 1, 2});
  EXPECT_TRUE(cluster.comes_to_say(0, "belongs to a ledger whose logs are missing"));
}

TEST_F(Identities, ATypoInTheFoundersEjectsNoMember) {
  ServiceOptions typo = cluster.options(0);
  typo.founders[2] = cluster.address(20);
  const int pid = cluster[2].status().pid;
  cluster.kill({0});
  cluster.start(0, typo);
  cluster.await_voting({0});
  std::this_thread::sleep_for(std::chrono::seconds(3));  // it looks for strays once a second
  EXPECT_EQ(cluster[2].status().pid, pid);
  EXPECT_EQ(cluster[0].status().members, cluster[1].status().members);
}

TEST_F(Identities, RetiredFoundersOnEmptyDisksJoinTheLedgerThatReplacedThem) {
  retire_the_founders();
  cluster.start({0, 1, 2});
  for (const int peer : {0, 1, 2}) EXPECT_THAT(cluster[peer].contents(), ElementsAre(Pair("history", "real")));
}

// Expected to fail: nothing on three empty disks tells this from a first start.
TEST_F(Identities, RetiredFoundersThatNoMemberReachesFoundNoLedger) {
  retire_the_founders();
  cluster.kill({3, 4, 5});
  cluster.start({0, 1, 2});
  const bool founded = eventually([&] { return cluster[0].status().voting; });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(founded), "founded");
}

TEST_F(Identities, ASecondLedgerStopsWhenTheFirstReachesIt) {
  retire_the_founders();
  cluster.kill({3, 4, 5});
  cluster.start_voting({0, 1, 2});
  for (const int peer : {0, 1, 2}) cluster[peer].read(0);
  cluster.start_voting({3, 4, 5});
  for (const int peer : {0, 1, 2}) {
    EXPECT_TRUE(cluster.comes_to_say(peer, "it has founded a second cluster"));
    EXPECT_FALSE(cluster[peer].commit({{}, {{"stray", "write"}}}));
  }
  EXPECT_THAT(cluster[3].contents(), ElementsAre(Pair("history", "real")));
}

}  // namespace
}  // namespace holdup::ledger::test
