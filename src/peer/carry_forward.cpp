#include "peer/carry_forward.hpp"

#include <spdlog/spdlog.h>

#include "cluster/table_copy.hpp"

namespace holdup::peer {
namespace {

// The job's sealers and publishers, and other peers with later reports, change the same records.
constexpr int kCarryAttempts = 8;
// Of the 128 operations that etcd takes in a transaction.
constexpr std::size_t kMostReceiptsDropped = 100;

// The store's first report from that window on. Throws Error if there is none.
wire::Task<store::Published> held_from(wire::Loop& loop, store::ReportStore& store, std::string job, WindowId window) {
  const auto read = [&store, job, window] { return store.read(job, window, 1); };
  std::vector<store::Published> found = co_await wire::offload(loop, wire::Lane::disk, read);
  if (found.empty()) throw Error("a job's last report has gone");
  co_return std::move(found.front());
}

bool is_receipt_of(const cluster::Receipt& receipt, const store::Published& report) {
  return receipt.has_body() ? receipt.report() == report.report() : receipt.digest == hash(pack(report));
}

// The latest copy of the job's table in its reports after that window, if they have one.
wire::Task<std::optional<std::string>> last_table_copy(wire::Loop& loop, store::ReportStore& store,
                                                       store::Published last, WindowId after) {
  const auto search = [&store, last, after = std::max(after, last.window - cluster::kTableCopyEvery)] {
    std::optional<std::string> copy;
    for (store::Published report = last;
         !(copy = unpack<cluster::Manifest>(report.manifest).table) && report.previous > after;) {
      std::vector<store::Published> earlier = store.read(report.job, report.previous, 1);
      if (earlier.empty() || earlier.front().window != report.previous) return std::optional<std::string>("");
      report = std::move(earlier.front());
    }
    return copy;
  };
  return wire::offload(loop, wire::Lane::disk, search);
}

// Who was in the job as of that report. `known` is the ledger's table, which is from before it.
cluster::SourceTable table_after(const cluster::Manifest& last, cluster::SourceTable known,
                                 const std::optional<std::string>& copy) {
  std::optional<cluster::SourceTable> copied = copy ? cluster::read_table_copy(*copy) : std::nullopt;
  if (!copied) {
    known.generation = std::max(known.generation, last.spec.generation);
    // A job that declared its workers lists them in any case.
    if (copy && last.spec.is_elastic() && !last.keys.empty()) known.runs.front().lose_track(last.keys.front().worker);
    return known;
  }
  if (known.reopened && !copied->has_sources())
    std::tie(copied->reopened, copied->empty_windows) = std::tie(known.reopened, known.empty_windows);
  copied->ordered_out = std::move(known.ordered_out);
  return *std::move(copied);
}

// Has the job's next report follow that one, with the roster and the objectives that it had then.
ledger::Transaction skipping(const cluster::LedgerState& ledger, const cluster::Job& job, const cluster::Manifest& last,
                             const std::optional<std::string>& table_copy) {
  const std::string& name = last.spec.job;
  const WindowId window = last.spec.window;
  // A job that the ledger has never heard of is entered as one that has closed.
  cluster::JobRecord record{.stream = last.stream, .first = window, .last = window};
  cluster::SourceTable table{.runs = {{.launch = {.workers = last.spec.workers}}}};
  if (job.record) std::tie(record, table) = std::tie(*job.record, *job.table);
  table = table_after(last, std::move(table), table_copy);
  record.decided = record.sealed = window;
  record.next = std::max(record.next, window + 1);
  const bool opens = record.last != cluster::JobRecord::kOpen && table.has_sources();
  if (opens) record.last = cluster::JobRecord::kOpen;
  ledger::Transaction transaction = job.change(name, record, table);
  if (opens) transaction.writes.push_back({cluster::keys::kPlan, ""});  // so that its spans are not trimmed
  if (!job.record) transaction.writes.push_back({cluster::keys::stream(last.stream), ""});
  if (job.ordered_objectives != last.spec.ordered_objectives && job.objectives_revision < ledger.restored_revision) {
    transaction.conditions.push_back({cluster::keys::objectives(name), job.objectives_revision});
    transaction.writes.push_back({cluster::keys::objectives(name), pack(last.spec.ordered_objectives)});
  }
  // The next window then looks no further back than itself, as the backups may lack the events before it.
  transaction.writes.push_back({cluster::keys::manifest(name, window), std::nullopt});
  return transaction;
}

// Nothing if the ledger has decided that report's window otherwise, and gone on.
wire::Task<std::optional<ledger::Transaction>> going_on_from(cluster::Context& context, store::ReportStore& store,
                                                             cluster::Job job, store::Published last) {
  const auto manifest = unpack<cluster::Manifest>(last.manifest);
  const WindowId decided = job.record ? job.record->decided : 0;
  if (decided > last.window) {
    const auto sealed = job.manifests.find(last.window);
    if (sealed == job.manifests.end() || sealed->second->digests != manifest.digests) co_return std::nullopt;
    co_return job.change(last.job, *job.record, *job.table);
  }
  const std::optional<std::string> copy = co_await last_table_copy(context.loop, store, last, decided);
  co_return skipping(context.ledger(), job, manifest, copy);
}

wire::Task<Carried> try_to_carry(cluster::Context& context, store::ReportStore& store, std::string name,
                                 WindowId through) {
  const cluster::Job job = context.ledger().job(name) ? *context.ledger().job(name) : cluster::Job();
  if (job.head >= through) co_return Carried::yes;
  const store::Published last = co_await held_from(context.loop, store, name, through);
  // The ledger's receipts must follow each other, so they go, and this peer answers for those reports.
  ledger::Transaction transaction{{{cluster::keys::head(name), job.head_revision}}};
  for (const auto& [window, receipt] : job.reports) {
    if (transaction.writes.size() == kMostReceiptsDropped) {
      co_await context.mirror.commit(std::move(transaction));
      co_return Carried::not_yet;
    }
    const store::Published held = co_await held_from(context.loop, store, name, window);
    if (!is_receipt_of(*receipt, held)) co_return Carried::forked;
    transaction.writes.push_back({cluster::keys::report(name, window), std::nullopt});
  }
  const std::optional<ledger::Transaction> change = co_await going_on_from(context, store, job, last);
  if (!change) co_return Carried::forked;
  std::ranges::copy(change->conditions, std::back_inserter(transaction.conditions));
  std::ranges::copy(change->writes, std::back_inserter(transaction.writes));
  transaction.writes.push_back({cluster::keys::head(name), pack(last.window)});
  transaction.writes.push_back({cluster::keys::report(name, last.window), pack(last)});
  const bool committed = co_await context.mirror.commit(std::move(transaction));
  if (!committed) co_return Carried::not_yet;
  spdlog::warn("the ledger had lost the reports of job {:?} up to window {}, and now goes on from there", name,
               last.window);
  co_return Carried::yes;
}

}  // namespace

wire::Task<Carried> carry_forward(cluster::Context& context, store::ReportStore& store, std::string name,
                                  WindowId last) try {
  Carried outcome = Carried::not_yet;
  for (int attempt = 0; attempt < kCarryAttempts && outcome == Carried::not_yet; ++attempt)
    outcome = co_await try_to_carry(context, store, name, last);
  co_return outcome;
} catch (const Error& error) {
  spdlog::debug("cannot compare its later reports with the ledger's: {}", error.what());
  co_return Carried::not_yet;
}

}  // namespace holdup::peer
