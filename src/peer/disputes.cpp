#include "peer/disputes.hpp"

#include <spdlog/spdlog.h>

#include "peer/carry_forward.hpp"
#include "peer/fork.hpp"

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
  forked_[held.job] = held.window;
  on_dispute_();
  const auto is_accepted = [window = held.window](const cluster::LedgerState& ledger) {
    return is_loss_accepted(ledger, window);
  };
  if (!context_.mirror.loaded() || is_accepted(context_.ledger())) return;
  context_.mirror.refuse(
      fmt::format("it lacks the report of window {} that this peer has, so it has lost writes. If it "
                  "was restored from a backup, run `holdup admin give-up {}`",
                  held.window, context_.self.peer),
      is_accepted);
}

wire::Task<bool> Disputes::settle() {
  if (!ahead_.empty()) co_await carry_ledger_forward();
  co_await yield_to_ledger();
  co_return !any();
}

wire::Task<> Disputes::carry_ledger_forward() {
  // The ledger's members cannot tell that they were restored from images of their disks.
  if (context_.ledger().restored_revision == 0) {
    ledger::Transaction mark{{}, {{ledger::kRestoredKey, ""}}};
    const bool marked = co_await context_.mirror.commit(std::move(mark));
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

wire::Task<> Disputes::yield_to_ledger() try {
  for (const auto& [job, window] : std::map(forked_)) {
    raise({job, window});
    if (!context_.mirror.loaded()) break;
    const std::optional<WindowId> shared = co_await find_fork(context_, store_, job, window);
    if (!shared) continue;
    const auto set_aside = [&store = store_, job = job, shared] { store.set_aside_after(job, *shared); };
    co_await wire::offload(context_.loop, wire::Lane::disk, set_aside);
    spdlog::warn("reports of windows {} to {} are set aside, as the ledger has lost them", *shared + 1, window);
    lineage_.forget(job);
    forked_.erase(job);
  }
} catch (const Error& error) {
  spdlog::debug("cannot set reports aside: {}", error.what());
}

}  // namespace holdup::peer
