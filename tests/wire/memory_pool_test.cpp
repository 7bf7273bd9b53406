#include "wire/memory_pool.hpp"

#include <gmock/gmock.h>

#include "wire/runtime.hpp"

namespace holdup::wire {
namespace {

TEST(MemoryPool, ServesInTurnButLetsSmallRequestsPass) {
  Runtime runtime(std::nullopt);
  MemoryPool pool(runtime.loop(), 800);
  std::vector<std::size_t> served;
  std::size_t held = 0, most_held = 0;
  const auto borrow = [&](std::size_t bytes) -> Task<> {
    const MemoryPool::Lease lease = co_await pool.take(bytes);
    served.push_back(lease.bytes());
    most_held = std::max(most_held, held += lease.bytes());
    co_await sleep(runtime.loop(), 0);
    held -= lease.bytes();
    if (served.size() == 4) runtime.stop();
  };
  Scope scope;
  scope.spawn(borrow(500));
  {
    Scope cancelled;
    cancelled.spawn(borrow(600));
  }
  for (const std::size_t bytes : {5000, 100, 50}) scope.spawn(borrow(bytes));
  EXPECT_TRUE(pool.has_waiters());
  runtime.run();
  EXPECT_THAT(served, testing::ElementsAre(500, 50, 700, 100));
  EXPECT_LE(most_held, 800);
}

}  // namespace
}  // namespace holdup::wire
