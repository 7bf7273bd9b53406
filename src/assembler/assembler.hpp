#pragma once

#include <unordered_map>

#include "assembler/gate.hpp"
#include "assembler/publisher.hpp"
#include "assembler/sealer.hpp"
#include "assembler/turns.hpp"

namespace holdup::assembler {

// Decides when this peer seals or publishes a window. It looks at a job when that changes, when a window closes, and
// now and then while a step is due that it has left to another peer (turns.hpp).
class Assembler {
 public:
  Assembler(cluster::Context& context, Publisher::Means means);

  // Whom this peer has found the job's next window to be waiting for.
  Awaited awaited(const std::string& job) const;
  Gate& gate() { return gate_; }

 private:
  static constexpr int kSealsAtOnce = 64;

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
    std::map<WindowId, Nanos> claimed_at;  // when another peer was last seen at work on each report
    StreamId stream = 0;
    WindowId head = 0;       // as of the job's last change
    bool elsewhere = false;  // another peer is to do all of it, and it has not stalled, so a look each second will do

    bool is_idle() const { return !sealing && publishing.empty(); }
  };

  void note_change();
  wire::Task<> schedule();
  void look_at_all();
  void end_work(const std::string& name);
  void look_at(const std::string& name);
  void start_work(const std::string& name, const cluster::Job& job);
  bool is_too_soon_to_poll(const cluster::JobRecord& job) const;
  wire::Task<> seal(Work& work, std::string name);
  wire::Task<> publish(Work& work, std::string name, cluster::Ref<cluster::Manifest> manifest);

  cluster::Context& context_;
  const Publisher::Means means_;
  Gate gate_;
  Turnstile sealing_{context_.loop, kSealsAtOnce};
  Turns turns_{context_};
  std::unordered_map<std::string, Work> work_;
  std::set<std::string> stirred_;  // jobs that have changed, or ended a piece of work, since they were looked at
  std::set<std::string> waiting_;  // those that had a step due then
  Nanos now_ = 0;                  // cluster time, as of this look
  WindowId looked_in_ = 0;         // the window in which all jobs were last looked at
  wire::Scope scope_;
};

}  // namespace holdup::assembler
