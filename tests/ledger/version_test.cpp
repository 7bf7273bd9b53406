#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "ledger/etcd_client.hpp"
#include "ledger/harness.hpp"
#include "ledger/member.hpp"
#include "wire/issuer.hpp"

namespace holdup::ledger::test {
namespace {

class Versions : public testing::Test {
 protected:
  // Of a peer whose etcd is a script that claims that version, and otherwise prints its arguments.
  ServiceOptions claiming(int peer, const std::string& version) const {
    const std::filesystem::path bin = cluster.root / version;
    std::filesystem::create_directory(bin);
    std::ofstream(bin / "etcd") << fmt::format(
        "#!/bin/sh\n[ \"$1\" = --version ] && echo 'etcd Version: {}' || echo \"$@\"\n", version);
    std::filesystem::permissions(bin / "etcd", std::filesystem::perms::owner_all);
    ServiceOptions options = cluster.options(peer);
    options.search_path = bin;
    return options;
  }

  static auto says(const std::string& words) { return testing::ThrowsMessage<Error>(testing::HasSubstr(words)); }

  Cluster cluster;
};

TEST_F(Versions, AMemberDoesNotStartWithOneThatCannotTrimAFullLedger) {
  EXPECT_THAT([&] { cluster.start(0, claiming(0, "3.4.19")); },
              says("etcd 3.4.19 is too old for the ledger: install 3.4.20"));
  EXPECT_THAT([&] { cluster.start(0, claiming(0, "3.5.6")); }, says("install 3.5.7"));
  EXPECT_NO_THROW(cluster.start(3, claiming(3, "3.3.25"))) << "it is not a member";
}

TEST_F(Versions, EachGetsTheFlagsThatItHas) {
  const wire::CredentialFiles issued = wire::issue_credentials({});
  const auto flags = [&](const std::string& version) {
    ServiceOptions options = claiming(0, version);
    options.credentials = wire::Credentials(
        {.authority = issued.at("ca.pem"), .certificate = issued.at("peer.pem"), .key = issued.at("peer.key")});
    const auto process = Member(options).launch(options.founders, std::nullopt);
    EXPECT_TRUE(eventually([&] { return process->exit().has_value(); }));
    return process->exit().value().first_lines;
  };
  EXPECT_THAT(flags("3.5.16"), testing::HasSubstr(" --experimental-peer-skip-client-san-verification"));
  EXPECT_THAT(flags("3.7.1"), testing::HasSubstr(" --peer-skip-client-san-verification"));
  EXPECT_THAT(flags("3.7.1"), testing::Not(testing::HasSubstr("experimental")));
}

TEST_F(Versions, APeerThatCannotRunAMemberIsNotGivenOne) {
  cluster.start_voting({0, 1, 2});
  cluster.start(3, claiming(3, "3.3.25"));
  EXPECT_THAT([&] { cluster[1].replace_member(cluster.address(0), cluster.address(3)); }, says("too old"));
  EXPECT_TRUE(cluster[0].status().is_member);
}

TEST_F(Versions, NoneMovesOnFromOneThatForgetsPromotions) {
  EXPECT_NO_THROW(check_fellow({3, 6, 0}, {3, 5, 26}));
  EXPECT_NO_THROW(check_fellow({3, 5, 16}, {3, 4, 23}));
  if (Member(cluster.options(0)).check_program() >= EtcdVersion{3, 5, 26}) return;
  cluster.start_voting({0, 1, 2});
  cluster.kill({2});
  cluster.start(2, claiming(2, "3.6.4"));
  EXPECT_TRUE(cluster.comes_to_say(2, "first install 3.5.26 or a later 3.5"));
  EXPECT_TRUE(std::filesystem::exists(cluster.directory(2) / "etcd/member/wal"));
}

TEST_F(Versions, AMemberOlderThanTheLedgerSaysWhatToInstall) {
  EXPECT_THAT([] { check_version({3, 4, 23}, {3, 5, 0}); }, says("install 3.5 or later"));
  const Member member(cluster.options(0));
  if (member.check_program() < EtcdVersion{3, 5, 0}) GTEST_SKIP() << "the rest needs etcd 3.5 or later";
  cluster.start_voting({0, 1, 2});
  GrpcChannel channel(member.socket());
  const EtcdClient client(channel, std::chrono::seconds(20));
  ASSERT_TRUE(eventually([&] { return client.ledger_version() >= EtcdVersion{3, 5, 0}; }));
  cluster.kill({2});
  cluster.start(2, claiming(2, "3.4.23"));
  EXPECT_TRUE(cluster.comes_to_say(2, "cannot rejoin: etcd 3.4.23 cannot join the ledger"));
  cluster.kill({2});
  cluster.start_voting({2});
}

}  // namespace
}  // namespace holdup::ledger::test
