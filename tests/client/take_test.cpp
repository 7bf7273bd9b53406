// Which of the results that a worker takes becomes what it waited on.
#include <gmock/gmock.h>

#include "client/recording/roster.hpp"
#include "holdup/holdup.h"

namespace holdup::client {
namespace {

struct Taking : testing::Test {
  static constexpr holdup_op kJoin = 3;

  // The producers that it has waited on, in order.
  std::vector<WorkerId> waited_on() const {
    std::vector<WorkerId> producers;
    for (std::uint64_t number = 0; number < worker.ring.head(); ++number) {
      const Record record = unpack_record(worker.ring[number], worker.origin);
      if (record.kind == segment::Kind::wait_on && record.label == kJoin) producers.push_back(record.peer);
    }
    return producers;
  }

  Roster roster{8, 1024};
  Worker& worker = *roster.open_worker(0, {});
  holdup_worker* handle = reinterpret_cast<holdup_worker*>(&worker);
  Nanos t = roster.clock().now();
};

TEST_F(Taking, WaitsOnWhoeverMadeTheLastResult) {
  holdup_wait_at(handle, t, kJoin);
  holdup_send_at(handle, t + 1, 1, 0, 0);
  holdup_backlog_at(handle, t + 1, 9);
  holdup_take_at(handle, t + 9, 4, t + 2);
  holdup_take_at(handle, t + 9, 5, t + 7);
  holdup_take_at(handle, t + 9, 6, t + 3);
  EXPECT_THAT(waited_on(), testing::ElementsAre(4, 5));
  EXPECT_EQ(worker.recorded.read(), 4);
}

TEST_F(Taking, IgnoresAResultThatIsOlderThanTheWait) {
  holdup_wait_at(handle, t, kJoin);
  holdup_take_at(handle, t + 1, 4, t - 300 * kSecond);
  holdup_run_at(handle, t + 2, kJoin, 0);
  holdup_wait_at(handle, t + 4, kJoin);
  holdup_take_at(handle, t + 5, 4, t + 3);
  EXPECT_THAT(waited_on(), testing::IsEmpty());
}

TEST_F(Taking, IgnoresAResultThatWasNotWaitedFor) {
  holdup_take_at(handle, t, 4, 0);
  holdup_wait_at(handle, t, kJoin);
  holdup_recv_at(handle, t + 1, 1, 0, 0);
  holdup_take_at(handle, t + 2, 4, 0);
  EXPECT_THAT(waited_on(), testing::IsEmpty());
}

TEST_F(Taking, TakesNoTimeOrALaterOneForThePresent) {
  holdup_wait_at(handle, t, kJoin);
  holdup_take_at(handle, t + 1, 4, INT64_MAX);
  holdup_take_at(handle, t + 2, 5, 0);
  EXPECT_THAT(waited_on(), testing::ElementsAre(4, 5));
}

TEST_F(Taking, FindsTheLastOfHundreds) {
  holdup_wait_at(handle, t, kJoin);
  for (WorkerId producer = 1; producer <= 600; ++producer) holdup_take_at(handle, t + kSecond, producer, t + producer);
  EXPECT_EQ(waited_on().back(), 600);
}

}  // namespace
}  // namespace holdup::client
