// Workers that are opened again in their own process, and news of what they lost, on a simulated cluster.
#include "peer/lives_fixture.hpp"

namespace holdup::peer {
namespace {

// Worker 1 has ended in the first window, and its process lives on.
class Returns : public Pair {
 protected:
  Returns() {
    at(0.45);
    other.end(1);
  }
};

TEST_F(Returns, AWorkerLacksNothingBeforeItsReturn) {
  at(3.55);
  other.open(1);
  kill(other);
  EXPECT_EQ(amiss_through(4), "3-4: 1 silent");
}

TEST_F(Returns, NorIfItReturnsInTheWindowOfItsEnd) {
  at(0.75);
  other.open(1);
  EXPECT_EQ(amiss_through(2), "");
}

TEST_F(Returns, ALifeWhoseFirstSlicesWereLostIsListed) {
  at(1.05);
  other.lateness = seconds(6.7);
  other.open(1);
  at(2.05);
  other.lateness = 0;
  EXPECT_EQ(amiss_through(4), "1: 1 silent");
}

TEST_F(Returns, AReopenedWorkerWhoseProcessExitsInAnOutageIsListed) {
  at(3.2);
  kill_peers();
  at(3.5);
  other.open(1);
  at(7);
  kill(other);
  at(8.2);
  start_peers();
  at(25);
  for (int window = 3; window <= 12; ++window) EXPECT_TRUE(report(window).lists(1)) << window;
}

TEST_F(Returns, AlsoIfOnlyItsOwnNetworkIsOut) {
  at(3.2);
  cut_off(other);
  at(3.5);
  other.open(1);
  at(7);
  kill(other);
  EXPECT_EQ(amiss_through(12), "3-12: 1 silent");
}

TEST_F(Returns, ALossThatWasListedIsNotAlsoMissed) {
  at(2.05);
  cut_off(other);
  other.open(1);
  at(3.45);
  other.end(1);
  at(10.5);
  reconnect(other);
  at(12);
  other.open(1);
  EXPECT_EQ(amiss_through(14), "2-3: 1 silent");
}

TEST_F(Returns, AWorkerThatASilentProcessOpensForTheFirstTimeIsMissed) {
  at(0.55);
  steady.finish();
  at(2.05);
  cut_off(other);
  other.open(0);
  at(10.5);
  reconnect(other);
  EXPECT_EQ(amiss_through(6), "1: no report; 2-3: 1 silent; 4: 0 missed from 2");
}

TEST_F(Returns, ALifeIsMissedThoughItsWindowIsLongGoneAndOthersHaveEndedSince) {
  other.finish();
  at(2);
  Source& unheard = launch(run, {1});
  cut_off(unheard);
  at(2.45);
  unheard.finish();
  at(5.05);
  steady.end(0);
  at(6);
  steady.open(0);
  at(30.5);
  ASSERT_FALSE(stage.ledger.contents().contains(cluster::keys::manifest("job", first + 2)));
  reconnect(unheard);
  EXPECT_EQ(amiss_through(30), "2: 1 silent; 24: 1 missed from 2");
}

TEST_F(Returns, NewsIsPassedOnByPeersThatDidNotHoldItsWindow) {
  other.finish();
  at(1);
  Source& unheard = launch(run, {1});
  cut_off(unheard);
  at(1.45);
  unheard.finish();
  for (const char* address : {"d", "e"}) add_peer(address);
  at(12.5);
  for (const char* address : {"b", "c"}) stage.fabric.mend(unheard.address(), address);
  EXPECT_EQ(amiss_through(12), "1: 1 silent; 6: 1 missed from 1");
}

TEST_F(Returns, AFloodOfOneWorkersLostLivesDoesNotHideAnothers) {
  at(2.05);
  cut_off(steady);
  cut_off(other);
  other.open(1);
  for (int life = 0; life < 98; ++life) {
    steady.abandon(0);
    steady.open(0);
  }
  at(9.5);
  reconnect(steady);
  reconnect(other);
  EXPECT_EQ(amiss_through(5), "2: 0 silent, 1 silent");
}

TEST_F(Pair, AFloodOfOneWorkersLivesDoesNotListAnother) {
  at(1.05);
  for (int life = 0; life < 98; ++life) {
    steady.abandon(0);
    steady.open(0);
  }
  EXPECT_TRUE(report(1).lists(0));
  EXPECT_FALSE(report(1).lists(1));
  EXPECT_TRUE(report(2).complete);
}

// A holder takes 24,000 lives in a window, and a process can tell 4,096 of one worker apart.
TEST_F(Lives, WorkersThatAreOpenedMoreOftenThanTheLimitAreListed) {
  const Workers workers{0, 1, 2, 3, 4, 5};
  Source& source = launch({"1", 6}, workers);
  at(0.5);
  peers.at("c").kill();  // or it would take what the others refuse
  at(1.95);
  for (int life = 0; life < 4010; ++life) {
    for (const WorkerId worker : workers) {
      source.end_now(worker);
      source.open(worker);
    }
  }
  EXPECT_EQ(report(1).missing.size(), workers.size());
  EXPECT_TRUE(report(2).complete);
}

TEST_F(Pair, ARetryThatEndsInTheSliceOfAnAbandonedLifeEndsItsWorker) {
  at(1.42);
  other.abandon(1);
  at(1.44);
  other.open(1);
  other.end(1);
  EXPECT_EQ(amiss_through(4), "1: 1 silent") << "only for the slice that the abandoned life took with it";
}

TEST_F(Pair, ARetryThatIsAbandonedInTheSliceOfAnEndDoesNot) {
  at(1.42);
  other.end_now(1);
  at(1.44);
  other.open(1);
  other.abandon(1);
  EXPECT_EQ(amiss_through(4), "1-4: 1 silent");
}

TEST_F(Pair, AnAbandonedLifeIsNotListedOnceItsProcessHasOpenedTheNext) {
  at(1.35);
  other.abandon(1);
  at(1.55);
  other.open(1);
  EXPECT_EQ(amiss_through(4), "1: 1 silent");
}

TEST_F(Returns, AnEndThatIsTakenBackListsItsWorker) {
  at(2.5);
  other.take_back(1);
  other.finish();
  EXPECT_EQ(amiss_through(5), "2-5: 1 silent");
}

TEST_F(Returns, AnEndThatIsTakenBackSparesASuccessorThatFinished) {
  at(0.8);
  Source& successor = launch(run, {1});
  at(1.8);
  successor.finish();
  at(2.5);
  other.take_back(1);
  other.finish();
  EXPECT_EQ(amiss_through(17), "");
}

TEST_F(Lives, AProcessThatRestedIsNoRelaunchWhenItOpensAnotherWorker) {
  Source& pool = launch({"", 2}, {0, 1});
  at(0.45);
  pool.end(0);
  pool.end(1);
  at(10);
  pool.open(1);
  at(10.45);
  pool.end(1);
  at(11);
  pool.open(0);
  EXPECT_EQ(amiss_through(13), "1-9: no report");
}

// The pool's finished worker stays finished, however long the newcomer has the job to itself.
class RestingPool : public Lives, public testing::WithParamInterface<int> {};

TEST_P(RestingPool, NorIfANewProcessWasTheFirstToRunAfterTheRest) {
  Source& pool = launch({"", 2}, {0, 1});
  at(0.45);
  pool.end(0);
  pool.end(1);
  at(10);
  Source& newcomer = launch({"", 2}, {1});
  at(GetParam() + 0.45);
  newcomer.finish();
  at(GetParam() + 1);
  pool.open(1);
  EXPECT_EQ(amiss_through(GetParam() + 4), "1-9: no report");
}

INSTANTIATE_TEST_SUITE_P(, RestingPool, testing::Values(10, 18));

}  // namespace
}  // namespace holdup::peer
