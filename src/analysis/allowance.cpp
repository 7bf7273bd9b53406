#include "analysis/allowance.hpp"

#include <malloc.h>

#include <algorithm>
#include <cstddef>
#include <cstdlib>
#include <mutex>
#include <utility>

namespace holdup::analysis {
namespace {

// A Share borrows at least this much at a time, so that threads seldom meet.
constexpr std::int64_t kLeastLoanBytes = 64 * kKiB;

thread_local Allowance* allowance_of_thread = nullptr;
std::mutex lending_mutex;

}  // namespace

Allowance::Use::Use(Allowance* allowance) : outer_(std::exchange(allowance_of_thread, allowance)) {}

Allowance::Use::~Use() { allowance_of_thread = outer_; }

Allowance::Share::~Share() {
  if (own_.lender_ == nullptr) return;
  const std::scoped_lock lock(lending_mutex);
  own_.lender_->left_ += own_.left_;
  own_.lender_->outgrown_ |= own_.outgrown_;
}

void Allowance::borrow(std::size_t bytes) {
  const std::scoped_lock lock(lending_mutex);
  const auto wanted = static_cast<std::int64_t>(std::min<std::size_t>(bytes, lender_->left_));
  const std::int64_t loan = std::min(std::max(wanted, kLeastLoanBytes), lender_->left_);
  lender_->left_ -= loan;
  left_ += loan;
}

Allowance* Allowance::current() { return allowance_of_thread; }

void Allowance::take(std::size_t bytes) {
  Allowance* const own = allowance_of_thread;
  if (own == nullptr) return;
  if (std::cmp_greater(bytes, own->left_) && own->lender_ != nullptr) own->borrow(bytes - own->left_);
  if (std::cmp_greater(bytes, own->left_)) {
    own->outgrown_ = true;
    throw Outgrown();
  }
  own->left_ -= static_cast<std::int64_t>(bytes);
}

void Allowance::give_back(std::size_t bytes) {
  if (allowance_of_thread != nullptr) allowance_of_thread->left_ += static_cast<std::int64_t>(bytes);
}

}  // namespace holdup::analysis

#ifndef HOLDUP_SANITIZED
// The library's other forms, for arrays and without exceptions, call these.
// NOLINTBEGIN(cppcoreguidelines-no-malloc)

void* operator new(std::size_t bytes, std::align_val_t alignment) {
  using holdup::analysis::Allowance;
  const auto align = static_cast<std::size_t>(alignment);
  bytes = std::max<std::size_t>(bytes, 1);
  void* block = align <= alignof(std::max_align_t) ? std::malloc(bytes) : memalign(align, bytes);
  if (block == nullptr) throw std::bad_alloc();
  if (Allowance::current() == nullptr) return block;
  try {
    Allowance::take(malloc_usable_size(block));  // which has not been touched yet
  } catch (const std::bad_alloc&) {
    std::free(block);
    throw;
  }
  return block;
}

void* operator new(std::size_t bytes) { return operator new(bytes, std::align_val_t{1}); }

void operator delete(void* block) noexcept {
  using holdup::analysis::Allowance;
  if (Allowance::current() != nullptr) Allowance::give_back(malloc_usable_size(block));
  std::free(block);
}

void operator delete(void* block, std::size_t /*bytes*/) noexcept { operator delete(block); }
void operator delete(void* block, std::align_val_t /*alignment*/) noexcept { operator delete(block); }
void operator delete(void* block, std::size_t /*bytes*/, std::align_val_t /*alignment*/) noexcept {
  operator delete(block);
}

// NOLINTEND(cppcoreguidelines-no-malloc)
#endif
