// What a process tells the cluster when it exits with events that it could not deliver.
#include "analysis/open_bugs.hpp"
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

}  // namespace
}  // namespace holdup::client::test
