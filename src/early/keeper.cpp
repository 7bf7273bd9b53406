#include "early/keeper.hpp"

#include <algorithm>

#include "assembler/backlog.hpp"
#include "early/ask_around.hpp"

namespace holdup::early {
namespace {

// More at once would fill the loop with their questions, ahead of those of the reports.
constexpr int kChainsAtOnce = 16, kLooksAtOnce = 4;
// A reader asks so many peers.
constexpr std::size_t kLineLength = 3;
constexpr Nanos kWatchedFor = 30 * kSecond;
// A look analyses the lead-in, so these cost a seventh of the usual analysis.
constexpr Nanos kLookEvery = 20 * kSecond;
// With reports at twice the pace of time, analysing the present as well leaves the backlog clearing.
constexpr Nanos kTimeBacklogFor = kSecond;
constexpr WindowId kPaceWithSlack = 2;
constexpr Nanos kHarmedFor = 30 * kSecond;
// Every ping carries them. Among more, going first would gain a job little.
constexpr std::size_t kMostToldOfHarm = 64;
constexpr Nanos kFirstReadersWait = 500 * kMillisecond, kAwaitChainEvery = 10 * kMillisecond;

}  // namespace

Keeper::Keeper(cluster::Context& context, assembler::Gate& gate, cluster::Bodies& bodies, bool enabled,
               OnPresent on_present)
    : context_(context),
      gate_(gate),
      bodies_(bodies),
      enabled_(enabled),
      on_present_(std::move(on_present)),
      followed_{kChainsAtOnce},
      looks_{kLooksAtOnce} {
  context.router.on<Glimpse>([this](Glimpse request) { return glimpse(std::move(request)); });
  context.router.on<ListHeard>([this](ListHeard request) { return list_heard(std::move(request)); });
  scope_.spawn(schedule());
}

// The line is of all peers, so that one which comes or goes moves only its own jobs.
std::vector<wire::Address> Keeper::line_of(StreamId stream) const {
  std::vector<const wire::Address*> peers;
  for (const auto& [peer, record] : context_.ledger().peers) {
    if (record->duty != cluster::Duty::removed) peers.push_back(&peer);
  }
  std::vector<wire::Address> line;
  for (std::size_t i = 0; i < peers.size() && line.size() < kLineLength; ++i) {
    const wire::Address& peer = *peers[(stream + i) % peers.size()];
    if (context_.roll.responsive(peer) && !context_.roll.health(peer)->cut_off) line.push_back(peer);
  }
  return line;
}

// One that has lost the ledger does not learn of new spans, but it keeps its jobs while no other has the ledger either.
bool Keeper::keeps(StreamId stream) const {
  const std::vector<wire::Address> line = line_of(stream);
  const auto first = std::ranges::find_if(line, [&](const wire::Address& peer) {
    return context_.roll.near(peer) && context_.roll.health(peer)->following;
  });
  return !line.empty() && (first != line.end() ? *first : line.front()) == context_.self.peer;
}

wire::Task<> Keeper::schedule() {
  for (;;) {
    const auto time = context_.roll.time();
    co_await wire::sleep(context_.loop, kSoonest - (time ? time->now % kSoonest : 0));
    context_.hearing.tick(context_.loop.now());
    if (enabled_ && context_.mirror.loaded()) advance_due_chains();
  }
}

bool Keeper::is_grouped(StreamId stream) const {
  const auto& spans = context_.ledger().spans;
  return !spans.empty() && spans.rbegin()->second->group_of(stream);
}

Keeper::Kept& Keeper::keep(const std::string& job) {
  const auto found = kept_.find(job);
  return (found != kept_.end() ? found
                               : kept_.emplace(job, Kept{Chain(context_, gate_, bodies_, job, on_present_)}).first)
      ->second;
}

void Keeper::time_backlog(Kept& kept, WindowId head) const {
  const Nanos elapsed = context_.loop.now() - kept.timed_at;
  if (kept.timed_head != 0 && elapsed < kTimeBacklogFor) return;
  const WindowId reported = kept.timed_head == 0 ? 0 : head - kept.timed_head;
  kept.has_slack = (reported - 1) * kWindowLength >= kPaceWithSlack * elapsed;
  kept.timed_head = head;
  kept.timed_at = context_.loop.now();
}

bool Keeper::is_followed(const Kept& kept) const {
  return !kept.chain.leads() || context_.loop.now() < std::max(kept.watched_until, kept.harmed_until);
}

bool Keeper::is_due(Kept& kept) {
  if (kept.chain.leads() && !kept.has_slack && context_.loop.now() >= kept.watched_until) return false;
  return (is_followed(kept) || context_.loop.now() >= kept.next_look_at) && kept.chain.is_due();
}

void Keeper::advance_if_due(Kept& kept) {
  if (kept.busy) {
    if (!is_followed(kept) || std::erase(looks_.waiting, &kept) == 0) return;
  } else if (!is_due(kept)) {
    return;
  }
  kept.busy = true;
  Queue& queue = is_followed(kept) ? followed_ : looks_;
  // A look that has begun is finished first, or each would find that the present had moved on.
  &queue == &looks_&& kept.chain.has_begun() ? queue.waiting.push_front(&kept) : queue.waiting.push_back(&kept);
  if (queue.workers < queue.most_workers) scope_.spawn(work(queue));
}

void Keeper::advance_due_chains() {
  const WindowId open = context_.open_window();
  const auto has = [this](const std::string& job, auto test) {
    const auto found = kept_.find(job);
    return found != kept_.end() && test(found->second);
  };
  const auto is_watched = [this](const Kept& kept) { return context_.loop.now() < kept.watched_until; };
  std::set<const Kept*> wanted;
  for (const auto& [name, job] : context_.ledger().jobs) {
    const cluster::JobRecord& record = *job.record;
    if (record.is_closed()) continue;
    const bool leads =
        assembler::has_backlog(job, open) || has(name, [](const Kept& kept) { return kept.chain.leads(); });
    if (!leads && (record.next >= open || (is_grouped(record.stream) && !has(name, is_watched)))) continue;
    if (!keeps(record.stream)) continue;
    Kept& kept = keep(name);
    wanted.insert(&kept);
    kept.chain.note_reports();
    time_backlog(kept, job.head);
    advance_if_due(kept);
  }
  std::erase_if(kept_, [&](const auto& entry) {
    const Kept& kept = entry.second;
    return !wanted.contains(&kept) && !kept.busy && !is_watched(kept) && kept.chain.is_spent();
  });
  tell_of_harm();
}

void Keeper::tell_of_harm() {
  std::set<StreamId>& harmed = context_.roll.own_health().harmed;
  harmed.clear();
  for (const auto& [name, kept] : kept_) {
    if (harmed.size() < kMostToldOfHarm && kept.chain.leads() && context_.loop.now() < kept.harmed_until)
      harmed.insert(kept.chain.stream());
  }
}

// A chain that is behind queues again after each window.
wire::Task<> Keeper::work(Queue& queue) {
  ++queue.workers;
  while (!queue.waiting.empty()) {
    Kept& kept = *queue.waiting.front();
    queue.waiting.pop_front();
    kept.busy = is_due(kept);
    if (!kept.busy) continue;
    co_await kept.chain.advance();
    const Nanos now = context_.loop.now();
    if (kept.chain.leads() && kept.chain.looks_harmed()) kept.harmed_until = now + kHarmedFor;
    if (kept.chain.leads() && kept.chain.is_current()) kept.next_look_at = now + kLookEvery;
    kept.busy = false;
    advance_if_due(kept);
  }
  --queue.workers;
}

wire::Task<Glimpse::Reply> Keeper::glimpse(Glimpse request) {
  const cluster::Job* job = context_.ledger().job(request.job);
  const bool is_on_demand =
      job != nullptr && (is_grouped(job->record->stream) || assembler::has_backlog(*job, context_.open_window()));
  if (enabled_ && is_on_demand && keeps(job->record->stream)) {
    Kept& kept = keep(request.job);
    kept.chain.note_reports();
    const Nanos asked_at = context_.loop.now();
    if (std::exchange(kept.watched_until, asked_at + kWatchedFor) <= asked_at) kept.watched_from = asked_at;
    const Nanos deadline = kept.watched_from + kFirstReadersWait;
    advance_if_due(kept);
    // The time comes first: after a long pause, the chain may be gone.
    while (context_.loop.now() < deadline && kept.busy) co_await wire::sleep(context_.loop, kAwaitChainEvery);
  }
  const auto found = kept_.find(request.job);
  co_return found == kept_.end() ? Glimpse::Reply() : found->second.chain.latest(request.after);
}

wire::Task<ListHeard::Reply> Keeper::list_heard(ListHeard request) {
  const Nanos now = context_.loop.now();
  ListHeard::Reply reply{context_.hearing.has_listened(now), std::move(request.sources)};
  std::erase_if(reply.heard, [&](wire::SourceId source) { return !context_.hearing.has_heard(source, now); });
  std::ranges::copy_if(reply.heard, std::back_inserter(reply.overdue), [&](wire::SourceId source) {
    return !context_.hearing.has_heard(source, now, cluster::Hearing::kOverdueAfter);
  });
  co_return reply;
}

wire::Task<std::string> Keeper::answer(std::string job, WindowId after) {
  const cluster::Job* known = context_.ledger().job(job);
  const auto time = context_.roll.time();
  if (!enabled_ || known == nullptr || !time || after >= window_at(time->now - kSoonest) - 1) co_return "";
  const std::vector<wire::Address> line = line_of(known->record->stream);
  std::set<wire::Address> peers(line.begin(), line.end());
  const Glimpse request{{}, std::move(job), after};
  cluster::Replies<Glimpse> replies = co_await ask_around(context_, std::move(peers), request);
  Glimpse::Reply latest;
  for (auto& [peer, reply] : replies) {
    if (reply.window > latest.window) latest = std::move(reply);
  }
  co_return std::move(latest.answer);
}

}  // namespace holdup::early
