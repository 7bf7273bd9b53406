#pragma once

#include "assembler/step_log.hpp"
#include "assembler/stock.hpp"

namespace holdup::assembler {

// A read error may pass, and what it hides may be the last copy. After so long, such holders are taken to have lost
// their disks. But no more are than the span tolerates, and none that is known to hide a last copy, unless an operator
// says so.
inline constexpr WindowId kBlindPatienceWindows = 60;

// Every segment of a window that was, or ever will be, acknowledged; and perhaps some that were not.
struct Fenced {
  std::array<Stock, kSlicesPerWindow> slices;
  bool given_up = false;                    // unless this is set: it rests on an operator's word
  std::vector<wire::Statement> statements;  // likewise. They need no second copy, as the seal is all that reads them
  ledger::Revision boots_revision = 0;      // all this holds only until another boot enrols
};

// Fences a window's holders, and gets enough copies of what they list: the assembler's half of promise 1.
//
// Each shard of each slice needs a quorum of votes. A holder votes if it is still the first boot in its seat and has
// lost nothing since, so the voters include one of those that acknowledged each segment. Failing that, answers from all
// holders will do, though they have restarted, since fewer disks than a quorum have been lost. A time-out is never an
// answer. A seat that was vacant before the generation began has acknowledged nothing, and so votes without being
// asked.
//
// Returns nothing if it has to be tried again, and then names the holders that did not answer in `awaited`.
wire::Task<std::optional<Fenced>> fence(cluster::Context& context, cluster::Ref<cluster::JobRecord> job,
                                        WindowId window, cluster::Ref<wire::Span> span,
                                        std::set<wire::Address>& awaited, StepLog& steps);

// Whether a fence with these replies would have the votes for the window's statements, so that none which was
// acknowledged is out of view.
bool has_all_statements(const cluster::Context& context, const cluster::JobRecord& job, WindowId window,
                        const wire::Span& span, const cluster::Replies<cluster::ListSegments>& replies);

}  // namespace holdup::assembler
