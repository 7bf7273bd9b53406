#pragma once

#include <bitset>

#include "base/units.hpp"

namespace holdup::ledger {

// Judges, from how long a member's linearizable reads take, whether another leader might do better.
class Pace {
 public:
  void add(Nanos read_took) {
    slow_ <<= 1;
    slow_[0] = read_took > kSlow;
    quick_in_a_row_ = slow_[0] ? 0 : quick_in_a_row_ + 1;
    if (quick_in_a_row_ >= kReads) inherited_ = false;
  }
  void new_term() {
    inherited_ = inherited_ || slow_.count() >= kReads / 4;
    slow_.reset();
    quick_in_a_row_ = 0;
  }

  // Whether reads were slow before this term too, and have not been quick since. Then the leader is not the cause.
  bool inherited() const { return inherited_; }
  // Whether half of this term's latest reads were slow.
  bool sluggish() const { return slow_.count() >= kReads / 2; }

 private:
  static constexpr Nanos kSlow = 100 * kMillisecond;
  static constexpr std::size_t kReads = 8;

  std::bitset<kReads> slow_;
  std::size_t quick_in_a_row_ = 0;
  bool inherited_ = false;
};

}  // namespace holdup::ledger
