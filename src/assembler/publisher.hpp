#pragma once

#include "assembler/asker.hpp"
#include "assembler/gate.hpp"

namespace holdup::assembler {

// Analyses one sealed window, and commits its report if the job's head is the window before: promise 2. Any number of
// peers may do so at once, and would all commit the same bytes.
class Publisher {
 public:
  Publisher(cluster::Context& context, Asker& asker, std::string job, cluster::Ref<cluster::Manifest> manifest);

  // Returns once the window is published, by this peer or another, or a manifest that it rests on is replaced.
  wire::Task<> run(Gate& gate);

 private:
  // Null once there is nothing left to do.
  const cluster::Job* pending() const;
  wire::Task<bool> analyse();
  wire::Task<> publish();
  // After an operator has given up peers: replaces the manifest with one of the segments that can still be had.
  wire::Task<> salvage();

  cluster::Context& context_;
  Asker& asker_;
  std::string name_;
  cluster::Ref<cluster::Manifest> manifest_;
  WindowId window_;
  SliceId reach_ = first_slice(window_);
  ledger::Revision begun_at_;
  std::shared_ptr<analysis::Inquiry> inquiry_;
};

}  // namespace holdup::assembler
