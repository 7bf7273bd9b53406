// Credentials whose files change under running callers and listeners.
#include <gmock/gmock.h>

#include "wire/certificates.hpp"
#include "wire/harness.hpp"

namespace holdup::wire::test {
namespace {

class Renewal : public testing::Test {
 protected:
  static void write(const IssuedCredentials& into, const CredentialFiles& files) {
    for (const auto& [name, contents] : files) std::ofstream(into.directory / name) << contents;
  }
  bool admits(const Credentials& caller) { return is_answered(*std::make_unique<Process>(nullptr, caller)); }
  bool is_answered(Process& caller) { return caller.call(peer.address, {1, "hello"}).head == "hello"; }
  template <class Condition>
  static bool comes_true(Condition condition) {
    for (int tries = 0; tries < 600 && !condition(); ++tries)
      std::this_thread::sleep_for(std::chrono::milliseconds(50));
    return condition();
  }

  IssuedCredentials ours, next;
  const Credentials live = ours.load();
  const std::string old_token = ours.secrets().source.at(0), new_token = next.secrets().source.at(0);
  Process peer{echo, live};
};

TEST_F(Renewal, EveryLineOfATokensFileIsAcceptedUntilItIsRemoved) {
  EXPECT_FALSE(admits(ours.with_tokens({new_token})));
  write(ours, {{"source.token", old_token + "\r\n# from March\r\n" + new_token}});
  live.refresh();
  EXPECT_TRUE(admits(ours.with_tokens({old_token})));
  EXPECT_TRUE(admits(ours.with_tokens({new_token})));
  write(ours, {{"source.token", new_token}});
  live.refresh();
  EXPECT_FALSE(admits(ours.with_tokens({old_token})));
}

TEST_F(Renewal, AcceptedTokensAreNeverPresented) {
  write(ours, {{"source.accepted", new_token + "\n" + old_token}});
  live.refresh();
  EXPECT_EQ(live.now()->source.at(0), old_token);
  EXPECT_TRUE(admits(ours.with_tokens({new_token})));
  write(ours, {{"source.accepted", "# none\n"}});
  live.refresh();
  EXPECT_FALSE(admits(ours.with_tokens({new_token})));
}

TEST_F(Renewal, APeerKeepsATokenWhoseFileHasGone) {
  std::filesystem::remove(ours.directory / "source.token");
  live.refresh();
  EXPECT_THAT(live.trouble(), testing::HasSubstr("source.token is missing"));
  EXPECT_TRUE(admits(ours.with_tokens({old_token})));
}

TEST_F(Renewal, FilesThatFailTheirTrialAreNotTakenNorTriedAtEachReading) {
  const Secrets first = ours.secrets();
  int trials = 0;
  live.require_fit("localhost", [&](const Secrets& secrets) {
    ++trials;
    if (secrets.authority != first.authority) throw Error("a consumer refuses them");
  });
  write(ours, {{"source.token", new_token}});
  live.refresh();
  EXPECT_EQ(trials, 1);
  write(ours, {{"ca.pem", first.authority + next.secrets().authority}});
  for (int reading = 0; reading < 3; ++reading) live.refresh();
  EXPECT_EQ(trials, 2);
  EXPECT_EQ(live.trouble(), "a consumer refuses them");
  EXPECT_EQ(live.now()->authority, first.authority);
}

TEST_F(Renewal, ACallerThatIsRefusedReadsItsFilesAgain) {
  std::filesystem::remove(next.directory / "peer.token");
  std::filesystem::remove(next.directory / "peer.pem");
  Process job(nullptr, next.load());
  EXPECT_FALSE(is_answered(job));
  write(next, {{"ca.pem", ours.secrets().authority}, {"source.token", old_token}});
  EXPECT_TRUE(comes_true([&] { return is_answered(job); }));
}

TEST_F(Renewal, AConnectionOutlastsItsTokenButNotForGood) {
  Runtime hasty(live, Role::peer);
  const Address hasty_address = free_address();
  hasty.listen(hasty_address, "", {}, 0);
  hasty.network().serve(echo);
  const std::jthread serving([&] { hasty.run(); });
  Process job(nullptr, ours.with_tokens({old_token}));
  EXPECT_TRUE(is_answered(job));
  EXPECT_EQ(job.call(hasty_address, {1, "hello"}).head, "hello");
  write(ours, {{"source.token", new_token}});
  EXPECT_TRUE(comes_true([&] { return job.call(hasty_address, {1, "hello"}).head.ends_with(kWrongToken); }));
  EXPECT_TRUE(is_answered(job));
  hasty.stop();
}

TEST_F(Renewal, ANewAuthorityOverlapsTheOldAndItsCertificateIsServedAtOnce) {
  const Secrets before = ours.secrets(), after = next.secrets();
  const auto trusting = [&](const std::string& authorities) {
    return Credentials({.authority = authorities, .source = before.source});
  };
  write(ours,
        {{"ca.pem", before.authority + after.authority}, {"peer.pem", after.certificate}, {"peer.key", after.key}});
  live.refresh();
  EXPECT_TRUE(admits(trusting(before.authority + after.authority)));
  EXPECT_TRUE(admits(trusting(after.authority)));
  EXPECT_FALSE(admits(trusting(before.authority)));
}

TEST_F(Renewal, FilesThatCannotBeUsedAreNamedAndTheLastThatCouldStay) {
  const Secrets good = ours.secrets();
  const Credentials job = ours.with_tokens(good.source);
  const std::vector<std::pair<CredentialFiles, std::string>> faults{
      {{{"peer.pem", next.secrets().certificate}}, "it is not the key of peer.pem"},
      {{{"peer.pem", good.certificate.substr(0, 300)}}, "peer.pem: it must hold certificates"},
      {{{"peer.pem", next.secrets().certificate}, {"peer.key", next.secrets().key}},
       "is not from an authority in ca.pem"},
      {{{"ca.pem", ""}}, "lacks ca.pem"},
      {{{"source.token", ""}}, "source.token must hold a token"}};
  for (const auto& [files, trouble] : faults) {
    write(ours, files);
    live.refresh();
    EXPECT_THAT(live.trouble(), testing::HasSubstr(trouble));
    EXPECT_TRUE(admits(job)) << trouble;
    write(ours, {{"ca.pem", good.authority},
                 {"peer.pem", good.certificate},
                 {"peer.key", good.key},
                 {"source.token", old_token}});
    live.refresh();
    EXPECT_EQ(live.trouble(), "");
  }
}

TEST(Certificates, TheirHostsAreReadBack) {
  const CredentialFiles files =
      issue_credentials({"a.example:7420", "*.b.example", "10.1.2.3", "fd00::1", "localhost"});
  EXPECT_THAT(hosts_of(*read_certificates(files.at("peer.pem"), "").front()),
              testing::ElementsAre("localhost", "127.0.0.1", "::1", "a.example", "*.b.example", "10.1.2.3", "fd00::1"));
}

}  // namespace
}  // namespace holdup::wire::test
