#include "analysis/walk/last_entries.hpp"

#include <algorithm>
#include <stdexcept>

namespace holdup::analysis {
namespace {

// Enough for most jobs, whose workers enter the same collectives.
constexpr std::size_t kFirstSlots = 32768;
constexpr std::uint32_t kWaitNumberMask = (1U << 27U) - 1;

std::uint64_t collective_hash(std::uint32_t group, std::uint64_t seq) {
  const std::uint64_t hash = (seq ^ seq >> 32U) * 0x9E3779B97F4A7C15U + group * 0xC13FA9A991E10DA5U;
  return (hash ^ hash >> 29U) * 0xBF58476D1CE4E5B9U;
}

std::uint32_t mark_of(std::uint32_t group, std::uint64_t seq) {
  return low_half(collective_hash(group, seq)) & ~kWaitNumberMask;
}

}  // namespace

LastEntries::LastEntries(std::span<const Timeline> lines) : lines_(lines) {
  std::size_t waits = 0, entries = 0;
  for (const Timeline& line : lines) {
    firsts_.push_back(waits);
    waits += line.waits.size();
    entries += line.summary.entries;
  }
  if (waits > kWaitNumberMask) throw std::length_error("a slice has too many waits");
  const std::size_t enough = entries + entries / 4 + 2;
  if (enough <= kFirstSlots || !fill(kFirstSlots)) fill(enough);
}

bool LastEntries::fill(std::size_t slots) {
  slots_.assign(slots, 0);
  std::size_t used = 0;
  for (WorkerId worker = 0; worker < lines_.size(); ++worker) {
    const Timeline& line = lines_[worker];
    // The first wait is from an earlier slice, so no entry has the number 0.
    for (std::uint32_t wait = 1; line.summary.entries > 0 && wait < line.waits.size(); ++wait) {
      if (line.stretches.tag(line.waits.stretch[wait]) != Tag::group) continue;
      const Entry entry = line.entry(wait);
      std::uint32_t& slot = slots_[slot_of(entry.group, entry.seq)];
      used += slot == 0 ? 1 : 0;
      if (used + used / 4 >= slots) return false;
      if (slot == 0 || entry.offset > at(slot).entry.offset) {
        slot = mark_of(entry.group, entry.seq) | (firsts_[worker] + wait);
      }
    }
  }
  return true;
}

std::size_t LastEntries::slot_of(std::uint32_t group, std::uint64_t seq) const {
  const std::uint32_t mark = mark_of(group, seq);
  std::size_t slot = std::uint64_t{high_half(collective_hash(group, seq))} * slots_.size() >> 32U;
  for (; slots_[slot] != 0; slot = slot + 1 == slots_.size() ? 0 : slot + 1) {
    if ((slots_[slot] & ~kWaitNumberMask) != mark) continue;
    const Entry entry = at(slots_[slot]).entry;
    if (entry.group == group && entry.seq == seq) break;
  }
  return slot;
}

LastEntries::Found LastEntries::at(std::uint32_t number) const {
  number &= kWaitNumberMask;
  const WorkerId worker = std::ranges::upper_bound(firsts_, number) - firsts_.begin() - 1;
  return {worker, lines_[worker].entry(number - firsts_[worker])};
}

std::optional<LastEntries::Found> LastEntries::find(std::uint32_t group, std::uint64_t seq) const {
  const std::uint32_t number = slots_[slot_of(group, seq)];
  return number == 0 ? std::nullopt : std::optional(at(number));
}

}  // namespace holdup::analysis
