#include "wire/memory_pool.hpp"

#include <algorithm>

namespace holdup::wire {

MemoryPool::Lease::~Lease() {
  if (pool_ == nullptr) return;
  if (claim_->granted) (claim_->express ? pool_->lent_express_ : pool_->lent_) -= claim_->bytes;
  (claim_->granted ? pool_->granted_ : pool_->waiting_).erase(claim_);
  pool_->grant_waiting();
}

Task<MemoryPool::Lease> MemoryPool::take(std::size_t bytes) {
  const bool at_once = has_room_for(bytes);
  Lease lease(*this, waiting_.insert(waiting_.end(), Claim{std::min(bytes, largest())}));
  const Promise<bool> woken = lease.claim_->woken;
  if (at_once) woken.set(true);
  grant_waiting();
  co_await woken;
  co_return lease;
}

bool MemoryPool::fits_express(std::size_t bytes) const {
  const std::size_t lane = capacity_ / kExpressPart;
  return bytes <= lane / kExpressLeases && lent_express_ + bytes <= lane;
}

bool MemoryPool::has_room_for(std::size_t bytes) const {
  return fits_express(bytes) || (waiting_.empty() && lent_ + std::min(bytes, largest()) <= largest());
}

void MemoryPool::grant_waiting() {
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    const auto claim = next++;
    const bool in_turn = claim == waiting_.begin() && lent_ + claim->bytes <= largest();
    claim->express = fits_express(claim->bytes);
    if (!claim->express && !in_turn) continue;
    claim->granted = true;
    (claim->express ? lent_express_ : lent_) += claim->bytes;
    granted_.splice(granted_.end(), waiting_, claim);
    loop_.post([woken = claim->woken] { woken.set(true); });
  }
}

}  // namespace holdup::wire
