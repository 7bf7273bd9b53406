#include "api/pin_store.hpp"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/error.hpp"
#include "base/hash.hpp"

namespace holdup::api {
namespace {

constexpr const char* kUnfinished = "unfinished";
// Syncing as it goes keeps a pile of dirty pages from getting in the way of the syncs that acknowledge events.
constexpr std::size_t kSyncEveryBytes = 4 * kMiB;
constexpr std::uint64_t kSpareDiskBytes = 64 * kMiB;

}  // namespace

PinStore::PinStore(const std::filesystem::path& directory, std::uint64_t budget_bytes)
    : disk_(store::open_disk(directory)), budget_bytes_(budget_bytes), shelf_(budget_bytes) {
  for (const std::string& name : disk_->list()) {
    if (name == kUnfinished) disk_->remove(name);
    if (const auto id = PinId::parse(name)) shelf_.put({*id, disk_->open(name)->size()});
  }
  make_room(std::nullopt);
}

void PinStore::add(PinId id, const std::function<void(const traces::ByteSink&)>& write) {
  Pin pin{id};
  const std::shared_ptr<store::File> file = disk_->open(kUnfinished);
  std::string pending;
  const auto flush = [&] {
    const std::uint64_t offset = std::exchange(pin.bytes, pin.bytes + pending.size());
    if (pin.bytes > budget_bytes_) throw Error("it is larger than --incident-bytes");
    if (disk_->free_bytes() < kSpareDiskBytes) make_room(pin);
    if (disk_->free_bytes() < kSpareDiskBytes) throw Error("the disk is nearly full");
    file->write(offset, std::array<std::string_view, 1>{pending});
    file->sync();
    pending.clear();
  };
  try {
    write([&](std::string_view bytes) {
      pending += bytes;
      if (pending.size() >= kSyncEveryBytes) flush();
    });
    flush();
    if (!shelf().would_keep(pin)) throw Error("later incidents fill --incident-bytes");
    make_room(pin);
    disk_->rename(kUnfinished, id.file_name());
  } catch (...) {
    disk_->remove(kUnfinished);
    throw;
  }
  const std::scoped_lock lock(mutex_);
  shelf_.put(pin);
}

void PinStore::make_room(const std::optional<Pin>& added) {
  for (const PinId& id : shelf().surplus(added)) {
    std::unique_lock lock(mutex_);
    shelf_.remove(id);
    lock.unlock();
    disk_->remove(id.file_name());
  }
}

std::vector<PinStore::Bundle> PinStore::list(const std::string& job) const {
  const std::uint64_t job_hash = hash(job);
  const std::scoped_lock lock(mutex_);
  std::vector<Bundle> found;
  for (const auto& [id, bytes] : shelf_.pins()) {
    if (id.job_hash == job_hash) found.push_back({id.windows(), bytes});
  }
  return found;
}

std::shared_ptr<store::File> PinStore::open(PinId id) const {
  const std::scoped_lock lock(mutex_);
  return shelf_.pins().contains(id) ? disk_->open(id.file_name()) : nullptr;
}

void PinStore::drop_damaged(PinId id) {
  spdlog::warn("the pin {} is damaged on this disk", id.file_name());
  const std::scoped_lock lock(mutex_);
  disk_->remove(id.file_name());
  shelf_.remove(id);
  ++damaged_;
}

PinShelf PinStore::shelf() const {
  const std::scoped_lock lock(mutex_);
  return shelf_;
}

PinStore::Usage PinStore::usage() const {
  const std::scoped_lock lock(mutex_);
  return {shelf_.bytes(), budget_bytes_, shelf_.pins().size(), damaged_};
}

}  // namespace holdup::api
