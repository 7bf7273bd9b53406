// Which pinned bundles a peer has, and which it would evict. No I/O.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "api/windows.hpp"

namespace holdup::api {

// A pin may outlive its job's reports, and so all knowledge of the job's name.
struct PinId {
  std::uint64_t job_hash = 0;
  WindowId from = 0, to = 0;

  static PinId of(const std::string& job, Windows windows);
  static std::optional<PinId> parse(const std::string& file_name);
  std::string file_name() const;  // HASH-FROM-TO.bundle
  Windows windows() const { return {from, to}; }
  auto operator<=>(const PinId&) const = default;
};

struct Pin {
  PinId id;
  std::uint64_t bytes = 0;
};

using PinSizes = std::map<PinId, std::uint64_t>;  // in bytes

// Whether one of the pins has all of that one's windows.
bool covers(const PinSizes& pins, const PinId& id);
std::vector<Pin> oldest_first(const PinSizes& pins);

class PinShelf {
 public:
  explicit PinShelf(std::uint64_t budget_bytes) : budget_bytes_(budget_bytes) {}

  void put(const Pin& pin);
  void remove(const PinId& id);
  const PinSizes& pins() const { return pins_; }
  std::uint64_t bytes() const { return bytes_; }
  std::uint64_t budget_bytes() const { return budget_bytes_; }

  bool covers(const PinId& id) const { return api::covers(pins_, id); }
  // What must go for the rest to fit, were `added` among them: the oldest of the job that has the most, so a job that
  // flaps cannot push out another's evidence. The newest of all stays.
  std::vector<PinId> surplus(const std::optional<Pin>& added) const;
  bool has_room_for(std::uint64_t bytes) const { return bytes_ + bytes <= budget_bytes_; }
  // Whether the pin would not be evicted as soon as it was added.
  bool would_keep(const Pin& pin) const;

 private:
  std::uint64_t budget_bytes_, bytes_ = 0;
  PinSizes pins_;
};

struct PeerShelf {
  std::string peer;
  PinShelf shelf;
  bool staying = true;  // not draining
  PinSizes leaving;     // they have made way for others, and are no longer offered to users, but are still there
  PinSizes gone;        // the latest that it has deleted, with no bytes
  PinSizes unreadable;  // those that it has lately set aside
  bool disk_full = false;
  bool inherited = false;  // see PinStore

  bool can_give(const PinId& id) const { return shelf.pins().contains(id) || leaving.contains(id); }
};

}  // namespace holdup::api
