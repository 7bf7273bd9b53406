#include "api/guard.hpp"

#include <fmt/format.h>
#include <httplib.h>

#include <fstream>

#include "api/client.hpp"
#include "api/fixture.hpp"
#include "api/routes.hpp"
#include "wire/issuer.hpp"

namespace holdup::api {
namespace {

using namespace std::chrono_literals;
using Headers = std::map<std::string, std::string>;

Code outcome(Guard& guard, const Request& request, Role role = Role::reader,
             Guard::Clock::time_point now = Guard::Clock::now()) {
  try {
    guard.admit(request, role, now);
    return Code::ok;
  } catch (const Refusal& refusal) {
    return refusal.code;
  }
}

Request get(Headers headers) {
  headers.try_emplace("host", "127.0.0.1:7421");
  return {.method = "GET", .headers = std::move(headers)};
}

TEST(Guard, WithoutCredentialsItAnswersOnlyToLoopbackNames) {
  Guard guard(std::nullopt, "127.0.0.1");
  for (const char* host : {"localhost:9000", "LOCALHOST", "127.0.0.2:1", "[::1]:7421"}) {
    EXPECT_EQ(outcome(guard, get({{"host", host}})), Code::ok) << host;
  }
  for (const char* host : {"other.example:7421", "127.0.0.1.other.example", "localhost.other.example:7421"}) {
    EXPECT_EQ(outcome(guard, get({{"host", host}})), Code::forbidden) << host;
  }
}

TEST(Guard, AnotherSiteMayOnlyLinkToIt) {
  Guard guard(std::nullopt, "127.0.0.1");
  EXPECT_EQ(outcome(guard, get({{"origin", "http://127.0.0.1:7421"}, {"sec-fetch-site", "same-origin"}})), Code::ok);
  EXPECT_EQ(outcome(guard, get({{"sec-fetch-site", "cross-site"}, {"sec-fetch-dest", "document"}})), Code::ok);
  for (const Headers& headers : {Headers{{"origin", "http://127.0.0.1:8000"}}, Headers{{"origin", "null"}},
                                 Headers{{"sec-fetch-site", "same-site"}, {"sec-fetch-dest", "script"}},
                                 Headers{{"sec-fetch-site", "cross-site"}, {"sec-fetch-dest", "iframe"}}}) {
    EXPECT_EQ(outcome(guard, get(headers)), Code::forbidden);
  }
}

TEST(Guard, EachTokenOpensOnlyItsOwnDoor) {
  Guard guard(wire::Credentials({.source{"source"}, .reader{"reader"}, .peer{"peer"}}), "");
  const auto bearing = [&](const std::string& token, Role role) {
    return outcome(guard, get({{"authorization", "Bearer " + token}}), role);
  };
  EXPECT_EQ(bearing("reader", Role::reader), Code::ok);
  EXPECT_EQ(bearing("peer", Role::administrator), Code::ok);
  EXPECT_EQ(bearing("reader", Role::administrator), Code::forbidden);
  for (const char* token : {"", "source", "reade", "readers"})
    EXPECT_EQ(bearing(token, Role::reader), Code::unauthorized);

  Request browser = get({});
  browser.password = "reader";
  EXPECT_EQ(outcome(guard, browser), Code::ok);
  browser.password = "peer";
  EXPECT_EQ(outcome(guard, browser, Role::administrator), Code::unauthorized);
}

TEST(Guard, OneClientsRateIsNoOthers) {
  Guard guard(std::nullopt, "");
  const Guard::Clock::time_point now = Guard::Clock::now();
  int admitted = 0;
  while (outcome(guard, {.client = "a"}, Role::reader, now) == Code::ok) ++admitted;
  EXPECT_EQ(admitted, Guard::kRequestsPerSecond * Guard::kBurstSeconds);
  EXPECT_EQ(outcome(guard, {.client = "a"}, Role::reader, now), Code::too_many_requests);
  EXPECT_EQ(outcome(guard, {.client = "b"}, Role::reader, now), Code::ok);
  EXPECT_EQ(outcome(guard, {.client = "a"}, Role::reader, now + 1ms), Code::ok);
}

TEST(Slots, AreGivenBack) {
  Slots slots(1, "things");
  std::shared_ptr<void> taken = slots.take();
  EXPECT_THAT([&] { slots.take(); }, refuses(Code::too_many_requests, "at most 1 things"));
  taken.reset();
  EXPECT_NO_THROW(slots.take());
}

TEST(Server, RefusesOversizedRequestsAndFormsAndGoesOn) {
  TestPeer peer;
  httplib::Client client("127.0.0.1", peer.port());
  const auto status = [](const httplib::Result& result) { return result ? result->status : 0; };
  // The connection may be closed before the whole request is sent, and then there is no status.
  using testing::AnyOf;
  EXPECT_THAT(status(client.Get("/healthz", {{"Padding", std::string(100 * kKiB, 'x')}})), AnyOf(431, 0));
  EXPECT_THAT(status(client.Post("/api/v1/orders", std::string(5 * kKiB, ' '), "application/json")), AnyOf(413, 0));
  EXPECT_EQ(status(client.Post("/api/v1/orders", R"({"order": "drain", "peer": "a:1"})", "text/plain")), 400);
  EXPECT_EQ(status(client.Get("/api/v1/jobs", {{"Host", "other.example"}})), 403);
  EXPECT_THAT(client.Get("/")->get_header_value("Content-Security-Policy"), testing::StartsWith("default-src 'none'"));
}

TEST(Server, RefusesToStartExposedOrOnATakenPort) {
  TestPeer peer;
  const auto start = [&](const char* host) {
    const Server server({.bind_host = host, .port = peer.port(), .incident_directory = peer.directory.path() / "other"},
                        peer.backend);
  };
  using testing::HasSubstr;
  EXPECT_THAT([&] { start("0.0.0.0"); }, testing::ThrowsMessage<Error>(HasSubstr("needs credentials")));
  EXPECT_THAT([&] { start("127.0.0.1"); }, testing::ThrowsMessage<Error>(HasSubstr("in use")));
}

TEST(Client, ChecksTheAuthorityAndTheHostWhateverItsCase) {
  TestPeer peer;
  const auto issue = [&](const char* name) {
    const std::filesystem::path directory = peer.directory.path() / name;
    std::filesystem::create_directory(directory);
    for (const auto& [file, contents] : wire::issue_credentials({})) std::ofstream(directory / file) << contents;
    return wire::Credentials::load(directory);
  };
  const auto own = issue("own"), foreign = issue("foreign");
  const auto call = [&](const char* bound, const char* host, const std::optional<wire::Credentials>& credentials) {
    const Server server({.bind_host = bound, .credentials = own, .incident_directory = peer.directory.path() / "other"},
                        peer.backend);
    Client(fmt::format("https://{}:{}", host, server.port()), credentials).get("/api/v1/jobs", 30s);
  };
  EXPECT_NO_THROW(call("127.0.0.1", "127.0.0.1", own));
  EXPECT_NO_THROW(call("127.0.0.1", "LocalHost", own));
  const auto is_refused = testing::ThrowsMessage<Error>(testing::HasSubstr("its certificate is not"));
  EXPECT_THAT([&] { call("127.0.0.1", "localhost", foreign); }, is_refused);
  EXPECT_THAT([&] { call("127.0.0.1", "localhost", std::nullopt); }, is_refused);
  EXPECT_THAT([&] { call("127.0.0.2", "127.0.0.2", own); }, is_refused);
}

}  // namespace
}  // namespace holdup::api
