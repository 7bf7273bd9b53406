#include "peer/handover.hpp"

#include <algorithm>
#include <numeric>

#include "assembler/stock.hpp"

namespace holdup::peer {
namespace {

constexpr Nanos kHandoverCheckEvery = 200 * kMillisecond;
constexpr WindowId kNoWindow = std::numeric_limits<WindowId>::max();

}  // namespace

Handover::Handover(cluster::Context& context, store::SegmentStore& store)
    : context_(context), store_(store), own_(context, context.self.peer) {
  scope_.spawn(keep_reviewing());
  scope_.spawn(keep_asking_older_peers());
}

WindowId Handover::last_published() const {
  WindowId last = context_.ledger().expired;
  for (const auto& [name, job] : context_.ledger().jobs) last = std::max(last, job.head);
  return last;
}

Handover::Edge Handover::edge() const {
  const store::SegmentStore::Usage usage = store_.usage();
  const WindowId evicted = window_of(usage.evicted_through);
  const WindowId doomed = std::max(evicted, std::min(window_of(store_.doomed_through()), last_published()));
  const WindowId gone = window_of(usage.evicted_out_of_turn);
  const WindowId instead = std::max(gone, std::min(window_of(store_.doomed_through(true)), last_published()));
  return {
      evicted, window_of(usage.oldest), std::clamp(window_of(store_.next_to_go()), evicted, doomed), doomed, instead,
      gone};
}

// It tells only what it has evicted. An eighth of the rest is taken to go next.
Handover::Edge Handover::edge_of_older(const wire::Address& peer) const {
  const WindowId evicted = evicted_by_older_.contains(peer) ? evicted_by_older_.at(peer) : 0;
  if (evicted == 0) return {};
  return {evicted, evicted, evicted, evicted + std::max<WindowId>(last_published() - evicted + 7, 0) / 8};
}

// Peers with like budgets evict the same windows at about the same time, and are not each other's heirs. Once it
// has begun it goes on for a smaller difference, so as not to start over with each log.
int Handover::count_heirs(const Estate& estate, const Edge& its) const {
  const WindowId usual_lead = (last_published() - its.oldest) / 8;  // a large log can make that of `doomed` far more
  const WindowId bound = estate.has_heirs ? its.doomed : std::max(its.next, its.doomed - usual_lead - 1);
  // An export leaves all peers with the same oldest events, however little room this one has for the later ones.
  const bool keeps_heirs = estate.has_heirs && its.instead > its.doomed;
  bool staying = false;
  int outlasting = 0, silent = 0;
  for (const auto& [peer, record] : context_.ledger().peers) {
    if (record->duty != cluster::Duty::active) continue;
    const auto theirs = context_.roll.health(peer);
    if (peer == estate.owner) {
      staying = true;
    } else if (!theirs) {
      ++silent;
    } else if (keeps_heirs || theirs->disk_full || theirs->doomed.value_or(edge_of_older(peer).doomed) < bound) {
      ++outlasting;  // a full disk is waited out
    }
  }
  return its.doomed != 0 && staying && outlasting > 0 ? outlasting + silent : 0;
}

bool Handover::review(Estate& estate, const Edge& its, WindowId copied) const {
  const int heirs = count_heirs(estate, its);
  const bool had_heirs = std::exchange(estate.has_heirs, heirs >= 2);
  const WindowId doomed = estate.has_heirs ? std::max(its.doomed, its.instead) : 0;
  // Repair counts on the owner for what it does not hand over, and may copy to it before it hears that it does.
  const WindowId relied_on_after = std::min(doomed, copied - 1);
  estate.doubling.direct(doomed, gone_everywhere(), relied_on_after);
  // A rescue has little to copy until a disk is lost, so it can afford to be far ahead, and to have just one heir.
  const Disks had = std::exchange(estate.disks, live_disks(context_));
  const WindowId halfway =
      heirs == 0 ? 0 : std::max({its.doomed, its.instead, std::midpoint(its.doomed, last_published())});
  const bool outdated = (estate.has_heirs && !had_heirs) || !std::ranges::includes(estate.disks, had);
  estate.rescue.direct(halfway, std::max<WindowId>(its.oldest - 1, 0), outdated ? 0 : kNoWindow);
  // Once it has fallen behind it must get well ahead, or the next evictions would outrun a rescue.
  const WindowId due = estate.behind ? std::midpoint(its.next, its.doomed) : its.evicted;
  return estate.behind = estate.has_heirs && !estate.doubling.has_passed(std::max(due, its.evicted_instead));
}

WindowId Handover::gone_everywhere() const {
  WindowId oldest = std::max<WindowId>(context_.open_window(), 1);
  for (const LiveDisk& disk : live_disks(context_)) {
    const cluster::Health theirs = *context_.roll.health(disk.peer);
    if (!theirs.doomed) oldest = std::min(oldest, std::max<WindowId>(edge_of_older(disk.peer).oldest, 1));
    if (theirs.oldest != 0) oldest = std::min(oldest, theirs.oldest);
  }
  return oldest - 1;
}

wire::Task<> Handover::keep_reviewing() {
  cluster::Health& health = context_.roll.own_health();
  for (;;) {
    const Edge own = edge();
    health.doomed = own.doomed;
    health.oldest = own.oldest;
    health.evicted_too_soon = review(own_, own, window_of(store_.take_oldest_copied()));
    health.hands_over = own_.has_heirs;
    review_wards();
    co_await wire::sleep(context_.loop, kHandoverCheckEvery);
  }
}

void Handover::review_wards() {
  cluster::Health& health = context_.roll.own_health();
  const bool guardian = std::ranges::none_of(live_disks(context_), [&](const LiveDisk& disk) {
    return disk.peer < context_.self.peer && context_.roll.health(disk.peer)->doomed;
  });
  std::erase_if(of_older_, [&](const auto& each) { return !guardian || !evicted_by_older_.contains(each.first); });
  health.wards.clear();
  if (!guardian) return;
  for (const auto& [peer, evicted] : evicted_by_older_) {
    Estate& estate = of_older_.try_emplace(peer, context_, peer).first->second;
    health.evicted_too_soon |= review(estate, edge_of_older(peer), kNoWindow);
    if (estate.has_heirs) health.wards.insert(peer);
  }
}

wire::Task<> Handover::keep_asking_older_peers() {
  for (;;) {
    co_await wire::sleep(context_.loop, kHandoverCheckEvery);
    std::set<wire::Address> older = peers_of(live_disks(context_));
    std::erase_if(older, [&](const wire::Address& peer) { return context_.roll.health(peer)->doomed.has_value(); });
    std::erase_if(evicted_by_older_, [&](const auto& each) { return !older.contains(each.first); });
    if (older.empty()) continue;
    const auto listings = co_await assembler::take_stock(context_, older, 0, 0);
    if (!listings) continue;
    for (const auto& [peer, listing] : *listings) evicted_by_older_[peer] = window_of(listing.evicted_through);
  }
}

Handover::Estate::Estate(cluster::Context& context, const wire::Address& peer)
    : owner(peer),
      doubling(context, {.staying_only = true, .handing_over = peer}),
      rescue(context, {.staying_only = true, .handing_over = peer, .rescue = true}) {}

Handover::Walk::Walk(cluster::Context& context, DoublingTerms terms) : context_(context), terms_(std::move(terms)) {}

void Handover::Walk::direct(WindowId aim, WindowId skipped, WindowId relied_on_after) {
  skipped_ = skipped;
  if (relied_on_after < aim_) {
    round_.reset();
    asked_.clear();
    aim_ = relied_on_after;
    reached_ = std::min(reached_, aim_);
    for (auto& [job, next] : next_) next = std::min(next, aim_ + 1);
  }
  const auto has_news = [&](const auto& job) { return next_of(job.first) <= std::min(aim, job.second.head); };
  if (aim <= std::max(reached_, skipped_) && std::ranges::none_of(context_.ledger().jobs, has_news)) return;
  // A round that waits for a peer which is no longer asked is begun again.
  std::set<wire::Address> peers = peers_to_ask(context_, terms_);
  if (!asked_.empty() && std::ranges::includes(peers, asked_)) return;
  round_.emplace();
  asked_ = std::move(peers);
  aim_ = std::max(aim_, aim);
  round_->spawn(play_round(aim));
}

bool Handover::Walk::has_passed(WindowId window) const {
  const auto is_behind = [&](const auto& job) {
    return std::max(next_of(job.first), job.second.record->first) <= std::min(window, job.second.head);
  };
  return window <= std::max(reached_, skipped_) && std::ranges::none_of(context_.ledger().jobs, is_behind);
}

WindowId Handover::Walk::next_of(const std::string& job) const {
  return std::max(skipped_ + 1, next_.contains(job) ? next_.at(job) : 0);
}

wire::Task<> Handover::Walk::play_round(WindowId aim) {
  ledger::Revision archived = 0;
  for (const wire::Address& peer : asked_) archived = std::max(archived, context_.roll.health(peer)->archived);
  std::map<std::string, WindowId> saved;  // each job's last report, if the catalog must know of it
  for (const auto& [name, job] : context_.ledger().jobs) saved[name] = job.head_revision <= archived ? job.head : 0;
  if (auto catalog = co_await cluster::list_reports(context_, asked_)) {
    for (const auto& [job, holdings] : *catalog) saved.try_emplace(job);
    std::erase_if(next_, [&](const auto& job) { return !saved.contains(job.first); });
    std::vector<wire::Task<bool>> jobs;
    jobs.reserve(saved.size());
    for (const auto& [job, last] : saved) jobs.push_back(hand_over(job, (*catalog)[job], aim, last));
    const std::vector<bool> done = co_await wire::gather(context_.loop, std::move(jobs), cluster::kJobsAtOnce);
    if (std::ranges::count(done, false) == 0) reached_ = std::max(reached_, aim);
  }
  asked_.clear();
}

wire::Task<bool> Handover::Walk::hand_over(std::string job, std::set<cluster::Holding> holdings, WindowId aim,
                                           WindowId saved) {
  WindowId left_behind = 0;  // a rescue comes back to a window that nobody can take now, as the later ones cannot wait
  while (!holdings.empty()) {
    const WindowId next = std::max({next_of(job), holdings.begin()->first, left_behind + 1});
    if (next > aim) break;
    const Nanos began = context_.loop.now();
    const auto found = co_await find_report(context_, job, next, holdings);
    if (!found) co_return false;
    if (found->empty() || found->front().window > aim) break;
    const auto manifest = unpack<cluster::Manifest>(found->front().manifest);
    const Doubling outcome = co_await double_window(context_, manifest, terms_);
    if (outcome == Doubling::failed && !terms_.rescue) co_return false;
    if (outcome == Doubling::failed || left_behind != 0) {
      left_behind = found->front().window;
    } else {
      next_[job] = found->front().window + 1;
    }
    co_await wire::sleep(context_.loop, context_.rest_after(context_.loop.now() - began));
  }
  if (left_behind != 0) co_return false;
  for (const cluster::Holding& holding : holdings) saved = std::max(saved, holding.last);
  next_[job] = std::max(next_[job], std::min(aim, saved) + 1);
  co_return true;
}

}  // namespace holdup::peer
