#include "api/credential_health.hpp"

#include <gmock/gmock.h>

#include "wire/issuer.hpp"

namespace holdup::api {
namespace {

TEST(CredentialHealth, AnExpiryIsToldThirtyDaysAhead) {
  using testing::HasSubstr;
  constexpr std::time_t kDay = 24 * 60 * 60;
  const wire::CredentialFiles files = wire::issue_credentials({"a.example"});
  const wire::Credentials credentials({.authority = files.at("ca.pem"), .certificate = files.at("peer.pem")});
  const std::time_t now = std::time(nullptr), ends = health_of(credentials, "a.example:1", now).expires_at;
  EXPECT_NEAR(ends, now + wire::kCertificateYears * 365 * kDay, 600);
  EXPECT_EQ(health_of(credentials, "a.example:1", ends - 31 * kDay).problem, "");
  EXPECT_THAT(health_of(credentials, "a.example:1", ends - 29 * kDay).problem, HasSubstr("expires at"));
  EXPECT_THAT(health_of(credentials, "a.example:1", ends + 1).problem, HasSubstr("expired at"));
}

}  // namespace
}  // namespace holdup::api
