#include "peer/backfill.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "peer/steward.hpp"
#include "replication/disks.hpp"

namespace holdup::peer {
namespace {

constexpr Nanos kCompareCheckEvery = 100 * kMillisecond;
constexpr Nanos kCompareAgainAfter = 500 * kMillisecond;
constexpr Nanos kDiscardEvery = kSecond, kDiscardFor = 500 * kMillisecond;
constexpr Nanos kGroupsReturnWithin = 10 * kSecond;

}  // namespace

Backfill::Backfill(cluster::Context& context, store::ReportStore& store, Archive& archive)
    : context_(context), store_(store), archive_(archive) {
  scope_.spawn(keep_comparing());
}

wire::Task<> Backfill::keep_comparing() {
  cluster::Health& health = context_.roll.own_health();
  for (std::uint64_t lapses = 0;;) {
    co_await wire::sleep(context_.loop, kCompareCheckEvery);
    // What it fetched in a lapse came from the peers that answered then.
    if (std::exchange(lapses, archive_.lapses()) != archive_.lapses()) health.compared = 0;
    // It soon counts again, and the groups move back. Their keepers meanwhile may have no room for all of their
    // reports.
    if (any_given_up_runs(context_, 0)) discard_at_ = context_.loop.now() + kGroupsReturnWithin;
    const replication::Disks disks = replication::live_disks(context_);
    if (!health.current) continue;
    const cluster::Ref<cluster::Keeping> keeping = context_.ledger().keeping;
    const std::vector<std::size_t> joining = groups_to_join(replication::peers_of(disks));
    // Their drains wait for those reports, until they can be read or this peer would no longer keep them.
    const bool holds_up_drain = std::ranges::any_of(health.lacks_reports_of, [&](const wire::Address& peer) {
      return context_.ledger().peers.at(peer)->duty == cluster::Duty::draining;
    });
    if (health.compared != replication::fingerprint(disks)) {
      health.compared = 0;
    } else if (joining.empty() && !holds_up_drain) {
      co_await discard_others();
      continue;
    }
    const bool done = co_await compare(replication::peers_of(disks));
    if (!done || holds_up_drain) co_await wire::sleep(context_.loop, kCompareAgainAfter);
    if (!done || lapses != archive_.lapses()) continue;
    health.compared = replication::fingerprint(disks);
    if (!joining.empty() && disks == replication::live_disks(context_)) co_await join(joining, keeping);
  }
}

std::vector<std::size_t> Backfill::groups_to_join(const std::set<wire::Address>& live) const {
  const std::vector<cluster::Keeping::Group>& groups = context_.ledger().keeping->groups;
  std::vector<std::size_t> found;
  for (std::size_t i = 0; i < groups.size(); ++i) {
    if (!groups[i].is_followed_by(context_.self.peer) || groups[i].is_served_by(context_.self.peer)) continue;
    const auto has_all = [&](const wire::Address& peer) { return have_all_reports(context_, {peer}, 0); };
    const auto is_unheard = [&, keepers = cluster::keepers(context_)](const wire::Address& peer) {
      if (!keepers.contains(peer) || live.contains(peer)) return false;
      return !needs_stand_in(context_, peer) || std::ranges::none_of(groups[i].serving, has_all);
    };
    if (std::ranges::none_of(groups[i].serving, is_unheard)) found.push_back(i);
  }
  return found;
}

wire::Task<> Backfill::join(std::vector<std::size_t> groups, cluster::Ref<cluster::Keeping> compared_under) {
  constexpr int kAttempts = 5;  // other peers are joining too
  for (int attempt = 0; attempt < kAttempts && context_.mirror.fresh(); ++attempt) {
    cluster::Keeping keeping = *context_.ledger().keeping;
    for (const std::size_t i : groups) {
      cluster::Keeping::Group& group = keeping.groups[i];
      if (group.wanted != compared_under->groups[i].wanted || group.is_served_by(context_.self.peer)) continue;
      group.serving.insert(std::ranges::upper_bound(group.serving, context_.self.peer), context_.self.peer);
    }
    if (keeping.groups == context_.ledger().keeping->groups) co_return;
    ledger::Transaction change{{{cluster::keys::kKeeping, context_.ledger().keeping->revision}},
                               {{cluster::keys::kKeeping, pack(keeping)}}};
    co_await context_.mirror.commit(std::move(change));
  }
}

// The ledger has retired these copies. But the last reports that were lodged here may not have reached the others yet.
wire::Task<> Backfill::discard_others() try {
  if (!context_.ledger().keeping->is_fleet() || context_.loop.now() < discard_at_) co_return;
  discard_at_ = context_.loop.now() + kDiscardEvery;
  const auto may_go = [this, until = context_.loop.now() + kDiscardFor](const std::string& job) {
    const auto& keeping = *context_.ledger().keeping;
    return !keeping.follows(context_.self.peer, job) && store_.range(job) && context_.loop.now() < until &&
           std::ranges::count(store_.damage(), job, &store::ReportStore::Damage::job) == 0 && context_.mirror.fresh() &&
           have_all_reports(context_, keeping.group_of(job).serving, keeping.revision);
  };
  for (const store::ReportStore::Range& held : store_.jobs()) {
    const auto discard = [&store = store_, job = held.job] { store.discard_oldest(job); };
    while (may_go(held.job)) co_await wire::offload(context_.loop, wire::Lane::disk, discard);
  }
} catch (const Error& error) {
  spdlog::warn("cannot delete reports that other peers keep now: {}", error.what());
}

wire::Task<bool> Backfill::compare(std::set<wire::Address> peers) {
  peers.erase(context_.self.peer);
  const auto catalog = co_await cluster::list_reports(context_, std::move(peers));
  if (!catalog) co_return false;
  bool done = true;
  for (const auto& [job, holdings] : catalog->runs) {
    if (!context_.ledger().keeping->follows(context_.self.peer, job)) continue;
    if (!context_.ledger().keeping->serves(context_.self.peer, job)) {
      const cluster::Holding latest = std::ranges::max(holdings, {}, &cluster::Holding::last);
      const bool begun = co_await begin_at_the_end(job, latest);
      done = done && begun;
      if (!begun) continue;
    }
    for (const cluster::Holding& holding : holdings) {
      if (holding.last <= context_.ledger().expired && archive_.lacks_forgotten(job, holding.last)) {
        archive_.fetch_forgotten();
        co_return false;
      }
      if (!archive_.misses(job, holding.last)) continue;
      const bool appended = co_await append_last(job, holding);
      done = done && appended;
    }
    const bool filled = co_await fill(job, std::vector(holdings.begin(), holdings.end()));
    done = done && filled;
  }
  std::set<wire::Address> lacked;
  for (const auto& [job, files] : catalog->unreadable) {
    for (const cluster::Holding& file : files) {
      if (context_.ledger().keeping->follows(context_.self.peer, job) && wants(job, file)) lacked.insert(file.peer);
    }
  }
  context_.roll.own_health().lacks_reports_of = std::move(lacked);
  co_return done;
}

bool Backfill::wants(const std::string& job, const cluster::Holding& file) const {
  WindowId last_lacked = file.last;
  for (const store::ReportStore::Range& run : store_.runs(job)) {
    if (run.first <= file.last && file.last <= run.last) last_lacked = run.first - 1;
  }
  return last_lacked >= file.first && store_.would_keep(job, last_lacked);
}

wire::Task<bool> Backfill::begin_at_the_end(std::string job, cluster::Holding source) {
  if (const cluster::Job* known = context_.ledger().job(job)) {
    co_return archive_.last_held(job) >= (known->reports.empty() ? 0 : known->reports.begin()->first);
  }
  if (source.last > context_.ledger().expired || !archive_.lacks_forgotten(job, source.last)) co_return true;
  co_return co_await append_last(job, source);
}

wire::Task<bool> Backfill::append_last(std::string job, cluster::Holding source) try {
  const cluster::Recall request{{}, job, source.last - 1, 1};
  auto reply = co_await cluster::recall(context_, source.peer, request);
  if (!reply || reply->reports.empty() || reply->reports.front().window != source.last) co_return false;
  if (context_.ledger().job(job) != nullptr && !archive_.misses(job, source.last)) co_return false;
  const auto append = [&store = store_, last = std::move(reply->reports)] { store.append(last); };
  co_await wire::offload(context_.loop, wire::Lane::disk, append);
  co_return true;
} catch (const Error& error) {
  spdlog::debug("cannot fetch the last report of job {:?}: {}", job, error.what());
  co_return false;
}

wire::Task<bool> Backfill::fill(std::string job, std::vector<cluster::Holding> sources) {
  // Room goes to the newest.
  std::ranges::stable_sort(sources, {},
                           [](const auto& source) { return std::pair(source.on_failed_disk, -source.last); });
  bool done = true;
  for (const cluster::Holding& source : sources) {
    const std::vector<store::ReportStore::Range> runs = store_.runs(job);
    for (std::size_t i = runs.size(); i-- > 0;) {
      const WindowId after = std::max(i == 0 ? 0 : runs[i - 1].last, source.first - 1);
      if (after >= std::min(source.last, runs[i].first - 1)) continue;
      const bool reached = co_await reach_back(job, source, after, runs[i].first);
      done = done && reached;
    }
  }
  co_return done;
}

wire::Task<bool> Backfill::reach_back(std::string job, cluster::Holding source, WindowId after, WindowId before) try {
  for (std::uint32_t windows = 1;;) {
    const auto read = [&store = store_, job, before] { return store.read(job, before, 1); };
    const std::vector<store::Published> own = co_await wire::offload(context_.loop, wire::Lane::disk, read);
    if (own.empty() || own.front().window != before) co_return true;  // it keeps no more
    const WindowId wanted = source.last < before ? source.last : own.front().previous;
    // A disk that has failed goes on listing what all others have let go.
    if (wanted <= after || (source.on_failed_disk && !store_.would_keep(job, wanted))) co_return true;

    const cluster::Recall request{{}, job, std::max<WindowId>(wanted - windows, after), windows};
    auto reply = co_await cluster::recall(context_, source.peer, request);
    if (!reply) co_return false;
    std::erase_if(reply->reports, [&](const store::Published& report) { return report.window > wanted; });
    if (reply->reports.empty()) co_return !reply->emptied;
    if (reply->reports.back().window < wanted) {  // so many do not fit in a reply
      windows /= 2;
      continue;
    }
    before = reply->reports.front().window;
    const auto prepend = [&store = store_,
                          earlier = std::make_shared<const std::vector<store::Published>>(std::move(reply->reports)),
                          next = own.front()] {
      if (earlier->back().window != next.previous || follows_on(earlier->back(), next))
        store.prepend(*earlier, next.window);
      return true;
    };
    co_await wire::offload(context_.loop, wire::Lane::disk, prepend);
    windows = std::min(2 * windows, cluster::kRecallReports);
  }
} catch (const Error& error) {
  spdlog::debug("cannot fetch earlier reports of job {:?}: {}", job, error.what());
  co_return false;
}

}  // namespace holdup::peer
