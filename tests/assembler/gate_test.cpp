#include "assembler/gate.hpp"

#include <gmock/gmock.h>

#include <numeric>

#include "wire/runtime.hpp"

namespace holdup::assembler {
namespace {

class Gates : public testing::Test {
 protected:
  // Sends `count` windows through, and returns their order. Those that are not `leaving` never give their pass back.
  std::vector<int> pass_through(int count, bool leaving) {
    std::vector<int> order;
    const auto window = [&](int number) -> wire::Task<> {
      const Gate::Pass pass = co_await gate.enter();
      order.push_back(number);
      if (std::ssize(order) == count) runtime.stop();
      if (leaving) runtime.loop().post([pass] { pass.set(true); });
    };
    wire::Scope scope;
    for (int number = 0; number < count; ++number) scope.spawn(window(number));
    at_first = order.size();
    runtime.run();
    return order;
  }

  wire::Runtime runtime{std::nullopt};
  Gate gate{runtime.loop()};
  std::size_t at_first = 0;
};

TEST_F(Gates, LetAFewInAndTheRestInTurn) {
  std::vector<int> expected(1000);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(pass_through(1000, true), expected);
  EXPECT_EQ(at_first, 16);
}

TEST_F(Gates, AreNotBlockedByWindowsThatAreStuck) { EXPECT_THAT(pass_through(17, false), testing::SizeIs(17)); }

}  // namespace
}  // namespace holdup::assembler
