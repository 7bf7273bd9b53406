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
      const Gate::Pass pass = co_await gate.enter(Turnstile::Work::prompt);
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

class Backlogs : public Gates {
 protected:
  using Work = Turnstile::Work;

  void send(Work work, int count) {
    for (; count > 0; --count) scope.spawn(enter(work));
  }
  wire::Task<> enter(Work work) {
    const Gate::Pass pass = co_await gate.enter(work);
    passes.push_back(pass);
    entered.push_back(work);
  }
  void let_first_leave() {
    passes.front().set(true);
    runtime.loop().post([this] { runtime.stop(); });
    runtime.run();
  }

  std::vector<Gate::Pass> passes;
  std::vector<Work> entered;
  wire::Scope scope;
};

TEST_F(Backlogs, OfAHarmedJobGoToTheFront) {
  send(Work::backlog, 20);
  send(Work::harmed_backlog, 1);
  let_first_leave();
  ASSERT_THAT(entered, testing::SizeIs(17));
  EXPECT_EQ(entered.back(), Work::harmed_backlog);
}

TEST_F(Backlogs, OfOtherJobsKeepToOnePlaceWhileItAdvancesButPromptJobsDoNot) {
  gate.turnstile().hold_backlogs();
  send(Work::backlog, 5);
  send(Work::prompt, 2);
  let_first_leave();
  EXPECT_THAT(entered, testing::ElementsAre(Work::backlog, Work::prompt, Work::prompt, Work::backlog));
}

}  // namespace
}  // namespace holdup::assembler
