#pragma once

#include <atomic>
#include <chrono>
#include <mutex>
#include <set>

#include "api/backend.hpp"
#include "ledger/service.hpp"
#include "peer/node.hpp"
#include "wire/runtime.hpp"

namespace holdup::cli {

// Lets the HTTP server's threads reach a peer, which lives on its loop's thread. The loop must run for as long as
// calls may come.
class PeerBackend : public api::Backend {
 public:
  PeerBackend(wire::Runtime& runtime, peer::Node& node, ledger::Service& ledger, store::ReportStore& reports);

  peer::Status status() override;
  store::ReportStore& reports() override { return reports_; }
  std::string early_answer(const std::string& job, WindowId after) override;
  analysis::WindowSpec spec_of(const store::Published& report) override;
  WindowId precedent_of(const store::Published& report) override;
  std::optional<store::Published> set_aside_in(const store::Published& report) override;
  cluster::CellNumber cell_of(const std::string& job) override;
  std::vector<std::string> names_in(cluster::CellNumber cell) override;
  void note_pins(const peer::PinState& pins) override;
  std::vector<Blob> load(const store::Published& report, SliceId slice, peer::Purpose purpose) override;
  std::vector<Blob> load_part(const store::Published& report, SliceId slice,
                              const std::set<WorkerId>& workers) override;
  peer::Coverage coverage(const store::Published& report, SliceId from) override;
  void lease(const peer::Lease& lease, const store::Published& report) override;
  bool retire_pins(const std::vector<std::string>& names) override;
  std::string administer(peer::Order order, const std::string& peer) override;
  std::string accept_pace(const std::string& job) override;
  ObjectiveTexts update_objectives(const std::string& job, const std::optional<std::string>& ordered) override;
  std::string dismiss_workers(const std::string& job, const std::set<WorkerId>& workers) override;

 private:
  wire::Task<> refresh_status();
  wire::Task<> keep_members_right();
  void add_refusals(peer::Status& status);
  wire::Task<> await_drained(wire::Address address);
  wire::Task<wire::Address> find_heir(wire::Address member);
  wire::Task<std::string> carry_out(peer::Order order, wire::Address address);

  const wire::Runtime& runtime_;
  wire::Loop& loop_;
  peer::Node& node_;
  ledger::Service& ledger_;
  store::ReportStore& reports_;
  std::set<std::string> logged_strangers_;
  Nanos strangers_forgotten_at_ = 0;
  std::mutex mutex_;
  peer::PinState pins_;
  peer::Status status_;  // a copy, so that a busy page costs the loop nothing
  std::chrono::steady_clock::time_point refreshed_at_;
  wire::Scope scope_;
};

}  // namespace holdup::cli
