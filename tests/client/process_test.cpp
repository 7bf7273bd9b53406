// Programs that fork and exit at awkward moments, with TLS and host names.
#include <dlfcn.h>

#include <latch>
#include <random>

#include "base/fork_gate.hpp"
#include "base/live.hpp"
#include "client/process/job.hpp"
#include "client/program_fixture.hpp"
#include "wire/event_loop.hpp"

namespace holdup::client::test {
namespace {

TEST_F(Program, ForksAtRandomMomentsLeaveNoLockHeld) {
  constexpr int kLaunches = 25, kChildren = 12;
  const pid_t program = launch([&] {
    std::mt19937 random(1);
    int failures = 0;
    for (int round = 0; round < kLaunches; ++round) {
      alarm(3 * kPatientMs / 1000);  // afresh, as all the rounds may take longer on a busy machine
      v1::Job job(options);
      job.worker(0).output();
      // The look-ups' threads must have ended, as they use the allocator outside the gate.
      if (kAddressSanitizer && !eventually([&] { return job.counters().acknowledged > 0; })) ++failures;
      std::vector<pid_t> children;
      for (int i = 0; i < kChildren; ++i) {
        std::this_thread::sleep_for(std::chrono::microseconds(random() % 300));
        if (children.emplace_back(fork()) != 0) continue;
        alarm(kPatientMs / 1000);
        use_resolver_and_openssl();
        if (kThreadSanitizer) _exit(0);
        v1::Job own(options);
        own.worker(1).output();
        _exit(eventually([&] { return own.counters().buffered == 0; }) ? 0 : 1);
      }
      for (const pid_t child : children) failures += status_of(child) != 0;
    }
    _exit(failures == 0 ? 0 : 1);
  });
  EXPECT_EQ(outcome(program), 0);
}

TEST_F(Program, ClosesAndExitsAtRandomMomentsKeepItsStatus) {
  constexpr int kPrograms = 8;
  std::vector<pid_t> programs;
  programs.reserve(kPrograms);
  for (int seed = 0; seed < kPrograms; ++seed) {
    programs.push_back(launch([&] {
      std::mt19937 random(seed);
      const auto dawdle = [&] { std::this_thread::sleep_for(std::chrono::microseconds(random() % 20'000)); };
      for (int round = 0; round < 5; ++round) {
        v1::Job job(options);
        job.worker(0).output();
        dawdle();
        job.close(random() % 3);
      }
      static v1::Job job(options);
      std::thread([busy = job.worker(1)]() mutable {
        for (;; std::this_thread::yield()) busy.output();
      }).detach();
      dawdle();
      leave(seed % 2);
    }));
  }
  for (const wire::Address& peer : cluster.peers) peers.emplace_back(cluster.handler(peer), credentials.load(), peer);
  for (std::size_t seed = 0; seed < programs.size(); ++seed)
    EXPECT_EQ(status_of(programs[seed]), W_EXITCODE(seed % 2, 0));
  peers.clear();
}

TEST_F(Program, AStaticJobKeepsTheStatusOfAFailure) {
  EXPECT_EQ(outcome(launch([&] { exit_from_static_job(3); })), W_EXITCODE(3, 0));
  EXPECT_THAT(events_of(0), testing::Not(testing::IsEmpty()));
}

TEST_F(Program, AStaticJobEndsWorkersThatAreStillRecording) {
  EXPECT_EQ(outcome(launch([&] { exit_from_static_job(0); })), 0);
  EXPECT_TRUE(has_ended(0));
  EXPECT_TRUE(has_ended(1));
}

struct Status : Program, testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Of, Status, testing::Values(0, 3));

TEST_P(Status, IsKeptThoughALateExitHandlerClosesWhileAThreadRecords) {
  const pid_t program = launch([&] {
    static holdup_job* const job = holdup_open(&options);
    static holdup_worker* const worker = holdup_worker_open(job, 0, nullptr, nullptr, nullptr);
    std::thread([busy = holdup_worker_open(job, 1, nullptr, nullptr, nullptr)] {
      for (;; std::this_thread::yield()) holdup_output(busy);
    }).detach();
    await_contact(job, worker);
    std::atexit([] {
      holdup_end(worker);
      holdup_counters before, after;
      holdup_read_counters(job, &before);
      holdup_close(job, kPatientMs, &after);
      if (after.acknowledged + after.dropped < before.recorded) _exit(1);
      pause(200);
    });
    leave(GetParam());
  });
  EXPECT_EQ(outcome(program), W_EXITCODE(GetParam(), 0));
  EXPECT_TRUE(has_ended(0));
  EXPECT_TRUE(has_ended(1));
}

TEST_P(Status, DecidesWhetherAnEndInDoubtStandsEvenAfterAClose) {
  const pid_t program = launch([&] {
    await_peers();
    for (const WorkerId id : {0, 1, 2}) {
      options.job = id == 0 ? "closed" : "opened again";
      holdup_job* const job = holdup_open(&options);
      holdup_worker* const worker = holdup_worker_open(job, id, nullptr, nullptr, nullptr);
      await_contact(job, worker);
      id == 1 ? holdup_end(worker) : holdup_end_in_doubt(job, worker);
      if (id < 2) holdup_close(job, kPatientMs, nullptr);
    }
    leave(GetParam());
  });
  EXPECT_EQ(outcome(program), W_EXITCODE(GetParam(), 0));
  for (const WorkerId id : {0, 1, 2}) {
    EXPECT_EQ(cluster.latest_state(id), GetParam() != 0 && id != 1 ? wire::LifeState::failed : wire::LifeState::ended)
        << id;
    std::set<Nanos> lives;
    for (const wire::Statement& statement : cluster.stated) {
      for (const wire::Life& life : statement.lives) {
        if (life.worker == id) lives.insert(life.began);
      }
    }
    EXPECT_EQ(lives.size(), 1) << "an end is taken back under the name of its own life";
  }
}

// A stack may hold anything, such as what looks like a call of `exit`.
TEST_F(Program, AnEndCountsWhateverTheStackHolds) {
  const pid_t program = launch([&] {
    holdup_job* const job = holdup_open(&options);
    holdup_worker* const worker = holdup_worker_open(job, 0, nullptr, nullptr, nullptr);
    await_contact(job, worker);
    std::array<volatile std::uintptr_t, 1U << 18U> stale;
    const auto within_exit = reinterpret_cast<std::uintptr_t>(dlsym(RTLD_NEXT, "exit")) + 8;
    for (auto& word : stale) word = within_exit;
    holdup_end(worker);
    holdup_close(job, kPatientMs, nullptr);
    _exit(0);
  });
  EXPECT_EQ(outcome(program), 0);
  EXPECT_TRUE(has_ended(0));
}

// The fixture has used OpenSSL, so the exit shuts that down.
TEST_F(Program, ExitsBeforeItsFirstHandshakeAndLosesNothing) {
  const pid_t program = launch([&] {
    await_peers();
    holdup_output(holdup_worker_open(holdup_open(&options), 0, nullptr, nullptr, nullptr));
    leave(0);
  });
  EXPECT_EQ(outcome(program), 0);
  EXPECT_THAT(events_of(0), testing::SizeIs(2));
}

// As in an exit handler that is older than the program's own use of it.
TEST_F(Program, OpensNoJobOnceOpenSslHasBeenShutDown) {
  const pid_t program = launch([&] {
    use_resolver_and_openssl();
    OPENSSL_cleanup();
    _exit(holdup_open(&options) == nullptr && std::string_view(holdup_error()).find("OpenSSL") == 0 ? 0 : 1);
  });
  EXPECT_EQ(status_of(program), 0);
}

TEST_F(Program, WhatAStaticObjectsDestructorRecordsIsDelivered) {
  struct Pool {
    ~Pool() {
      pause(250);
      holdup_output(worker);
    }
    holdup_worker* worker = nullptr;
  };
  const pid_t program = launch([&] {
    static Pool pool;
    holdup_job* const job = holdup_open(&options);
    pool.worker = holdup_worker_open(job, 0, nullptr, nullptr, nullptr);
    await_contact(job, pool.worker);
    leave(0);
  });
  EXPECT_EQ(outcome(program), 0);
  EXPECT_THAT(events_of(0), testing::SizeIs(3));
  EXPECT_TRUE(has_ended(0));
}

TEST_F(Program, AChildThatIsForkedDuringTheExitMayOpenAJob) {
  if (kThreadSanitizer) GTEST_SKIP() << "the children could start no threads";
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const Descriptor hangs(ends[0]);
  for (int round = 0; round < 20; ++round) {
    const pid_t program = launch([&] {
      holdup_close(holdup_open(&options), kAddressSanitizer ? kPatientMs : 0, nullptr);
      // While exit passes over these, it holds the lock of their list most of the time.
      for (int i = 0; i < 100'000; ++i) std::atexit([] {});
      std::latch forking(2);
      std::thread([&] {
        forking.arrive_and_wait();
        std::this_thread::sleep_for(std::chrono::microseconds(300));
        if (fork() != 0) return;
        static const int report = ends[1];
        for (const int fatal : {SIGALRM, SIGSEGV}) {
          signal(fatal, [](int) { _exit(static_cast<int>(write(report, "!", 1))); });
        }
        alarm(kPatientMs / 1000);
        v1::Job own(options);
        own.worker(0).output();
        own.close(0);
        _exit(0);
      }).detach();
      forking.arrive_and_wait();
      leave(0);
    });
    EXPECT_EQ(status_of(program), 0);
  }
  close(ends[1]);
  char hung = 0;
  EXPECT_EQ(read(hangs.number(), &hung, 1), 0);
}

TEST_F(Program, ItsForkHandlersMayCloseAndOpenJobs) {
  if (kThreadSanitizer) GTEST_SKIP() << "the child could start no threads";
  const pid_t program = launch([&] {
    static const holdup_options given = options;
    static holdup_job* job = nullptr;
    static holdup_counters closed;
    const auto open = [] {
      job = holdup_open(&given);
      await_contact(job, holdup_worker_open(job, closed.recorded, nullptr, nullptr, nullptr));
    };
    const auto close = [] {
      holdup_output(holdup_worker_open(job, 7, nullptr, nullptr, nullptr));
      holdup_close(job, kPatientMs, &closed);
    };
    pthread_atfork(close, nullptr, open);
    open();
    const pid_t child = fork();
    _exit(child == 0 || (status_of(child) == 0 && closed.acknowledged == 2) ? 0 : 1);
  });
  EXPECT_EQ(outcome(program), 0);
  EXPECT_THAT(events_of(2), testing::SizeIs(1));
}

TEST_F(Program, ExitsWhenItsOwnLastThreadDoes) {
  if (kThreadSanitizer) GTEST_SKIP() << "the sanitizer's thread would outlast the program";
  pid_t program = 0;
  // In the child this is the main thread, and its return is a pthread_exit.
  std::thread([&] {
    program = fork();
    if (program != 0) return;
    // What the parent's main thread holds would pass for a leak here, so the sanitizer's check at exit is skipped.
    on_exit([](int status, void* /*unused*/) { _exit(status); }, nullptr);
    holdup_job* const job = holdup_open(&options);
    holdup_open(&options);
    std::thread([job] {
      holdup_worker* const worker = holdup_worker_open(job, 0, nullptr, nullptr, nullptr);
      await_contact(job, worker);
      pause(1500);
      holdup_output(worker);
    }).detach();
  }).join();
  const std::jthread watchdog([&](const std::stop_token& stop) {
    if (!eventually([&] { return stop.stop_requested(); })) kill(program, SIGKILL);
  });
  EXPECT_EQ(outcome(program), 0);
  EXPECT_THAT(events_of(0), testing::SizeIs(3));
  EXPECT_TRUE(has_ended(0));
}

TEST(ForkGate, AForkWaitsForAThreadThatIsInside) {
  std::atomic<bool> holding = true;
  std::latch entered(1), forked(1);
  const std::jthread thread([&] {
    {
      const fork_gate::Inside inside;
      entered.count_down();
      pause(100);
      holding = false;
    }
    forked.wait();  // or the child would inherit a thread that has ended and was not joined
  });
  entered.wait();
  const pid_t child = fork();
  if (child == 0) _exit(holding ? 1 : 0);
  forked.count_down();
  EXPECT_EQ(status_of(child), 0);
}

TEST(ForkGate, AForkDoesNotWaitForANameServer) {
  wire::EventLoop loop;
  auto quickest = std::chrono::steady_clock::duration::max();
  for (int turn = 0; turn < 10; ++turn) {
    std::latch asked(1);
    std::promise<void> answer;
    loop.detach(
        [&] {
          const std::future<void> answered = answer.get_future();
          asked.count_down();
          answered.wait();
        },
        [] {});
    asked.wait();
    const auto before = std::chrono::steady_clock::now();
    const pid_t child = fork();
    if (child == 0) _exit(0);
    quickest = std::min(quickest, std::chrono::steady_clock::now() - before);
    answer.set_value();
    EXPECT_EQ(status_of(child), 0);
  }
  if (asserts_real_times()) {
    EXPECT_LT(quickest, std::chrono::milliseconds(250));
  }
}

}  // namespace
}  // namespace holdup::client::test
