#include "ledger/coordinator.hpp"

#include <fmt/format.h>

#include "ledger/recovery.hpp"

namespace holdup::ledger {
namespace {

constexpr int kRoundsForEveryPair = 3;

}  // namespace

Coordinator::Coordinator(wire::Address self, wire::Loop& loop, wire::Network& network, wire::Router& router)
    : self_(std::move(self)), loop_(loop), network_(network) {
  router.on<GiveUp>([this](GiveUp request) { return serve(std::move(request)); });
}

wire::Task<Done> Coordinator::serve(GiveUp request) {
  given_up_.insert(request.member);
  next_round_at_ = 0;
  co_return Done{};
}

void Coordinator::saw_quorum() {
  electing_since_ = loop_.now();
  rounds_ = 0;
  started_one_ = false;
  next_round_at_ = 0;
  given_up_.clear();
  obstacle_.clear();
}

wire::Task<std::string> Coordinator::saw_none(Roster roster, Gossip::Sighting sighting) {
  const std::vector<wire::Address>& members = roster.members;
  const auto is_present = [&](const auto& member) { return std::ranges::count(sighting.absent, member) == 0; };
  const bool my_turn = *std::ranges::find_if(members, is_present) == self_;
  std::erase_if(sighting.absent, [this](const wire::Address& member) { return given_up_.contains(member); });
  if (!sighting.absent.empty() || !my_turn) {
    electing_since_ = loop_.now();
    next_round_at_ = 0;
    obstacle_ = "";
    if (!sighting.absent.empty()) co_return fmt::format("waiting for {}", fmt::join(sighting.absent, " and "));
  }

  const bool may_elect = sighting.voters >= (started_one_ ? 1 : majority_of(members.size())) &&
                         loop_.now() - electing_since_ < kPatience + 4 * backoff(rounds_);
  if (my_turn && !may_elect && loop_.now() >= next_round_at_) {
    try {
      const Recovered recovered = co_await recover(loop_, network_, roster, given_up_, rounds_);
      const std::vector<wire::Address>& behind = recovered.behind;
      started_one_ = recovered.alone;
      obstacle_.clear();
      // As with backups taken in turn: the latest log no longer counts the lives of the members that wrote the others.
      if (rounds_ >= kRoundsForEveryPair && behind.size() >= majority_of(members.size())) {
        obstacle_ = fmt::format("the logs of {} are too old to start beside the {}", fmt::join(behind, " and "),
                                members.size() == kLeastMembers ? "third" : "rest");
      }
      next_round_at_ = loop_.now() + backoff(++rounds_);
    } catch (const Error& error) {
      if (obstacle_ == error.what()) next_round_at_ = loop_.now() + backoff(4);
      obstacle_ = error.what();
    }
    electing_since_ = loop_.now();
  }
  const std::string& obstacle = my_turn ? obstacle_ : sighting.obstacle;
  co_return obstacle.empty() ? std::string("starting the members") : obstacle;
}

}  // namespace holdup::ledger
