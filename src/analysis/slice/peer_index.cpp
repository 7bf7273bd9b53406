#include "analysis/slice/peer_index.hpp"

#include <bit>

#include "analysis/messages.hpp"

namespace holdup::analysis {

PeerIndex::PeerIndex(const Numbering& numbering, std::uint32_t declared)
    : slots_(4 * std::bit_ceil(numbering.size())), shift_(64 - std::countr_zero(slots_.size())), declared_(declared) {
  for (WorkerId index = 0; index < numbering.size(); ++index)
    slot_of(numbering.number(index)) = {numbering.number(index), index};
}

inline PeerIndex::Slot& PeerIndex::slot_of(WorkerId number) {
  constexpr std::uint64_t kGolden = 0x9E3779B97F4A7C15;
  std::size_t place = number * kGolden >> shift_;
  while (slots_[place].number != number && slots_[place].number != kWorkerNumbers)
    place = (place + 1) & (slots_.size() - 1);
  return slots_[place];
}

inline void PeerIndex::translate(WorkerId& peer) {
  if (peer >= kWorkerNumbers) return;
  const WorkerId number = std::exchange(peer, slot_of(peer).index);
  if (peer != kStranger || (declared_ != 0 && number >= declared_)) [[likely]]
    return;
  const std::scoped_lock lock(mutex_);
  strangers_.insert(number);
  if (declared_ == 0 && strangers_.size() > kMaxStrangers) strangers_.erase(std::prev(strangers_.end()));
}

void PeerIndex::translate(std::span<WorkerId> peers) {
  for (WorkerId& peer : peers) translate(peer);
}

}  // namespace holdup::analysis
