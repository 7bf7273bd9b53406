#include "peer/last_reports.hpp"

#include <spdlog/spdlog.h>

namespace holdup::peer {
namespace {

constexpr Nanos kLookForEndedJobsEvery = 2 * kSecond;

// Null unless the job has ended, and the ledger has only the digest of its last report.
cluster::Ref<cluster::Receipt> last_digest(const cluster::Job* job) {
  if (job == nullptr || job->head == 0 || job->needed_from() || job->reports.at(job->head)->has_body()) return nullptr;
  return job->reports.at(job->head);
}

wire::Task<> make_whole(cluster::Context& context, cluster::Proposals& proposals, std::string job) try {
  const cluster::Ref<cluster::Receipt> receipt = last_digest(context.ledger().job(job));
  if (!receipt || !context.mirror.fresh()) co_return;
  const cluster::Propose::Item item{job, receipt->window, receipt->digest};
  const std::optional<Blob> packed = co_await proposals.read(item);
  if (!packed) co_return;
  const std::string key = cluster::keys::report(job, receipt->window);
  ledger::Transaction transaction{{{key, receipt->revision}}, {{key, std::string(packed->view())}}};
  co_await context.mirror.commit(std::move(transaction));
} catch (const Error& error) {
  spdlog::debug("cannot read a job's last report: {}", error.what());
}

}  // namespace

wire::Task<> keep_last_reports_whole(cluster::Context& context, cluster::Proposals& proposals) {
  for (;;) {
    co_await wire::sleep(context.loop, kLookForEndedJobsEvery);
    std::vector<std::string> ended;
    for (const auto& [name, job] : context.ledger().jobs) {
      if (last_digest(&job)) ended.push_back(name);
    }
    for (const std::string& job : ended) co_await make_whole(context, proposals, job);
  }
}

}  // namespace holdup::peer
