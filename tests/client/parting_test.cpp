// What a process tells the cluster when it exits with events that it could not deliver.
#include "analysis/open_bugs.hpp"
#include "client/courier_scene.hpp"
#include "client/local_peers.hpp"

namespace holdup::client::test {
namespace {

using Parting = LocalPeers;

// Otherwise the last that the cluster has of the worker is an end, and no report lists it.
TEST_F(Parting, AReopenedWorkersUndeliveredEventsAreToldAsLost) {
  start_peers();
  v1::Job job(options);
  job.worker(0).output();
  ASSERT_TRUE(eventually([&] { return job.counters().acknowledged == 1; }));
  pause(300);
  {
    const std::scoped_lock lock(cluster.mutex);
    cluster.answer = [](auto&&...) { return wire::PutStatus::retry; };
  }
  job.worker(0).output();
  ASSERT_EQ(job.close(300).acknowledged, 1);
  peers.clear();
  const bool told = std::ranges::any_of(cluster.words, [](const wire::Put& word) { return !word.late.empty(); });
  EXPECT_OPEN_BUG(parting, told, testing::IsTrue());
}

TEST_F(CourierTest, OutwaitsTheGraceOfTheGenerationBeforeItsOwn) {
  cluster.join_status = wire::JoinStatus::retry;
  cluster.open_from = slice_at(world.now()) - 70;
  start_source();
  run(70);
  EXPECT_FALSE(courier->stuck());
  run(20);
  EXPECT_TRUE(courier->stuck());
}

TEST_F(CourierTest, CountsThatWaitFromTheEndOfAnOutage) {
  cluster.join_status = wire::JoinStatus::retry;
  cluster.answers_joins = false;
  cluster.open_from = slice_at(world.now()) - 70;
  start_source();
  run(120);
  cluster.answers_joins = true;
  run(70);
  EXPECT_FALSE(courier->stuck());
}

TEST_F(CourierTest, GivesUpNoWindowThatItHasNotAskedFor) {
  cluster.join_status = wire::JoinStatus::retry;
  cluster.open_from = slice_at(world.now());
  start_source();
  world.run_for(kSecond);
  const SliceId old = cluster.open_from - 50;
  for (const SliceId slice : {old, old + 30}) courier->submit({segment::encode({.header = {slice}})});
  world.run_for(kSecond);
  ASSERT_TRUE(courier->idle());
  EXPECT_EQ(cluster.joins.back().last_window, window_of(old + 30));
}

}  // namespace
}  // namespace holdup::client::test
