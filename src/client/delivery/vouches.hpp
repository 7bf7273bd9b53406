// What a job handle has to state as its job's coordinator (wire/vouch.hpp). Times are the cluster's.
//
// Invariants:
//  1. A watermark that is `coordinated` has every vouch that stood at any time in its window, or is untracked.
//  2. A dismissal is stated until a watermark of its own window, or of a later one, is acknowledged.
//  3. Past the limit of dismissals that await that, the oldest are forgotten, and are stated as untracked.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "wire/statement.hpp"

namespace holdup::client {

class Vouches {
 public:
  explicit Vouches(std::function<std::uint64_t()> random) : random_(std::move(random)) {}

  void coordinate(Nanos from);
  // The block overlaps none that stands.
  void vouch(WorkerId first, std::uint32_t count, Nanos at, bool adopted = false);
  // Does nothing unless a block that stands begins there.
  void dismiss(WorkerId first, wire::Dismissal dismissal, Nanos at);
  void stop_all(Nanos at);

  // Fills in a watermark or goodbye.
  void state(wire::Statement& statement) const;
  void note_acknowledged(WindowId window);
  // The clock has jumped.
  void move_by(Nanos step, Nanos present);

 private:
  bool coordinating_ = false;
  Nanos sure_from_ = 0;  // a window that opens earlier is not `coordinated`
  std::map<WorkerId, wire::Vouch> standing_;
  std::deque<wire::Vouch> dismissed_;  // in that order
  std::optional<wire::Untracked> untracked_;
  Nanos acknowledged_until_ = 0;
  std::function<std::uint64_t()> random_;
  std::uint32_t serial_ = 0;  // of the last vouch
};

}  // namespace holdup::client
