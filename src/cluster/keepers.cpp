#include "cluster/keepers.hpp"

#include <algorithm>

namespace holdup::cluster {
namespace {

constexpr Nanos kForgottenTimeout = kSecond;

}  // namespace

std::set<wire::Address> keepers(const Context& context, WindowId after) {
  std::set<wire::Address> peers;
  for (const auto& [peer, record] : context.ledger().peers) {
    const bool written_off = record->given_up_through > after && !context.roll.health(peer);
    if (record->duty != Duty::removed && !written_off) peers.insert(peer);
  }
  return peers;
}

wire::Task<std::optional<Replies<Recall>>> recall_forgotten(Context& context, Recall request) {
  std::set<wire::Address> peers = keepers(context, 0);
  peers.insert(context.self.peer);  // it may not have enrolled yet
  const auto caught_up = [revision = context.ledger().expired_revision](const auto& reply) {
    return reply.second.archived >= revision;
  };
  const auto conclusive = [&](const Replies<Recall>& replies) {
    return replies.size() + 1 >= peers.size() || std::ranges::any_of(replies, caught_up);
  };
  Replies<Recall> replies = co_await canvass<Recall>(context, peers, request, kForgottenTimeout, conclusive);
  if (!conclusive(replies)) co_return std::nullopt;
  co_return replies;
}

}  // namespace holdup::cluster
