#include "early/keeper.hpp"

#include <algorithm>

#include "early/ask_around.hpp"

namespace holdup::early {
namespace {

// More at once would fill the loop with their questions, ahead of those of the reports.
constexpr int kChainsAtOnce = 16;
// A reader asks so many peers.
constexpr std::size_t kLineLength = 3;
constexpr Nanos kWatchedFor = 30 * kSecond;
constexpr Nanos kFirstReadersWait = 500 * kMillisecond, kAwaitChainEvery = 10 * kMillisecond;

}  // namespace

Keeper::Keeper(cluster::Context& context, assembler::Gate& gate, cluster::Bodies& bodies, bool enabled)
    : context_(context), gate_(gate), bodies_(bodies), enabled_(enabled) {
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
  return (found != kept_.end() ? found : kept_.emplace(job, Kept{Chain(context_, gate_, bodies_, job)}).first)->second;
}

void Keeper::advance_if_due(Kept& kept) {
  if (kept.busy || !kept.chain.is_due()) return;
  kept.busy = true;
  queue_.push_back(&kept);
  if (workers_ < kChainsAtOnce) scope_.spawn(work());
}

void Keeper::advance_due_chains() {
  const WindowId open = context_.open_window();
  const auto is_watched = [this](const std::string& job) {
    const auto found = kept_.find(job);
    return found != kept_.end() && context_.loop.now() < found->second.watched_until;
  };
  std::set<const Kept*> wanted;
  for (const auto& [name, job] : context_.ledger().jobs) {
    const cluster::JobRecord& record = *job.record;
    if (record.is_closed() || record.next >= open) continue;
    if ((is_grouped(record.stream) && !is_watched(name)) || !keeps(record.stream)) continue;
    Kept& kept = keep(name);
    wanted.insert(&kept);
    kept.chain.note_reports();
    advance_if_due(kept);
  }
  std::erase_if(kept_, [&](const auto& entry) {
    const Kept& kept = entry.second;
    return !wanted.contains(&kept) && !kept.busy && !is_watched(entry.first) && kept.chain.is_spent();
  });
}

// A chain that is behind goes to the end of the queue after each window.
wire::Task<> Keeper::work() {
  ++workers_;
  while (!queue_.empty()) {
    Kept& kept = *queue_.front();
    queue_.pop_front();
    kept.busy = kept.chain.is_due();
    if (!kept.busy) continue;
    co_await kept.chain.advance();
    queue_.push_back(&kept);
  }
  --workers_;
}

wire::Task<Glimpse::Reply> Keeper::glimpse(Glimpse request) {
  const cluster::Job* job = context_.ledger().job(request.job);
  if (enabled_ && job != nullptr && is_grouped(job->record->stream) && keeps(job->record->stream)) {
    Kept& kept = keep(request.job);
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
