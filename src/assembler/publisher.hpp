#pragma once

#include "analysis/allowance.hpp"
#include "assembler/asker.hpp"
#include "assembler/gate.hpp"
#include "assembler/step_log.hpp"
#include "cluster/bodies.hpp"
#include "store/segment_store.hpp"

namespace holdup::assembler {

// Analyses one sealed window, and commits its report if the job's head is the window before: promise 2. Any number of
// peers may do so at once, and the ledger takes one.
//
// If the window cannot be analysed, its events are only counted. That decision is in the description of the window
// that is committed with the report, so every peer, export and replay follows it.
class Publisher {
 public:
  // What it uses of the peer's other parts, which outlive it.
  struct Means {
    cluster::Bodies& bodies;
    store::SegmentStore& segments;
    // Gathers a slice from any peers. Throws Error.
    std::function<wire::Task<std::vector<Blob>>(cluster::SliceManifest)> load;
  };

  Publisher(cluster::Context& context, const Means& means, Asker& asker, std::string job,
            cluster::Ref<cluster::Manifest> manifest);

  // Returns once the window is published, by this peer or another, or a manifest that it rests on is replaced.
  wire::Task<> run(Gate& gate);

 private:
  // Null once there is nothing left to do.
  const cluster::Job* pending() const;
  bool is_next() const;
  std::size_t needed_bytes() const;
  wire::Task<> await_change();
  // Whether the job has come to shed more than this window does, so that its analysis should start again.
  bool should_shed() const;
  wire::Task<> shed();
  void only_count(analysis::Unanalysed why);
  // Analyses and publishes, unless the lease proves too small or others need it more.
  wire::Task<> work(Gate& gate, const wire::MemoryPool::Lease& lease);
  enum class Outcome { analysed, unanswered, start_again };
  wire::Task<Outcome> analyse(Gate& gate, std::size_t leased_bytes);
  std::shared_ptr<void> claim_if_large() const;
  bool is_at_home() const;
  // Answers the inquiry's questions on this peer.
  wire::Task<Outcome> analyse_at_home(Gate& gate);
  // In the record of crashes, which has each fallback apart.
  StreamId recorded_as() const;
  template <class Step>
  auto compute(Step step);
  wire::Task<> publish();
  // After a restore or a give-up: replaces the manifest with one of the segments that can still be had.
  wire::Task<> salvage();

  cluster::Context& context_;
  const Means& means_;
  Asker& asker_;
  std::string name_;
  cluster::Ref<cluster::Manifest> manifest_;
  std::uint32_t workers_ = manifest_->workers();
  WindowId window_;
  StepLog steps_{context_, name_, window_};
  ledger::Revision begun_at_;
  analysis::WindowSpec spec_;     // the manifest's, less what has proved impossible
  std::size_t answer_bytes_ = 0;  // that a round's answers are expected to come to
  SliceId reach_ = 0;
  bool failed_at_home_ = false;
  bool starts_afresh_ = false;  // the last fallback: the report does not go on from the one before
  Nanos may_shed_at_ = context_.loop.now();
  std::shared_ptr<analysis::Inquiry> inquiry_;
  std::shared_ptr<analysis::Allowance> allowance_;  // for all its rounds
};

}  // namespace holdup::assembler
