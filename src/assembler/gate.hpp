#pragma once

#include <deque>

#include "base/memory_budget.hpp"
#include "cluster/manifest.hpp"
#include "wire/memory_pool.hpp"

namespace holdup::assembler {

// Lets a few windows into analysis at a time, in the order in which they came. Hundreds at once would fill the loop
// with their questions, the peer would seem dead, and the others would do its turns as well. It also lends
// them their memory.
class Gate {
 public:
  // A place, until it is set or a second has passed: windows that are large or stuck must not hold up other jobs.
  using Pass = wire::Promise<bool>;

  explicit Gate(wire::Loop& loop, const MemoryBudget& budget = {}) : loop_(loop), memory_(loop, budget.windows) {}

  wire::Task<Pass> enter();
  wire::MemoryPool& memory() { return memory_; }
  // The size of a window's first answers depends on its job's names, which only earlier answers tell.
  std::size_t expected_answer_bytes(const cluster::Manifest& manifest) const;
  void note_answers(const cluster::Manifest& manifest, std::size_t bytes);

 private:
  wire::Task<> hold(Pass pass);

  wire::Loop& loop_;
  wire::MemoryPool memory_;
  std::map<StreamId, std::size_t> answer_bytes_;  // the latest
  int inside_ = 0;
  std::deque<wire::Promise<bool>> line_;
  wire::Scope scope_;
};

}  // namespace holdup::assembler
