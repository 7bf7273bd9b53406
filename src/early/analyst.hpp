// Analyses one window of an early chain. It puts the questions that the window's publisher will, so the holders have
// the answers ready unless more segments arrive. Unlike a publisher it takes only memory that is spare, gives that up
// as soon as a report needs it, and never tries again.
#pragma once

#include "assembler/gate.hpp"
#include "cluster/context.hpp"

namespace holdup::early {

using Manifests = std::map<WindowId, cluster::Ref<cluster::Manifest>>;

struct Result {
  std::string report;  // as the engine wrote it, for the next window to be chained on
  std::string answer;  // as readers get it; empty if it may not be shown
  bool looks_harmed = false;
};

// Its functions are called on any thread.
struct Setting {
  std::function<std::string()> previous;                     // gives the report before the window
  bool stands_alone = false;                                 // as in analysis::early_answer
  bool may_lack_members = false;                             // likewise
  std::function<void(const std::string& answer)> on_answer;  // may be null
};

// The window is the last of `manifests`, and the others are those that it may look back to. Nothing if it cannot be
// done just now.
wire::Task<std::optional<Result>> analyse(cluster::Context& context, assembler::Gate& gate, Manifests manifests,
                                          Setting setting);

}  // namespace holdup::early
