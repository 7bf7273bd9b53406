#include "api/pin_store.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cinttypes>
#include <map>
#include <utility>

#include "base/error.hpp"
#include "base/hash.hpp"

namespace holdup::api {
namespace {

constexpr const char* kUnfinished = "unfinished";
// Syncing as it goes keeps a pile of dirty pages from getting in the way of the syncs that acknowledge events.
constexpr std::size_t kSyncEveryBytes = 4 * kMiB;
constexpr std::uint64_t kSpareDiskBytes = 64 * kMiB;

void forget(auto& pins, const std::string& name) {
  std::erase_if(pins, [&](const auto& pin) { return pin.file_name() == name; });
}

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
  make_room(std::nullopt);
}

void PinStore::add(const std::string& job, Windows windows, const std::function<void(const traces::ByteSink&)>& write) {
  Pin pin{{windows}, hash(job)};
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
    if (!would_keep(job, pin)) throw Error("later incidents fill --incident-bytes");
    make_room(pin);
    disk_->rename(kUnfinished, pin.file_name());
  } catch (...) {
    disk_->remove(kUnfinished);
    throw;
  }
  const std::scoped_lock lock(mutex_);
  forget(pins_, pin.file_name());
  pins_.push_back(pin);
}

bool PinStore::would_keep(const std::string& job, const Bundle& bundle) const {
  const Pin pin{bundle, hash(job)};
  return bundle.bytes <= budget_bytes_ && std::ranges::count(surplus(pin), pin.file_name()) == 0;
}

std::vector<std::string> PinStore::surplus(const std::optional<Pin>& added) const {
  std::unique_lock lock(mutex_);
  std::vector<Pin> pins = pins_;
  lock.unlock();
  if (added) {
    forget(pins, added->file_name());
    pins.push_back(*added);
  }
  std::ranges::sort(pins, {}, [](const Pin& pin) { return std::tie(pin.windows.from, pin.windows.to, pin.job_hash); });
  std::uint64_t bytes = 0;
  std::map<std::uint64_t, std::uint64_t> job_bytes;
  for (const Pin& pin : pins) {
    bytes += pin.bytes;
    job_bytes[pin.job_hash] += pin.bytes;
  }
  std::vector<std::string> names;
  while (bytes > budget_bytes_) {
    const auto end = pins.end() - (pins.back().bytes <= budget_bytes_ ? 1 : 0);
    const auto victim =
        std::ranges::max_element(pins.begin(), end, {}, [&](const Pin& pin) { return job_bytes[pin.job_hash]; });
    bytes -= victim->bytes;
    job_bytes[victim->job_hash] -= victim->bytes;
    names.push_back(victim->file_name());
    pins.erase(victim);
  }
  return names;
}

void PinStore::make_room(const std::optional<Pin>& added) {
  for (const std::string& name : surplus(added)) {
    std::unique_lock lock(mutex_);
    forget(pins_, name);
    lock.unlock();
    disk_->remove(name);
  }
}

std::vector<PinStore::Bundle> PinStore::list(const std::string& job) const {
  const std::scoped_lock lock(mutex_);
  std::vector<Bundle> found;
  for (const Pin& pin : pins_) {
    if (pin.job_hash == hash(job)) found.push_back(pin);
  }
  std::ranges::sort(found, {}, [](const Bundle& bundle) { return bundle.windows.from; });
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
