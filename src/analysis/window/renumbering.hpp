// Carries workers' indexes from one numbering to another, which may lack some of those workers.
#pragma once

#include <concepts>
#include <utility>

#include "analysis/window/observation.hpp"

namespace holdup::analysis {

class Renumbering {
 public:
  Renumbering(const Numbering& from, const Numbering& to) : indexes_(from.indexes_in(to)), size_(to.size()) {}

  // Returns false, and changes nothing, if the worker has no new index. In a signed type, -1 is nobody, and stays.
  template <std::integral Id>
  bool apply(Id& id) const {
    if (std::cmp_equal(id, -1)) return true;
    if (std::cmp_less(id, 0) || std::cmp_greater_equal(id, indexes_.size()) || indexes_[id] == kStranger) return false;
    id = static_cast<Id>(indexes_[id]);
    return true;
  }
  template <class Id>
  bool apply(std::pair<Id, Id>& ends) const {
    std::pair<Id, Id> moved = ends;
    if (!apply(moved.first) || !apply(moved.second)) return false;
    ends = moved;
    return true;
  }

  // These three drop the entries of workers that have no new index.
  template <class Entry>
  void apply_to_each(std::vector<Entry>& ids) const {
    keep_if(ids, [&](Entry& id) { return apply(id); });
  }
  template <class Map>
  void apply_to_keys(Map& map) const {
    for (auto& [old_key, value] : std::exchange(map, {})) {
      if (auto key = old_key; apply(key)) map.emplace_hint(map.end(), key, std::move(value));
    }
  }
  // Each new worker gets a `blank` row.
  template <class Row>
  void move_rows(std::vector<Row>& rows, const Row& blank = {}) const {
    std::vector<Row> moved(size_, blank);
    for (WorkerId from = 0; from < rows.size(); ++from) {
      if (WorkerId to = from; apply(to)) moved[to] = std::move(rows[from]);
    }
    rows = std::move(moved);
  }

  // Unlike the test in std::erase_if, this one may change the entry.
  template <class Entry>
  static void keep_if(std::vector<Entry>& entries, auto renumber_entry) {
    for (Entry& entry : std::exchange(entries, {})) {
      if (renumber_entry(entry)) entries.push_back(std::move(entry));
    }
  }

 private:
  std::vector<WorkerId> indexes_;
  std::size_t size_;
};

inline void renumber(const Renumbering& moves, Arrears& arrears) {
  Renumbering::keep_if(arrears.messages, [&](Undelivered& m) { return moves.apply(m.from) && moves.apply(m.to); });
  moves.apply_to_each(arrears.truants);
  for (std::pair<WorkerId, WorkerId> due : std::exchange(arrears.due, {})) {
    if (moves.apply(due)) arrears.due.insert(due);
  }
  for (std::pair<WorkerId, WorkerId> way : std::exchange(arrears.exchanges, {})) {
    if (moves.apply(way)) arrears.exchanges.insert(way);
  }
}

}  // namespace holdup::analysis
