#pragma once

#include <map>
#include <vector>

#include "cluster/context.hpp"

namespace holdup::assembler {

inline constexpr std::size_t kMaxRunningJobs = 256;

// Lets sources join their job's generation, and starts a new one for a launch with a new `run`. Any other launch that
// differs is noted as a rival, and waits until the sealer finds that it should have the job.
class Registrar {
 public:
  explicit Registrar(cluster::Context& context);

 private:
  wire::Task<wire::Join::Reply> join(wire::Join request);
  // False if the change could not be tried, as it is unknown where a forgotten job left off.
  wire::Task<bool> commit_for(wire::Join request, ledger::Transaction change);
  // Returns the reply, or fills in a change that must be committed first. A job that the ledger does not know goes on
  // from `last`, if there is one.
  wire::Join::Reply decide(const wire::Join& request, const std::optional<store::Published>& last,
                           ledger::Transaction& change);
  // The reply to a source of a known job, unless it may open the next generation.
  std::optional<wire::Join::Reply> contend(const wire::Join& request, const cluster::Job& job,
                                           ledger::Transaction& change);
  void note_rival(const wire::Join& request, const cluster::Job& job, bool earlier);
  wire::Task<> record_rivals(std::string job);

  cluster::Context& context_;
  // The jobs for which this peer has a commit under way, and the Joins that wait for it.
  std::map<std::string, std::vector<wire::Promise<bool>>> changing_;
  std::map<std::string, cluster::Rivals> unrecorded_;  // by job, while `record_rivals` runs
  wire::Scope scope_;
};

// The change that stops an open generation taking segments. Its sealer does the rest.
ledger::Transaction begin_closing(const cluster::LedgerState& ledger, const std::string& job,
                                  cluster::JobRecord record);
// The record of a generation that gives way to a launch which has events from the window `from` on.
cluster::JobRecord retire(cluster::JobRecord job, const cluster::Launch& heir, WindowId from);

}  // namespace holdup::assembler
