#pragma once

#include "cluster/context.hpp"

namespace holdup::assembler {

// Keeps the ledger small, by deleting what no report to come needs and what peers have on their own disks.
class Janitor {
 public:
  explicit Janitor(cluster::Context& context);

 private:
  wire::Task<> sweep();
  // Every report committed by this revision is on the disk of each peer that is keeping up, and of two that stay.
  ledger::Revision archived() const;
  ledger::Transaction trim_jobs() const;
  ledger::Transaction trim_spans() const;
  ledger::Transaction expire_job() const;

  cluster::Context& context_;
  wire::Scope scope_;
};

}  // namespace holdup::assembler
