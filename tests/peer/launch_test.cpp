// Launches that are heard of just as a window is sealed, on a simulated cluster.
#include "cluster/protocol.hpp"
#include "peer/launch_fixture.hpp"

namespace holdup::peer {
namespace {

TEST_F(Launches, AJoinThatLosesARaceIsNotForgotten) {
  join("a", "1", 1, 0);
  join("a", "2", 1, 0);
  world.run_for(kMoment);
  // Whichever came first, the other is on record.
  EXPECT_TRUE(record().run == "1" ? record().heir.run == "2"
                                  : server.contents().contains(cluster::keys::rivals("job")));
}

TEST_F(Launches, EveryPeerRecordsARivalBeforeItsWindowIsSealed) {
  open_job();
  deliver({0, 1}, 0, 9);
  run_to(kSecond - kMoment);
  join("a", "1", 5, 1);
  join("b", "1", 5, 1);
  run_to(kSecond - kMoment / 2);
  join("a", "1", 6, 2);
  join("b", "1", 7, 3);
  join("c", "1", 8, 4);
  run_to(2 * kSecond);
  EXPECT_EQ(manifests.at(first).spec.refused, (std::vector<WorkerId>{1, 2, 3, 4}));
}

TEST_F(Launches, OneThatIsLikeTheRetiredLaunchIsListedByTheNext) {
  join("a", "", 2, 0);
  run_to(500 * kMillisecond);
  join("a", "heir", 1, 0);
  run_to(kSecond - 3 * kMoment);
  ASSERT_EQ(record().phase, cluster::Phase::closed);
  join("a", "", 2, 1);
  world.run_for(kMoment);
  join("a", "heir", 1, 0);
  world.run_for(kMoment);
  deliver({0, 1}, 0, 9);
  run_to(2 * kSecond);
  EXPECT_EQ(manifests.at(first).spec.refused, std::vector<WorkerId>{1});
}

TEST_F(Launches, AJobThatClosedBeforeItsFirstReportKeepsItsRivals) {
  open_job();
  const StreamId closed = record().stream;
  for (int asked = 0; asked < 2; ++asked) {
    join("a", "2", 2, 1);
    world.run_for(kMillisecond);
  }
  run_to(6 * kSecond);
  ASSERT_TRUE(reports.empty());
  for (int asked = 0; asked < 3; ++asked) {
    ask("a", wire::Join{"job", "1", 1, first, closed, window_start(first), first + 5, {0}}, 100 * kMillisecond);
  }
  deliver({0, 1}, 0, 59);
  run_to(8 * kSecond);
  EXPECT_EQ(manifests.at(first).spec.refused, std::vector<WorkerId>{1});
}

TEST_F(Launches, AWindowWaitsForBothCopiesOfAWorker) {
  open_job();
  deliver({0, 1}, 0, 9);
  deliver({0, 2}, 0, 8);
  run_to(kSecond + 100 * kMillisecond);
  deliver({0, 2}, 9, 9);
  run_to(2 * kSecond);
  EXPECT_EQ(manifests.at(first).slice(first_slice(first) + 9).keys.size(), 2);
}

TEST_F(Launches, AnEndedJobsLastWindowIsSealedAfterTheGraceAndItsGenerationClosedLater) {
  open_job();
  deliver({0, 1}, 0, 4, true);
  run_to(kSecond + cluster::kGrace + 500 * kMillisecond);
  EXPECT_TRUE(manifests.contains(first));
  run_to(2 * kSecond + cluster::kGrace - kMoment);
  EXPECT_EQ(record().phase, cluster::Phase::open) << "its workers may yet come back";
  run_to(2 * kSecond + cluster::kGrace + 500 * kMillisecond);
  EXPECT_EQ(record().phase, cluster::Phase::closed);
  EXPECT_EQ(manifests.size(), 1);
}

TEST_F(Launches, WhileAPeerIsAwayAnEndedJobsLastWindowWaitsForALateJoin) {
  open_job();
  deliver({0, 1}, 0, 4, true);
  world.run_for(kMoment);
  peers.erase("c");
  run_to(2 * kSecond + 500 * kMillisecond);
  tell("a", wire::Join{"job", "2", 1, first, 0, world.now(), first + 2, {0}});
  run_to(5 * kSecond);
  EXPECT_EQ(manifests.at(first).spec.refused, std::vector<WorkerId>{0});
}

TEST_F(Launches, AStrayIsListedThoughItIsHeardAfterTheJobWhenAnOutageEnds) {
  open_job();
  deliver({0, 1}, 0, 19);
  join("a", "1", 2, 1);
  run_to(kSecond + 500 * kMillisecond);
  pause_all_until(5 * kSecond);
  run_to(6 * kSecond);
  tell("a", wire::Join{"job", "1", 2, first + 1, 0, world.now(), first + 6, {1}});
  run_to(9 * kSecond);
  EXPECT_EQ(manifests.at(first + 1).spec.refused, std::vector<WorkerId>{1});
}

TEST_F(Launches, AStrayThatIsHeardOfDoesNotKeepReportsLate) {
  open_job();
  deliver({0, 1}, 0, 19);
  join("a", "1", 2, 1);
  run_to(kSecond + 500 * kMillisecond);
  join("a", "1", 2, 1);
  world.run_for(kMoment);
  pause_all_until(5 * kSecond);
  run_to(6 * kSecond);
  EXPECT_TRUE(manifests.contains(first + 1));
}

TEST_F(Launches, ASecondLaunchIsListedThoughItsRefusalsWereLostOrLate) {
  launch_twice();
  deliver({0, 1}, 10, 19);
  pause_all_until(5 * kSecond);
  run_to(6 * kSecond);
  deliver({0, 2}, 20, 29);
  run_to(9 * kSecond);
  EXPECT_EQ(manifests.at(first + 1).spec.refused, std::vector<WorkerId>{0});
}

TEST_F(Launches, ASecondLaunchStaysOutThroughWindowsThatNoPeerCouldTake) {
  launch_twice();
  restart_all();
  while (record().next <= first + 2) world.run_for(kMoment);
  EXPECT_TRUE(record().shuts_out(0, 2));
  world.run_for(10 * kSecond);
  EXPECT_FALSE(record().shuts_out(0, 2)) << "the first launch has stayed silent";
}

TEST_F(Launches, AStrayDoesNotTakeTheJobBeforeItsSourcesCanBeHeard) {
  open_job();
  join("a", "1", 2, 1);
  world.run_for(kMoment);
  restart_all();
  while (record().next == first && record().successor == 0) {
    world.run_for(kMoment);
    if (world.now() > window_start(first) + 1500 * kMillisecond) deliver({0, 1}, 0, 0);
  }
  EXPECT_EQ(record().successor, 0);
}

}  // namespace
}  // namespace holdup::peer
