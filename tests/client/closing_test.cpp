// How long a close takes, and what it and the destructors of workers report.
#include <gmock/gmock.h>

#include <latch>

#include "base/fork_gate.hpp"
#include "base/live.hpp"
#include "client/local_peers.hpp"
#include "client/process/job.hpp"

namespace holdup::client::test {
namespace {

struct Closing : LocalPeers {
  Closing() { start_peers(); }
};

// The quickest of several counts, as the machine may be busy.
TEST_F(Closing, TakesNoLongerThanItIsTold) {
  auto quickest = std::chrono::steady_clock::duration::max();
  for (int turn = 0; turn < 5; ++turn) {
    v1::Job job(options);
    job.worker(0).output();
    auto* const stuck = reinterpret_cast<Job*>(job.get());
    const std::weak_ptr<Job> memory = stuck->weak_from_this();
    ASSERT_TRUE(eventually([&] { return job.counters().acknowledged == 1; }));
    fork_gate::shut([&] { stuck->step_aside(); }, fork_gate::Clock::time_point::max());
    const auto before = std::chrono::steady_clock::now();
    job.close(20);
    quickest = std::min(quickest, std::chrono::steady_clock::now() - before);
    fork_gate::open_in_parent();
    EXPECT_TRUE(eventually([&] { return memory.expired(); }));
  }
  if (asserts_real_times()) {
    EXPECT_LT(quickest, std::chrono::milliseconds(200));
  }
}

TEST_F(Closing, AWorkerThatAnExceptionDestroysDoesNotEnd) {
  v1::Job job(options);
  const auto fail = [&] {
    v1::Worker worker = job.worker(0);
    const std::shared_ptr<void> cleanup(nullptr, [&](void*) {
      v1::Worker first = job.worker(1);
      first.output();
      job.worker(2).output();
      v1::Worker assigned;
      for (const WorkerId id : {3, 4}) (assigned = job.worker(id)).output();
      std::vector<v1::Worker> moved;
      for (const WorkerId id : {5, 6}) moved.push_back(job.worker(id));
    });
    worker.output();
    throw std::runtime_error("a bad record");
  };
  EXPECT_THROW(fail(), std::runtime_error);
  finish(job);
  EXPECT_THAT(events_of(0), testing::Each(testing::Field(&Timed::kind, testing::Ne(segment::Kind::end))));
  for (const WorkerId worker : {1, 2, 3, 4, 5, 6}) EXPECT_EQ(events_of(worker).back().kind, segment::Kind::end);
}

TEST_F(Closing, AWorkerThatOutlivesTheDestructorThatOpenedItIsLikeAnyOther) {
  v1::Job job(options);
  const auto fail_beside = [](const std::function<void()>& destructor) {
    const std::shared_ptr<void> guard(nullptr, [&](void*) { destructor(); });
    throw std::runtime_error("a bad record");
  };
  const auto by_a_later_exception = [&] {
    std::optional<v1::Worker> worker;
    EXPECT_THROW(fail_beside([&] { worker.emplace(job.worker(0)); }), std::runtime_error);
    worker->output();
    fail_beside([] {});
  };
  const auto by_the_same = [&] {
    v1::Worker worker;
    fail_beside([&] { (worker = job.worker(1)).output(); });
  };
  const auto taken_by_a_destructor = [&] {
    v1::Worker worker = job.worker(4);
    worker.output();
    fail_beside([&] {
      v1::Worker taken;
      taken = std::move(worker);
    });
  };
  EXPECT_THROW(taken_by_a_destructor(), std::runtime_error);
  v1::Worker survivor;
  const auto beside_a_survivor = [&] {
    v1::Worker worker = job.worker(2);
    worker.output();
    fail_beside([&] { survivor = job.worker(3); });
  };
  EXPECT_THROW(by_a_later_exception(), std::runtime_error);
  EXPECT_THROW(by_the_same(), std::runtime_error);
  EXPECT_THROW(beside_a_survivor(), std::runtime_error);
  survivor.end();
  finish(job);
  for (const WorkerId worker : {0, 1, 2, 4}) {
    EXPECT_THAT(events_of(worker), testing::Each(testing::Field(&Timed::kind, testing::Ne(segment::Kind::end))));
  }
  EXPECT_EQ(events_of(3).back().kind, segment::Kind::end);
}

TEST_F(Closing, CountsWhatItsCallbackWasTold) {
  std::uint64_t told = 0;
  options.context = &told;
  options.on_acknowledged = [](void* sum, std::uint32_t, std::int64_t, std::uint64_t events) {
    pause(1);
    *static_cast<std::uint64_t*>(sum) += events;
  };
  for (std::uint32_t flush_ms = 0; flush_ms < 12; ++flush_ms) {
    told = 0;
    v1::Job job(options);
    for (WorkerId worker = 0; worker < options.workers; ++worker) job.worker(worker).output();
    const holdup_counters counters = job.close(flush_ms);
    EXPECT_EQ(counters.acknowledged, told);
  }
}

TEST_F(Closing, DoesNotWaitForAStuckShipper) {
  v1::Job job(options);
  job.worker(0).output();
  ASSERT_TRUE(eventually([&] { return job.counters().acknowledged == 1; }));
  job.worker(0).output();
  auto* const stuck = reinterpret_cast<Job*>(job.get());
  const std::weak_ptr<Job> memory = stuck->weak_from_this();
  {
    // A fork that is slow to finish keeps the thread waiting.
    fork_gate::shut([&] { stuck->step_aside(); }, fork_gate::Clock::time_point::max());
    auto closed = std::async(std::launch::async, [&] { return job.close(100); });
    EXPECT_EQ(closed.wait_for(std::chrono::milliseconds(kPatientMs / 4)), std::future_status::ready);
    fork_gate::open_in_parent();
    EXPECT_EQ(closed.get().recorded, 2);
  }
  EXPECT_TRUE(eventually([&] { return memory.expired(); }));
  pause(50);  // its destruction has only begun
}

}  // namespace
}  // namespace holdup::client::test
