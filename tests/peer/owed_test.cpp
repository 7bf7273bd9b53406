// Stories in which it is hard to know whose watermark is owed, on a simulated cluster.
#include <gmock/gmock.h>

#include "peer/lives_fixture.hpp"

namespace holdup::peer {
namespace {

class Owing : public Lives {
 protected:
  // Its worker 1 comes and goes after it is cut off.
  Source& pool_with_an_unheard_worker() {
    Source& pool = launch({"", 0}, {0});
    at(1.5);
    cut_off(pool);
    pool.open(1);
    at(2.5);
    pool.end_now(1);
    return pool;
  }
};

TEST_F(Owing, AWorkerThatIsKnownOnlyFromItsSegmentsIsListed) {
  const wire::Launch run{"1", 3};
  launch(run, {0});
  Source& finished = launch(run, {1, 2});
  at(0.5);
  finished.finish();
  at(2.05);
  Source& again = launch(run, {1});
  at(2.3);
  again.open(2);
  at(2.8);
  cut_off(again);
  at(5.5);
  again.end(1);
  launch(run, {1});
  for (const int window : {3, 6, 30, 70})
    EXPECT_THAT(report(window).missing, testing::Contains(std::pair(2, "silent")));
}

TEST_F(Owing, AWorkerIsMissedOnlyIfItHadBegunBeforeTheReportThatHearsOfIt) {
  Source& pool = pool_with_an_unheard_worker();
  at(4.5);
  pool.open(1);
  pool.open(2);
  at(10.5);
  reconnect(pool);
  EXPECT_EQ(amiss_through(6), "1-3: 0 silent; 4: 1 missed from 1");
}

TEST_F(Owing, SoIsOneThatCameAndWentWhileItsProcessWasCutOff) {
  Source& pool = pool_with_an_unheard_worker();
  at(12.5);
  reconnect(pool);
  EXPECT_EQ(amiss_through(8), "1-5: 0 silent; 6: 1 missed from 1");
}

class FullBuffer : public Lives {
 protected:
  FullBuffer() {
    launch(run, {0});
    buffer_bytes = 16 * kKiB;
  }
  int complete_reports(int from, int to) {
    int count = 0;
    for (int window = from; window <= to; ++window) count += report(window).complete ? 1 : 0;
    return count;
  }

  const wire::Launch run{"", 0};
};

TEST_F(FullBuffer, WindowsThatWereDroppedBeforeTheFirstHelloSaySo) {
  at(1.1);
  pause_peers();
  launch(run, {1, 2, 3, 4});
  at(6.1);
  resume_peers();
  EXPECT_EQ(complete_reports(1, 4), 0);
  EXPECT_EQ(complete_reports(8, 9), 2);
}

TEST_F(FullBuffer, AlsoIfTheProcessHasFinishedByThen) {
  at(1.1);
  Source& brief = launch(run, {1, 2, 3, 4});
  cut_off(brief);
  at(5.1);
  brief.finish();
  at(6.1);
  reconnect(brief);
  EXPECT_EQ(complete_reports(1, 3), 0);
}

TEST_F(FullBuffer, AProcessDoesNotExpireInWindowsThatItIsKnownToHaveOutlived) {
  launch(run, {1});
  at(1.1);
  pause_peers();
  at(91.1);
  resume_peers();
  EXPECT_EQ(complete_reports(2, 80), 0);
  EXPECT_EQ(complete_reports(94, 95), 2);
}

TEST_F(Owing, OtherJobsThatAreSilentOrStartingDoNotShortenAnExpiry) {
  std::vector<Source*> all{&launch({"1", 1}, {0})};
  for (int other = 0; other < 18; ++other) all.push_back(&launch({"1", 1}, {0}, 0, fmt::format("dead{}", other)));
  at(1.5);
  for (Source* each : all) kill(*each);
  at(12);
  for (int other = 0; other < 18; ++other) launch({"1", 2}, {0}, 0, fmt::format("new{}", other)).finish();
  EXPECT_EQ(amiss_through(20), "1-20: 0 silent");
}

TEST_F(Owing, AReplacedProcessIsListedUntilItExpiresAndIsNotWaitedFor) {
  const wire::Launch run{"1", 2};
  launch(run, {0});
  Source& old = launch(run, {1});
  at(1.5);
  cut_off(old);
  at(3.5);
  launch(run, {1});
  EXPECT_EQ(amiss_through(63), "1-3: 1 silent; 4-60: 1 replaced; 61: 1 replaced, 1 expired");
  EXPECT_LT(sealed_after(12), 0.5);
  EXPECT_THAT(report(12).published.report(), testing::Not(testing::HasSubstr("silent_worker")));
}

TEST_F(Owing, OneThatHasDiedIsListedOnlyUntilAProcessOnItsMachineSeesThat) {
  const wire::Launch run{"", 0};
  Source& old = launch(run, {1});
  at(9.5);
  kill(old);
  machine = 2;
  launch(run, {1});
  at(20.5);
  machine = 1;
  launch(run, {2});
  EXPECT_EQ(amiss_through(22), "9: 1 silent; 10-19: 1 replaced; 20: 1 replaced, 1 expired");
}

TEST_F(Owing, ARunThatWasReplacedIsListedUntilItSaysGoodbye) {
  Source& old = launch({"1", 2}, {0, 1});
  at(1.5);
  cut_off(old);
  at(3);
  launch({"2", 1}, {0});
  at(20.5);
  old.finish();
  reconnect(old);
  EXPECT_THAT(amiss_through(19), testing::EndsWith("; 4-19: 0 replaced, 1 replaced"));
  EXPECT_TRUE(report(22).complete);
}

}  // namespace
}  // namespace holdup::peer
