#include "peer/recall.hpp"

#include <algorithm>

#include "cluster/keepers.hpp"
#include "peer/lineage.hpp"

namespace holdup::peer {
namespace {

constexpr std::size_t kRecallBytes = 4 * kMiB;

cluster::Ref<cluster::Receipt> receipt_of(store::Published report) {
  return std::make_shared<cluster::Stored<cluster::Receipt>>(cluster::Stored<cluster::Receipt>{{std::move(report)}});
}

wire::Task<cluster::Recall::Reply> list_jobs(const store::ReportStore& store, cluster::Recall request,
                                             cluster::Recall::Reply reply) {
  for (const store::ReportStore::Range& held : store.jobs()) {
    if (reply.listed.size() >= std::min(request.limit, cluster::kListedJobs)) break;
    if (held.job <= request.job) continue;
    for (const store::ReportStore::Range& run : store.runs(held.job)) {
      reply.listed.emplace_back(run.job, run.last);
      reply.firsts.push_back(run.first);
    }
  }
  for (const store::ReportStore::Damage& file : store.damage())
    reply.unreadable.emplace_back(file.job, file.first, file.last);
  co_return reply;
}

// The reports after `last` and before `next` that are among this peer's proposals. Nothing if it cannot tell yet.
wire::Task<std::optional<Receipts>> unfiled_between(cluster::Bodies& bodies, WindowId last,
                                                    cluster::Ref<cluster::Receipt> next) {
  std::vector<store::Proposal> proposals = bodies.own().of(next->job);
  std::erase_if(proposals,
                [&](const store::Proposal& each) { return each.window <= last || each.window > next->previous; });
  Receipts unfiled;
  if (proposals.empty()) co_return unfiled;
  const cluster::Bodies::Found found = co_await bodies.find(next);
  if (!found.report && !found.lost) co_return std::nullopt;
  std::ranges::transform(committed_among(proposals, found.report.get()), std::back_inserter(unfiled), receipt_of);
  co_return unfiled;
}

}  // namespace

wire::Task<cluster::Recall::Reply> answer_recall(wire::Loop& loop, store::ReportStore& store, cluster::Recall request,
                                                 const cluster::Recall::Reply& blank) {
  if (request.list) return list_jobs(store, std::move(request), blank);
  return wire::offload(loop, wire::Lane::disk, [&store, request = std::move(request), blank] {
    cluster::Recall::Reply reply = blank;
    std::size_t bytes = 0;
    const auto held = store.range(request.job);
    const WindowId from = request.last && held ? held->last : request.after + 1;
    for (auto& report :
         store.read(request.job, from, request.last ? 1 : std::min(request.limit, cluster::kRecallReports))) {
      if (bytes > kRecallBytes) break;
      bytes += report.compressed_report.size() + report.manifest.size();
      reply.reports.push_back(std::move(report));
    }
    return reply;
  });
}

wire::Task<Receipts> recall_next(cluster::Context& context, cluster::Bodies& bodies, Lack lack) {
  using Replies = cluster::Replies<cluster::Recall>;
  const std::string& job = lack.job;
  const WindowId last = lack.after;
  std::set<wire::Address> others = cluster::keepers(context);
  others.erase(context.self.peer);
  const cluster::Job* asked = context.ledger().job(job);
  if (asked == nullptr || asked->reports.empty()) co_return Receipts();
  const ledger::Revision later = asked->reports.begin()->second->revision;
  const auto settled = [&](const Replies& replies) {
    return replies.size() == others.size() || std::ranges::any_of(replies, [&](const auto& reply) {
             return !reply.second.reports.empty() && reply.second.reports.front().previous <= last;
           });
  };
  // What a silent peer has can be put in its place later. So it is enough to hear one of the peers that any report was
  // on or, with none held, a keeper that has saved later reports. (One that is cut off may feel current and have seen
  // none.)
  const auto conclusive = [&](const Replies& replies) {
    std::set<wire::Address> witnesses;
    if (!lack.emptied) witnesses.insert(context.self.peer);
    for (const auto& [peer, reply] : replies) {
      if (!reply.emptied) witnesses.insert(peer);
    }
    const auto saved_later = [&](const auto& reply) {
      return reply.second.archived >= later && context.ledger().keeping->serves(reply.first, job);
    };
    return settled(replies) || !cluster::could_be_elsewhere(context, job, witnesses) ||
           (!lack.holds_any && std::ranges::any_of(replies, saved_later));
  };
  const auto enough = [&](const Replies& replies) {
    const auto worth_awaiting = [&](const wire::Address& peer) {
      const auto health = context.roll.health(peer);
      return !replies.contains(peer) &&
             (health ? health->current : context.roll.silent_for(peer) < cluster::kRecallTimeout);
    };
    return settled(replies) || (conclusive(replies) && std::ranges::none_of(others, worth_awaiting));
  };
  cluster::Recall request{{}, job, last, 1};
  const Replies firsts = co_await cluster::recall(context, others, request, cluster::kRecallTimeout, enough);
  const cluster::Job* known = context.ledger().job(job);
  Receipts reports;
  if (!conclusive(firsts) || !known || known->reports.empty()) co_return reports;

  cluster::Ref<cluster::Receipt> earliest = known->reports.begin()->second;
  wire::Address source;
  for (const auto& [peer, reply] : firsts) {
    if (reply.reports.empty() || reply.reports.front().window >= earliest->window) continue;
    earliest = receipt_of(reply.reports.front());
    source = peer;
  }
  const WindowId head = known->head;
  reports.push_back(earliest);
  if (!source.empty()) {
    request.limit = cluster::kRecallReports;
    auto reply = co_await cluster::recall(context, source, request);
    if (reply) {
      reports.clear();
      for (store::Published& report : reply->reports) reports.push_back(receipt_of(std::move(report)));
    }
  }
  std::erase_if(reports, [&](const auto& report) { return report->window > head; });
  if (reports.empty() || reports.front()->previous <= last) co_return reports;
  const std::optional<Receipts> unfiled = co_await unfiled_between(bodies, last, reports.front());
  if (!unfiled) co_return Receipts();
  reports.insert(reports.begin(), unfiled->begin(), unfiled->end());
  co_return reports;
}

}  // namespace holdup::peer
