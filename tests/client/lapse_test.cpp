#include "client/recording/lapse.hpp"

#include <gtest/gtest.h>

namespace holdup::client {
namespace {

// A thread that gets only 3 ms of its core between the shipper's rounds.
class LapseOnACrowdedCore : public testing::Test {
 protected:
  void poll() {
    EXPECT_FALSE(lapse_.take_back());
    lapse_.lend(CLOCK_THREAD_CPUTIME_ID, cpu_time() + kSecond, {});
  }
  static void work() {
    for (const Nanos until = cpu_time() + 3 * kMillisecond; cpu_time() < until;) {
    }
  }
  bool lapses() {
    bool has_run = false;
    lapse_.check([&](const Lapse::Run&) { has_run = true; });
    return has_run;
  }

 private:
  static Nanos cpu_time() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * kSecond + time.tv_nsec;
  }

  Lapse lapse_;
};

TEST_F(LapseOnACrowdedCore, ComesAfterARoundOfWorkWithNoPoll) {
  poll();
  EXPECT_FALSE(lapses());
  work();
  EXPECT_TRUE(lapses());
  EXPECT_FALSE(lapses());
}

TEST_F(LapseOnACrowdedCore, NeverComesWhileItPolls) {
  for (int round = 0; round < 3; ++round) {
    poll();
    work();
    EXPECT_FALSE(lapses());
  }
}

}  // namespace
}  // namespace holdup::client
