#include "api/pin_shelf.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cinttypes>

#include "base/hash.hpp"

namespace holdup::api {

std::vector<Pin> oldest_first(const PinSizes& pins) {
  std::vector<Pin> sorted;
  sorted.reserve(pins.size());
  for (const auto& [id, bytes] : pins) sorted.push_back({id, bytes});
  std::ranges::sort(sorted, {}, [](const Pin& pin) { return std::tie(pin.id.from, pin.id.to, pin.id.job_hash); });
  return sorted;
}

PinId PinId::of(const std::string& job, Windows windows) { return {hash(job), windows.from, windows.to}; }

std::optional<PinId> PinId::parse(const std::string& file_name) {
  PinId id;
  std::sscanf(file_name.c_str(), "%" SCNx64 "-%" SCNd64 "-%" SCNd64, &id.job_hash, &id.from, &id.to);
  return id.file_name() == file_name ? std::optional(id) : std::nullopt;
}

std::string PinId::file_name() const { return fmt::format("{:016x}-{}-{}.bundle", job_hash, from, to); }

void PinShelf::put(const Pin& pin) {
  remove(pin.id);
  bytes_ += pins_[pin.id] = pin.bytes;
}

void PinShelf::remove(const PinId& id) {
  if (const auto removed = pins_.extract(id)) bytes_ -= removed.mapped();
}

bool covers(const PinSizes& pins, const PinId& id) {
  for (auto held = std::reverse_iterator(pins.lower_bound({id.job_hash, id.from + 1}));
       held != pins.rend() && held->first.job_hash == id.job_hash && held->first.to >= id.from; ++held) {
    if (held->first.to >= id.to) return true;
  }
  return false;
}

std::vector<PinId> PinShelf::surplus(const std::optional<Pin>& added) const {
  if (has_room_for(added ? added->bytes : 0)) return {};
  PinShelf after = *this;
  if (added) after.put(*added);
  std::vector<Pin> pins = oldest_first(after.pins_);
  std::map<std::uint64_t, std::uint64_t> job_bytes;
  for (const Pin& pin : pins) job_bytes[pin.id.job_hash] += pin.bytes;
  std::vector<PinId> victims;
  for (std::uint64_t bytes = after.bytes_; bytes > budget_bytes_;) {
    const auto end = pins.end() - (pins.back().bytes <= budget_bytes_ ? 1 : 0);
    const auto victim =
        std::ranges::max_element(pins.begin(), end, {}, [&](const Pin& pin) { return job_bytes[pin.id.job_hash]; });
    bytes -= victim->bytes;
    job_bytes[victim->id.job_hash] -= victim->bytes;
    victims.push_back(victim->id);
    pins.erase(victim);
  }
  return victims;
}

bool PinShelf::would_keep(const Pin& pin) const {
  return pin.bytes <= budget_bytes_ && std::ranges::count(surplus(pin), pin.id) == 0;
}

}  // namespace holdup::api
