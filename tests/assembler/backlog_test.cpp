#include "assembler/backlog.hpp"

#include <gtest/gtest.h>

namespace holdup::assembler {
namespace {

TEST(JustBack, IsOnlyForSecondsAfterAnOutage) {
  cluster::LedgerState ledger;
  const auto add_span = [&](WindowId first, WindowId last) {
    ledger.spans[first] = std::make_shared<cluster::Stored<wire::Span>>(wire::Span{first, last});
  };
  add_span(100, 105);  // the ledger was slow
  add_span(106, 346);
  for (WindowId window = 347; window < 360; ++window) add_span(window, window);
  EXPECT_FALSE(is_just_back(ledger, 104));
  EXPECT_TRUE(is_just_back(ledger, 345));
  EXPECT_TRUE(is_just_back(ledger, 348));
  EXPECT_FALSE(is_just_back(ledger, 349));
}

}  // namespace
}  // namespace holdup::assembler
