// Launches that begin, wait or end while the cluster cannot hear them, on a simulated cluster.
#include "peer/lives_fixture.hpp"

namespace holdup::peer {
namespace {

class Waiting : public Lives {
 protected:
  // The cluster is away from the second window to the tenth, and a new run begins in the eighth.
  void begin_a_run_in_an_outage(const std::function<void()>& meanwhile) {
    at(1.2);
    pause_peers();
    at(7.55);
    meanwhile();
    at(8);
    launch({"2", 1}, {0});
    at(10);
    resume_peers();
  }

  Source& old = launch({"1", 1}, {0});
};

TEST_F(Waiting, AProcessThatDiesBesideAnotherLaunchIsListedThoughItsReplacementHadNotBegun) {
  at(0.45);
  old.finish();
  at(1);
  launch({"1", 2}, {0});
  Source& dying = launch({"1", 2}, {1});
  at(1.05);
  kill(dying);
  at(3.5);
  launch({"1", 2}, {1});
  EXPECT_EQ(amiss_through(5), "1-2: 1 silent; 3: 1 silent, 1 expired");
}

TEST_F(Waiting, ALaunchThatExitsBesideAnotherHasItsEventsCounted) {
  at(1);
  Source& brief = launch({"1", 2}, {1});
  at(2.55);
  brief.finish();
  old.finish();
  at(10);
  launch({"1", 2}, {0, 1});
  EXPECT_EQ(amiss_through(11), "1-2: 1 refused; 3-9: no report");
  EXPECT_EQ(report(1).counted.size(), 20);
}

TEST_F(Waiting, OneWhoseEventsAreAllInSealedWindowsIsMissed) {
  Source& unheard = launch({"1", 2}, {1}, 10);
  at(0.45);
  old.finish();
  unheard.finish();
  at(12);
  launch({"2", 1}, {0});
  at(25);
  const auto tells = [](const auto& each) { return each.second.missed == std::set<WorkerId>{1}; };
  EXPECT_EQ(std::ranges::count_if(oracle.reports("job"), tells), 1);
}

TEST_F(Waiting, ANewRunLetsTheOldOneDeliverWhatAnOutageKeptBack) {
  begin_a_run_in_an_outage([&] { old.finish(); });
  EXPECT_EQ(amiss_through(11), "");
  EXPECT_EQ(generation(7), 1);
  EXPECT_EQ(generation(8), 2);
}

TEST_F(Waiting, ButTakesOverInItsFirstWindowIfTheOldOneHasDied) {
  begin_a_run_in_an_outage([&] { kill(old); });
  EXPECT_EQ(amiss_through(11), "1-7: 0 silent; 8: 0 refused; 9: 0 replaced; 10: 0 replaced, 0 expired");
  EXPECT_EQ(report(8).analysed.size(), 10);
}

TEST_F(Waiting, ANewRunDoesNotCostTheOldOneItsBacklogWhenAllPeersRestart) {
  at(1.2);
  kill_peers();
  at(7.55);
  old.finish();
  at(8);
  launch({"2", 1}, {0});
  at(10);
  start_peers();
  for (int window = 4; window <= 11; ++window) EXPECT_TRUE(report(window).complete) << window;
}

TEST_F(Waiting, TwoRunsThatBeganInOneOutageBothGetTheirReports) {
  at(0.45);
  old.finish();
  at(1);
  pause_peers();
  at(3);
  Source& earlier = launch({"2", 1}, {0});
  cut_off(earlier);
  at(6.95);
  earlier.finish();
  at(8);
  launch({"3", 1}, {0});
  at(10);
  resume_peers();
  at(10.5);
  reconnect(earlier);
  EXPECT_EQ(amiss_through(10), "1-2: no report; 7: no report");
  EXPECT_EQ(generation(3), 2);
  EXPECT_EQ(generation(8), 3);
}

TEST_F(Waiting, AStrayIsListedThoughItIsHeardAfterTheJobWhenAnOutageEnds) {
  at(0.5);
  Source& stray = launch({"1", 2}, {1});
  at(1.5);
  pause_peers();
  cut_off(stray);
  at(5);
  resume_peers();
  at(6);
  reconnect(stray);
  EXPECT_EQ(amiss_through(7), "0-7: 1 refused");
  EXPECT_EQ(report(1).counted.size(), 20);
}

TEST_F(Waiting, ASecondProcessIsNotListedAfterAnOutageForWindowsBeforeItBegan) {
  at(1.5);
  pause_peers();
  at(3);
  launch({"1", 1}, {0});
  at(4);
  resume_peers();
  at(12);
  for (const int window : {1, 2}) EXPECT_TRUE(report(window).complete) << window;
  EXPECT_TRUE(report(3).lists(0) || report(4).missed.contains(0));
}

TEST_F(Waiting, ASecondProcessStaysSetAsideThroughWindowsThatNoPeerCouldTake) {
  at(0.1);
  launch({"1", 1}, {0});
  at(1.5);
  kill_peers();
  start_peers();
  at(15);
  for (int window = 0; window <= 8; ++window) EXPECT_TRUE(report(window).lists(0)) << window;
  EXPECT_EQ(report(8).analysed.size(), 10);
}

TEST_F(Waiting, AStrayDoesNotTakeTheJobBeforeItsSourcesCanBeHeard) {
  at(0.5);
  launch({"1", 2}, {1});
  at(0.55);
  kill_peers();
  start_peers();
  cut_off(old);
  at(3.5);
  reconnect(old);
  at(15);
  for (int window = 0; window <= 8; ++window) EXPECT_EQ(report(window).manifest.spec.workers, 1) << window;
}

}  // namespace
}  // namespace holdup::peer
