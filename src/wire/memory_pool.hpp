#pragma once

#include <list>
#include <optional>

#include "wire/loop.hpp"

namespace holdup::wire {

// Lends out bytes of a budget, first come first served. An eighth is kept for small requests, which therefore do not
// wait behind large ones. It and its leases belong to the loop's thread, and it must outlive them.
class MemoryPool {
  struct Claim {
    std::size_t bytes = 0;
    bool granted = false, express = false;
    Promise<bool> woken;
  };
  using Claims = std::list<Claim>;

 public:
  class Lease {
   public:
    Lease(Lease&& other) noexcept : pool_(std::exchange(other.pool_, nullptr)), claim_(other.claim_) {}
    ~Lease();

    std::size_t bytes() const { return claim_->bytes; }

   private:
    friend MemoryPool;
    Lease(MemoryPool& pool, Claims::iterator claim) : pool_(&pool), claim_(claim) {}

    MemoryPool* pool_;
    Claims::iterator claim_;
  };

  MemoryPool(Loop& loop, std::size_t capacity) : loop_(loop), capacity_(capacity) {}

  // The most that one lease of such a pool can have.
  static constexpr std::size_t largest(std::size_t capacity) { return capacity - capacity / kExpressPart; }
  std::size_t largest() const { return largest(capacity_); }
  // A request for more than the largest gets the largest.
  Task<Lease> take(std::size_t bytes);
  // Whether `take` would return at once.
  bool has_room_for(std::size_t bytes) const;
  bool has_waiters() const { return !waiting_.empty(); }

 private:
  static constexpr std::size_t kExpressPart = 8;
  static constexpr std::size_t kExpressLeases = 2;  // at least this many fit in that part

  bool fits_express(std::size_t bytes) const;
  void grant_waiting();

  Loop& loop_;
  std::size_t capacity_;
  std::size_t lent_ = 0, lent_express_ = 0;
  Claims waiting_, granted_;
};

}  // namespace holdup::wire
