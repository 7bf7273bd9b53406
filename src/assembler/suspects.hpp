// Chooses the processes that a source is asked to look for on its machine (wire/whereabouts.hpp). A wrong choice can
// only keep a replaced process listed until it expires.
#pragma once

#include <deque>

#include "cluster/mirror.hpp"
#include "wire/source_protocol.hpp"

namespace holdup::assembler {

class Suspects {
 public:
  // Those that are silent or set aside. A caller that is new or set aside may be about to replace any, and gets all.
  // A healthy job's sources therefore get none. The job is null until it has been opened.
  std::map<wire::SourceId, std::int32_t> choose(const cluster::Job* job, const wire::Locate& caller, Nanos now);

 private:
  struct Neighbour {
    std::int32_t pid = 0;
    bool in_doubt = false;
  };
  using Neighbours = std::map<wire::SourceId, Neighbour>;
  struct Index {
    std::weak_ptr<const cluster::SourceTable> table;
    std::map<std::uint64_t, Neighbours> machines;
  };
  using Newcomer = std::pair<std::uint64_t, wire::SourceId>;  // with a hash of its job and machine

  const Neighbours& neighbours_of(const cluster::Job* job, std::uint64_t machine);
  void note_newcomer(Newcomer newcomer, std::int32_t pid, Nanos now);

  std::map<StreamId, Index> indexes_;
  // The table has a source only once its first window is sealed, and by then it may have died and been replaced.
  std::map<Newcomer, std::int32_t> newcomers_;
  std::deque<std::pair<Nanos, Newcomer>> arrivals_;  // of those, the oldest first
};

}  // namespace holdup::assembler
