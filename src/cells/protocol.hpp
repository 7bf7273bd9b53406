// What the peers of different cells say to each other. A peer that cannot reach its own ledger fails these calls.
#pragma once

#include "cluster/admission.hpp"
#include "cluster/cells.hpp"
#include "ledger/ledger.hpp"

namespace holdup::cells {

using cluster::CellNumber;

struct Visit : wire::PeerRequest<110> {
  CellNumber from = 0, to = 0;  // the second is 0 if the caller knows only the address
  cluster::CellList cells;      // empty while the caller must not be counted yet
  bool joins = false;           // the list is written even if it has no news, which fails the claims under way
  // If set, the reply has the names that the cell has taken since that revision, from `first_name` on.
  std::optional<ledger::Revision> names_after;
  std::string first_name;
  bool is_new = false;  // the caller has never joined, and has no names
  MSGPACK_DEFINE(from, to, cells, joins, names_after, first_name, is_new)

  struct Reply {
    CellNumber number = 0;
    cluster::CellList cells;
    std::vector<wire::Address> live;
    bool joined = false;
    std::size_t room = 0;
    std::uint64_t boot = 0;  // revisions of two boots may be of different histories
    ledger::Revision revision = 0;
    std::vector<std::string> names;
    std::string next_name;  // if there are more
    bool serves = false;
    MSGPACK_DEFINE(number, cells, live, joined, room, boot, revision, names, next_name, serves)
  };
};

// A step of the caller's claim to a name.
struct WantName : wire::PeerRequest<111> {
  CellNumber from = 0, to = 0;
  std::string stem;
  MSGPACK_DEFINE(from, to, stem)

  struct Reply {
    bool owns = false;
    std::set<CellNumber> wanted_by;  // once the caller has been added
    MSGPACK_DEFINE(owns, wanted_by)
  };
};

// Asks a cell to admit a job and claim its name, unless some cell owns that already.
struct PlaceJob : wire::PeerRequest<112> {
  cluster::Admit job;
  bool admits = true;  // a default name needs a cell before it is known which job is to be admitted
  MSGPACK_DEFINE(job, admits)

  struct Reply {
    CellNumber owner = 0;
    cluster::Admit::Reply refusal;  // if there is none
    MSGPACK_DEFINE(owner, refusal)
  };
};

}  // namespace holdup::cells
