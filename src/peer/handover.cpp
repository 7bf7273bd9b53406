#include "peer/handover.hpp"

#include <algorithm>

#include "peer/disks.hpp"
#include "peer/doubling.hpp"

namespace holdup::peer {
namespace {

constexpr Nanos kHandoverCheckEvery = 200 * kMillisecond;

}  // namespace

Handover::Handover(cluster::Context& context, store::SegmentStore& store) : context_(context), store_(store) {
  scope_.spawn(keep_reviewing());
  scope_.spawn(keep_handing_over());
}

Handover::Edge Handover::edge() const {
  const store::SegmentStore::Usage usage = store_.usage();
  Edge edge{window_of(usage.evicted_through), window_of(usage.oldest), window_of(store_.doomed_through())};
  for (const auto& [name, job] : context_.ledger().jobs) {
    // Later windows may not have their reports on the peers' disks yet.
    if (const auto needed = job.needed_from())
      edge.doomed = std::min(edge.doomed, *needed + analysis::kHorizonWindows / 2);
  }
  edge.doomed = std::max(edge.doomed, edge.evicted);
  return edge;
}

// Peers with like budgets evict the same windows at about the same time, and are not each other's heirs. Once it
// has begun it goes on for a smaller difference, so as not to start over with each log.
bool Handover::has_heirs(const Edge& own) const {
  const Disks staying = live_disks(context_, true);
  const WindowId bound = context_.roll.own_health().hands_over ? own.doomed : std::max(own.evicted, own.oldest);
  const auto outlasts = [&](const LiveDisk& disk) {
    const cluster::Health theirs = *context_.roll.health(disk.peer);
    return disk.peer != context_.self.peer && theirs.doomed &&
           (theirs.disk_full || *theirs.doomed < bound);  // a full disk is waited out
  };
  return own.doomed != 0 && peers_of(staying).contains(context_.self.peer) &&
         std::ranges::count_if(staying, outlasts) >= 2;
}

WindowId Handover::gone_everywhere() const {
  WindowId oldest = std::max<WindowId>(context_.open_window(), 1);
  for (const LiveDisk& disk : live_disks(context_)) {
    if (const WindowId theirs = context_.roll.health(disk.peer)->oldest; theirs != 0) oldest = std::min(oldest, theirs);
  }
  return oldest - 1;
}

wire::Task<> Handover::keep_reviewing() {
  cluster::Health& health = context_.roll.own_health();
  for (;;) {
    const Edge own = edge();
    health.doomed = own.doomed;
    health.oldest = own.oldest;
    health.hands_over = has_heirs(own);
    // Repair counts on this peer for what it does not hand over, and may copy to it before it hears that it does.
    const WindowId copied = window_of(store_.take_oldest_copied());
    const WindowId relied_on_after = health.hands_over ? std::min(own.doomed, copied - 1) : 0;
    if (relied_on_after < std::max(settled_, aim_)) start_after(std::min(settled_, relied_on_after));
    settled_ = std::max(settled_, gone_everywhere());
    health.evicted_too_soon = health.hands_over && settled_ < own.evicted;
    co_await wire::sleep(context_.loop, kHandoverCheckEvery);
  }
}

void Handover::start_after(WindowId window) {
  settled_ = window;
  aim_ = 0;
  next_.clear();
}

wire::Task<> Handover::keep_handing_over() {
  for (const cluster::Health& health = context_.roll.own_health();;) {
    co_await wire::sleep(context_.loop, kHandoverCheckEvery);
    if (!health.hands_over || health.doomed <= settled_) continue;
    aim_ = health.doomed.value_or(0);
    const bool done = co_await hand_over();
    if (done && aim_ != 0) start_after(aim_);
  }
}

wire::Task<bool> Handover::hand_over() {
  const auto catalog = co_await cluster::list_reports(context_, peers_of(live_disks(context_)));
  if (!catalog) co_return false;
  std::vector<wire::Task<bool>> jobs;
  for (const auto& [job, holdings] : *catalog) jobs.push_back(hand_over(job, holdings));
  const std::vector<bool> done = co_await wire::gather(context_.loop, std::move(jobs), cluster::kJobsAtOnce);
  co_return std::ranges::count(done, false) == 0;
}

wire::Task<bool> Handover::hand_over(std::string job, std::set<cluster::Holding> holdings) {
  WindowId next = std::max({settled_ + 1, holdings.begin()->first, next_.contains(job) ? next_.at(job) : 0});
  while (next <= aim_) {
    const Nanos began = context_.loop.now();
    const auto found = co_await find_report(context_, job, next, holdings);
    if (!found) co_return false;
    if (found->empty() || found->front().window > aim_) break;
    const auto manifest = unpack<cluster::Manifest>(found->front().manifest);
    const Doubling outcome = co_await double_window(context_, manifest, {.handing_over = true});
    if (outcome == Doubling::failed || aim_ == 0) co_return false;
    next_[job] = next = found->front().window + 1;
    co_await wire::sleep(context_.loop, context_.rest_after(context_.loop.now() - began));
  }
  co_return true;
}

}  // namespace holdup::peer
