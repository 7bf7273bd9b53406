#include <gmock/gmock.h>
#include <openssl/pem.h>

#include <fstream>
#include <random>
#include <regex>

#include "base/error.hpp"
#include "wire/certificates.hpp"
#include "wire/harness.hpp"
#include "wire/issuer.hpp"
#include "wire/rpc.hpp"
#include "wire/source_protocol.hpp"
#include "wire/trial.hpp"

namespace holdup::wire::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

const Frame kWhoAmI{kSourceRequest, "", {}};

void tell_role(Role caller, Frame request, const Network::Respond& respond) {
  respond({request.type, caller == Role::peer ? "peer" : "source", std::move(request.blobs)});
}

TEST(Certificate, NamesItsHostsAndOneLabelBeforeAWildcardsDomain) {
  const CredentialFiles files = issue_credentials({"a.test", "*.example", "10.0.0.1", "fd00::a", "x_1"});
  const Owned<X509> own = std::move(read_certificates(files.at("peer.pem"), "").front());
  for (const char* host : {"a.test", "A.Test", "b.example", "10.0.0.1", "fd00:0::a", "x_1", "localhost"}) {
    EXPECT_TRUE(certificate_names(*own, host)) << host;
  }
  for (const char* host : {"a", "b.test", "example", "a.b.example", "10.0.0.2", "fd00::b"}) {
    EXPECT_FALSE(certificate_names(*own, host)) << host;
  }
}

TEST(Certificate, IsValidOnAMachineThatHasLostItsDate) {
  const auto files = issue_credentials({"a.test"});
  for (const char* name : {"ca.pem", "peer.pem"}) {
    const std::unique_ptr<BIO, decltype(&BIO_free)> text(BIO_new_mem_buf(files.at(name).c_str(), -1), BIO_free);
    const std::unique_ptr<X509, decltype(&X509_free)> read(PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr),
                                                           X509_free);
    EXPECT_EQ(ASN1_TIME_cmp_time_t(X509_get0_notBefore(read.get()), 1), -1) << name;
  }
}

class Tls : public testing::Test {
 protected:
  IssuedCredentials ours, theirs;
  Process server{tell_role, ours.load()};
};

TEST_F(Tls, TheTokenGivesTheRole) {
  const Credentials job = ours.with_tokens(ours.secrets().source);
  EXPECT_EQ(Process(nullptr, job).call(server.address, kWhoAmI).head, "source");
  EXPECT_EQ(Process(nullptr, ours.load()).call(server.address, kWhoAmI).head, "peer");
}

TEST_F(Tls, CarriesBulkData) {
  const Frame request{kSourceRequest, "", {Blob(std::string(3 * kMiB, 'a')), Blob(""), Blob("b")}};
  const Frame reply = Process(nullptr, ours.load()).call(server.address, request);
  EXPECT_TRUE(std::ranges::equal(reply.blobs, request.blobs, {}, &Blob::view, &Blob::view));
}

TEST_F(Tls, CarriesFramesThatEndAnywhereInARecord) {
  constexpr std::size_t kRecordBytes = 16 * kKiB;
  std::mt19937 random(1);
  std::string noise(20 * kRecordBytes, 0);
  std::ranges::generate(noise, random);
  const Blob bytes(noise);
  Process client(nullptr, ours.load());
  for (const std::size_t at_once : {1, 200}) {
    for (std::size_t sent = 0; sent < 400;) {
      std::vector<std::pair<Frame, std::future<Frame>>> calls;
      for (; calls.size() < at_once; ++sent) {
        Frame request = kWhoAmI;
        for (std::size_t blobs = sent % 4; blobs > 0; --blobs) {
          const std::size_t size = random() % 9 * kRecordBytes + (random() % 2 == 0 ? 0 : random() % 64);
          request.blobs.push_back(bytes.part(random() % kRecordBytes, size - std::min<std::size_t>(size, sent % 64)));
        }
        calls.emplace_back(request, client.start(server.address, request));
      }
      for (auto& [request, reply] : calls) {
        const Frame got = reply.get();
        ASSERT_EQ(got.head, "peer");
        ASSERT_TRUE(std::ranges::equal(got.blobs, request.blobs, {}, &Blob::view, &Blob::view));
      }
    }
  }
}

TEST_F(Tls, FailsAtOnceWhenThePeerHasGoneAndReconnectsAfter) {
  const Address address = free_address();
  Process client(nullptr, ours.load());
  for (int life = 0; life < 2; ++life) {
    std::optional<Process> peer;
    std::vector<Network::Respond> held;
    std::promise<void> asked;
    const auto hold = [&](Role, const Frame&, Network::Respond respond) {
      held.push_back(std::move(respond));
      asked.set_value();
    };
    peer.emplace(hold, ours.load(), address);
    auto reply = client.start(address, kWhoAmI);
    asked.get_future().wait();
    peer->on_loop([&](Runtime&) { held.clear(); });
    peer.reset();
    EXPECT_THAT(reply.get().head, HasSubstr("closed the connection"));
  }
}

TEST_F(Tls, RefusesAWrongOrMissingToken) {
  for (const Tokens& tokens : {theirs.secrets().peer, ours.secrets().reader, Tokens()}) {
    const Credentials wrong = ours.with_tokens(tokens);
    EXPECT_THAT(Process(nullptr, wrong).call(server.address, kWhoAmI).head, HasSubstr("token is not this cluster's"));
  }
}

TEST_F(Tls, ARefusedCallerSparesThePeerAndStillComesBack) {
  Secrets strict = ours.secrets();
  strict.source = theirs.secrets().source;
  const Address address = free_address();
  std::optional<Process> peer(std::in_place, tell_role, Credentials(strict), address);
  Process job(nullptr, ours.with_tokens(ours.secrets().source));
  for (int call = 0; call < 500; ++call) {
    ASSERT_THAT(job.call(address, kWhoAmI).head, HasSubstr("token is not this cluster's"));
  }
  EXPECT_LT(peer->on_loop([](Runtime& runtime) { return runtime.refusals().connections; }), 50);

  peer.emplace(tell_role, ours.load(), address);
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::nanoseconds(kPatient);
  while (job.call(address, kWhoAmI).head != "source") {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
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

TEST_F(Tls, BothSidesLearnWhyACallerWasRefused) {
  Process plain(tell_role);
  const auto refusal = [](Process& peer, std::optional<Credentials> credentials) {
    Process caller(nullptr, std::move(credentials));
    bool told = false;
    caller.on_loop([&](Runtime& runtime) { runtime.on_distrust([&](const std::string&) { told = true; }); });
    const auto refusals = [&] { return peer.on_loop([](Runtime& runtime) { return runtime.refusals(); }); };
    const std::uint64_t before = refusals().credentials;
    caller.call(peer.address, kWhoAmI);
    EXPECT_TRUE(told);
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::nanoseconds(kPatient);
    while (refusals().credentials == before) {
      if (std::chrono::steady_clock::now() > deadline) return std::string("none");
    }
    return refusals().strangers.back().host + ": " + refusals().strangers.back().reason;
  };
  const Credentials wrong = ours.with_tokens(theirs.secrets().source);
  EXPECT_EQ(refusal(server, wrong), "127.0.0.1: its token is not this cluster's");
  EXPECT_EQ(refusal(server, theirs.load()), "127.0.0.1: it does not trust this cluster's certificate");
  EXPECT_EQ(refusal(server, std::nullopt), "127.0.0.1: it has no credentials");
  EXPECT_EQ(refusal(plain, ours.load()), "127.0.0.1: it has credentials, and this cluster runs without");
}

TEST_F(Tls, AJobThatDistrustsThePeerSaysWhoItIsAndNothingElse) {
  std::promise<Frame> first;
  Secrets peers = ours.secrets();
  peers.source = theirs.secrets().source;  // which would let the job in, if it sent its token
  bool has_heard = false;
  const auto hear = [&](Role, Frame request, const Network::Respond&) {
    if (!std::exchange(has_heard, true)) first.set_value(std::move(request));
  };
  Process peer(hear, Credentials(peers)), job(nullptr, theirs.with_tokens(peers.source));
  job.on_loop([](Runtime& runtime) { runtime.introduce(pack(Introduction{{}, "forgotten", 7})); });
  EXPECT_THAT(job.call(peer.address, kWhoAmI).head, HasSubstr("verify failed"));

  std::future<Frame> heard = first.get_future();
  ASSERT_EQ(heard.wait_for(std::chrono::nanoseconds(kPatient)), std::future_status::ready);
  const Frame request = heard.get();
  ASSERT_EQ(request.type, Introduction::kType);
  EXPECT_EQ(unpack<Introduction>(request.head).source, 7);
  EXPECT_EQ(peer.on_loop([](Runtime& runtime) { return runtime.refusals().jobs.at("forgotten").reason; }),
            "it does not trust this cluster's certificate");
  EXPECT_THAT(job.call(peer.address, kWhoAmI).head, HasSubstr("verify failed"));
}

TEST(Credentials, TokensMayBeSavedWithAnyLineEnding) {
  const IssuedCredentials issued;
  const std::string token = issued.secrets().source.at(0);
  std::ofstream(issued.directory / "source.token") << token << "\r\n\r\n";
  EXPECT_EQ(issued.secrets().source, Tokens{token});
  std::ofstream(issued.directory / "source.token") << "\xEF\xBB\xBF" << token;
  EXPECT_EQ(issued.secrets().source, Tokens{token});
}

TEST(Credentials, OtherLibrariesGetTheSameTextHoweverTheFilesWereSaved) {
  const Secrets clean = IssuedCredentials().secrets();
  const auto with_line_ends = [](const std::string& end) {
    return [end](const std::string& text) { return std::regex_replace(text, std::regex("\n"), end); };
  };
  const std::vector<std::function<std::string(const std::string&)>> savers{
      [](const std::string& text) { return "\xEF\xBB\xBF" + text; }, with_line_ends("\r\n"), with_line_ends("\r\r\n"),
      [](const std::string& text) { return "Bag Attributes\n  friendlyName: peer\n" + text + "the end"; },
      [](const std::string& text) { return text + "-----BEGIN X509 CRL-----\nAAAA\n-----END X509 CRL-----\n"; }};
  for (const auto& save : savers) {
    Secrets saved = clean;
    for (std::string* text : {&saved.authority, &saved.certificate, &saved.key}) *text = save(*text);
    EXPECT_TRUE(rewritten(saved) == clean) << saved.authority;
    EXPECT_NO_THROW(try_server(saved, "the peer", serve_handshake));
  }
}

TEST(Credentials, FaultsAreNamed) {
  const IssuedCredentials issued;
  EXPECT_THAT([&] { Credentials::load(issued.directory / "absent"); }, ThrowsMessage<Error>(HasSubstr("lacks ca.pem")));
  std::filesystem::remove(issued.directory / "peer.key");
  EXPECT_THAT([&] { Runtime(issued.load()).listen(free_address()); }, ThrowsMessage<Error>(HasSubstr("not a peer's")));
  std::ofstream(issued.directory / "peer.token") << "short";
  EXPECT_THAT([&] { issued.load(); }, ThrowsMessage<Error>(HasSubstr("peer.token must hold")));
  std::ofstream(issued.directory / "peer.token") << "\xFF\xFE" << std::string("t\0o\0k\0e\0n\0t\0o\0k\0e\0n\0", 20);
  EXPECT_THAT([&] { issued.load(); }, ThrowsMessage<Error>(HasSubstr("peer.token is not UTF-8 text")));
  EXPECT_THAT([] { issue_credentials({"a,IP:10.0.0.1"}); }, ThrowsMessage<Error>(HasSubstr("not a host name")));
}

}  // namespace
}  // namespace holdup::wire::test
