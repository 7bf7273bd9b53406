// The whole of the membership rule, as one pure function: (source table, fenced window) -> (next table, who is listed).
//
// The table is the job's *roster*. A window is complete only if every member has delivered it, and a report lists
//  1. the workers of each source that has no watermark in the window, even ended ones, as it may have reopened them;
//  2. each worker with a named segment that is absent, or with a segment that no watermark names;
//  3. each declared worker that never started, or whose latest life failed or was cut off;
//  4. the first worker of each vouch that no source has answered (vouching.hpp);
//  5. each worker with a segment that is set aside, as only one launch, and one source of each worker, is analysed.
// A source joins by its hello or its vouch. It leaves by its goodbye, its launcher's or its coordinator's word, proof
// of its exit, an operator's order, or a new launch of its job or of all its workers. Time only ends the wait for it.
// tests/model/roster.pml checks this rule.
//
// The analysis adds the workers whose own segments tell of drops, and those that others' events show to have run. A
// segment that its watermark says was shed is absent for a known reason, so its worker is listed with the count of its
// events, and not as silent.
//
// So these hold:
//  - Every fenced segment is analysed or set aside, and its events are counted either way.
//  - From its hello until a report announces that it has left, a source's events are all counted, or it is listed.
//  - The report that first hears of a source's worker has it under `missed` if earlier windows may lack its events.
//  - Rules 1 and 2 list no source that delivered everything.
#pragma once

#include "analysis/engine.hpp"
#include "assembler/overlaps.hpp"
#include "cluster/source_table.hpp"
#include "cluster/turnout.hpp"
#include "segment/segment.hpp"

namespace holdup::assembler {

using cluster::kLeaseWindows;
// A silent source is absent at once if younger sources have all its workers. If older ones have, it is first waited for
// a little longer than the grace.
inline constexpr std::uint32_t kSpareLeaseWindows = 10;

struct FencedWindow {
  WindowId window = 0;
  WindowId previous = 0;  // the one that the table is as of
  std::vector<wire::Statement> statements;
  std::map<segment::Key, Delivered> segments;
  bool deliverable = true;               // sources could have delivered it, so their silence says something
  std::uint32_t lease = kLeaseWindows;   // in place of that, so that a search of all cases reaches expiries
  bool given_up = false;                 // what an operator gave up may have been anyone's, so the window has a report
  std::vector<cluster::Turnout> polled;  // only their hindsight counts
  // The cluster was away, and opened it only after it had closed. A source may have run through it and exited since, so
  // its silence can get it replaced, but brings its expiry no nearer than that.
  bool belated = false;

  // Whether it adds to a source's windows of silence.
  bool adds_to(std::uint32_t silent_windows) const {
    return deliverable && (!belated || silent_windows < kSpareLeaseWindows);
  }
};

struct Attendance {
  cluster::SourceTable table;
  // Has the generation, its workers, and all that is listed. The rest is left for the sealer.
  analysis::WindowSpec spec;
  std::map<segment::Key, std::uint16_t> set_aside;  // and in which slices
  std::vector<wire::SourceId> expired,
      replaced;  // that left the roster with no goodbye in this window, or became absent
  bool begins_generation = false;
  bool reported = false;  // a window in which nothing ran, and nothing can be missing, has no report
  bool over = false;      // no later window will have one, unless a source says hello
};

// Gives the next window the operator's orders that are due in it, and keeps the job open for the later ones.
void await_orders(const FencedWindow& fenced, Attendance& attendance);

// The statements have passed cluster::open_envelope. Their order does not matter.
Attendance take_attendance(const cluster::SourceTable& table, const FencedWindow& fenced);

}  // namespace holdup::assembler
