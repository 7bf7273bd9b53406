// Finds a job's cell, and gives a new job one. tests/model/cells.pml checks the rule by which a cell takes a name.
#pragma once

#include "cells/membership.hpp"

namespace holdup::cells {

class Routing {
 public:
  using Admitter = std::function<wire::Task<cluster::Admit::Reply>(cluster::Admit)>;

  // Where a source is to go. It stays with this cell if both are empty.
  struct Route {
    std::vector<wire::Address> cell;
    std::optional<cluster::Admit::Reply> refusal;
  };

  Routing(cluster::Context& context, Membership& membership, Admitter admit);

  // Whether this cell may run the job. While it is alone, a job is created only on the conditions of `while_home`.
  bool is_home(const std::string& job) const;
  ledger::Transaction while_home(ledger::Transaction creation) const;
  // The other cell that has the job or is about to, as far as this one knows; or 0.
  CellNumber cell_of(const std::string& job) const;
  // The peers of that cell, if it is known to have the job and answers.
  std::vector<wire::Address> redirection(const std::string& job) const;
  // Has some cell take the job, unless one has.
  wire::Task<Route> place(PlaceJob request);

 private:
  // Among the cells that answer and serve, by the name and with weights by their room.
  CellNumber choose(const std::string& stem) const;
  wire::Task<PlaceJob::Reply> take(PlaceJob request);
  wire::Task<PlaceJob::Reply> claim(std::string stem);
  wire::Task<WantName::Reply> answer(WantName request);

  cluster::Context& context_;
  Membership& membership_;
  const Admitter admit_;
  std::set<std::string> claiming_;
};

}  // namespace holdup::cells
