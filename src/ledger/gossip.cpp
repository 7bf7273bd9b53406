#include "ledger/gossip.hpp"

namespace holdup::ledger {
namespace {

constexpr Nanos kProbeTimeout = 500 * kMillisecond;
constexpr Nanos kTalkEvery = 500 * kMillisecond;

}  // namespace

Gossip::Gossip(wire::Address self, std::vector<wire::Address> founders, LedgerId home, Roster roster,
               std::function<MemberStatus()> standing, wire::Loop& loop, wire::Network& network, wire::Router& router)
    : self_(std::move(self)),
      founders_(std::move(founders)),
      home_(home),
      roster_(roster.ledger == home ? std::move(roster) : Roster{.members = founders_}),
      standing_(std::move(standing)),
      loop_(loop),
      network_(network) {
  router.on<Probe>([this](Probe request) { return serve(std::move(request)); });
  scope_.spawn(keep_talking());
}

wire::Task<> Gossip::keep_talking() {
  co_await wire::sleep(loop_, 0);
  for (std::size_t turn = 0;; ++turn) {
    std::vector<wire::Address> peers = {roster_.members[turn % roster_.members.size()],
                                        founders_[turn % founders_.size()]};
    if (peers.front() == self_) std::ranges::copy(peers_, std::back_inserter(peers));
    if (roster_.has(self_)) std::ranges::copy(roster_.former, std::back_inserter(peers));
    std::ranges::sort(peers);
    co_await probe(peers);
    co_await wire::sleep(loop_, kTalkEvery);
  }
}

wire::Task<Gossip::Sighting> Gossip::probe(std::vector<wire::Address> peers) {
  std::erase(peers, self_);
  peers.erase(std::unique(peers.begin(), peers.end()), peers.end());
  const Probe request{roster_, standing_()};
  std::vector<wire::Promise<wire::Outcome<Probe>>> pending;
  pending.reserve(peers.size());
  for (const wire::Address& peer : peers) pending.push_back(wire::call(network_, peer, request, kProbeTimeout));

  Sighting sighting;
  for (std::size_t i = 0; i < peers.size(); ++i) {
    const auto reply = co_await pending[i];
    if (!reply) {
      sighting.absent.push_back(peers[i]);
      continue;
    }
    hear(*reply);
    const MemberStatus& standing = reply->standing;
    if (standing.may_vote) ++sighting.voters;
    if (standing.in_quorum && is_foreign(reply->roster.ledger)) {
      sighting.in_another_ledger = peers[i];
    } else if (standing.in_quorum) {
      ++sighting.voters_in_quorum;
      if (!sighting.in_quorum || loop_.random() % 2 == 0) sighting.in_quorum = peers[i];
    }
    if (!standing.obstacle.empty()) sighting.obstacle = standing.obstacle;
  }
  co_return sighting;
}

wire::Task<Probe> Gossip::serve(Probe request) {
  hear(request);
  co_return Probe{roster_, standing_()};
}

// The versions of different foundings cannot be compared. Until the peer has a home, it believes a living quorum, its
// own above all.
void Gossip::hear(const Probe& news, bool first_hand) {
  const Roster& heard = news.roster;
  if (heard.ledger == 0 || !is_roster_size(heard.members.size())) return;
  if (is_foreign(heard.ledger)) {
    const bool founder = roster_.version == 0 && roster_.has(self_);
    if (founder && news.standing.in_quorum && std::ranges::count(heard.former, self_) > 0) elder_ = heard.members;
  } else if (heard.ledger == roster_.ledger) {
    if (heard.rank() > roster_.rank() || (first_hand && heard.rank() == roster_.rank())) roster_ = heard;
  } else if (first_hand || home_ != 0 || (!standing_().in_quorum && (news.standing.in_quorum || roster_.ledger == 0))) {
    roster_ = heard;
  }
}

}  // namespace holdup::ledger
