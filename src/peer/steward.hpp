#pragma once

#include "cluster/context.hpp"

namespace holdup::peer {

// Makes the cluster a fleet once it is offered more than so many jobs, and takes the first and last steps of each
// group's move (cluster/keeping.hpp). The first peer in line does so, and the ledger settles any race.
class Steward {
 public:
  Steward(cluster::Context& context, std::size_t fleet_above);

 private:
  wire::Task<> keep_watch();
  bool has_many_jobs() const;
  cluster::Keeping next_keeping() const;

  cluster::Context& context_;
  const std::size_t fleet_above_;
  wire::Scope scope_;
};

// Whether that keeper has been away for so long that others should keep its groups too.
bool needs_stand_in(const cluster::Context& context, const wire::Address& peer);

// Whether a peer answers though it is given up, through that window or a later one.
bool any_given_up_runs(const cluster::Context& context, WindowId since);

// Whether each of those peers has all the reports that it would keep of those on any live peer, and has synced all that
// were committed by that revision.
bool have_all_reports(const cluster::Context& context, const std::vector<wire::Address>& peers,
                      ledger::Revision revision);

}  // namespace holdup::peer
