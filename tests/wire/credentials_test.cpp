#include <gmock/gmock.h>

#include <fstream>

#include "base/error.hpp"
#include "wire/harness.hpp"
#include "wire/issuer.hpp"

namespace holdup::wire::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

const Frame kWhoAmI{kSourceRequest, "", {}};

void tell_role(Role caller, Frame request, const Network::Respond& respond) {
  respond({request.type, caller == Role::peer ? "peer" : "source", std::move(request.blobs)});
}

class Tls : public testing::Test {
 protected:
  IssuedCredentials ours, theirs;
  Process server{tell_role, ours.load()};
};

TEST_F(Tls, TheTokenGivesTheRole) {
  Credentials job = ours.load();
  job.peer_token.clear();
  EXPECT_EQ(Process(nullptr, job).call(server.address, kWhoAmI).head, "source");
  EXPECT_EQ(Process(nullptr, ours.load()).call(server.address, kWhoAmI).head, "peer");
}

TEST_F(Tls, CarriesBulkData) {
  const Frame request{kSourceRequest, "", {Blob(std::string(3 * kMiB, 'a')), Blob(""), Blob("b")}};
  const Frame reply = Process(nullptr, ours.load()).call(server.address, request);
  EXPECT_TRUE(std::ranges::equal(reply.blobs, request.blobs, {}, &Blob::view, &Blob::view));
}

TEST_F(Tls, RefusesAWrongOrMissingToken) {
  for (const std::string& token : {theirs.load().peer_token, ours.load().reader_token, std::string()}) {
    const Credentials wrong{.authority = ours.load().authority, .source_token = token};
    EXPECT_THAT(Process(nullptr, wrong).call(server.address, kWhoAmI).head, HasSubstr("token is not this cluster's"));
  }
}

TEST_F(Tls, TrustsOnlyItsOwnAuthority) {
  EXPECT_THAT(Process(nullptr, theirs.load()).call(server.address, kWhoAmI).head, HasSubstr("verify failed"));
}

TEST_F(Tls, AMismatchOverTlsIsExplained) {
  EXPECT_THAT(Process().call(server.address, kWhoAmI).head, HasSubstr("credentials"));
  const Process plain(tell_role);
  EXPECT_THAT(Process(nullptr, ours.load()).call(plain.address, kWhoAmI).head, HasSubstr("credentials"));
}

TEST(Credentials, TokensMayBeSavedWithAnyLineEnding) {
  const IssuedCredentials issued;
  const std::string token = issued.load().source_token;
  std::ofstream(issued.directory / "source.token") << token << "\r\n\r\n";
  EXPECT_EQ(issued.load().source_token, token);
}

TEST(Credentials, FaultsAreNamed) {
  const IssuedCredentials issued;
  EXPECT_THAT([&] { Credentials::load(issued.directory / "absent"); }, ThrowsMessage<Error>(HasSubstr("lacks ca.pem")));
  std::filesystem::remove(issued.directory / "peer.key");
  EXPECT_THAT([&] { Runtime(issued.load()).listen(free_address()); }, ThrowsMessage<Error>(HasSubstr("not a peer's")));
  std::ofstream(issued.directory / "peer.token") << "short";
  EXPECT_THAT([&] { issued.load(); }, ThrowsMessage<Error>(HasSubstr("peer.token must hold")));
  EXPECT_THAT([] { issue_credentials({"a,IP:10.0.0.1"}); }, ThrowsMessage<Error>(HasSubstr("not a host name")));
}

}  // namespace
}  // namespace holdup::wire::test
