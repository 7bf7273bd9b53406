// The records of a cluster that has several cells, each with a ledger of its own. src/cells/README.md has the rules.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/pack.hpp"
#include "base/units.hpp"
#include "wire/network.hpp"

namespace holdup::cluster {

using CellNumber = std::uint32_t;  // from 1
inline constexpr CellNumber kMostCells = 64;

struct CellEntry {
  std::uint64_t home = 0;  // as in ledger::Ledger
  std::vector<wire::Address> peers;

  bool operator==(const CellEntry&) const = default;
  MSGPACK_DEFINE(home, peers)
};
using CellList = std::map<CellNumber, CellEntry>;

// A ledger without this record is of a cluster with one cell.
struct Cells {
  CellNumber own = 0;
  CellList all;  // a cell is never taken out
  // It has copied every other cell's names, since its ledger was restored through that window.
  std::optional<WindowId> joined_after;

  // Those that it does not know of yet count too.
  CellNumber count() const { return all.empty() ? 1 : all.rbegin()->first; }
  bool operator==(const Cells&) const = default;
  MSGPACK_DEFINE(own, all, joined_after)
};

struct NameRecord {
  CellNumber owner = 0;            // this cell for certain, or another as last copied from it, or 0
  std::set<CellNumber> wanted_by;  // the other cells that may own it

  // Its owner, or the cell that is about to be.
  CellNumber likely_owner() const { return owner == 0 && wanted_by.size() == 1 ? *wanted_by.begin() : owner; }
  MSGPACK_DEFINE(owner, wanted_by)
};

// What a cell owns: `train`, for that job and for `train~2`.
inline std::string stem_of(const std::string& job) { return job.substr(0, job.find('~', 1)); }

// A cell, as a peer has last heard from it.
struct CellState {
  CellNumber number = 0;
  std::vector<wire::Address> peers;  // as its ledger last named them
  std::vector<wire::Address> live;   // those that can answer; none while the cell is lost
  std::size_t room = 0;              // for jobs
  bool joined = false;
  bool serves = false;  // it can take events, and has a peer that is ready

  bool is_lost() const { return live.empty(); }
};

// What a peer can tell of the cells. It is empty in a cluster of one.
struct CellsView {
  CellNumber own = 0;
  bool joined = false, serves = false;
  std::vector<CellState> others;  // by number
  std::vector<std::string> problems;

  const CellState* other(CellNumber number) const {
    for (const CellState& cell : others) {
      if (cell.number == number) return &cell;
    }
    return nullptr;
  }
};

}  // namespace holdup::cluster
