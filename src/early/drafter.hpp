// Drafts the manifest that a window would get if it were sealed now. It does no I/O and reads no clock.
//
// Who is in a job is known only as of its last sealed window, so each draft takes the attendance of all the windows
// since then. It begins from the ledger's table every time. A table that was carried from draft to draft would let a
// source that is always late expire, and the drafts would then seem to lack nobody.
//
// Invariant: it remembers only windows that are undecided, as of the last call.
#pragma once

#include "assembler/manifest_maker.hpp"

namespace holdup::early {

using Listings = cluster::Replies<cluster::ListSegments>;

struct Draft {
  cluster::Manifest manifest;  // its spec says who is `late`, and nobody is `quiet` yet
  bool reported = false;       // as in assembler::Attendance
  std::map<wire::SourceId, std::vector<WorkerId>> late_sources;  // each with its late workers
};

class Drafter {
 public:
  // The window is undecided. `listings` have the statements of all such windows up to it. Throws Error if one of those
  // was damaged on its way.
  Draft draft(const std::string& name, const cluster::Job& job, WindowId window, const Listings& listings,
              const cluster::Manifest* before);

 private:
  // A window's segments are as of its own last draft, and its statements are all that have been seen since.
  struct Sighting {
    assembler::FencedWindow window;
    std::set<segment::Key> envelopes;
  };

  void note_statements(const Listings& listings);

  std::map<WindowId, Sighting> sightings_;
};

}  // namespace holdup::early
