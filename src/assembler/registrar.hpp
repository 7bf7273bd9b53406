#pragma once

#include <set>

#include "cluster/context.hpp"

namespace holdup::assembler {

inline constexpr std::size_t kMaxRunningJobs = 256;

// Lets sources join their job's generation, and starts a new one when the job has been restarted or rescaled.
class Registrar {
 public:
  explicit Registrar(cluster::Context& context);

 private:
  wire::Task<wire::Join::Reply> join(wire::Join request);
  // Returns the reply, or fills in a change that must be committed first. A job that the ledger does not know goes on
  // from `last`, if there is one.
  wire::Join::Reply decide(const wire::Join& request, const std::optional<store::Published>& last,
                           ledger::Transaction& change);

  cluster::Context& context_;
  std::set<std::string> changing_;  // jobs for which this peer has a commit under way
};

// The change that stops an open generation taking segments. Its sealer does the rest.
ledger::Transaction begin_closing(const cluster::LedgerState& ledger, const std::string& job,
                                  cluster::JobRecord record);

}  // namespace holdup::assembler
