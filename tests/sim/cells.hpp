// A cluster of several cells, each with three peers, a ledger and an oracle of its own.
#pragma once

#include <deque>
#include <list>

#include "sim/source.hpp"

namespace holdup::sim {

// It throws Violation as soon as two ledgers have one job.
class Cells {
 public:
  struct Cell {
    std::deque<Machine> machines;
    std::list<LedgerServer> ledgers{1};  // the last is the present one
    std::optional<Oracle> oracle;        // until the cell is restored
    std::optional<std::pair<LedgerServer, std::vector<Disk::Image>>> backup;
  };

  explicit Cells(Stage& stage, const Machine::Settings& settings = {}) : stage_(stage), settings_(settings) {}
  ~Cells() { processes.clear(); }

  // The first is given no number, like a cluster that knows nothing of cells. Numbers are from 1.
  Cell& add_cell(std::optional<cluster::CellNumber> number = {});
  void add_machine(std::size_t cell);
  Cell& cell(std::size_t number) { return cells_.at(number - 1); }
  std::size_t count() const { return cells_.size(); }
  std::vector<wire::Address> peers_of(std::size_t cell) const;
  // Whether every running peer is ready, and knows that every cell has joined.
  bool have_joined() const;

  // A process of a job of so many workers, each in a process of its own.
  void start(const std::string& job, const std::vector<wire::Address>& seeds, WorkerId worker = 0,
             std::uint32_t workers = 1, const std::string& run = "1");
  void end(const std::string& job);
  // Whose ledger has the job, or 0.
  std::size_t cell_of(const std::string& job) const;
  // Whether it has a report of the last few seconds.
  bool is_watched(const std::string& job) const;

  void kill(std::size_t cell);
  void revive(std::size_t cell);
  // From the other cells, and not from the jobs. Each cut needs a mend.
  void cut_off(std::size_t cell, bool is_cut = true);
  void back_up(std::size_t cell);
  // To its backup, or to empty disks if it has none.
  void restore(std::size_t cell);

  bool within(int seconds, const std::function<bool()>& holds);
  // Ends the jobs, and has the oracles check every report.
  void check_reports();

  std::map<std::string, std::list<Source>> processes;  // by job

 private:
  void watch(std::size_t cell);

  Stage& stage_;
  const Machine::Settings settings_;
  std::deque<Cell> cells_;
  std::map<std::string, History> histories_;
  std::map<std::size_t, std::vector<std::pair<wire::Address, wire::Address>>> cuts_;
  std::set<std::string> rolled_back_;  // the jobs that a cell had as it was restored, and so lost events of
  std::string duplicate_;
};

// Jobs start at all times and through any peer, while cells are added, killed, cut off and restored.
std::uint64_t play_cells(std::uint64_t seed, bool narrated);

}  // namespace holdup::sim
