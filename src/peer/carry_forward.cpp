#include "peer/carry_forward.hpp"

#include <spdlog/spdlog.h>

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

// A job that the ledger has never heard of is entered as one that has closed.
ledger::Transaction entering(const std::string& name, const cluster::Manifest& last) {
  const WindowId window = last.spec.window;
  const cluster::JobRecord record{
      .stream = last.stream, .first = window, .next = window + 1, .last = window, .decided = window, .sealed = window};
  const cluster::SourceTable table{.generation = last.spec.generation,
                                   .runs = {{.launch = {.workers = last.spec.workers}}}};
  ledger::Transaction transaction = cluster::Job().change(name, record, table);
  transaction.writes.push_back({cluster::keys::stream(last.stream), ""});
  return transaction;
}

// Has the job's next report follow that one. Nothing if the ledger has decided its window otherwise, and gone on.
std::optional<ledger::Transaction> skipping(const std::string& name, const cluster::Job& job,
                                            const cluster::Manifest& last) {
  const WindowId window = last.spec.window;
  cluster::JobRecord record = *job.record;
  cluster::SourceTable table = *job.table;
  if (record.decided > window) {
    const auto sealed = job.manifests.find(window);
    if (sealed == job.manifests.end() || sealed->second->digests != last.digests) return std::nullopt;
    return job.change(name, record, table);
  }
  record.decided = record.sealed = window;
  record.next = std::max(record.next, window + 1);
  table.generation = std::max(table.generation, last.spec.generation);
  ledger::Transaction transaction = job.change(name, record, table);
  // The next window then looks no further back than itself, as the backups may lack the events before it.
  transaction.writes.push_back({cluster::keys::manifest(name, window), std::nullopt});
  return transaction;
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
  const auto manifest = unpack<cluster::Manifest>(last.manifest);
  const std::optional<ledger::Transaction> change =
      job.record ? skipping(name, job, manifest) : entering(name, manifest);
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
