#include "peer/disputes.hpp"

#include <fmt/core.h>

#include "peer/carry_forward.hpp"
#include "peer/restoration.hpp"

namespace holdup::peer {
namespace {

constexpr std::size_t kCarriedAtOnce = 64;

}  // namespace

void Disputes::check_ledger() {
  for (const store::ReportStore::Range& held : store_.jobs()) {
    const cluster::Job* job = context_.ledger().job(held.job);
    if (held.last > std::max(job ? job->head : 0, context_.ledger().expired)) ahead_[held.job] = held.last;
  }
  // A store that is blind settles nothing, and is checked again.
  checked_ = !store_.blind();
  carries_ledger_ = !ahead_.empty() && checked_;
  if (!ahead_.empty()) on_dispute_();
}

void Disputes::raise(const Lineage::Held& held) {
  if (std::exchange(forked_, true)) return;
  on_dispute_();
  context_.mirror.refuse(fmt::format(
      "it lacks the report of window {} that this peer has, so it has lost writes. To keep that report, restore all "
      "disks again, with `holdup restore`. To go on without it, stop this peer, move `reports` out of its directory, "
      "and start it",
      held.window));
}

wire::Task<> Disputes::carry_ledger_forward() {
  // Peers that were started from backups without `holdup restore` find that out here.
  if (context_.ledger().restored_revision == 0) {
    const bool marked = co_await context_.mirror.commit(beginning_restore(context_));
    if (!marked) co_return;
  }
  std::vector<wire::Task<Carried>> jobs;
  jobs.reserve(ahead_.size());
  for (const auto& [job, last] : ahead_) jobs.push_back(carry_forward(context_, store_, job, last));
  const std::vector<Carried> outcomes = co_await wire::gather(context_.loop, std::move(jobs), kCarriedAtOnce);
  carries_ledger_ = false;
  // A ledger that is refused takes no more changes from this peer.
  if (std::ranges::count(outcomes, Carried::not_yet) > 0) co_return;
  auto outcome = outcomes.begin();
  for (const auto& [job, last] : ahead_) {
    if (*outcome++ == Carried::forked) raise({job, last});
  }
  ahead_.clear();
}

}  // namespace holdup::peer
