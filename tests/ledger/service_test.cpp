#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/limits.hpp"
#include "ledger/harness.hpp"
#include "ledger/wal.hpp"
#include "wire/address.hpp"

namespace holdup::ledger::test {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::Pair;
using testing::ThrowsMessage;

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
  std::vector<Revision> shown;
  for (const int peer : {2, 3}) {
    EXPECT_THAT(
        writes_until(cluster[peer], first - 1, second),
        ElementsAre(FieldsAre(key, "\xfe\0"s, first), FieldsAre("", "", second), FieldsAre(key, std::nullopt, second)));
    EXPECT_THAT(cluster[peer].contents(), ElementsAre(Pair("", "")));
    const Update no_news = cluster[peer].read(second);
    EXPECT_THAT(no_news, FieldsAre(false, testing::_, ElementsAre()));
    shown.push_back(no_news.revision);
    shown.push_back(cluster[peer].read(second + 1000).revision);  // a ledger that is behind must show it
  }
  // The members' witnesses take revisions too, at any moment.
  const Revision third = cluster[0].put("third", "");
  EXPECT_THAT(shown, testing::Each(testing::AllOf(testing::Ge(second), testing::Lt(third))));
}

TEST(Service, SendsASnapshotLargerThanAFrameWhileItChanges) {
  Cluster cluster;
  cluster.start_voting({0, 1, 2});
  cluster.start({3});
  const std::string filler(1'000'000, 'x');
  const std::size_t fillers = kMaxFrameBytes / filler.size() + 2;
  const Revision early = cluster[0].put("first", "0");
  cluster[0].put("~last", "0");
  for (std::size_t i = 0; i < fillers; ++i) cluster[0].put(fmt::format("g{}", i), filler);
  const std::jthread writer([&](const std::stop_token& stop) {
    for (int i = 1; !stop.stop_requested(); ++i) {
      cluster[1].commit({{}, {{"first", std::to_string(i)}, {"~last", std::to_string(i)}}});
    }
  });

  std::optional<Update> update;
  ASSERT_TRUE(eventually([&] { return (update = cluster[3].follow(early)) && update->snapshot; }));
  ASSERT_EQ(update->writes.size(), fillers + 2);
  EXPECT_EQ(update->writes.front().value, update->writes.back().value) << "the pages must be of one revision";
  EXPECT_EQ(update->writes[1].value, filler);
}

TEST(Service, KeepsAManifestOfMegabytesThroughARestart) {
  Cluster cluster;
  cluster.start_voting({0, 1, 2});
  const std::string manifest(kMaxTransactionBytes / 3, 'x');
  const Revision revision = cluster[0].put("manifest", manifest);
  EXPECT_TRUE(writes_until(cluster[1], revision - 1, revision).at(0).value == manifest);
  cluster.kill({2});
  cluster.start_voting({2});
  EXPECT_TRUE(cluster[2].contents().at("manifest") == manifest);
}

// Into a second file, and so far that a new member gets a snapshot in place of entries.
TEST(Service, ReadsTheEndOfALogThatBeginsWithASnapshot) {
  Cluster cluster;
  cluster.start_voting({0, 1, 2});
  cluster.kill({2});
  for (int i = 0; i < 66; ++i) cluster[0].put("key", std::string(1'000'000, 'x'));
  std::vector<std::jthread> writers(16);
  for (std::jthread& writer : writers) {
    writer = std::jthread([&] {
      for (int i = 0; i < 345; ++i) cluster[0].put("key", "");
    });
  }
  writers.clear();
  cluster.start_voting({2});
  const Revision last = cluster[2].put("key", "last");
  ASSERT_TRUE(eventually([&] { return cluster[2].contents().at("key") == "last"; }));
  cluster.kill({0, 1, 2});

  for (const int peer : {0, 1, 2}) {
    const LogEnd end = read_log_end(cluster.directory(peer) / "etcd");
    EXPECT_TRUE(end.usable);
    EXPECT_NEAR(end.index, last + 50, 50) << "few entries are not writes";
  }
  cluster.start_voting({0, 1, 2});
  EXPECT_EQ(cluster[2].contents().at("key"), "last");
}

TEST(Service, RejoinsByName) {
  Cluster cluster("localhost");
  cluster.start_voting({0, 1, 2});
  cluster[0].put("key", "value");
  cluster.kill({1});
  cluster.start_voting({1});
  EXPECT_THAT(cluster[1].contents(), ElementsAre(Pair("key", "value")));
}

TEST(Service, NamesWhatKeepsItFromStarting) {
  Cluster cluster;
  const auto refusal = [](const ServiceOptions& options) { return [options] { const Peer peer(options); }; };
  ServiceOptions twice = cluster.options(0);
  twice.founders[2] = twice.founders[1];
  EXPECT_THAT(refusal(twice), ThrowsMessage<Error>(HasSubstr("three different founders")));

  const wire::Endpoint port = wire::endpoint(cluster.address(0), wire::Port::ledger_peers);
  const wire::Address taken = port.host + ":" + std::to_string(port.port);
  wire::Runtime squatter(std::nullopt);
  squatter.listen(taken);
  EXPECT_THAT(refusal(cluster.options(0)), ThrowsMessage<Error>(HasSubstr(taken + ": Address already in use")));
}

}  // namespace
}  // namespace holdup::ledger::test
