#pragma once

#include <functional>
#include <mutex>
#include <set>
#include <vector>

#include "api/pin_shelf.hpp"
#include "store/disk.hpp"
#include "traces/bundle.hpp"

namespace holdup::api {

// Reads a pin in parts, and checks them. Throws Error if it is damaged or cannot be read.
class PinReader {
 public:
  explicit PinReader(std::shared_ptr<store::File> file) : file_(std::move(file)) {}
  std::optional<Blob> next();

 private:
  std::shared_ptr<store::File> file_;
  traces::BundleScanner scanner_;
  std::uint64_t offset_ = 0;
};

// The pinned bundles on one peer's disk, under a quota. Each is synced before its file gets its name. Thread-safe,
// but one thread at a time may `add`.
class PinStore {
 public:
  struct Usage {
    std::uint64_t bytes = 0, budget_bytes = 0, bundles = 0;
    std::uint64_t damaged = 0;  // how often a bundle was set aside
  };

  struct Bundle {
    Windows windows;
    std::uint64_t bytes = 0;
  };

  PinStore(const std::filesystem::path& directory, std::uint64_t budget_bytes);

  // Keeps what `write` gives its sink, and then evicts the shelf's surplus. Unless the disk is nearly full, a bundle
  // that fails evicts nothing. Throws Error, and keeps nothing, if it does not fit.
  void add(PinId id, const std::function<void(const traces::ByteSink&)>& write);
  std::vector<Bundle> list(const std::string& job) const;  // oldest first
  // Null if there is no such bundle. The file stays readable if it is evicted.
  std::shared_ptr<store::File> open(PinId id) const;
  // It then no longer counts as a copy. The fault may pass, and it may be the last copy, so its file stays, renamed,
  // until another takes its place or the quota needs the room.
  void set_aside(PinId id);
  // Reads those that are set aside, and takes back the sound ones. Returns whether any was. As `add`, on one thread.
  bool reexamine();
  std::vector<PinId> aside() const;
  PinShelf shelf() const;
  // Those that have made way for others since the last such call.
  std::set<PinId> take_evicted();
  Usage usage() const;

 private:
  void make_room(const std::optional<Pin>& added);
  bool take_back(PinId id);

  const std::unique_ptr<store::Disk> disk_;
  const std::uint64_t budget_bytes_;
  mutable std::mutex mutex_;
  PinShelf shelf_;
  std::map<PinId, std::uint64_t> aside_;  // with their bytes
  std::set<PinId> evicted_;
  std::uint64_t damaged_ = 0;
};

}  // namespace holdup::api
