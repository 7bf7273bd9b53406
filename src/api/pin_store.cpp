#include "api/pin_store.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cinttypes>
#include <map>

#include "base/error.hpp"
#include "base/hash.hpp"

namespace holdup::api {
namespace {

constexpr const char* kUnfinished = "unfinished";
// Syncing as it goes keeps a pile of dirty pages from getting in the way of the syncs that acknowledge events.
constexpr std::size_t kSyncEveryBytes = 4 * kMiB;
constexpr std::uint64_t kSpareDiskBytes = 64 * kMiB;

}  // namespace

std::string PinStore::Pin::file_name() const {
  return fmt::format("{:016x}-{}-{}.bundle", job_hash, windows.from, windows.to);
}

PinStore::PinStore(const std::filesystem::path& directory, std::uint64_t budget_bytes)
    : disk_(store::open_disk(directory)), budget_bytes_(budget_bytes) {
  for (const std::string& name : disk_->list()) {
    if (name == kUnfinished) disk_->remove(name);
    Pin pin;
    std::sscanf(name.c_str(), "%" SCNx64 "-%" SCNd64 "-%" SCNd64, &pin.job_hash, &pin.windows.from, &pin.windows.to);
    if (pin.file_name() != name) continue;
    pin.bytes = disk_->open(name)->size();
    pins_.push_back(pin);
  }
  std::ranges::sort(pins_, {}, [](const Pin& pin) { return pin.windows.from; });
  make_room(0, 0);
}

void PinStore::add(const std::string& job, Windows windows, const std::function<void(const traces::ByteSink&)>& write) {
  Pin pin{hash(job), windows};
  const std::shared_ptr<store::File> file = disk_->open(kUnfinished);
  std::string pending;
  const auto flush = [&] {
    make_room(pin.job_hash, pin.bytes + pending.size());
    if (disk_->free_bytes() < kSpareDiskBytes) throw Error("the disk is nearly full");
    file->write(pin.bytes, std::array<std::string_view, 1>{pending});
    file->sync();
    pin.bytes += pending.size();
    pending.clear();
  };
  try {
    write([&](std::string_view bytes) {
      pending += bytes;
      if (pending.size() >= kSyncEveryBytes) flush();
    });
    flush();
    disk_->rename(kUnfinished, pin.file_name());
  } catch (...) {
    disk_->remove(kUnfinished);
    throw;
  }
  const std::scoped_lock lock(mutex_);
  std::erase_if(pins_, [&](const Pin& old) { return old.file_name() == pin.file_name(); });
  pins_.push_back(pin);
}

void PinStore::make_room(std::uint64_t job_hash, std::uint64_t bytes) {
  if (bytes > budget_bytes_) throw Error("it is larger than --incident-bytes");
  while (usage().bytes + bytes > budget_bytes_) {
    std::unique_lock lock(mutex_);
    std::map<std::uint64_t, std::uint64_t> job_bytes{{job_hash, bytes}};
    for (const Pin& pin : pins_) job_bytes[pin.job_hash] += pin.bytes;
    const auto victim = std::ranges::max_element(pins_, {}, [&](const Pin& pin) { return job_bytes[pin.job_hash]; });
    const std::string name = victim->file_name();
    pins_.erase(victim);
    lock.unlock();
    disk_->remove(name);
  }
}

std::vector<Windows> PinStore::list(const std::string& job) const {
  const std::scoped_lock lock(mutex_);
  std::vector<Windows> found;
  for (const Pin& pin : pins_) {
    if (pin.job_hash == hash(job)) found.push_back(pin.windows);
  }
  return found;
}

std::shared_ptr<store::File> PinStore::open(const std::string& job, Windows windows) const {
  const std::scoped_lock lock(mutex_);
  const auto found =
      std::ranges::find_if(pins_, [&](const Pin& pin) { return pin.job_hash == hash(job) && pin.windows == windows; });
  return found == pins_.end() ? nullptr : disk_->open(found->file_name());
}

PinStore::Usage PinStore::usage() const {
  const std::scoped_lock lock(mutex_);
  Usage usage{.budget_bytes = budget_bytes_, .bundles = pins_.size()};
  for (const Pin& pin : pins_) usage.bytes += pin.bytes;
  return usage;
}

}  // namespace holdup::api
