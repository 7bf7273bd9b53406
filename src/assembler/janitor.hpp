#pragma once

#include "cluster/context.hpp"

namespace holdup::assembler {

// Keeps the ledger small, by deleting what no report to come needs and what peers have on their own disks.
class Janitor {
 public:
  explicit Janitor(cluster::Context& context);

 private:
  using Transactions = std::vector<ledger::Transaction>;  // which may be applied in any order

  wire::Task<> sweep();
  void note_outcomes(const std::vector<bool>& applied);
  Transactions trim_jobs() const;
  Transactions trim_spans() const;
  Transactions expire_jobs() const;

  cluster::Context& context_;
  std::size_t failures_in_a_row_ = 0;
  wire::Scope scope_;
};

}  // namespace holdup::assembler
