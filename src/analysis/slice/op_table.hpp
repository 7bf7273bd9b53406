// Finds operators' numbers by their hashes.
#pragma once

#include <span>
#include <vector>

#include "analysis/messages.hpp"

namespace holdup::analysis {

class OpTable {
 public:
  OpTable() = default;
  // Each gets its place as its number.
  explicit OpTable(std::span<const OpHash> hashes) {
    for (const OpHash hash : hashes) append(hash);
  }

  std::size_t size() const { return hashes_.size(); }
  // One that is new gets the next number.
  OpId add(OpHash hash) {
    const OpId known = slots_[slot_of(hash)];
    return known != kFree ? known : append(hash);
  }
  OpId at(OpHash hash) const {
    const OpId known = slots_[slot_of(hash)];
    if (known == kFree) throw Error("a question's operators are not this slice's");
    return known;
  }

 private:
  static constexpr OpId kFree = ~OpId{0};

  std::size_t slot_of(OpHash hash) const {
    std::size_t slot = hash & (slots_.size() - 1);
    while (slots_[slot] != kFree && hashes_[slots_[slot]] != hash) slot = (slot + 1) & (slots_.size() - 1);
    return slot;
  }

  OpId append(OpHash hash) {
    if (2 * size() >= slots_.size()) {
      slots_.assign(2 * slots_.size(), kFree);
      for (OpId op = 0; op < size(); ++op) slots_[slot_of(hashes_[op])] = op;
    }
    hashes_.push_back(hash);
    return slots_[slot_of(hash)] = size() - 1;
  }

  std::vector<OpHash> hashes_;
  std::vector<OpId> slots_ = std::vector<OpId>(64, kFree);  // at most half full
};

}  // namespace holdup::analysis
