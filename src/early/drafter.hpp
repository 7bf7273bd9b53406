// Drafts the manifest that a window would get if it were sealed now. It does no I/O and reads no clock.
//
// Who is in a job is known only as of its last sealed window, so each draft takes the attendance of all the windows
// since then. It begins from the ledger's table every time. A table that was carried from draft to draft would let a
// source that is always late expire, and the drafts would then seem to lack nobody.
//
// Behind a backlog it takes the attendance of only the last few windows. The hellos, goodbyes and stops of the others
// count as filed under the first of those, as they would be if they had come late.
//
// Invariant: it remembers only windows whose attendance the last call took, and later ones.
#pragma once

#include "assembler/manifest_maker.hpp"

namespace holdup::early {

using Listings = cluster::Replies<cluster::ListSegments>;

struct Draft {
  cluster::Manifest manifest;  // its spec says who is `late`, and nobody is `quiet` yet
  bool reported = false;       // as in assembler::Attendance
  std::map<wire::SourceId, std::vector<WorkerId>> late_sources;  // each with its late workers
  bool has_vacancies = false;     // a process could join the launch: it is elastic, or a worker does not run
  bool may_lack_members = false;  // and too few holders answered to show every hello that was acknowledged
};

class Drafter {
 public:
  // It takes the attendance from `first` to `window`, which are undecided. `listings` have the statements of all
  // undecided windows up to the latter, but need no earlier watermarks. Throws Error if one was damaged on its way.
  Draft draft(const std::string& name, const cluster::Job& job, WindowId first, WindowId window,
              const Listings& listings, const cluster::Manifest* before);

 private:
  // A window's segments are as of its own last draft, and its statements are all that have been seen since.
  struct Sighting {
    assembler::FencedWindow window;
    std::set<segment::Key> envelopes;
  };

  void note_statements(const Listings& listings);
  // Forgets the windows before `first`. Returns what was stated from `next` on in them, but for watermarks.
  std::vector<wire::Statement> pass_over(WindowId next, WindowId first);

  std::map<WindowId, Sighting> sightings_;
};

}  // namespace holdup::early
