#include "cluster/keepers.hpp"

#include <algorithm>

namespace holdup::cluster {
namespace {

constexpr Nanos kForgottenTimeout = kSecond;
// A peer that has just started has heard from nobody.
constexpr Nanos kWriteOffAfter = 3 * kSecond;

}  // namespace

std::set<wire::Address> keepers(const Context& context) {
  std::set<wire::Address> peers{context.self.peer};  // it may not have enrolled yet
  for (const auto& [peer, record] : context.ledger().peers) {
    const bool written_off = record->is_given_up() && context.roll.silent_for(peer) >= kWriteOffAfter;
    if (record->duty != Duty::removed && !written_off) peers.insert(peer);
  }
  return peers;
}

bool could_be_elsewhere(const Context& context, const std::string& job, const std::set<wire::Address>& witnesses) {
  std::vector<wire::Address> others;
  std::ranges::copy_if(keepers(context), std::back_inserter(others), [&](const wire::Address& peer) {
    return !witnesses.contains(peer) && context.ledger().keeping->follows(peer, job);
  });
  return Redundancy(context.ledger()).enough(others);
}

Archived::Archived(const Context& context) : keeping_(context.ledger().keeping) {
  const Redundancy redundancy(context.ledger());
  const auto add = [&](const Keeping::Group* group) {
    ledger::Revision least = std::numeric_limits<ledger::Revision>::max();
    std::vector<wire::Address> staying;
    for (const auto& [peer, record] : context.ledger().peers) {
      if (group != nullptr && !group->is_followed_by(peer)) continue;
      const auto& health = context.roll.health(peer);
      if (!health || !health->current || !health->following) continue;
      least = std::min(least, health->archived);
      if (record->duty == Duty::active && (group == nullptr || group->is_served_by(peer))) staying.push_back(peer);
    }
    revisions_.push_back(redundancy.enough(staying) ? least : 0);
  };
  for (const Keeping::Group& group : keeping_->groups) add(&group);
  if (!keeping_->is_fleet()) add(nullptr);
}

wire::Task<std::optional<Recall::Reply>> recall(Context& context, wire::Address peer, Recall request) {
  request.home = context.mirror.home();
  co_return co_await wire::call(context.network, peer, std::move(request), kRecallTimeout);
}

wire::Task<Replies<Recall>> recall(Context& context, std::set<wire::Address> peers, Recall request, Nanos timeout,
                                   std::function<bool(const Replies<Recall>&)> enough) {
  request.home = context.mirror.home();
  return canvass<Recall>(context, std::move(peers), std::move(request), timeout, std::move(enough));
}

wire::Task<std::optional<Replies<Recall>>> recall_forgotten(Context& context, Recall request) {
  const std::set<wire::Address> peers = keepers(context);
  const Ref<Keeping> keeping = context.ledger().keeping;
  const auto any_caught_up = [&, revision = context.ledger().expired_revision](const Replies<Recall>& replies) {
    const auto among = [&](const Keeping::Group* group) {
      return std::ranges::any_of(replies, [&](const auto& reply) {
        return reply.second.archived >= revision && (group == nullptr || group->is_served_by(reply.first));
      });
    };
    if (!keeping->is_fleet()) return among(nullptr);
    if (!request.list) return among(&keeping->group_of(request.job));
    return std::ranges::all_of(keeping->groups, [&](const Keeping::Group& group) {
      return !group.is_served_by(context.self.peer) || among(&group);
    });
  };
  const auto covered = [&](const Replies<Recall>& replies) {
    const std::size_t witnesses = std::ranges::count_if(replies, [](const auto& each) { return !each.second.emptied; });
    return replies.size() == peers.size() || witnesses + 1 >= peers.size() || any_caught_up(replies);
  };
  // One that has caught up may keep less than another.
  const auto enough = [&](const Replies<Recall>& replies) {
    return covered(replies) && std::ranges::all_of(peers, [&](const wire::Address& peer) {
             return replies.contains(peer) || context.roll.silent_for(peer) >= kForgottenTimeout;
           });
  };
  Replies<Recall> replies = co_await recall(context, peers, request, kForgottenTimeout, enough);
  if (!covered(replies)) co_return std::nullopt;
  co_return replies;
}

void Catalog::add(const Context& context, const wire::Address& peer, const Recall::Reply& reply) {
  const auto& health = context.roll.health(peer);
  const bool has_failed = health && !health->disk_works();
  for (std::size_t i = 0; i < reply.listed.size(); ++i) {
    const auto& [job, last] = reply.listed[i];
    runs[job].insert({has_failed, reply.firsts.at(i), last, peer});
  }
  for (const auto& [job, first, last] : reply.unreadable) unreadable[job].insert({has_failed, first, last, peer});
}

wire::Task<std::optional<Catalog>> list_reports(Context& context, std::set<wire::Address> peers) {
  Catalog catalog;
  for (const wire::Address& peer : peers) {
    for (Recall request{.limit = kListedJobs, .list = true};;) {
      const auto reply = co_await recall(context, peer, request);
      if (!reply) co_return std::nullopt;
      catalog.add(context, peer, *reply);
      if (reply->listed.size() < kListedJobs) break;
      request.job = reply->listed.back().first;
    }
  }
  co_return catalog;
}

}  // namespace holdup::cluster
