#pragma once

#include <map>

#include "assembler/gate.hpp"
#include "assembler/sealer.hpp"

namespace holdup::assembler {

// Decides when this peer seals or publishes a window. Peers take turns by window, and the next in line steps in when
// nobody has worked on a job for a moment. Turns only save work: the ledger settles every race.
class Assembler {
 public:
  explicit Assembler(cluster::Context& context);

  // Whom this peer has found the job's next window to be waiting for.
  Awaited awaited(const std::string& job) const;
  Gate& gate() { return gate_; }

 private:
  // For how long a piece of work has been waiting.
  struct Stall {
    std::int64_t work = 0;
    Nanos since = 0;
    Nanos update(std::int64_t current, Nanos now);
  };
  struct Work {
    Sealer sealer;
    bool sealing = false;
    std::set<WindowId> publishing;
    Stall seal_stall, publish_stall;
    Nanos claimed_at = 0;  // when another peer was last seen at work on the next report
  };

  wire::Task<> schedule();
  void look_at(const std::string& name);
  void start_work(const std::string& name, const cluster::Job& job);
  bool my_turn(const cluster::Job& job, WindowId window, Nanos stalled_for) const;
  wire::Task<> seal(Work& work, std::string name);
  wire::Task<> publish(Work& work, std::string name, cluster::Ref<cluster::Manifest> manifest);

  cluster::Context& context_;
  Gate gate_;
  std::map<std::string, Work> work_;
  std::set<std::string> stirred_;  // jobs that have changed, or ended a piece of work, since they were looked at
  wire::Scope scope_;
};

}  // namespace holdup::assembler
