#include "sim/parts/ledger.hpp"

namespace holdup::sim {
namespace {

constexpr Nanos kSyncDelay = kMillisecond;
constexpr Nanos kWait = 500 * kMillisecond;
constexpr Nanos kLatestApply = 8 * kSecond;
constexpr std::size_t kMaxWrites = 100;

}  // namespace

std::optional<ledger::Revision> LedgerServer::apply(const ledger::Transaction& transaction) {
  for (const auto& [key, expected] : transaction.conditions) {
    const auto found = contents_.find(key);
    if ((found == contents_.end() ? 0 : found->second.revision) != expected) return std::nullopt;
  }
  std::set<std::string> keys;
  std::vector<ledger::Write> writes;
  for (const ledger::Write& write : transaction.writes) {
    if (!keys.insert(write.key).second || keys.size() > kMaxWrites) throw std::logic_error("an illegal transaction");
    if (write.value) {
      contents_[write.key] = {write.key, write.value, revision() + 1};
    } else if (contents_.erase(write.key) == 0) {
      continue;
    }
    writes.push_back({write.key, write.value, revision() + 1});
  }
  if (writes.empty()) return revision();
  history_.push_back(std::move(writes));
  if (observer) observer(history_.back());
  for (const World::Callback& watcher : std::exchange(watchers_, {})) watcher();
  return revision();
}

Ledger::Ledger(World& world, LedgerServer& server, Fabric& fabric, Loop& loop, wire::Address address)
    : world_(world),
      server_(server),
      fabric_(fabric),
      loop_(loop),
      address_(std::move(address)),
      alive_(std::make_shared<Loop*>(&loop)) {}

bool Ledger::reachable() const {
  return server_.outages == 0 && fabric_.reaches(address_, LedgerServer::kAddress) &&
         fabric_.reaches(LedgerServer::kAddress, address_);
}

Nanos Ledger::draw_delay() { return fabric_.draw_delay(address_, LedgerServer::kAddress); }

wire::Task<std::optional<ledger::Revision>> Ledger::commit(ledger::Transaction transaction) {
  // It is on its way whatever becomes of this process.
  const auto result = std::make_shared<std::optional<ledger::Revision>>();
  const auto apply = [&server = server_, transaction, result] { *result = server.apply(transaction); };
  if (const Nanos held = server_.holds_up ? server_.holds_up(transaction) : 0; held > 0) {
    world_.after(held, apply);
    co_await wire::sleep(loop_, kWait);
    co_return std::nullopt;
  }
  if (!reachable() || world_.random.one_in(server_.doubt_odds)) {
    if (world_.random.one_in(2))
      world_.after(world_.random.between(0, world_.random.one_in(2) ? kWait : kLatestApply), apply);
    co_await wire::sleep(loop_, world_.random.between(kMillisecond, 2 * kWait));
    co_return std::nullopt;
  }
  const Nanos there = draw_delay() + world_.random.delay(kSyncDelay) + server_.commit_time;
  world_.after(there, apply);
  co_await wire::sleep(loop_, there + draw_delay());
  co_return *result;
}

wire::Task<std::optional<ledger::Update>> Ledger::follow(ledger::Revision revision) {
  if (reachable() && revision == server_.revision()) {
    const wire::Promise<bool> woken;
    const auto wake = [woken] { woken.set(true); };
    loop_.after(kWait, wake);
    server_.watchers_.emplace_back([alive = std::weak_ptr(alive_), wake] {
      if (const auto loop = alive.lock()) (*loop)->post(wake);
    });
    co_await woken;
  }
  const bool lagging = server_.lagging.contains(address_);
  if (!reachable() || lagging) {
    co_await wire::sleep(loop_, kWait);
    if (!reachable() || revision == 0) co_return std::nullopt;
    co_return ledger::Update{.revision = revision};
  }
  const ledger::Update update = news_after(revision);
  co_await wire::sleep(loop_, draw_delay());
  co_return update;
}

ledger::Update Ledger::news_after(ledger::Revision revision) {
  const bool skipped = revision < server_.revision() && world_.random.one_in(server_.gap_odds);
  ledger::Update update{.snapshot = skipped || revision < server_.compacted_, .revision = server_.revision()};
  if (update.snapshot) {
    for (const auto& [key, write] : server_.contents_) update.writes.push_back(write);
    return update;
  }
  if (revision < update.revision && world_.random.one_in(4))
    update.revision = world_.random.between(revision + 1, update.revision);
  for (; revision < update.revision; ++revision) {
    update.writes.insert(update.writes.end(), server_.history_[revision].begin(), server_.history_[revision].end());
  }
  return update;
}

}  // namespace holdup::sim
