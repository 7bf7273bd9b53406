#include "ledger/pace.hpp"

#include <gtest/gtest.h>

namespace holdup::ledger {
namespace {

// One read for each character, of which `s` is a slow one, and a new term for each `|`.
Pace after(std::string_view reads) {
  Pace pace;
  for (const char read : reads) read == '|' ? pace.new_term() : pace.add(read == 's' ? kSecond : kMillisecond);
  return pace;
}

TEST(Pace, IsSluggishWhileHalfOfThisTermsLatestReadsAreSlow) {
  EXPECT_FALSE(after("s.s..s..").sluggish());
  EXPECT_TRUE(after("s.s.s.s.").sluggish());
  EXPECT_FALSE(after("ssss.....").sluggish());
  EXPECT_FALSE(after("sss|sss").sluggish());
}

TEST(Pace, DoesNotBlameANewLeaderForSlownessThatItFound) {
  EXPECT_TRUE(after("s..s|ssss").inherited());
  EXPECT_TRUE(after("s..s|s|ssss.......s").inherited());
  EXPECT_FALSE(after("ssss|........ssss").inherited()) << "it had been quick";
  EXPECT_FALSE(after(".......s|ssss").inherited()) << "only the election was slow";
}

}  // namespace
}  // namespace holdup::ledger
