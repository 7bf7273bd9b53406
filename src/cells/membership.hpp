// Keeps this cell in touch with the others. Every peer visits each of them once a second, to know which of their peers
// answer and how much room they have. One peer also joins the cell to them, and copies their new names.
#pragma once

#include "cells/protocol.hpp"
#include "cluster/context.hpp"

namespace holdup::cells {

class Membership {
 public:
  struct Options {
    // These matter only until the ledger says which cell it is.
    CellNumber number = 0;             // 0 for the first, or for whichever the other cells say
    std::vector<wire::Address> seeds;  // peers of other cells
    std::function<std::size_t()> room;
  };

  Membership(cluster::Context& context, Options options);

  // Whether this is the cluster's only cell, as far as the mirror says.
  bool is_alone() const { return !context_.ledger().cells && options_.number <= 1 && options_.seeds.empty(); }
  CellNumber own() const;
  // Of this cell too. It is lost if it has not answered for seconds, or is unknown.
  cluster::CellState state_of(CellNumber cell) const;
  // The peer of another cell that answered last. Nothing if the cell is lost.
  std::optional<wire::Address> contact(CellNumber cell) const;
  // That peer has failed a call, though it may pass every visit, so the next visit is to another.
  void pass_over(CellNumber cell, const wire::Address& peer);
  // Whether this cell can take events, and has a peer that is ready.
  bool serves() const;
  cluster::CellsView view() const;

 private:
  struct Neighbour {
    std::uint64_t turn = 0;  // picks the peer to visit
    wire::Address contact;
    std::optional<Nanos> heard_at;
    Visit::Reply last;  // without its names
    std::string failure;
    std::uint64_t copied_boot = 0;  // the names that this boot had at this revision have been copied
    ledger::Revision copied = 0;
  };

  wire::Task<Visit::Reply> answer(Visit visit);
  // The list of cells with what another cell says of itself and of those that this one does not know. Throws Error if
  // it has another's number.
  cluster::Cells merged(CellNumber own, CellNumber speaker, const cluster::CellList& said) const;
  wire::Task<bool> store(cluster::Cells cells);
  std::vector<wire::Address> live_peers() const;
  bool leads() const { return context_.mirror.fresh() && context_.roll.rank(0) == 0; }

  wire::Task<> keep_joined();
  wire::Task<> ask_seeds();
  wire::Task<> join();
  // What keeps the cell from beginning to join; empty if nothing does.
  std::string obstacle() const;
  wire::Task<> watch(CellNumber cell);
  // Returns whether the cell answered, and any names that were asked for are copied.
  wire::Task<bool> visit(CellNumber cell, bool joins);

  cluster::Context& context_;
  const Options options_;
  std::map<CellNumber, Neighbour> neighbours_;
  std::string trouble_;               // why the cell has not joined, besides its neighbours' silence
  std::set<std::string> duplicates_;  // names that another cell owns too
  wire::Scope scope_;
};

}  // namespace holdup::cells
