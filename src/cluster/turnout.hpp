// What a window's statements say of an elastic launch. Holders tell it before the fence, and the seal reads it afresh.
#pragma once

#include "cluster/source_table.hpp"

namespace holdup::cluster {

// What the statements of later windows say about this one. Those are not fenced, and need not be: what a source says of
// the past is true whether or not it was acknowledged, and to miss it only makes a report later or partial.
struct Hindsight {
  std::vector<wire::Vouch> vouches;  // that were made or dismissed after the window
  std::set<WorkerId> newcomers;      // a worker of each process that recorded nothing until after it
  MSGPACK_DEFINE(vouches, newcomers)
};

struct Presence {
  WindowId first_window = 0;  // as in wire::Statement
  std::set<WorkerId> workers;
  MSGPACK_DEFINE(first_window, workers)
};

struct Turnout {
  wire::Launch launch;
  std::map<SourceId, Presence> sources;
  std::set<SourceId> coordinators;  // throughout the window
  std::vector<wire::Vouch> vouches;
  Hindsight hindsight;
  MSGPACK_DEFINE(launch, sources, coordinators, vouches, hindsight)

  void add(const wire::Statement& statement);
  void add(const Turnout& other);
};

// Adds one if there is none.
Turnout& turnout_of(std::vector<Turnout>& all, const wire::Launch& launch);

}  // namespace holdup::cluster
