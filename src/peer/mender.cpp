#include "peer/mender.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "peer/lineage.hpp"

namespace holdup::peer {
namespace {

constexpr Nanos kMendEvery = 250 * kMillisecond;
constexpr Nanos kAbandonAfter = 60 * kSecond, kRetryAbandonedEvery = 10 * kSecond;
// A job's newest file is fetched again whole, once the fault has had this long to pass.
constexpr Nanos kSetAsideAfter = 5 * kSecond;

// Runs a step on the disk's lane. Returns whether it succeeded.
wire::Task<bool> on_disk(wire::Loop& loop, std::function<bool()> step) try {
  co_return co_await wire::offload(loop, wire::Lane::disk, std::move(step));
} catch (const Error& error) {
  spdlog::debug("cannot mend reports: {}", error.what());
  co_return false;
}

// Puts those of one job's reports that lie before or between its runs in their places.
void fill_gaps(store::ReportStore& store, std::span<const store::Published> reports) {
  const std::vector<store::ReportStore::Range> runs = store.runs(reports.front().job);
  const auto from = [&](WindowId window) {
    return std::ranges::lower_bound(reports, window, {}, &store::Published::window);
  };
  for (std::size_t i = runs.size(); i-- > 0;) {
    const std::span<const store::Published> lacked(from(i == 0 ? 0 : runs[i - 1].last + 1), from(runs[i].first));
    if (lacked.empty()) continue;
    for (const store::Published& next : store.read(runs[i].job, runs[i].first, 1)) {
      if (lacked.back().window != next.previous || follows_on(lacked.back(), next)) store.prepend(lacked, next.window);
    }
  }
}

}  // namespace

Mender::Mender(cluster::Context& context, store::ReportStore& store) : context_(context), store_(store) {
  scope_.spawn(keep_mending());
}

bool Mender::other_keepers_are_ready() const {
  const auto is_ready = [&](const wire::Address& peer) {
    return peer != context_.self.peer && context_.roll.health(peer).value_or(cluster::Health{}).ready;
  };
  const auto is_covered = [&](const cluster::Keeping::Group& group) {
    return !group.is_followed_by(context_.self.peer) || std::ranges::any_of(group.serving, is_ready);
  };
  return std::ranges::any_of(cluster::keepers(context_), is_ready) &&
         std::ranges::all_of(context_.ledger().keeping->groups, is_covered);
}

wire::Task<> Mender::keep_mending() {
  for (Nanos sound_at = context_.loop.now(), retry_at = 0;;) {
    co_await wire::sleep(context_.loop, kMendEvery);
    const Nanos now = context_.loop.now();
    if (!store_.mending()) sound_at = now;
    if (store_.blind()) {
      // During a restore, that file may have the only copies of the job's last reports.
      const bool set_aside =
          now > sound_at + kSetAsideAfter && other_keepers_are_ready() && context_.mirror.takes_reports();
      const auto recover = [&store = store_, set_aside] {
        store.recover_again(set_aside);
        return true;
      };
      co_await on_disk(context_.loop, recover);
    }
    const bool retrying = now >= retry_at;
    if (retrying) retry_at = now + kRetryAbandonedEvery;
    for (const std::string& file : store_.unreadable_files()) {
      if (retrying && context_.roll.own_health().current && !salvaged_.contains(file)) co_await salvage(file);
    }
    const std::vector<Damage> all = store_.damage();
    const auto is_only_elsewhere = [&](const Damage& damage) {
      return only_elsewhere_.contains({damage.job, damage.first});
    };
    cluster::Health& health = context_.roll.own_health();
    health.cannot_mend = !health.disk_full && std::ranges::any_of(all, is_only_elsewhere);
    for (const Damage& damage : all) {
      if (damage.abandoned && !retrying) continue;
      const Outcome outcome = co_await mend(damage);
      only_elsewhere_.erase({damage.job, damage.first});
      if (outcome == Outcome::only_elsewhere) only_elsewhere_.emplace(damage.job, damage.first);
      if (outcome == Outcome::mended && damage.abandoned) ++context_.roll.own_health().refiled;
      const Nanos patience = outcome == Outcome::failed ? kAbandonAfter : kSetAsideAfter;
      if (outcome == Outcome::mended || outcome == Outcome::only_elsewhere || damage.abandoned ||
          now < sound_at + patience)
        continue;
      spdlog::error("job {:?}: no peer can read its reports from window {} to {}", damage.job, damage.first,
                    damage.last);
      const auto abandon = [&store = store_, damage] {
        store.abandon(damage);
        return true;
      };
      co_await on_disk(context_.loop, abandon);
    }
  }
}

wire::Task<> Mender::salvage(std::string file) try {
  const auto read = [&store = store_, file] {
    return std::make_shared<const std::vector<store::Published>>(store.read_aside(file));
  };
  const auto reports = co_await wire::offload(context_.loop, wire::Lane::disk, read);
  if (!reports->empty()) {
    // The archive sees to the last reports of a job that the ledger knows.
    const bool is_forgotten =
        context_.ledger().job(reports->back().job) == nullptr && reports->back().window <= context_.ledger().expired;
    const auto take = [&store = store_, reports, is_forgotten] {
      const std::uint64_t bytes = store.usage().bytes;
      if (is_forgotten) store.append(*reports);
      fill_gaps(store, *reports);
      return store.usage().bytes != bytes;
    };
    const bool grew = co_await wire::offload(context_.loop, wire::Lane::disk, take);
    if (grew) ++context_.roll.own_health().refiled;
  }
  salvaged_.insert(file);
} catch (const Error& error) {
  spdlog::debug("cannot take reports back from {}: {}", file, error.what());
}

wire::Task<Mender::Outcome> Mender::mend(Damage damage) {
  const auto reexamine = [&store = store_, damage] { return store.reexamine(damage); };
  const bool passed = co_await on_disk(context_.loop, reexamine);
  if (passed) co_return Outcome::mended;
  Outcome outcome = context_.mirror.loaded() ? Outcome::nobody_has_them : Outcome::failed;
  bool is_elsewhere = false;
  for (const wire::Address& peer : cluster::keepers(context_)) {
    if (peer == context_.self.peer) continue;
    std::optional<std::vector<store::Published>> fetched;
    if (context_.roll.health(peer)) fetched = co_await fetch(peer, damage);
    const cluster::LedgerState& ledger = context_.ledger();
    const bool goes_on_keeping =
        ledger.peers.contains(peer) && ledger.peers.at(peer)->is_to_stay() && ledger.keeping->serves(peer, damage.job);
    if (fetched && fetched->empty()) continue;
    outcome = Outcome::failed;
    if (!fetched) continue;
    const auto restore = [&store = store_, all = std::make_shared<std::vector<store::Published>>(std::move(*fetched))] {
      try {
        store.restore(*all);
        return Outcome::mended;
      } catch (const store::ReportStore::Misfit&) {
        return Outcome::failed;
      } catch (const Error& error) {
        spdlog::debug("cannot mend reports: {}", error.what());
        return Outcome::only_elsewhere;
      }
    };
    const Outcome restored = co_await wire::offload(context_.loop, wire::Lane::disk, restore);
    if (restored == Outcome::mended) co_return restored;
    is_elsewhere |= restored != Outcome::failed && goes_on_keeping;
  }
  co_return is_elsewhere ? Outcome::only_elsewhere : outcome;
}

wire::Task<std::optional<std::vector<store::Published>>> Mender::fetch(wire::Address peer, Damage damage) {
  std::vector<store::Published> reports;
  for (WindowId after = damage.first - 1; after < damage.last;) {
    const auto limit = static_cast<std::uint32_t>(std::min<WindowId>(damage.last - after, cluster::kRecallReports));
    const cluster::Recall request{{}, damage.job, after, limit};
    auto reply = co_await cluster::recall(context_, peer, request);
    if (!reply) co_return std::nullopt;
    if (reply->reports.empty() || reply->reports.front().previous > after) {
      if (reply->emptied || reply->archived == 0) co_return std::nullopt;
      co_return std::vector<store::Published>();
    }
    after = reply->reports.back().window;
    for (store::Published& report : reply->reports) {
      if (report.window <= damage.last) reports.push_back(std::move(report));
    }
  }
  co_return reports;
}

}  // namespace holdup::peer
