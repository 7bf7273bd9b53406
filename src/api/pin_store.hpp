#pragma once

#include <functional>
#include <mutex>
#include <vector>

#include "api/pin_shelf.hpp"
#include "store/disk.hpp"
#include "traces/input.hpp"

namespace holdup::api {

// The pinned bundles on one peer's disk, under a quota. Each is synced before its file gets its name. Thread-safe,
// but one thread at a time may `add`.
class PinStore {
 public:
  struct Usage {
    std::uint64_t bytes = 0, budget_bytes = 0, bundles = 0;
    std::uint64_t damaged = 0;  // bundles that were dropped as such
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
  // So that it no longer counts as a copy.
  void drop_damaged(PinId id);
  PinShelf shelf() const;
  Usage usage() const;

 private:
  void make_room(const std::optional<Pin>& added);

  const std::unique_ptr<store::Disk> disk_;
  const std::uint64_t budget_bytes_;
  mutable std::mutex mutex_;
  PinShelf shelf_;
  std::uint64_t damaged_ = 0;
};

}  // namespace holdup::api
