#include "ledger/renewal.hpp"

#include <spdlog/spdlog.h>

#include "wire/certificates.hpp"

namespace holdup::ledger {
namespace {

constexpr Nanos kFollowEvery = 250 * kMillisecond, kTrustTimeout = kSecond;
constexpr Nanos kFallBackFor = 600 * kSecond;  // since etcd may have failed for another reason
constexpr Nanos kSilentForGood = 5 * kSecond;
constexpr Nanos kRenewalTakes = 120 * kSecond;

std::string with_authorities(std::string earlier, const wire::Secrets& given) {
  for (const wire::Owned<X509>& authority : wire::authorities_of(given)) {
    if (const std::string pem = wire::to_pem(*authority); earlier.find(pem) == std::string::npos) earlier += pem;
  }
  return earlier;
}

}  // namespace

RenewalStep next_step(const wire::Secrets& given, const Trust& own, const std::vector<Trust>& others) {
  const auto would_be_lost = [&](const Trust& other) {
    return wire::is_vouched_for(own.certificate, other.authorities) &&
           !wire::is_vouched_for(given.certificate, other.authorities);
  };
  RenewalStep step{.shows_new = std::ranges::none_of(others, would_be_lost)};
  bool needs_earlier = !step.shows_new && !wire::is_vouched_for(own.certificate, given.authority);
  for (const Trust& other : others) {
    const bool by_earlier = wire::is_vouched_for(other.certificate, own.authorities);
    const bool by_given = wire::is_vouched_for(other.certificate, given.authority);
    needs_earlier |= by_earlier && !by_given;
    step.lets_one_in |= by_given && !by_earlier;
  }
  step.authorities = needs_earlier ? with_authorities(own.authorities, given) : given.authority;
  return step;
}

Nanos longest_wait_for_a_turn(std::size_t members) {
  const std::size_t quorum = members / 2 + 1;
  return members >= quorum + 2 ? 30 * kSecond : 3 * kSecond;
}

Renewal::Renewal(wire::Address self, std::optional<wire::Credentials> credentials, std::shared_ptr<MemberSecrets> files,
                 std::function<std::vector<wire::Address>()> members, std::function<bool()> votes, wire::Loop& loop,
                 wire::Network& network, wire::Router& router)
    : self_(std::move(self)),
      credentials_(std::move(credentials)),
      files_(std::move(files)),
      members_(std::move(members)),
      votes_(std::move(votes)),
      loop_(loop),
      network_(network) {
  if (!credentials_) return;
  reading_ = credentials_->now();
  given_ = wire::rewritten(*reading_);
  trusted_ = wanted_ = given_.authority;
  show_given();
  router.on<AskTrust>([this](AskTrust /*request*/) { return serve(); });
  scope_.spawn(keep_following());
}

void Renewal::before_start() {
  if (files_) files_->replace(MemberSecrets::kAuthority, wanted_);
  trusted_ = wanted_;
  runs_ = true;
}

void Renewal::note_failure() {
  if (proven_.empty() || proven_ == trusted_) return;
  spdlog::warn("ledger: etcd has failed with the new authorities, and gets the earlier ones again");
  wanted_ = proven_;
  falls_back_until_ = loop_.now() + kFallBackFor;
}

std::string Renewal::warning() const {
  if (loop_.now() < falls_back_until_) return "runs etcd with the earlier ca.pem, as it failed with the new one";
  if (!credentials_ || loop_.now() - settled_at_ < kRenewalTakes) return "";
  return "still runs etcd with earlier credentials, until all members vote and have the new ones";
}

wire::Task<Trust> Renewal::serve() { co_return Trust{runs_ ? trusted_ : wanted_, shown_, votes_()}; }

void Renewal::show_given() {
  files_->replace(MemberSecrets::kCertificate, given_.certificate);
  files_->replace(MemberSecrets::kKey, given_.key);
  shown_ = given_.certificate;
}

wire::Task<> Renewal::keep_following() {
  for (;;) {
    co_await wire::sleep(loop_, kFollowEvery);
    try {
      co_await follow();
    } catch (const Error& error) {
      spdlog::warn("ledger: {}", error.what());
    }
  }
}

wire::Task<> Renewal::follow() {
  if (const std::shared_ptr<const wire::Secrets> now = credentials_->now(); now != reading_) {
    auto rewrite = [now] { return wire::rewritten(*now); };
    wire::Secrets plain = co_await wire::offload(loop_, wire::Lane::handshake, std::move(rewrite));
    if (plain.authority != given_.authority) falls_back_until_ = 0;
    given_ = std::move(plain);
    reading_ = now;
  }
  if (!runs_) trusted_ = wanted_;
  if (shown_ == given_.certificate && trusted_ == given_.authority && wanted_ == trusted_) {
    settled_at_ = loop_.now();
    co_return;
  }
  std::vector<wire::Promise<wire::Outcome<Trust>>> calls;
  const std::vector<wire::Address> members = members_();
  for (const wire::Address& member : members) {
    if (member != self_) calls.push_back(wire::call(network_, member, AskTrust{}, kTrustTimeout));
  }
  std::vector<Trust> others;
  for (const auto& pending : calls) {
    const auto answer = co_await pending;
    if (answer) others.push_back(*answer);
  }
  auto decide = [given = given_, own = Trust{trusted_, shown_}, others] { return next_step(given, own, others); };
  const RenewalStep step = co_await wire::offload(loop_, wire::Lane::handshake, std::move(decide));
  const bool heard_all = others.size() == calls.size();
  if (heard_all) heard_all_at_ = loop_.now();
  const bool knows_enough = heard_all || loop_.now() - std::max(heard_all_at_, settled_at_) >= kSilentForGood;
  if (knows_enough && step.shows_new && shown_ != given_.certificate) show_given();
  wanted_ = loop_.now() < falls_back_until_ ? proven_ : step.authorities;
  others_vote_ = heard_all && std::ranges::all_of(others, &Trust::votes);
  lets_one_in_ = step.lets_one_in;
}

}  // namespace holdup::ledger
