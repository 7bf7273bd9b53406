#pragma once

#include "assembler/turnstile.hpp"
#include "base/memory_budget.hpp"
#include "cluster/manifest.hpp"
#include "wire/memory_pool.hpp"

namespace holdup::assembler {

// Lets a few windows into analysis at a time, and lends them their memory.
class Gate {
 public:
  using Pass = Turnstile::Pass;

  explicit Gate(wire::Loop& loop, const MemoryBudget& budget = {})
      : turnstile_(loop, kPlaces), memory_(loop, budget.windows) {}

  wire::Task<Pass> enter(Turnstile::Work work) { return turnstile_.enter(work); }
  Turnstile& turnstile() { return turnstile_; }
  wire::MemoryPool& memory() { return memory_; }
  // The size of a window's first answers depends on its job's names, which only earlier answers tell.
  std::size_t expected_answer_bytes(const cluster::Manifest& manifest) const;
  void note_answers(const cluster::Manifest& manifest, std::size_t bytes);

 private:
  static constexpr int kPlaces = 16;

  Turnstile turnstile_;
  wire::MemoryPool memory_;
  std::map<StreamId, std::size_t> answer_bytes_;  // the latest
};

}  // namespace holdup::assembler
