#include <gmock/gmock.h>

#include <latch>
#include <map>
#include <thread>

#include "base/error.hpp"
#include "wire/event_loop.hpp"
#include "wire/runtime.hpp"

namespace holdup::wire {
namespace {

TEST(Loop, RunsCallbacksInTheOrderDueAndNoneAfterStop) {
  Runtime runtime(std::nullopt);
  std::vector<int> order;
  runtime.loop().post([&] { order.push_back(1); });
  runtime.loop().after(kMillisecond, [&] { order.push_back(2); });
  runtime.loop().after(2 * kMillisecond, [&] {
    runtime.loop().post([&] { order.push_back(3); });
    runtime.stop();
  });
  runtime.run();
  EXPECT_THAT(order, testing::ElementsAre(1, 2));
}

TEST(Loop, GatherRunsTasksSideBySideAndKeepsTheirOrder) {
  Runtime runtime(std::nullopt);
  const Promise<int> from_second;
  const auto first = [&]() -> Task<int> { co_return co_await from_second; };
  const auto second = [&]() -> Task<int> {
    runtime.loop().post([&] { from_second.set(1); });
    co_return 2;
  };
  std::vector<int> results;
  const auto both = [&]() -> Task<> {
    std::vector<Task<int>> tasks;
    tasks.push_back(first());
    tasks.push_back(second());
    results = co_await gather(runtime.loop(), std::move(tasks));
    runtime.stop();
  };
  Scope scope;
  scope.spawn(both());
  runtime.run();
  EXPECT_THAT(results, testing::ElementsAre(1, 2));
}

TEST(Loop, ACommitDoesNotWaitForOtherLanes) {
  Runtime runtime(std::nullopt);
  std::latch committed(1);
  std::string thrown;
  const auto commit = [&]() -> Task<> {
    const auto work = [&] {
      committed.count_down();
      throw Error("from the lane");
    };
    try {
      co_await offload(runtime.loop(), Lane::commit, work);
    } catch (const Error& error) {
      thrown = error.what();
    }
    runtime.stop();
  };
  for (int i = 0; i < 2000; ++i)
    runtime.loop().offload(
        i % 2 == 0 ? Lane::disk : Lane::analysis, 0, [&] { committed.wait(); }, [] {});
  Scope scope;
  scope.spawn(commit());
  runtime.run();
  EXPECT_EQ(thrown, "from the lane");
}

TEST(Loop, OneStreamsBacklogDoesNotHoldUpAnothersWork) {
  std::latch modest_done(1);
  EventLoop loop;
  for (int i = 0; i < 2000; ++i) {
    loop.offload(
        Lane::analysis, 1, [&] { modest_done.wait(); }, [] {});
  }
  loop.offload(
      Lane::analysis, 2, [&] { modest_done.count_down(); }, [&] { loop.stop(); });
  loop.run();
  EXPECT_TRUE(modest_done.try_wait());
}

TEST(Loop, IsDestroyedWithCallsAndLookUpsUnderWay) {
  const auto captured = std::make_shared<int>();
  for (int i = 0; i < 20; ++i) {
    Runtime runtime(std::nullopt);
    runtime.network().call("localhost:" + std::to_string(i + 1), {}, kSecond, [captured](const Frame&) { FAIL(); });
  }
  EXPECT_EQ(captured.use_count(), 1);
}

// Each thread keeps scratch memory, so work that comes one piece at a time must not go round them all.
TEST(Loop, LeavesWorkToTheThreadsThatWorkedLast) {
  Runtime runtime(std::nullopt);
  std::map<std::thread::id, int> turns;
  const auto one_by_one = [&]() -> Task<> {
    const auto work = [] { return std::this_thread::get_id(); };
    for (int i = 0; i < 200; ++i) {
      ++turns[co_await offload(runtime.loop(), Lane::disk, work)];
      co_await sleep(runtime.loop(), kMillisecond);
    }
    runtime.stop();
  };
  Scope scope;
  scope.spawn(one_by_one());
  runtime.run();
  EXPECT_TRUE(std::ranges::any_of(turns, [](const auto& each) { return each.second > 200 / 5; })) << "of seven threads";
}

TEST(Loop, GatheredTimersRingOnceAndNeverEarly) {
  EventLoop loop;
  loop.gather_timers();
  constexpr int kTimers = 2000;
  int rung = 0;
  for (int i = 0; i < kTimers; ++i) {
    const Nanos delay = 80 * kMillisecond + i * 25 * kMicrosecond;
    loop.after(delay, [&, due = loop.now() + delay] {
      EXPECT_GE(loop.now(), due);
      if (++rung == kTimers) loop.after(4 * kTickLength, [&] { loop.stop(); });
    });
  }
  loop.run();
  EXPECT_EQ(rung, kTimers);
}

}  // namespace
}  // namespace holdup::wire
