#pragma once

#include <optional>

#include "analysis/engine.hpp"
#include "api/holes.hpp"
#include "api/present.hpp"
#include "peer/retrieval_types.hpp"
#include "peer/status.hpp"
#include "store/report_store.hpp"

namespace holdup::api {

// What the HTTP API needs of its peer. Any thread may call it, and calls may block.
class Backend {
 public:
  virtual ~Backend() = default;

  virtual peer::Status status() = 0;
  virtual store::ReportStore& reports() = 0;
  // In a cluster of several cells: the other cell that has the job, or 0; and the jobs that a cell has had most lately.
  virtual cluster::CellNumber cell_of(const std::string& /*job*/) { return 0; }
  virtual std::vector<std::string> names_in(cluster::CellNumber /*cell*/) { return {}; }
  // One line of JSON, without the newline; empty unless the job has one to show of a window `after` this one.
  virtual std::string early_answer(const std::string& job, WindowId after) = 0;
  virtual analysis::WindowSpec spec_of(const store::Published& report) = 0;
  // The window of the report that it went on from, or 0. That is its `previous`, unless that one had been lost.
  virtual WindowId precedent_of(const store::Published& report) { return report.previous; }
  // The window as if only the events that it set aside had been sealed, with no report; nothing if it has none.
  virtual std::optional<store::Published> set_aside_in(const store::Published& report) = 0;
  // Gathers one slice of a published window from the cluster. Throws Error if it has aged out or cannot be reached.
  // It takes longer while the analysis is catching up.
  virtual std::vector<Blob> load(const store::Published& report, SliceId slice, peer::Purpose purpose) = 0;
  // The same for only these workers.
  virtual std::vector<Blob> load_part(const store::Published& report, SliceId slice,
                                      const std::set<WorkerId>& workers) = 0;
  // Of the window's slices from that one on. It goes by the peers' lists, and reads no events.
  virtual peer::Coverage coverage(const store::Published& report, SliceId from) = 0;
  // Asks the ledger for the lease, and does not wait. `report` is the one whose events are being read.
  virtual void lease(const peer::Lease& lease, const store::Published& report) = 0;
  // Has the ledger record that this peer gives up these pins. Returns whether their files may be deleted.
  virtual bool retire_pins(const std::vector<std::string>& names) = 0;
  // Every peer is told of the trouble.
  virtual void note_pins(const peer::PinState& pins) = 0;
  // These return what was done, in words, and throw Error if it was refused.
  virtual std::string administer(peer::Order order, const std::string& peer) = 0;
  virtual std::string accept_pace(const std::string& job) = 0;
  virtual std::string dismiss_workers(const std::string& job, const std::set<WorkerId>& workers) = 0;
  // As in cluster/objectives.hpp.
  virtual ObjectiveTexts update_objectives(const std::string& job, const std::optional<std::string>& ordered) = 0;

  Holes holes;
  std::shared_ptr<Present> present = std::make_shared<Present>();
};

}  // namespace holdup::api
