// What a report with a focus hands on about all of its workers: whether each is alive, and whatever else decides who is
// listed as missing. Nearly all workers are alike in that, so it is small. Only the focus has habits and names too.
#pragma once

#include "analysis/window/members.hpp"

namespace holdup::analysis {

// By worker's number, the windows since there was last a reason to have it in the focus.
using FocusAges = std::map<WorkerId, int>;

std::string pack_roll(const Numbering& numbering, std::span<const Member* const> members, const FocusAges& focus);

class Roll {
 public:
  // Throws Error if it is malformed.
  explicit Roll(std::string_view packed);

  const Numbering& numbering() const { return numbering_; }
  FocusAges focus() const;
  // There is a member for each of `numbering`.
  void fill_in(std::span<Member> members) const;

 private:
  std::vector<std::vector<std::int64_t>> columns_;
  Numbering numbering_;
};

// Gives each living worker outside the last focus the habits of one in it that does the same work. `members` are as the
// previous report left them.
void lend_habits(const Observation& seen, const FocusAges& focus, std::span<Member> members);

}  // namespace holdup::analysis
