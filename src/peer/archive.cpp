#include "peer/archive.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "replication/retire.hpp"

namespace holdup::peer {
namespace {

using cluster::kListedJobs;
using cluster::kRecallReports;

constexpr Nanos kRetryPause = 250 * kMillisecond;
// Past these its reports are stale, and the ledger must not keep them for it.
constexpr Nanos kLongestSync = 5 * kSecond, kLongestRound = 20 * kSecond;
// A round begins to recall no further job once it has this much.
constexpr std::size_t kRoundBytes = 16 * kMiB;
constexpr std::size_t kSearchesAtOnce = 64;
constexpr Nanos kFleetRoundEvery = 25 * kMillisecond;

// Adds the ledger's reports that follow on from `last`. Returns whether there are any.
bool add_following(const cluster::Job& job, WindowId last, std::vector<cluster::Ref<cluster::Receipt>>& receipts) {
  auto next = job.reports.upper_bound(last);
  if (next == job.reports.end() || next->second->previous > last) return false;
  for (; next != job.reports.end(); ++next) receipts.push_back(next->second);
  return true;
}

WindowId window_in(const std::map<std::string, WindowId>& windows, const std::string& job) {
  return windows.contains(job) ? windows.at(job) : 0;
}

}  // namespace

Archive::Archive(cluster::Context& context, store::ReportStore& store, cluster::Bodies& bodies)
    : context_(context), store_(store), bodies_(bodies) {
  file_deferred(store, bodies.own());
  context.router.on<cluster::Recall>([this](cluster::Recall request) { return recall(std::move(request)); });
  context.mirror.on_change([this, checked = std::optional<std::uint64_t>()]() mutable {
    const std::uint64_t restore = context_.ledger().restore;
    const std::optional<std::uint64_t> before = std::exchange(checked, restore);
    if (!before || (restore != 0 && restore != before)) disputes_.check_ledger();
    note_change();
  });
  scope_.spawn(keep_up());
  scope_.spawn(watch_saves());
}

wire::Task<cluster::Recall::Reply> Archive::recall(cluster::Recall request) {
  if (!context_.mirror.refusal().empty() || disputes_.is_ahead())
    throw Error("this peer's reports are of another history than the ledger's");
  if (context_.mirror.is_foreign(request.home)) throw Error("this peer's reports are of another ledger");
  if (store_.blind()) throw Error("this peer cannot tell which reports it has");
  const cluster::Health& health = context_.roll.own_health();
  const ledger::Revision archived = health.current ? health.archived : 0;
  return answer_recall(context_.loop, store_, std::move(request), {.archived = archived, .emptied = emptied_});
}

void Archive::note_change() {
  const cluster::Mirror::Change& change = context_.mirror.last_change();
  if (change.beyond_jobs) changed_.reset();
  if (changed_)
    std::ranges::copy_if(change.jobs, std::inserter(*changed_, changed_->end()), [this](const std::string& job) {
      return context_.ledger().keeping->follows(context_.self.peer, job);
    });
  const auto missed = [this](const auto& job) {
    return context_.ledger().keeping->serves(context_.self.peer, job.first) && last_held(job.first) < job.second;
  };
  may_lack_forgotten_ |=
      (change.snapshot && context_.ledger().expired != 0) || std::ranges::any_of(change.forgotten, missed);
}

WindowId Archive::last_saved(const std::string& job) const {
  const auto range = store_.range(job);
  return range ? range->last : window_in(aged_out_, job);
}

WindowId Archive::last_held(const std::string& job) const { return std::max(last_saved(job), window_in(lost_, job)); }

bool Archive::misses(const std::string& job, WindowId window) const {
  return last_saved(job) < window && window <= window_in(lost_, job);
}

bool Archive::lacks_forgotten(const std::string& job, WindowId last) const {
  // Jobs that have ended are retired oldest first, so an older one than the last to go would not be kept.
  const WindowId held = store_.range(job) ? last_held(job) : store_.usage().evicted_through;
  return !context_.ledger().job(job) && held < last && store_.would_keep(job, last);
}

void Archive::fall_behind() {
  context_.roll.own_health().current = false;
  note_lapse();
}

wire::Task<> Archive::watch_saves() {
  for (std::uint64_t syncs = 0;;) {
    co_await wire::sleep(context_.loop, kRetryPause);
    const std::uint64_t before = std::exchange(syncs, store_.usage().syncs);
    if (before != syncs && syncing_since_) syncing_since_ = context_.loop.now();
    const bool is_hopeless = context_.roll.own_health().hung_disk || context_.loop.now() > round_began_ + kLongestRound;
    if (stuck_on_disk() || (syncing_since_ && is_hopeless)) {
      context_.roll.own_health().current = false;
      stalled_ = true;
    }
  }
}

bool Archive::stuck_on_disk() const { return syncing_since_ && context_.loop.now() > *syncing_since_ + kLongestSync; }

void Archive::plan(Round& round, const std::string& name, const cluster::Job& job, ledger::Revision compared) {
  const cluster::Keeping& keeping = *context_.ledger().keeping;
  WindowId last = last_held(name);
  // The next reports may be only among its proposals, whoever keeps the job now.
  const bool refiles = keeping.is_fleet() && last < job.head &&
                       context_.ledger().gave_up(context_.self.peer, last + 1) && store_.range(name);
  if (!keeping.follows(context_.self.peer, name) && !refiles) return;
  refiles_ |= refiles;
  if (last == job.head && job.head_revision > compared && job.reports.contains(last) && store_.range(name))
    round.receipts.push_back(job.reports.at(last));
  if (last >= job.head) return;
  const bool holds_any = store_.range(name).has_value();
  // A peer that is new to a group begins at the present, and goes on answering for others while Backfill reaches back.
  if (!holds_any && !keeping.serves(context_.self.peer, name) && job.reports.begin()->second->previous > last) {
    last = job.reports.begin()->second->previous;
    note_lapse();
  }
  // A job that runs again after all its reports have aged out needs the last of them to replay the next.
  if (!holds_any && job.reports.contains(last) && job.reports.at(last)->has_body())
    round.receipts.push_back(job.reports.at(last));
  if (!add_following(job, last, round.receipts)) round.behind.emplace(name, job.head);
}

bool Archive::is_listed() const {
  const auto own = context_.ledger().peers.find(context_.self.peer);
  return own != context_.ledger().peers.end() &&
         (own->second->duty != cluster::Duty::removed || own->second->boot == context_.self.boot);
}

wire::Task<> Archive::keep_up() {
  // If it came to refuse a ledger that does not list it, the others would say Healthy beside another history.
  while (!emptied_ && !is_listed()) co_await context_.mirror.changed(kSecond);
  cluster::Health& health = context_.roll.own_health();
  ledger::Revision compared = 0;
  for (bool just_caught_up = false;;) {
    while (!context_.mirror.loaded()) co_await context_.mirror.changed(kSecond);
    if (store_.blind()) {  // it cannot tell where to go on from
      while (store_.blind()) co_await wire::sleep(context_.loop, kRetryPause);
      disputes_.check_ledger();
      continue;
    }
    if (disputes_.is_ahead()) {
      co_await disputes_.carry_ledger_forward();
      if (disputes_.is_ahead()) co_await wire::sleep(context_.loop, kRetryPause);
      continue;
    }
    if (std::exchange(may_lack_forgotten_, false)) {
      fall_behind();
      const bool recovered = co_await recover_forgotten();
      may_lack_forgotten_ |= !recovered;
    }
    const bool lacking = may_lack_forgotten_;
    const ledger::Revision revision = context_.ledger().revision;
    Round round;
    round_began_ = context_.loop.now();
    if (const auto changed = std::exchange(changed_, std::set<std::string>()); changed && health.current) {
      for (const std::string& name : *changed) {
        if (const cluster::Job* job = context_.ledger().job(name)) plan(round, name, *job, compared);
      }
    } else {
      for (const auto& [name, job] : context_.ledger().jobs) plan(round, name, job, compared);
    }
    // The ledger keeps reports only for peers that are current, so it has dropped more while this one caught up.
    if (!round.behind.empty()) just_caught_up ? note_lapse() : fall_behind();
    const bool recalled = co_await recall_missing(round);

    syncing_since_ = context_.loop.now();
    const bool found = co_await find_bodies(round);
    const bool stuck = !found || (round.reports.empty() && (lacking || !round.behind.empty()));
    const bool is_fleet = context_.ledger().keeping->is_fleet();
    bool saved = co_await save(std::move(round.reports), is_fleet && followed_ != 0 ? &round.urgent : nullptr);
    if (saved && found) {
      for (const auto& receipt : round.receipts) bodies_.own().release(receipt->digest);
    }
    if (saved) saved = co_await deferrals_.flush();
    syncing_since_.reset();
    // After a long round, later reports are waiting.
    const bool prompt = !std::exchange(stalled_, false) && context_.loop.now() <= round_began_ + kLongestRound;
    health.current = saved && recalled && found && !lacking && prompt;
    just_caught_up = health.current && !round.behind.empty();
    emptied_ = emptied_ && !health.current;
    if (saved && found) compared = revision;
    if (health.current) {
      health.refiled += std::exchange(refiles_, false) ? 1 : 0;
      followed_ = revision;
      health.archived = deferrals_.archived(revision);
    }
    co_await retire_surplus();
    if (stuck || !saved) {
      co_await wire::sleep(context_.loop, kRetryPause);
    } else if (health.current && context_.ledger().revision == revision) {
      co_await context_.mirror.changed(kSecond);
    }
    const Nanos rest = round_began_ + kFleetRoundEvery - context_.loop.now();
    if (is_fleet && rest > 0) co_await wire::sleep(context_.loop, rest);
  }
}

wire::Task<bool> Archive::recall_missing(Round& round) {
  std::size_t bytes = 0;
  const auto recall_job = [&](std::string name, WindowId head) -> wire::Task<bool> {
    if (bytes > kRoundBytes) co_return false;
    const Lack lack{name, last_held(name), store_.range(name).has_value(), emptied_};
    Receipts receipts = co_await recall_next(context_, bodies_, lack);
    if (receipts.empty()) co_return false;
    if (const cluster::Job* job = context_.ledger().job(name)) add_following(*job, receipts.back()->window, receipts);
    for (const auto& receipt : receipts) bytes += receipt->compressed_report.size();
    round.urgent.insert(name);
    round.receipts.insert(round.receipts.end(), receipts.begin(), receipts.end());
    co_return receipts.back()->window >= head;
  };
  std::vector<wire::Task<bool>> jobs;
  jobs.reserve(round.behind.size());
  for (const auto& [name, head] : round.behind) jobs.push_back(recall_job(name, head));
  const std::vector<bool> whole = co_await wire::gather(context_.loop, std::move(jobs), cluster::kJobsAtOnce);
  co_return std::ranges::count(whole, false) == 0;
}

wire::Task<bool> Archive::find_bodies(Round& round) {
  cluster::Proposals& own = bodies_.own();
  const auto is_at_hand = [&](const auto& receipt) { return receipt->has_body() || own.find(receipt->digest); };
  // A report is committed once a quorum has synced it, which may be before this peer has.
  if (!std::ranges::all_of(round.receipts, is_at_hand)) co_await own.settle();

  std::vector<std::optional<store::Published>> at_hand;
  std::vector<wire::Task<cluster::Bodies::Found>> searches;
  for (const auto& receipt : round.receipts) {
    if (is_at_hand(receipt)) {
      at_hand.emplace_back(receipt->has_body() ? store::Published(*receipt)
                                               : unpack<store::Published>(own.find(receipt->digest)->view()));
    } else {
      at_hand.emplace_back();
      searches.push_back(bodies_.find(receipt));
      round.urgent.insert(receipt->job);
    }
  }
  const auto results = co_await wire::gather(context_.loop, std::move(searches), kSearchesAtOnce);
  std::set<std::string> cut_short;
  auto result = results.begin();
  for (std::size_t i = 0; i < at_hand.size(); ++i) {
    const cluster::Receipt& receipt = *round.receipts[i];
    const cluster::Bodies::Found found = at_hand[i] ? cluster::Bodies::Found{} : *result++;
    if (cut_short.contains(receipt.job)) continue;
    // Those before a lost one are saved first.
    const bool waits = !found.lost || (i > 0 && round.receipts[i - 1]->job == receipt.job &&
                                       last_held(receipt.job) < receipt.previous);
    if (at_hand[i] || found.report) {
      round.reports.push_back(at_hand[i] ? std::move(*at_hand[i]) : store::Published(*found.report));
    } else if (waits) {
      cut_short.insert(receipt.job);
    } else {
      lost_[receipt.job] = receipt.window;
    }
  }
  const bool got_all = cut_short.empty();
  co_return got_all;
}

wire::Task<bool> Archive::recover_forgotten() {
  cluster::Recall request{.limit = kListedJobs, .list = true};
  for (;;) {
    const auto replies = co_await cluster::recall_forgotten(context_, request);
    if (!replies) co_return false;
    std::optional<std::string> all_listed_through;
    cluster::Catalog catalog;
    for (const auto& [peer, reply] : *replies) {
      catalog.add(context_, peer, reply);
      if (reply.listed.size() >= kListedJobs) {
        const std::string& end = reply.listed.back().first;
        all_listed_through = std::min(all_listed_through.value_or(end), end);
      }
    }
    for (const auto& [job, holdings] : catalog.runs) {
      if (all_listed_through && job > *all_listed_through) break;
      if (!context_.ledger().keeping->serves(context_.self.peer, job)) continue;
      for (const cluster::Holding& holding : holdings) {
        const bool recovered = co_await recover(job, holding);
        if (!recovered) co_return false;
      }
    }
    if (!all_listed_through) co_return true;
    request.job = *all_listed_through;
  }
}

wire::Task<bool> Archive::recover(std::string job, cluster::Holding source) {
  cluster::Recall request{{}, job, last_held(job), kRecallReports};
  while (request.after < source.last && lacks_forgotten(job, source.last)) {
    auto reply = co_await cluster::recall(context_, source.peer, request);
    if (!reply) co_return false;
    // Later ones are of a generation that this peer's ledger does not show yet.
    std::erase_if(reply->reports, [this](const auto& report) { return report.window > context_.ledger().expired; });
    if (reply->reports.empty()) break;
    request.after = reply->reports.back().window;
    const bool saved = co_await save(std::move(reply->reports));
    if (!saved) co_return false;
    co_await retire_surplus();
  }
  co_return true;
}

wire::Task<bool> Archive::save(std::vector<store::Published> reports, const std::set<std::string>* urgent) {
  if (reports.empty()) co_return true;
  try {
    const auto shared = std::make_shared<std::vector<store::Published>>(std::move(reports));
    const auto compare = [&lineage = lineage_, shared, expired = context_.ledger().expired] {
      return lineage.contradicted(*shared, expired);
    };
    if (const auto held = co_await wire::offload(context_.loop, wire::Lane::disk, compare)) {
      disputes_.raise(*held);
      co_return false;
    }
    for (store::Published& report : std::exchange(*shared, {})) {
      if (urgent == nullptr || urgent->contains(report.job) || !deferrals_.defer(report, followed_))
        shared->push_back(std::move(report));
    }
    const auto append = [&store = store_, shared] {
      store.append(*shared);
      return true;
    };
    if (!shared->empty()) co_await wire::offload(context_.loop, wire::Lane::disk, append);
  } catch (const Error& error) {
    if (context_.roll.own_health().current) spdlog::error("cannot save reports: {}", error.what());
    co_return false;
  }
  std::erase_if(lost_, [&](const auto& job) { return !context_.ledger().job(job.first); });
  std::erase_if(aged_out_,
                [&](const auto& job) { return store_.range(job.first) || !context_.ledger().job(job.first); });
  co_return true;
}

wire::Task<> Archive::retire_surplus() try {
  if (context_.loop.now() < retire_at_) co_return;
  retire_at_ = context_.loop.now() + kRetryPause;
  store::ReportStore::Surplus surplus = store_.surplus();
  // The next report follows on from the last, whose body the ledger may not have.
  for (auto& [name, floor] : surplus) {
    const cluster::Job* job = context_.ledger().job(name);
    if (job && job->head != 0 && !job->reports.at(job->head)->has_body()) floor = std::min(floor, job->head);
  }
  std::erase_if(surplus, [&](const auto& each) { return !store_.would_drop(each.first, each.second); });
  if (surplus.empty()) co_return;
  const std::string key = cluster::keys::retired_reports(context_.self.peer);
  const bool retired = co_await replication::retire_own(context_, key, pack(surplus));
  if (!retired) co_return;
  const auto drop = [&store = store_, surplus] { return store.drop(surplus); };
  syncing_since_ = context_.loop.now();
  const std::vector<store::ReportStore::Range> gone = co_await wire::offload(context_.loop, wire::Lane::disk, drop);
  syncing_since_.reset();
  for (const store::ReportStore::Range& range : gone) {
    aged_out_[range.job] = range.last;
    lineage_.forget(range.job);
  }
} catch (const Error& error) {
  syncing_since_.reset();
  spdlog::warn("cannot delete old reports: {}", error.what());
}

}  // namespace holdup::peer
