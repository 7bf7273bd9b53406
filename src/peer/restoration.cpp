#include "peer/restoration.hpp"

#include <spdlog/spdlog.h>

#include "cluster/keepers.hpp"

namespace holdup::peer {
namespace {

constexpr Nanos kLookForBackupsEvery = 250 * kMillisecond;
constexpr std::size_t kEnteredAtOnce = 32;
constexpr const char* kNamesFile = "peers-v1";
constexpr const char* kNextNamesFile = "peers-v1.new";

struct SavedNames {
  std::uint64_t home = 0;
  std::set<wire::Address> peers;
  std::uint64_t checksum = 0;
  MSGPACK_DEFINE(home, peers, checksum)

  std::uint64_t sum() const { return hash(pack(peers), home); }
};

SavedNames read_names(store::Disk& disk) try {
  if (std::ranges::count(disk.list(), kNamesFile) == 0) return {};
  const auto file = disk.open(kNamesFile);
  auto names = unpack<SavedNames>(file->read(0, file->size()).view());
  if (names.checksum != names.sum()) throw Error("it is damaged");
  return names;
} catch (const Error& error) {
  spdlog::warn("ignoring {}: {}", kNamesFile, error.what());
  return {};
}

void write_names(store::Disk& disk, SavedNames names) {
  names.checksum = names.sum();
  const std::string bytes = pack(names);
  const auto file = disk.open(kNextNamesFile);
  file->truncate(0);
  file->write(0, std::array{std::string_view(bytes)});
  file->sync();
  disk.rename(kNextNamesFile, kNamesFile);
}

}  // namespace

std::vector<wire::Address> awaited_backups(const cluster::Context& context) {
  std::vector<wire::Address> awaited;
  if (context.ledger().restored_revision == 0) return awaited;
  std::ranges::copy_if(cluster::keepers(context), std::back_inserter(awaited), [&](const wire::Address& peer) {
    const auto& health = context.roll.health(peer);
    return !health || (health->reconciled != context.ledger().restore && !health->forked);
  });
  return awaited;
}

ledger::Transaction beginning_restore(const cluster::Context& context) {
  return {{{ledger::kRestoredKey, context.ledger().restored_revision}}, {{ledger::kRestoredKey, pack(context.self)}}};
}

Restoration::Restoration(cluster::Context& context, store::Disk& disk) : context_(context), disk_(disk) {
  SavedNames names = read_names(disk);
  saved_ = std::move(names.peers);
  saved_home_ = names.home;
  scope_.spawn(keep_watch());
}

std::vector<wire::Address> Restoration::unknown_peers() const {
  if (!context_.mirror.loaded()) return {};
  std::vector<wire::Address> unknown;
  const auto add = [&](const std::set<wire::Address>& named) {
    std::ranges::copy_if(named, std::back_inserter(unknown), [&](const wire::Address& peer) {
      return peer != context_.self.peer && !context_.ledger().peers.contains(peer) &&
             std::ranges::count(unknown, peer) == 0;
    });
  };
  if (saved_home_ == context_.mirror.home()) add(saved_);
  if (context_.ledger().restored_revision != 0) add(context_.mirror.rumoured_peers());
  return unknown;
}

wire::Task<> Restoration::keep_watch() {
  while (!context_.mirror.loaded()) co_await context_.mirror.changed(kSecond);
  for (;; co_await wire::sleep(context_.loop, kLookForBackupsEvery)) {
    if (!context_.mirror.fresh()) continue;
    if (doubts_ledger()) {
      co_await tell_ledger();
    } else if (context_.ledger().restored_revision != 0) {
      co_await end_restore();
    } else {
      co_await save_names();
    }
  }
}

wire::Task<> Restoration::tell_ledger() {
  ledger::Transaction transaction = beginning_restore(context_);
  transaction.writes.push_back({cluster::keys::kPlan, ""});
  std::vector<wire::Address> unknown = unknown_peers();
  unknown.resize(std::min(unknown.size(), kEnteredAtOnce));
  for (const wire::Address& peer : unknown) {
    transaction.conditions.push_back({cluster::keys::peer(peer), 0});
    transaction.writes.push_back({cluster::keys::peer(peer), pack(cluster::PeerRecord{.format = cluster::kFormat})});
  }
  const bool told = co_await context_.mirror.commit(std::move(transaction));
  if (told) spdlog::warn("the ledger has lost writes, so reports wait until every peer has shown which it has");
}

wire::Task<> Restoration::end_restore() {
  if (!awaited_backups(context_).empty()) co_return;
  const WindowId through = std::max(context_.ledger().spans_end(), context_.open_window());
  ledger::Transaction end{{{ledger::kRestoredKey, context_.ledger().restored_revision}},
                          {{ledger::kRestoredKey, std::nullopt}, {cluster::keys::kRestoredThrough, pack(through)}}};
  co_await context_.mirror.commit(std::move(end));
}

wire::Task<> Restoration::save_names() try {
  SavedNames names{context_.mirror.home()};
  for (const auto& [peer, record] : context_.ledger().peers) {
    if (record->duty != cluster::Duty::removed && !record->is_given_up()) names.peers.insert(peer);
  }
  if (names.peers == saved_ && names.home == saved_home_) co_return;
  const auto write = [&disk = disk_, names] { write_names(disk, names); };
  co_await wire::offload(context_.loop, wire::Lane::disk, write);
  saved_ = std::move(names.peers);
  saved_home_ = names.home;
} catch (const Error& error) {
  spdlog::debug("cannot save the peers' names: {}", error.what());
}

}  // namespace holdup::peer
