// A job loses nothing of its own to a bad set-up, a bad cluster, a bad clock or a fork.
#include <gmock/gmock.h>
#include <sys/wait.h>

#include "client/local_peers.hpp"

namespace holdup::client::test {
namespace {

using testing::HasSubstr;
using Harmless = LocalPeers;

constexpr Nanos kHour = 3600 * kSecond;

std::string problem_of(const v1::Job& job) {
  std::array<char, 200> text{};
  holdup_problem(job.get(), text.data(), text.size());
  return text.data();
}

// Closing is told to wait for 20 s, and must not.
void expect_prompt_close(v1::Job& job) {
  job.worker(0).output();
  const Nanos began = wall_clock();
  const holdup_counters counters = job.close(kPatientMs);
  EXPECT_LT(wall_clock() - began, kPatientMs * kMillisecond / 2);
  EXPECT_EQ(counters.recorded, 1);
  EXPECT_EQ(counters.buffered, 1);
}

TEST_F(Harmless, WhenTurnedOff) {
  setenv("HOLDUP_DISABLE", "1", 1);
  v1::Job job(options);
  unsetenv("HOLDUP_DISABLE");
  EXPECT_FALSE(job);
  EXPECT_STREQ(holdup_error(), "");
  job.worker(0).run(job.op("op"));
  job.relay().send(0, 1, 0, 0);
  EXPECT_EQ(job.close().recorded, 0);
}

TEST_F(Harmless, WithBadOptions) {
  const auto refusal = [&](auto spoil) {
    holdup_options bad = options;
    spoil(bad);
    const v1::Job job(bad);
    return job ? "opened" : std::string(holdup_error());
  };
  EXPECT_THAT(refusal([](auto& o) { o.job = nullptr; }), HasSubstr("needs a name"));
  EXPECT_THAT(refusal([](auto& o) { o.job = "\xFF"; }), HasSubstr("UTF-8"));
  EXPECT_THAT(refusal([](auto& o) { o.workers = UINT32_MAX; }), HasSubstr("workers"));
  EXPECT_THAT(refusal([](auto& o) { o.ring_events = UINT32_MAX; }), HasSubstr("a ring holds at most"));
  EXPECT_THAT(refusal([](auto& o) { o.cluster = "127.0.0.1:port"; }), HasSubstr("127.0.0.1:port"));
  EXPECT_THAT(refusal([](auto& o) { o.credentials = HOLDUP_TEST_DATA "/none"; }), HasSubstr("/none"));
  EXPECT_EQ(holdup_open(&options), nullptr);
  EXPECT_THAT(holdup_error(), HasSubstr("options.size"));
  v1::Job job(options);
  EXPECT_FALSE(job.worker(8));
  EXPECT_THAT(holdup_error(), HasSubstr("worker 8 is outside the job"));
}

TEST_F(Harmless, WhenTheClusterIsDead) {
  v1::Job job(options);
  EXPECT_TRUE(eventually([&] { return problem_of(job).starts_with(cluster.peers.front()); }));
  expect_prompt_close(job);
}

TEST_F(Harmless, WhenTheClusterHangs) {
  const wire::test::RawSocket never_read;
  const wire::Address address = never_read.listen();
  options.cluster = address.c_str();
  v1::Job job(options);
  expect_prompt_close(job);
}

TEST_F(Harmless, WhenTheClusterTakesNothing) {
  cluster.answer = [](auto&&...) { return wire::PutStatus::retry; };
  start_peers();
  v1::Job job(options);
  job.worker(0).output();
  EXPECT_EQ(job.close(200).buffered, 1);
}

TEST_F(Harmless, WhenTheClusterStartsLate) {
  v1::Job job(options);
  job.worker(0).output();
  pause(400);
  start_peers();
  EXPECT_EQ(finish(job).acknowledged, 1);
  EXPECT_EQ(cluster.durable(0).back().clock.uncertainty, kSecond);
}

TEST_F(Harmless, WhenTheClockIsAnHourOffAndTheClusterStartsLate) {
  for (const Nanos offset : {kHour, -kHour}) {
    cluster.time = [offset] { return wall_clock() + offset; };
    cluster.stated.clear();
    cluster.offered.clear();
    v1::Job job(options);
    v1::Worker worker = job.worker(0);
    worker.output();
    pause(400);
    start_peers();
    ASSERT_TRUE(eventually([&] { return job.counters().buffered == 0; }));
    const Nanos before = cluster.time();
    worker.run(HOLDUP_NO_OP);
    const Nanos after = cluster.time();
    worker.end();
    const holdup_counters counters = finish(job);
    EXPECT_EQ(counters.acknowledged, 2);
    EXPECT_EQ(cluster.named(), cluster.stored());
    const std::vector<Timed> events = events_of(0);
    ASSERT_EQ(events.size(), 3);
    EXPECT_EQ(events[0].kind, segment::Kind::output);
    const Nanos uncertainty = cluster.durable(0).back().clock.uncertainty + kMillisecond;
    EXPECT_GT(events[1].time, before - uncertainty);
    EXPECT_LT(events[1].time, after + uncertainty);
  }
}

TEST_F(Harmless, AWorkerThatEndedByAWrongClockIsToldOfInTheRightWindow) {
  for (const Nanos offset : {kHour, -kHour}) {
    cluster.time = [offset] { return wall_clock() + offset; };
    cluster.stated.clear();
    cluster.offered.clear();
    v1::Job job(options);
    const Nanos before = cluster.time();
    job.worker(0).output();
    const Nanos after = cluster.time();
    pause(700);
    start_peers();
    EXPECT_EQ(finish(job).acknowledged, 1);
    const std::vector<Timed> events = events_of(0);
    ASSERT_GE(events.size(), 2);
    Nanos uncertainty = 0;
    for (const segment::Segment& segment : cluster.durable(0))
      uncertainty = std::max(uncertainty, segment.clock.uncertainty);
    uncertainty += kSliceLength;  // by which they may have been moved too far back
    EXPECT_GT(events[0].time, before - uncertainty);
    EXPECT_LT(events[0].time, after + uncertainty);
    EXPECT_EQ(events[1].kind, segment::Kind::end);
    EXPECT_EQ(cluster.named(), cluster.stored());
    EXPECT_EQ(window_at(cluster.stated.back().lives.at(0).until), window_at(events[1].time));
  }
}

TEST_F(Harmless, WhenTheClustersTimeJumps) {
  std::atomic<Nanos> offset = 0;
  std::atomic<WindowId> newest = 0;
  cluster.time = [&] { return wall_clock() + offset; };
  options.context = &newest;
  options.on_acknowledged = [](void* into, std::uint32_t, std::int64_t window, std::uint64_t) {
    *static_cast<std::atomic<WindowId>*>(into) = window;
  };
  start_peers();
  v1::Job job(options);
  v1::Worker worker = job.worker(0);
  worker.output();
  ASSERT_TRUE(eventually([&] { return job.counters().acknowledged == 1; }));
  offset = kHour;
  ASSERT_TRUE(eventually([&] { return newest > window_at(wall_clock() + kHour / 2); }));
  worker.end();
  finish(job);
  const std::vector<Timed> events = events_of(0);
  EXPECT_EQ(std::ranges::count(events, segment::Kind::lost, &Timed::kind), 1);
  EXPECT_GT(events.back().time, wall_clock() + kHour / 2);
  EXPECT_EQ(cluster.latest_state(0), wire::LifeState::ended);
  EXPECT_TRUE(cluster.named().contains(*cluster.stored().rbegin()));
}

TEST_F(Harmless, InAChildOfFork) {
  start_peers();
  options.ring_events = 16;
  v1::Job job(options);
  v1::Worker worker = job.worker(0);
  const pid_t child = fork();
  if (child == 0) {
    for (int i = 0; i < 100; ++i) worker.output();
    const bool refused = !job.worker(1) && job.op("op") == HOLDUP_NO_OP;
    worker.end();
    job.close(kPatientMs);
    _exit(refused ? 0 : 1);
  }
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  worker.output();
  worker.end();
  EXPECT_EQ(finish(job).acknowledged, 1);
}

// Runs a job in a new process, which exits with this status while one of its threads is still recording.
class Exiting : public LocalPeers {
 protected:
  void exit_with(int status) {
    const pid_t child = fork();  // before the peers' threads, which it would inherit half-way through anything
    if (child == 0) {
      options.size = sizeof options;
      holdup_job* const job = holdup_open(&options);
      holdup_worker* const worker = holdup_worker_open(job, 0, nullptr, nullptr, nullptr);
      std::thread([busy = holdup_worker_open(job, 1, nullptr, nullptr, nullptr)] {
        for (;; pause(1)) holdup_output(busy);
      }).detach();
      eventually([job] {
        holdup_counters counters{};
        holdup_read_counters(job, &counters);
        return counters.acknowledged > 0;
      });
      holdup_output(worker);
      if (status != 0) pause(120);  // a failure loses the open slice
      std::exit(status);            // NOLINT(concurrency-mt-unsafe)
    }
    start_peers();
    int outcome = -1;
    waitpid(child, &outcome, 0);
    peers.clear();
    EXPECT_EQ(outcome, W_EXITCODE(status, 0));
  }
};

TEST_F(Exiting, WithoutCloseDeliversEverythingAndEndsTheWorkers) {
  exit_with(0);
  const std::vector<Timed> events = events_of(0);
  ASSERT_EQ(events.size(), 2);
  EXPECT_EQ(events[1].kind, segment::Kind::end);
  EXPECT_EQ(events_of(1).back().kind, segment::Kind::end);
  EXPECT_EQ(cluster.named(), cluster.stored());
  for (const WorkerId worker : {0, 1}) EXPECT_EQ(cluster.latest_state(worker), wire::LifeState::ended);
}

TEST_F(Exiting, InFailureLeavesTheWorkersSilent) {
  exit_with(3);
  const std::vector<Timed> events = events_of(0);
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0].kind, segment::Kind::output);
  for (const WorkerId worker : {0, 1}) EXPECT_EQ(cluster.latest_state(worker), wire::LifeState::failed);
}

}  // namespace
}  // namespace holdup::client::test
