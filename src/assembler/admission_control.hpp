// Decides whether a job that has no place in the cluster gets one (capacity.hpp).
//
// One peer decides for all: the first, by address, that answers and follows the ledger. It counts what it has granted
// until the ledger shows it, so hellos that race at different peers cannot take the same room. It also remembers the
// jobs that it has refused. The other peers copy that list for their readers, and to answer those that ask out of turn.
// Nothing here is stored: a peer that takes over works the room out from the ledger and the pings, and refused jobs
// keep asking.
#pragma once

#include "assembler/capacity.hpp"
#include "assembler/waiting_list.hpp"
#include "cluster/admission.hpp"
#include "cluster/context.hpp"

namespace holdup::assembler {

using cluster::Admit;

struct ListRefused : wire::PeerRequest<103> {
  MSGPACK_DEFINE()

  struct Reply {
    WaitingList::Copy jobs;
    MSGPACK_DEFINE(jobs)
  };
};

class AdmissionControl {
 public:
  struct Options {
    std::function<CpuUse()> measure;  // since the last call. Without it, only memory bounds the jobs
    // So many jobs are admitted whatever the measurements say, and with all their backlog.
    std::size_t assured_jobs = 0;
  };

  AdmissionControl(cluster::Context& context, Options options);

  wire::Task<Admit::Reply> admit(Admit request);
  cluster::Admission status();
  std::size_t room();  // for jobs of the usual size

 private:
  struct Grant {
    Nanos at = 0;
    double units = 0;
    WindowId earliest = 0;
  };

  wire::Task<> keep_measuring();
  wire::Task<> keep_list();
  wire::Address decider() const;
  // Brings what follows `surveyed_at_` up to date, unless it is recent.
  void survey();
  // Whether the job no longer waits: it has a place here, or in another cell.
  bool is_placed(const std::string& job) const;
  // Why no job of so many units can begin now; empty if one can. A large one needs only the room of a usual one.
  std::string obstacle(double units = units_of(kUsualWorkers)) const;
  bool began_in_outage(const Admit& request) const;
  // When a job that is kept waiting is told that it is refused, and gives its backlog up.
  Nanos end_of_wait(const WaitingList::Entry& job, const Admit& request) const;
  Admit::Reply decide(const Admit& request);
  Admit::Reply keep_waiting(const Admit& request);

  cluster::Context& context_;
  const Options options_;
  WaitingList waiting_{context_.loop};
  Gauge gauge_{options_.assured_jobs};
  std::map<std::string, Grant> grants_;  // that the last survey did not find in the ledger
  Nanos late_at_ = 0;                    // when a survey last found a job's reports late
  std::optional<Nanos> surveyed_at_;
  Demand demand_;         // with the grants
  Capacity capacity_;     // likewise
  double allowance_ = 0;  // the units that may begin now
  wire::Scope scope_;
};

}  // namespace holdup::assembler
