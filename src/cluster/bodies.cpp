#include "cluster/bodies.hpp"

#include <spdlog/spdlog.h>

#include "base/hash.hpp"
#include "cluster/keepers.hpp"
#include "cluster/redundancy.hpp"

namespace holdup::cluster {
namespace {

constexpr Nanos kProposeTimeout = 2 * kSecond, kReclaimTimeout = kSecond;
constexpr Nanos kLeastBetweenProposals = 25 * kMillisecond;
constexpr Nanos kWatchLodgingEvery = 250 * kMillisecond;
constexpr std::size_t kProposeBytes = kMiB;

Bodies::Found found_in(const Blob& packed) {
  return {std::make_shared<const store::Published>(unpack<store::Published>(packed.view()))};
}

}  // namespace

struct Bodies::Lodging {
  Redundancy redundancy;
  std::vector<wire::Address> hoped_for, synced;  // the first includes the second
  wire::Promise<bool> news;
};

wire::Task<bool> Bodies::lodge(store::Proposal proposal) {
  const auto is_away = [&](const wire::Address& peer) { return !context_.roll.responsive(peer); };
  const auto lodging = std::make_shared<Lodging>();
  lodging->redundancy = Redundancy(context_.ledger());
  lodging->hoped_for = context_.ledger().keeping->group_of(proposal.job).followers();
  std::erase_if(lodging->hoped_for, [&](const wire::Address& peer) { return !context_.roll.health(peer); });
  remember(proposal);
  for (const wire::Address& peer : lodging->hoped_for) {
    Outbox& outbox = outboxes_[peer];
    outbox.request.items.push_back({proposal.job, proposal.window, proposal.digest});
    outbox.request.blobs.push_back(proposal.packed);
    outbox.lodgings.push_back(lodging);
    outbox.bytes += proposal.packed.size();
    if (!outbox.resting) scope_.spawn(empty_outbox(peer));
    if (outbox.bytes >= kProposeBytes) scope_.spawn(send(peer));
  }
  while (!lodging->redundancy.enough(lodging->synced)) {
    std::vector<wire::Address> likely = lodging->hoped_for;
    std::erase_if(likely, is_away);
    if (!lodging->redundancy.enough(likely)) co_return false;
    const wire::Promise<bool> news = lodging->news = {};
    context_.loop.after(kWatchLodgingEvery, [news] { news.set(false); });
    co_await news;
  }
  co_return true;
}

wire::Task<> Bodies::empty_outbox(wire::Address peer) {
  Outbox& outbox = outboxes_.at(peer);
  outbox.resting = true;
  while (!outbox.lodgings.empty()) {
    scope_.spawn(send(peer));
    co_await wire::sleep(context_.loop, kLeastBetweenProposals);
  }
  outbox.resting = false;
}

wire::Task<> Bodies::send(wire::Address peer) {
  Outbox sent = std::exchange(outboxes_.at(peer), {.resting = true});
  sent.request.home = context_.mirror.home();
  const auto reply =
      co_await wire::call(context_.network, peer, std::move(sent.request), context_.roll.stretch(kProposeTimeout));
  for (const std::shared_ptr<Lodging>& lodging : sent.lodgings) {
    const bool synced = reply && reply->synced;
    if (synced) {
      lodging->synced.push_back(peer);
    } else {
      std::erase(lodging->hoped_for, peer);
    }
    if (!synced || lodging->redundancy.enough(lodging->synced)) wire::Promise<bool>(lodging->news).set(true);
  }
}

void Bodies::remember(const store::Proposal& proposal) {
  if (latest_bytes_ > context_.memory.copies / 8) {
    earlier_ = std::exchange(latest_, {});
    latest_bytes_ = 0;
  }
  latest_bytes_ += proposal.packed.size() - std::exchange(latest_[proposal.job], proposal).packed.size();
}

wire::Task<Bodies::Found> Bodies::find(Ref<Receipt> receipt) {
  if (receipt->has_body()) co_return Found{receipt};
  for (const auto* lodged : {&latest_, &earlier_}) {
    const auto last = lodged->find(receipt->job);
    if (last != lodged->end() && last->second.digest == receipt->digest) co_return found_in(last->second.packed);
  }
  try {
    const Propose::Item item{receipt->job, receipt->window, receipt->digest};
    const std::optional<Blob> own = co_await own_.read(item);
    if (own) co_return found_in(*own);
  } catch (const Error& error) {
    spdlog::debug("{}", error.what());
  }
  Found found = co_await reclaim(receipt, false);
  if (!found.report) found = co_await reclaim(receipt, true);
  // While its group moves, one round could find it not yet on one peer, and no longer on another.
  if (found.lost) found = co_await reclaim(receipt, true);
  co_return found;
}

wire::Task<Bodies::Found> Bodies::find_last_before(Ref<Receipt> lost) {
  const std::set<wire::Address> asked = keepers(context_);
  const auto all_answered = [&](const Replies<Recall>& replies) {
    return std::ranges::all_of(asked, [&](const wire::Address& peer) {
      const auto& health = context_.roll.health(peer);
      return replies.contains(peer) || !health || !health->following;
    });
  };
  const Recall request{.job = lost->job, .last = true};
  Replies<Recall> replies = co_await recall(context_, asked, request, kRecallTimeout, all_answered);
  const Job* job = context_.ledger().job(lost->job);
  if (job == nullptr || !all_answered(replies)) co_return Found{};
  std::shared_ptr<const store::Published> filed;
  for (auto& [peer, reply] : replies) {
    for (store::Published& report : reply.reports) {
      if (report.window <= lost->window && (!filed || report.window > filed->window))
        filed = std::make_shared<const store::Published>(std::move(report));
    }
  }
  // Later ones may be only among the keepers' proposals, or in the ledger.
  const std::map<WindowId, Ref<Receipt>> receipts(job->reports.upper_bound(filed ? filed->window : 0),
                                                  job->reports.end());
  for (auto receipt = std::reverse_iterator(receipts.lower_bound(lost->window)); receipt != receipts.rend();
       ++receipt) {
    const Found found = co_await find(receipt->second);
    if (!found.lost) co_return found;
  }
  co_return Found{filed, !filed};
}

wire::Task<Bodies::Found> Bodies::reclaim(Ref<Receipt> receipt, bool of_all) {
  if (!context_.mirror.loaded()) co_return Found{};
  const Keeping::Group group = context_.ledger().keeping->group_of(receipt->job);
  std::set<wire::Address> asked = keepers(context_);
  std::erase_if(asked, [&](const wire::Address& peer) {
    return !of_all && (peer == context_.self.peer || !group.is_followed_by(peer) || !context_.roll.responsive(peer));
  });
  const auto has_it = [&](const auto& reply) {
    return !reply.second.blobs.empty() && hash(reply.second.blobs.front().view()) == receipt->digest;
  };
  const auto enough = [&](const Replies<Reclaim>& replies) {
    const auto is_done = [&](const wire::Address& peer) {
      return replies.contains(peer) || !context_.roll.health(peer);
    };
    return std::ranges::any_of(replies, has_it) || std::ranges::all_of(asked, is_done);
  };
  const Reclaim request{{}, context_.mirror.home(), {receipt->job, receipt->window, receipt->digest}};
  const Replies<Reclaim> replies = co_await canvass<Reclaim>(context_, asked, request, kReclaimTimeout, enough);
  if (const auto holder = std::ranges::find_if(replies, has_it); holder != replies.end())
    co_return found_in(holder->second.blobs.front());

  std::vector<wire::Address> done_with_it;  // they have let it go, or found it lost
  std::set<wire::Address> witnesses;
  for (const auto& [peer, reply] : replies) {
    if (group.is_served_by(peer) && reply.archived >= receipt->revision) done_with_it.push_back(peer);
    if (!reply.emptied) witnesses.insert(peer);
  }
  const bool has_aged_out = may_have_aged_out(*receipt) && !could_be_elsewhere(context_, receipt->job, witnesses);
  co_return Found{nullptr,
                  replies.size() == asked.size() || has_aged_out || Redundancy(context_.ledger()).enough(done_with_it)};
}

// An earlier release let a job's last report age out, though the ledger had only its digest.
bool Bodies::may_have_aged_out(const Receipt& receipt) const {
  return std::ranges::any_of(context_.ledger().jobs, [&](const auto& other) {
    return store_.may_have_aged_out(other.second.head - receipt.window);
  });
}

}  // namespace holdup::cluster
