#include "analysis/allowance.hpp"

#include <malloc.h>

#include <algorithm>
#include <cstddef>
#include <cstdlib>
#include <utility>

namespace holdup::analysis {
namespace {

thread_local Allowance* allowance_of_thread = nullptr;

}  // namespace

Allowance::Use::Use(Allowance* allowance) : outer_(std::exchange(allowance_of_thread, allowance)) {}

Allowance::Use::~Use() { allowance_of_thread = outer_; }

Allowance* Allowance::current() { return allowance_of_thread; }

void Allowance::take(std::size_t bytes) {
  Allowance* const own = allowance_of_thread;
  if (own == nullptr) return;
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
