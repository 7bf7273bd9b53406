#include <gmock/gmock.h>

#include <csignal>

#include "ledger/harness.hpp"

namespace holdup::ledger::test {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::Pair;

// Every write from `revision` up to `last`.
std::vector<Write> writes_until(Peer& peer, Revision revision, Revision last) {
  std::vector<Write> writes;
  EXPECT_TRUE(eventually([&] {
    if (const auto update = peer.follow(revision)) {
      EXPECT_FALSE(update->snapshot);
      EXPECT_GE(update->revision, revision);
      revision = update->revision;
      writes.insert(writes.end(), update->writes.begin(), update->writes.end());
    }
    return revision >= last;
  }));
  return writes;
}

TEST(Service, CommitsAndFollowsThroughMembersAndOthers) {
  Cluster cluster;
  cluster.start({3});
  cluster.start_voting({0, 1, 2});
  for (const int peer : {0, 1, 2}) EXPECT_THAT(cluster[peer].contents(), ElementsAre());
  EXPECT_FALSE(cluster[3].status().is_member);
  EXPECT_EQ(cluster[3].status().pid, 0);

  const std::string key = "\0\xff/\n"s;
  const Revision first = cluster[3].put(key, "\xfe\0"s);
  EXPECT_FALSE(cluster[0].commit({{{key, 0}}, {{"never", "x"}}}));
  const Revision second = cluster[1].commit({{{key, first}, {"", 0}}, {{"", ""}, {key, std::nullopt}}}).value();
  for (const int peer : {2, 3}) {
    EXPECT_THAT(
        writes_until(cluster[peer], first - 1, second),
        ElementsAre(FieldsAre(key, "\xfe\0"s, first), FieldsAre("", "", second), FieldsAre(key, std::nullopt, second)));
    EXPECT_THAT(cluster[peer].contents(), ElementsAre(Pair("", "")));
    EXPECT_THAT(cluster[peer].follow(second).value(), FieldsAre(false, second, ElementsAre()));
    EXPECT_EQ(cluster[peer].follow(second + 10).value().revision, second) << "a ledger that is behind must show it";
  }
}

}  // namespace
}  // namespace holdup::ledger::test
