#include "ledger/etcd_client.hpp"

#include <gmock/gmock.h>

#include <csignal>
#include <deque>

#include "base/limits.hpp"
#include "ledger/change_log.hpp"
#include "ledger/fake_etcd.hpp"
#include "ledger/harness.hpp"
#include "ledger/member.hpp"

namespace holdup::ledger::test {
namespace {

auto fails_with(const std::string& words) { return testing::ThrowsMessage<Error>(testing::HasSubstr(words)); }

// An etcd that gives the replies that it is told to, and then repeats the last.
class ScriptedEtcd : public testing::Test {
 protected:
  using Messages = FakeEtcd::Messages;
  struct Reply {
    Messages messages;
    std::string refusal;
  };

  static Reply saying(std::string message) { return {.messages = {std::move(message)}}; }
  static Reply refusing(std::string reason) { return {.refusal = std::move(reason)}; }
  EtcdClient replying(std::deque<Reply> replies) {
    replies_ = std::move(replies);
    return {etcd_, std::chrono::seconds(20)};
  }

  const Reply first_page = saying(FakeEtcd::page("da", 2)), last_page = saying(FakeEtcd::page("db", 1));
  const Reply only_a_header = saying(std::string(FakeEtcd::header()));
  const Reply no_leader = refusing("etcdserver: no leader"), silence{};

 private:
  std::deque<Reply> replies_;
  FakeEtcd etcd_{[this](const std::string& /*method*/, ProtoReader /*request*/) {
    const Reply reply = replies_.front();
    if (replies_.size() > 1) replies_.pop_front();
    if (!reply.refusal.empty()) throw Error(reply.refusal);
    return reply.messages;
  }};
};

TEST_F(ScriptedEtcd, NoRefusalPassesForSuccess) {
  const EtcdClient client = replying({no_leader});
  EXPECT_THAT([&] { client.head(); }, fails_with("no leader"));
  EXPECT_THAT([&] { client.commit({}); }, fails_with("no leader"));
  EXPECT_THAT([&] { client.promote(1); }, fails_with("no leader"));
  EXPECT_THAT([&] { client.watch(1, [](const Update&) { return true; }); }, fails_with("no leader"));
}

TEST_F(ScriptedEtcd, NoSilenceOrEmptyReplyPassesForSuccess) {
  const std::vector<Transaction> two(2);
  EXPECT_THROW(replying({silence}).promote(1), Error);
  EXPECT_THROW(replying({silence}).commit_together(two), Error);
  EXPECT_THROW(replying({only_a_header}).commit_together(two), Error);
  EXPECT_THROW(replying({saying("")}).head(), Error);
}

TEST_F(ScriptedEtcd, ASnapshotIsWholeOrFails) {
  EXPECT_EQ(replying({first_page, last_page}).snapshot().writes.size(), 2);
  for (const Reply& second : {no_leader, silence, saying(last_page.messages.front().substr(0, 7)), only_a_header}) {
    EXPECT_THROW(replying({first_page, second}).snapshot(), Error);
  }
}

TEST(LargeEtcd, IsReadWithoutVisitingAllItsKeysForEachPage) {
  constexpr std::size_t kKeys = 50'000;
  std::vector<std::string> keys;
  while (keys.size() < kKeys) keys.push_back("d" + std::to_string(kKeys + keys.size()));
  std::size_t visited = 0;
  FakeEtcd etcd([&](const std::string& /*method*/, ProtoReader request) {
    const std::span range(std::ranges::lower_bound(keys, request[RangeField::key].view()),
                          std::ranges::lower_bound(keys, request[RangeField::end].view()));
    const std::size_t sent = std::min<std::size_t>(range.size(), request.number(RangeField::limit));
    visited += range.size();
    ProtoWriter reply = FakeEtcd::header();
    for (const std::string& key : range.first(sent))
      reply.bytes(RangeReplyField::pairs, ProtoWriter().bytes(PairField::key, key));
    reply.number(RangeReplyField::more, sent < range.size() ? 1 : 0).number(RangeReplyField::count, range.size());
    return FakeEtcd::Messages{std::string(reply)};
  });
  EXPECT_EQ(EtcdClient(etcd, std::chrono::seconds(20)).snapshot().writes.size(), kKeys);
  EXPECT_LT(visited, 50 * kKeys) << "pages of 64 with no end visit each key 390 times";
}

// One message of a watch, with a write of the key "a" at each of these revisions.
std::string watched(const std::vector<Revision>& revisions) {
  ProtoWriter message;
  for (const Revision revision : revisions) {
    const ProtoWriter pair = ProtoWriter().bytes(PairField::key, "da").number(PairField::revision, revision);
    message.bytes(WatchReplyField::events, ProtoWriter().bytes(EventField::pair, pair));
  }
  return std::string(message);
}

TEST_F(ScriptedEtcd, AWatchThatSkipsARevisionFails) {
  for (const Messages& messages :
       {Messages{watched({7})}, Messages{watched({6}), watched({8})}, Messages{watched({6, 6, 8})}}) {
    const EtcdClient client = replying({Reply{messages}});
    const auto before_the_gap = [](const Update& update) {
      EXPECT_EQ(update.revision, 6);
      return true;
    };
    EXPECT_THAT([&] { client.watch(5, before_the_gap); }, fails_with("skipped"));
  }
}

TEST_F(ScriptedEtcd, AWatchPassesOnNoRevisionTwice) {
  std::vector<Revision> revisions;
  const Messages messages{watched({5, 6, 7}), watched({6, 7}), watched({7, 8})};
  replying({Reply{messages}}).watch(5, [&](const Update& update) {
    for (const Write& write : update.writes) revisions.push_back(write.revision);
    return true;
  });
  EXPECT_THAT(revisions, testing::ElementsAre(6, 7, 8));
}

TEST_F(ScriptedEtcd, AGapIsDamageOnlyIfNoCompactionExplainsIt) {
  const Reply gap{Messages{watched({6}), watched({8})}};
  EtcdClient::Outline outline{.revision = 5};
  EXPECT_THROW(replying({gap, refusing("required revision has been compacted")}).retrace(outline, 8), Compacted);
  outline = {.revision = 5};
  EXPECT_THROW(replying({gap, last_page}).retrace(outline, 8), Damaged);
}

class RealEtcd : public testing::Test {
 protected:
  RealEtcd() { cluster.start_voting({0, 1, 2}); }

  std::vector<std::optional<Revision>> commit(const std::vector<Transaction>& all) const {
    return client.commit_together(all);
  }
  void compact(Revision revision) {
    const ChildProcess etcdctl(
        {{"/usr/bin/etcdctl", "--endpoints=unix://client:0", "compact", "--physical", std::to_string(revision)},
         {},
         cluster.directory(0)});
    ASSERT_TRUE(eventually([&] { return etcdctl.exit().has_value(); }));
  }

  Cluster cluster;
  const Member member{cluster.options(0)};
  GrpcChannel channel{member.socket()};
  const EtcdClient client{channel, std::chrono::seconds(20)};
};

TEST_F(RealEtcd, AWatchFromBeforeACompactionMissesNoDeletion) {
  const Revision seen = cluster[0].put("key", "value");
  ASSERT_TRUE(eventually([&] { return cluster[0].commit({{}, {{"key", std::nullopt}}}).has_value(); }));
  const Revision last = cluster[0].put("later", "value");
  compact(seen + 1);

  EXPECT_THROW(client.outline(seen), Compacted);
  Contents contents{{"key", {}}};
  try {
    client.watch(seen, [&](Update update) {
      overlay(contents, std::move(update.writes));
      return update.revision < last;
    });
  } catch (const Error&) {
    contents.clear();
    overlay(contents, client.snapshot().writes);
  }
  EXPECT_THAT(contents, testing::ElementsAre(testing::Key("later")));
}

TEST_F(RealEtcd, AScanThatCompactionsOvertakeReadsOnlyWhatItStillLacks) {
  Transaction filling;
  for (int key = 100; key < 400; ++key) {
    filling.writes.push_back({std::to_string(key), "old"});
    if (key % 50 == 49) client.commit(std::exchange(filling, {}));
  }
  Contents contents;
  int taken = 0;
  Revision last = 0;
  const Revision revision = client.scan([&](Write write) {
    overlay(contents, {std::move(write)});
    if (++taken % 80 != 0 || taken > 240) return;
    last =
        client.commit({{}, {{std::to_string(100 + taken / 80), std::nullopt}, {"110", std::to_string(taken)}}}).value();
    compact(last);
  });
  EXPECT_GE(revision, last);
  EXPECT_LT(taken, 310);
  EXPECT_EQ(contents.size(), 297);
  EXPECT_FALSE(contents.contains("101") || contents.contains("103"));
  EXPECT_EQ(contents.at("110").value, "240");
}

TEST_F(RealEtcd, AScanOfSeveralSectionsIsWhole) {
  constexpr int kKeys = 10'000;
  Transaction filling;
  for (int key = 1; key <= kKeys; ++key) {
    filling.writes.push_back({std::to_string(key), "value"});
    if (key % 50 == 0) ASSERT_TRUE(client.commit(std::exchange(filling, {})));
  }
  EXPECT_EQ(std::ranges::count(client.snapshot().writes, "value", &Write::value), kKeys);
}

TEST_F(RealEtcd, AFullLedgerTakesDeletions) {
  const auto raise_alarm = [&] {
    constexpr int kActivate = 1;
    const ProtoWriter alarm = ProtoWriter()
                                  .number(AlarmField::action, kActivate)
                                  .number(AlarmField::member, 1)
                                  .number(AlarmField::alarm, kNoSpaceAlarm);
    const auto ignore = [](std::string_view /*reply*/) { return true; };
    return channel.call("/etcdserverpb.Maintenance/Alarm", alarm, std::chrono::seconds(20), ignore) &&
           client.status().alarmed;
  };
  // The supervisors soon lift an alarm that has no cause, so only a deletion between two refusals counts.
  const auto refuses_puts = [&] {
    try {
      client.commit({{}, {{"more", "value"}}});
      return false;
    } catch (const Error& error) {
      return std::string_view(error.what()).find("space exceeded") != std::string_view::npos;
    }
  };
  EXPECT_TRUE(eventually([&] {
    cluster[0].put("key", "value");
    return raise_alarm() && refuses_puts() && client.commit({{}, {{"key", std::nullopt}}}) && refuses_puts();
  }));
  EXPECT_FALSE(cluster[0].contents().contains("key"));
}

TEST_F(RealEtcd, ItsRefusalsAreErrors) {
  EXPECT_THAT([&] { client.remove(1); }, fails_with("member not found"));
  EXPECT_THAT([&] { client.commit({{}, {{"twice", "a"}, {"twice", "b"}}}); }, fails_with("duplicate key"));
  const Transaction huge{{}, {{"huge", std::string(kMaxTransactionBytes + kMiB, 'x')}}};
  EXPECT_THAT([&] { client.commit(huge); }, fails_with("larger than max"));
  EXPECT_GT(client.head().revision, 0);
}

TEST_F(RealEtcd, EachTransactionOfAGroupHasItsOwnOutcomeAndIsAudited) {
  const Revision written = cluster[0].put("old", "1");
  cluster[0].put("d", "1");
  EtcdClient::Outline expected = client.outline(0);
  const std::string large(kMiB, 'x');
  const auto outcomes = commit({{{{"old", written}}, {{"a", large}}},
                                {{{"old", 0}}, {{"b", "1"}}},
                                {{{"c", 0}}, {{"c", "1"}, {"d", std::nullopt}}}});
  ASSERT_THAT(outcomes, testing::ElementsAre(testing::Gt(written), std::nullopt, outcomes.front()));
  const EtcdClient::Outline held = client.outline(0);
  client.retrace(expected, held.revision);
  EXPECT_EQ(expected.keys, held.keys);

  EXPECT_THAT(commit({{{{"a", 0}}, {{"a", ""}}}, {{{"c", 0}}, {{"c", ""}}}}), testing::Each(std::nullopt));
  std::map<std::string, std::string> contents;
  for (const Write& write : client.snapshot().writes) contents[write.key] = *write.value;
  EXPECT_TRUE(contents == (std::map<std::string, std::string>{{"a", large}, {"c", "1"}, {"old", "1"}}));
}

TEST_F(RealEtcd, AChannelOutlivesTheMembersPauseAndItsDeath) {
  client.head();
  const int pid = cluster[0].status().pid;
  freeze(pid);
  EXPECT_TRUE(eventually([&] {
    return testing::Value([&] { EtcdClient(channel, std::chrono::milliseconds(50)).status(); },
                          fails_with("does not answer"));
  }));
  kill(pid, SIGCONT);
  client.status();
  const auto die = [&](const Update& /*update*/) { return kill(pid, SIGKILL) == 0; };
  const Revision written = cluster[1].put("key", "1");
  EXPECT_THROW(client.watch(written - 1, die), Error);
  EXPECT_TRUE(eventually([&] { return cluster[0].status().pid != pid && cluster[0].status().voting; }));
  EXPECT_GE(client.head().revision, written);
}

}  // namespace
}  // namespace holdup::ledger::test
