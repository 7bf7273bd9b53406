#include "assembler/janitor.hpp"

#include <algorithm>

#include "assembler/planner.hpp"

namespace holdup::assembler {
namespace {

constexpr Nanos kSweepEvery = 2 * kSecond;
constexpr std::size_t kMaxDeletes = 100;
// A generation may begin as far back as the spans reach.
constexpr WindowId kKeepSpansWindows = Planner::kReachBackWindows + 30;
// A finished job is remembered, so that a restart continues its chain of reports, until it is this old or there are
// too many.
constexpr WindowId kKeepJobsWindows = 7 * 24 * 60 * 60;
constexpr std::size_t kMaxJobs = 1024;
// Of the ledger's memory. Their last reports are in etcd, and twice in each peer.
constexpr std::size_t kFinishedJobsPart = 8;

void erase(ledger::Transaction& transaction, std::string key) {
  if (transaction.writes.size() < kMaxDeletes) transaction.writes.push_back({std::move(key), std::nullopt});
}

}  // namespace

Janitor::Janitor(cluster::Context& context) : context_(context) { scope_.spawn(sweep()); }

wire::Task<> Janitor::sweep() {
  for (;;) {
    co_await wire::sleep(context_.loop, kSweepEvery);
    if (!context_.mirror.fresh() || context_.open_window() == 0 || context_.roll.rank(0) != 0) continue;
    for (const auto chore : {&Janitor::trim_jobs, &Janitor::trim_spans, &Janitor::expire_job}) {
      for (bool more = true; more;) {
        ledger::Transaction transaction = (this->*chore)();
        if (transaction.writes.empty()) break;
        const bool whole = transaction.writes.size() < kMaxDeletes && chore != &Janitor::expire_job;
        const bool applied = co_await context_.mirror.commit(std::move(transaction));
        more = applied && !whole;
      }
    }
  }
}

ledger::Revision Janitor::archived() const {
  std::vector<ledger::Revision> revisions;
  std::vector<wire::Address> staying;
  for (const auto& [peer, record] : context_.ledger().peers) {
    const auto health = context_.roll.health(peer);
    if (!health || !health->current || !health->following) continue;
    revisions.push_back(health->archived);
    if (record->duty == cluster::Duty::active) staying.push_back(peer);
  }
  return cluster::Redundancy(context_.ledger()).enough(staying) ? std::ranges::min(revisions) : 0;
}

ledger::Transaction Janitor::trim_jobs() const {
  ledger::Transaction transaction;
  const ledger::Revision safe = archived();
  for (const auto& [name, job] : context_.ledger().jobs) {
    // The last report stays, for the next one to follow on from.
    for (const auto& [window, report] : job.reports) {
      if (window < job.head && report->revision <= safe) erase(transaction, cluster::keys::report(name, window));
    }
    const WindowId needed = job.needed_from().value_or(job.head + 1);
    for (const auto& [window, manifest] : job.manifests) {
      if (window < needed) erase(transaction, cluster::keys::manifest(name, window));
    }
  }
  return transaction;
}

ledger::Transaction Janitor::trim_spans() const {
  const cluster::LedgerState& ledger = context_.ledger();
  WindowId needed = std::min(context_.open_window(), ledger.spans_end()) - kKeepSpansWindows;
  for (const auto& [name, job] : ledger.jobs) needed = std::min(needed, job.needed_from().value_or(needed));
  ledger::Transaction transaction{{{cluster::keys::kPlan, ledger.plan_revision}}, {}};
  for (const auto& [first, span] : ledger.spans) {
    if (span->last < needed) erase(transaction, cluster::keys::span(first));
  }
  return transaction;
}

ledger::Transaction Janitor::expire_job() const {
  const cluster::LedgerState& ledger = context_.ledger();
  const ledger::Revision safe = archived();
  const std::pair<const std::string, cluster::Job>* oldest = nullptr;
  std::size_t bytes = 0;  // of finished jobs' last reports
  for (const auto& entry : ledger.jobs) {
    const cluster::Job& job = entry.second;
    const bool finished =
        !job.needed_from() && job.manifests.empty() && job.reports.size() <= 1 && job.head_revision <= safe;
    if (!finished) continue;
    for (const auto& [window, report] : job.reports)
      bytes += report->compressed_report.size() + report->manifest.size();
    if (!oldest || job.head < oldest->second.head) oldest = &entry;
  }
  if (!oldest) return {};
  const auto& [name, job] = *oldest;
  const bool has_room = ledger.jobs.size() <= kMaxJobs && bytes <= context_.memory.ledger / kFinishedJobsPart;
  // One that closed with no report is kept while its next generation could be given windows that have been fenced.
  const WindowId kept_until = std::max(job.head + kKeepJobsWindows, job.record->last + kKeepSpansWindows);
  if (has_room && kept_until > context_.open_window()) return {};
  return {{{cluster::keys::job(name), job.record->revision}},
          {{cluster::keys::job(name), std::nullopt},
           {cluster::keys::sources(name), std::nullopt},
           {cluster::keys::rivals(name), std::nullopt},
           {cluster::keys::head(name), std::nullopt},
           {cluster::keys::report(name, job.head), std::nullopt},
           {cluster::keys::acceptance(name), std::nullopt},
           {cluster::keys::kExpired, pack(std::max(ledger.expired, job.head))}}};
}

}  // namespace holdup::assembler
