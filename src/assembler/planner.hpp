#pragma once

#include "assembler/shedder.hpp"
#include "assembler/splitting.hpp"
#include "assembler/suspects.hpp"
#include "cells/routing.hpp"
#include "cluster/context.hpp"

namespace holdup::assembler {

// Keeps spans appended a little ahead of cluster time, and tells sources about them. Peers join and leave the cluster
// by being in or out of the next span.
class Planner {
 public:
  // How far back the first span, or one after an outage, reaches: sources buffer no more than this.
  static constexpr WindowId kReachBackWindows = 300;

  Planner(cluster::Context& context, const cells::Routing& routing, const SplitRule& split_rule);

 private:
  wire::Task<wire::Locate::Reply> locate(wire::Locate request);
  wire::Task<> keep_ahead();
  Seating choose_seats() const;
  wire::Span plan(WindowId first, WindowId last, const Seating& seating) const;
  // A new cluster's first span waits a little for the peers that its zones or its tolerance need.
  bool awaits_founders();
  // An outage's windows are all in one span, so a peer that it leaves out does none of their work. It waits a little
  // for those that are back, and have yet to answer or to read the ledger.
  bool awaits_returners(WindowId windows);

  cluster::Context& context_;
  const cells::Routing& routing_;
  SplitRule split_rule_;
  Nanos waited_for_founders_ = 0, waited_for_returners_ = 0;
  Shedder shedder_{context_};
  Suspects suspects_;
  wire::Scope scope_;
};

}  // namespace holdup::assembler
