#pragma once

#include <chrono>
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

// The pinned bundles on one peer's disk, under a quota. Each is synced before its file gets its name.
//
// The quota deletes nothing. A pin that has to make way is `leaving`: it takes none of the quota, but its file stays
// and can be copied, until the peer has had it retired and calls `erase`. Its name is remembered for a while, so that
// no peer pins it again.
//
// Earlier releases kept pins that had too few copies. A store with their pins is `inherited`, until `adopt`.
//
// Thread-safe, but one thread at a time may `add`, `keep_only`, `adopt`, `erase` and `reexamine`. What only lists pins
// never waits for the disk.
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

  // Keeps what `write` gives its sink, and then the shelf's surplus is leaving. Unless the disk is nearly full, a
  // bundle that fails displaces nothing. Throws Error, and keeps nothing, if it does not fit.
  void add(PinId id, const std::function<void(const traces::ByteSink&)>& write);
  // Of the pins that can be read, those that are `wanted` are then on the shelf, and the others are leaving.
  void keep_only(const std::function<bool(const PinId&)>& wanted);
  void adopt();
  std::vector<Bundle> list(const std::string& job) const;  // oldest first
  // Null if there is no such bundle. The file stays readable if it is erased.
  std::shared_ptr<store::File> open(PinId id) const;
  // It then no longer counts as a copy. The fault may pass, and it may be the last copy, so its file stays, renamed,
  // until another takes its place or its own turn to leave has come.
  void set_aside(PinId id);
  // Reads those that are set aside, and takes back the sound ones. Returns whether any was.
  bool reexamine();
  std::vector<PinId> aside() const;
  PinShelf shelf() const;
  // As other peers see it. It names no peer.
  PeerShelf stock() const;
  std::vector<PinId> leaving() const;  // also those that cannot be read
  void erase(PinId id);                // if it is leaving
  Usage usage() const;

 private:
  void make_room(const std::optional<Pin>& added);
  void take_off_shelf(const PinId& id);  // under the mutex
  bool take_back(PinId id);

  const std::unique_ptr<store::Disk> disk_;
  const std::uint64_t budget_bytes_;
  mutable std::mutex names_mutex_, mutex_;  // only the first is held across the disk, and it is taken first
  PinShelf shelf_;
  PinSizes aside_, leaving_, gone_;
  std::set<PinId> leaving_aside_;
  std::chrono::steady_clock::time_point set_aside_at_;  // when a pin last was
  bool inherited_ = false;
  std::uint64_t damaged_ = 0;
};

}  // namespace holdup::api
