#include "cluster/proposals.hpp"

#include <spdlog/spdlog.h>

#include "base/hash.hpp"
#include "cluster/keepers.hpp"

namespace holdup::cluster {
namespace {

constexpr Nanos kLeastBetweenProposalSyncs = 25 * kMillisecond;
constexpr Nanos kSweepProposalsEvery = 2 * kSecond;

}  // namespace

Proposals::Proposals(Context& context, store::ReportStore& store)
    : context_(context), store_(store), log_(std::make_shared<store::ProposalLog>(store.disk())) {
  for (const FileNumber file : log_->earlier_files()) {
    try {
      for (const store::Proposal& proposal : log_->recover(file)) add(proposal).file = file;
      files_.insert(file);
    } catch (const Error& error) {
      spdlog::warn("{}", error.what());
      unread_.insert(file);
    }
  }
  context.router.on<Propose>([this](Propose request) { return take(std::move(request)); });
  context.router.on<Reclaim>([this](Reclaim request) { return give(std::move(request)); });
  scope_.spawn(keep_log());
}

Proposals::Entry& Proposals::add(const store::Proposal& proposal) {
  Entry& entry = entries_[proposal.digest];
  bytes_ += proposal.packed.size() - entry.packed.size();
  return entry = {proposal, entry.file};
}

const Blob* Proposals::find(std::uint64_t digest) const {
  const auto found = entries_.find(digest);
  if (found == entries_.end() || found->second.file == 0 || found->second.packed.size() == 0) return nullptr;
  return &found->second.packed;
}

std::vector<store::Proposal> Proposals::of(const std::string& job) const {
  std::vector<store::Proposal> found;
  for (const auto& [digest, entry] : entries_) {
    if (entry.job == job && entry.packed.size() > 0) found.push_back(entry);
  }
  std::ranges::sort(found, {}, [](const store::Proposal& each) { return std::pair(each.window, each.digest); });
  return found;
}

void Proposals::note_if_current() {
  if (!context_.roll.own_health().current) return;
  unread_.clear();
  emptied_ = false;
}

void Proposals::release(std::uint64_t digest) {
  if (const auto found = entries_.find(digest); found != entries_.end())
    bytes_ -= std::exchange(found->second.packed, {}).size();
}

wire::Task<std::optional<Blob>> Proposals::read(Propose::Item item) {
  if (const auto found = entries_.find(item.digest); found != entries_.end() && found->second.packed.size() > 0)
    co_return found->second.packed;
  const bool could_tell = unread_.empty() && !store_.blind();
  const auto held = store_.range(item.job);
  if (held && held->first <= item.window && item.window <= held->last) {
    const auto read = [&store = store_, item] { return Blob(pack(store.read(item.job, item.window, 1).at(0))); };
    try {
      const Blob packed = co_await wire::offload(context_.loop, wire::Lane::disk, read);
      if (hash(packed.view()) == item.digest) co_return packed;
    } catch (const std::out_of_range&) {  // it has just been retired
    }
  }
  if (!could_tell) throw Error("this peer cannot tell which reports it has");
  co_return std::nullopt;
}

wire::Task<Propose::Reply> Proposals::take(Propose request) {
  if (!context_.mirror.loaded() || context_.mirror.is_foreign(request.home))
    throw Error("this peer does not follow that ledger");
  const auto own = context_.ledger().peers.find(context_.self.peer);
  const bool stays = own != context_.ledger().peers.end() && own->second->duty == Duty::active;
  if (bytes_ > context_.memory.copies) co_return Propose::Reply{};
  for (std::size_t i = 0; i < request.items.size(); ++i) {
    Propose::Item& item = request.items[i];
    if (hash(request.blobs.at(i).view()) != item.digest) throw Error("a report was damaged on its way");
    // A part would keep all of its frame alive, and frames are counted against the memory for requests.
    add(queue_.emplace_back(
        store::Proposal{std::move(item.job), item.window, item.digest, Blob(std::string(request.blobs[i].view()))}));
  }
  const bool synced = co_await await_sync();
  co_return Propose::Reply{synced && stays};
}

wire::Task<Reclaim::Reply> Proposals::give(Reclaim request) {
  if (!context_.mirror.refusal().empty() || context_.mirror.is_foreign(request.home))
    throw Error("this peer's reports are of another ledger");
  note_if_current();
  const Health& health = context_.roll.own_health();
  Reclaim::Reply reply{.archived = health.current ? health.archived : 0, .emptied = emptied_};
  const std::optional<Blob> packed = co_await read(request.item);
  if (packed) reply.blobs.push_back(*packed);
  co_return reply;
}

wire::Task<bool> Proposals::await_sync() {
  const wire::Promise<bool> synced = waiters_.emplace_back();
  if (waiters_.size() == 1) context_.loop.post([woken = woken_] { woken.set(true); });
  co_return co_await synced;
}

wire::Task<> Proposals::settle() {
  if (writing_ || !queue_.empty()) co_await await_sync();
}

wire::Task<> Proposals::keep_log() {
  for (Nanos sweep_at = 0;;) {
    if (waiters_.empty()) {
      const wire::Promise<bool> woken = woken_ = {};
      if (!files_.empty() || !unread_.empty() || !entries_.empty())
        context_.loop.after(kSweepProposalsEvery, [woken] { woken.set(false); });
      co_await woken;
    }
    const Nanos began = context_.loop.now();
    const bool writes = !queue_.empty();
    co_await write_queue();
    if (began >= sweep_at && context_.mirror.loaded()) {
      sweep_at = began + kSweepProposalsEvery;
      co_await sweep();
    }
    const Nanos rest = began + kLeastBetweenProposalSyncs - context_.loop.now();
    if (writes && rest > 0) co_await wire::sleep(context_.loop, rest);
  }
}

wire::Task<> Proposals::write_queue() {
  const auto batch = std::make_shared<const std::vector<store::Proposal>>(std::exchange(queue_, {}));
  const std::vector<wire::Promise<bool>> waiters = std::exchange(waiters_, {});
  FileNumber file = 0;
  writing_ = true;
  try {
    const auto append = [log = log_, batch] { return log->append(*batch); };
    if (!batch->empty()) file = co_await wire::offload(context_.loop, wire::Lane::disk, append);
    for (const store::Proposal& proposal : *batch) {
      files_.insert(file);
      if (const auto found = entries_.find(proposal.digest); found != entries_.end()) found->second.file = file;
    }
  } catch (const Error& error) {
    spdlog::debug("cannot save proposed reports: {}", error.what());
  }
  writing_ = false;
  for (const wire::Promise<bool>& waiter : waiters) waiter.set(file != 0);
}

wire::Task<> Proposals::sweep() try {
  note_if_current();
  const Archived archived(context_);
  const auto is_needed = [this, &ledger = context_.ledger(), &archived](const Entry& entry) {
    const Job* job = ledger.job(entry.job);
    if (job == nullptr) return entry.window > ledger.expired;  // the mirror has yet to show the job
    if (ledger.gave_up(context_.self.peer, entry.window)) {
      const auto held = store_.range(entry.job);
      if (held && held->last < entry.window) return true;
    }
    const auto report = job->reports.find(entry.window);
    if (report == job->reports.end()) return entry.window > job->head;
    return report->second->digest == entry.digest && report->second->revision > archived.of(entry.job);
  };
  std::set<FileNumber> needless = files_;
  std::erase_if(entries_, [&](const auto& each) {
    const bool needed = is_needed(each.second);
    if (needed) needless.erase(each.second.file);
    bytes_ -= needed ? 0 : each.second.packed.size();
    return !needed;
  });
  for (const FileNumber file : needless) {
    const auto remove = [log = log_, file] { log->remove(file); };
    co_await wire::offload(context_.loop, wire::Lane::disk, remove);
    files_.erase(file);
  }
  while (!unread_.empty()) {
    const FileNumber file = *unread_.begin();
    const auto recover = [log = log_, file] { return log->recover(file); };
    const std::vector<store::Proposal> found = co_await wire::offload(context_.loop, wire::Lane::disk, recover);
    for (const store::Proposal& proposal : found) add(proposal).file = file;
    files_.insert(unread_.extract(file));
  }
} catch (const Error& error) {
  spdlog::debug("cannot tidy proposed reports: {}", error.what());
}

}  // namespace holdup::cluster
