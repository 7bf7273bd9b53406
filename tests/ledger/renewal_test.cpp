#include "ledger/renewal.hpp"

#include <gtest/gtest.h>

#include "sim/parts/network.hpp"
#include "wire/issuer.hpp"

namespace holdup::ledger {
namespace {

class RenewalSteps : public testing::Test {
 protected:
  static wire::Secrets issued() {
    const wire::CredentialFiles files = wire::issue_credentials({});
    return {.authority = files.at("ca.pem"), .certificate = files.at("peer.pem")};
  }

  const wire::Secrets old = issued(), fresh = issued();
  const std::string both = old.authority + fresh.authority;
  const Trust before{old.authority, old.certificate}, restarted{both, old.certificate},
      switched{both, fresh.certificate}, after{fresh.authority, fresh.certificate};
};

TEST_F(RenewalSteps, AnAuthorityThatIsReplacedAtOnceStillOverlapsInEtcd) {
  RenewalStep step = next_step(fresh, before, {before, restarted});
  EXPECT_FALSE(step.shows_new);
  EXPECT_EQ(step.authorities, both);
  step = next_step(fresh, restarted, {restarted, switched});
  EXPECT_TRUE(step.shows_new);
  EXPECT_EQ(step.authorities, both);
  EXPECT_EQ(next_step(fresh, switched, {switched, after}).authorities, fresh.authority);
}

TEST_F(RenewalSteps, OnlyAMemberThatIsShutOutHurriesARestart) {
  EXPECT_FALSE(next_step(fresh, before, {before, restarted}).lets_one_in);
  EXPECT_TRUE(next_step(fresh, before, {before, after}).lets_one_in);
}

TEST_F(RenewalSteps, AMemberThatMissedARotationDoesNotPartTheOthers) {
  const RenewalStep step = next_step(fresh, before, {before, after});
  EXPECT_FALSE(step.shows_new);
  EXPECT_EQ(step.authorities, both);
  EXPECT_FALSE(next_step(fresh, restarted, {before, after}).shows_new);
  EXPECT_TRUE(next_step(fresh, before, {restarted, after}).shows_new);
  EXPECT_TRUE(next_step(fresh, before, {after, after}).shows_new);
}

TEST(Renewals, AMemberWaitsLongForItsTurnOnlyWhereOneCanCome) {
  for (const std::size_t members : {3, 4}) EXPECT_LT(longest_wait_for_a_turn(members), 5 * kSecond);
  for (const std::size_t members : {5, 7}) EXPECT_GE(longest_wait_for_a_turn(members), 30 * kSecond);
}

TEST(Renewals, AMemberWithNoCredentialsNeverWarnsOfEarlierOnes) {
  sim::World world(1);
  sim::Fabric fabric(world);
  sim::Loop loop(world);
  sim::Network network(fabric, loop, "a");
  wire::Router router(network);
  const auto members = [] { return std::vector<wire::Address>{"a"}; };
  const auto votes = [] { return true; };
  Renewal renewal("a", std::nullopt, nullptr, members, votes, loop, network, router);
  renewal.before_start();
  world.run_for(600 * kSecond);
  EXPECT_EQ(renewal.warning(), "");
}

}  // namespace
}  // namespace holdup::ledger
