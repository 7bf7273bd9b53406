#include "assembler/janitor.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "assembler/capacity.hpp"
#include "assembler/planner.hpp"
#include "cluster/keepers.hpp"

namespace holdup::assembler {
namespace {

constexpr Nanos kSweepEvery = 2 * kSecond;
constexpr std::size_t kMaxDeletes = 100, kTrimsAtOnce = 4;
// A generation may begin as far back as the spans reach.
constexpr WindowId kKeepSpansWindows = Planner::kReachBackWindows + 30;
// A finished job is remembered, so that a restart continues its chain of reports, until it is this old or there are
// too many.
constexpr WindowId kKeepJobsWindows = 7 * 24 * 60 * 60;
constexpr std::size_t kMaxFinishedJobs = 1024;
// Of the ledger's memory. Their last reports are in etcd, and twice in each peer.
constexpr std::size_t kFinishedJobsPart = 8;
constexpr std::size_t kKeysOfAJob = 8;
constexpr std::size_t kFailuresForWarning = 15;

void erase(std::vector<ledger::Transaction>& transactions, std::string key) {
  if (transactions.empty() || transactions.back().writes.size() == kMaxDeletes) transactions.emplace_back();
  transactions.back().writes.push_back({std::move(key), std::nullopt});
}

}  // namespace

Janitor::Janitor(cluster::Context& context) : context_(context) { scope_.spawn(sweep()); }

wire::Task<> Janitor::sweep() {
  for (;;) {
    co_await wire::sleep(context_.loop, kSweepEvery);
    if (!context_.mirror.fresh() || context_.open_window() == 0 || context_.roll.rank(0) != 0) continue;
    for (const auto chore : {&Janitor::trim_jobs, &Janitor::trim_spans, &Janitor::expire_jobs}) {
      const auto commit = [this](ledger::Transaction transaction) -> wire::Task<bool> {
        if (!context_.mirror.fresh()) co_return false;
        co_return co_await context_.mirror.commit(std::move(transaction));
      };
      for (bool more = true; more;) {
        std::vector<wire::Task<bool>> commits;
        for (ledger::Transaction& transaction : (this->*chore)()) commits.push_back(commit(std::move(transaction)));
        const std::vector<bool> applied = co_await wire::gather(context_.loop, std::move(commits), kTrimsAtOnce);
        note_outcomes(applied);
        more = chore == &Janitor::expire_jobs && !applied.empty() && applied.front();
      }
    }
  }
}

// A deletion may lose a race with a change to its record, and the next sweep repeats it.
void Janitor::note_outcomes(const std::vector<bool>& applied) {
  const auto failed = static_cast<std::size_t>(std::ranges::count(applied, false));
  context_.counters.deletions_failed += failed;
  if (failed < applied.size()) failures_in_a_row_ = 0;
  if (failed > 0 && failed == applied.size() && ++failures_in_a_row_ % kFailuresForWarning == 0)
    spdlog::warn("the ledger has confirmed none of the last {} deletions of old records, so it grows",
                 failures_in_a_row_);
}

Janitor::Transactions Janitor::trim_jobs() const {
  Transactions transactions;
  const cluster::Archived archived(context_);
  for (const auto& [name, job] : context_.ledger().jobs) {
    // The last report stays, for the next one to follow on from.
    const ledger::Revision safe = archived.of(name);
    for (const auto& [window, report] : job.reports) {
      if (window >= job.head || report->revision > safe) break;
      erase(transactions, cluster::keys::report(name, window));
    }
    const WindowId needed = job.needed_from().value_or(job.head + 1);
    for (const auto& [window, manifest] : job.manifests) {
      if (window >= needed) break;
      erase(transactions, cluster::keys::manifest(name, window));
    }
  }
  return transactions;
}

Janitor::Transactions Janitor::trim_spans() const {
  const cluster::LedgerState& ledger = context_.ledger();
  WindowId needed = std::min(context_.open_window(), ledger.spans_end()) - kKeepSpansWindows;
  for (const auto& [name, job] : ledger.jobs) needed = std::min(needed, job.needed_from().value_or(needed));
  Transactions transactions;
  for (const auto& [first, span] : ledger.spans) {
    if (span->last < needed) erase(transactions, cluster::keys::span(first));
  }
  if (transactions.empty()) return {};
  // Only the oldest go, since a gap among the spans would be taken for a hole.
  return {{{{cluster::keys::kPlan, ledger.plan_revision}}, std::move(transactions.front().writes)}};
}

Janitor::Transactions Janitor::expire_jobs() const {
  const cluster::LedgerState& ledger = context_.ledger();
  const cluster::Archived archived(context_);
  const auto bytes_of = [](const cluster::Job& job) {
    const store::Published* last = job.reports.empty() ? nullptr : job.reports.begin()->second.get();
    return last == nullptr ? 0 : last->job.size() + last->compressed_report.size() + last->manifest.size();
  };
  std::multimap<WindowId, const std::string*> finished;  // by head
  std::size_t bytes = 0;                                 // of their last reports
  for (const auto& [name, job] : ledger.jobs) {
    if (job.needed_from() || !job.manifests.empty() || job.reports.size() > 1 || job.head_revision > archived.of(name))
      continue;
    finished.emplace(job.head, &name);
    bytes += bytes_of(job);
  }
  ledger::Transaction transaction;
  WindowId expired = ledger.expired;
  for (; !finished.empty() && transaction.writes.size() + kKeysOfAJob < kMaxDeletes; finished.erase(finished.begin())) {
    const std::string& name = *finished.begin()->second;
    const cluster::Job& job = *ledger.job(name);
    // Thousands of jobs may restart together, and each keeps its place meanwhile.
    const bool are_few = finished.size() <= kMaxFinishedJobs || has_place(&job, context_.open_window());
    const bool has_room = are_few && bytes <= context_.memory.ledger / kFinishedJobsPart;
    // One that closed with no report is kept while its next generation could be given windows that have been fenced.
    const WindowId kept_until = std::max(job.head + kKeepJobsWindows, job.record->last + kKeepSpansWindows);
    if (has_room && kept_until > context_.open_window()) break;
    transaction.conditions.push_back({cluster::keys::job(name), job.record->revision});
    const std::array<std::string, kKeysOfAJob> keys{cluster::keys::job(name),
                                                    cluster::keys::sources(name),
                                                    cluster::keys::rivals(name),
                                                    cluster::keys::head(name),
                                                    cluster::keys::report(name, job.head),
                                                    cluster::keys::acceptance(name),
                                                    cluster::keys::objectives(name),
                                                    cluster::keys::stream(job.record->stream)};
    for (const std::string& key : keys) transaction.writes.push_back({key, std::nullopt});
    expired = std::max(expired, job.head);
    bytes -= bytes_of(job);
  }
  if (transaction.writes.empty()) return {};
  transaction.conditions.push_back({cluster::keys::kExpired, ledger.expired_revision});
  transaction.writes.push_back({cluster::keys::kExpired, pack(expired)});
  return {transaction};
}

}  // namespace holdup::assembler
