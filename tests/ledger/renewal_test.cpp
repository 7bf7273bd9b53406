#include "ledger/renewal.hpp"

#include <gtest/gtest.h>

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
  const RenewalStep step = next_step(fresh, before, {before, after});
  EXPECT_TRUE(step.lets_one_in);
  EXPECT_TRUE(step.shows_new);
}

}  // namespace
}  // namespace holdup::ledger
