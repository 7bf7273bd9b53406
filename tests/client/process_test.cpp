// Programs that fork, exit and close at awkward moments, with TLS and host names.
#include <gmock/gmock.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <sys/eventfd.h>
#include <sys/wait.h>

#include <latch>
#include <random>

#include "assembler/attendance.hpp"
#include "base/fork_gate.hpp"
#include "client/local_peers.hpp"
#include "client/process/job.hpp"
#include "wire/event_loop.hpp"

namespace holdup::client::test {
namespace {

#ifdef __SANITIZE_THREAD__
constexpr bool kThreadSanitizer = true;  // which has a thread of its own, and lets no child of threads start any
#else
constexpr bool kThreadSanitizer = false;
#endif
#ifdef __SANITIZE_ADDRESS__
constexpr bool kAddressSanitizer = true;  // whose allocator a fork can catch locked by a thread that is ending
#else
constexpr bool kAddressSanitizer = false;
#endif

int status_of(pid_t child) {
  int status = -1;
  waitpid(child, &status, 0);
  return status;
}

// Each program is a new process, made before the peers' threads, which it would inherit half-way through anything.
class Program : public LocalPeers {
 protected:
  Program() {
    options.size = sizeof options;
    options.quiet = 1;
    options.cluster = named.c_str();
    options.credentials = credentials.directory.c_str();
  }

  template <class Main>
  pid_t launch(Main main) {
    const pid_t child = fork_when_alone();
    if (child != 0) return child;
    alarm(3 * kPatientMs / 1000);
    main();
    std::abort();
  }

  // The peers stay until `is_over`.
  int outcome(
      pid_t child, const std::function<bool()>& is_over = [] { return true; }) {
    for (const wire::Address& peer : cluster.peers) peers.emplace_back(cluster.handler(peer), credentials.load(), peer);
    eventfd_write(peers_up.number(), 1);
    const int status = status_of(child);
    eventually(is_over);
    peers.clear();
    return status;
  }

  void await_peers() const {
    eventfd_t count = 0;
    eventfd_read(peers_up.number(), &count);
  }

  [[noreturn]] static void leave(int status) { std::exit(status); }  // NOLINT(concurrency-mt-unsafe)

  static holdup_counters counters_of(holdup_job* job) {
    holdup_counters counters{};
    holdup_read_counters(job, &counters);
    return counters;
  }

  static void await_contact(holdup_job* job, holdup_worker* worker) {
    holdup_output(worker);
    eventually([job] { return counters_of(job).acknowledged > 0; });
  }

  bool has_ended(WorkerId worker) const {
    const std::vector<Timed> events = events_of(worker);
    return !events.empty() && events.back().kind == segment::Kind::end;
  }

  [[noreturn]] void exit_from_static_job(int status) {
    static v1::Job job(options);
    v1::Worker worker = job.worker(0);
    await_contact(job.get(), worker.get());  // first, so that the event that is acknowledged is this worker's
    std::thread([busy = job.worker(1)]() mutable {
      for (;; std::this_thread::yield()) busy.output();
    }).detach();
    eventually([] { return job.counters().acknowledged > 1; });
    leave(status);
  }

  // What a child that has no use for holdup may do.
  static void use_resolver_and_openssl() {
    addrinfo* found = nullptr;
    if (getaddrinfo("localhost", nullptr, nullptr, &found) == 0) freeaddrinfo(found);
    SSL_CTX_free(SSL_CTX_new(TLS_client_method()));
  }

  Descriptor peers_up{eventfd(0, 0)};
  wire::test::IssuedCredentials credentials;
  std::string named = "localhost:" + std::to_string(wire::endpoint(cluster.peers.front()).port);
};

TEST_F(Program, ForksAtRandomMomentsLeaveNoLockHeld) {
  constexpr int kLaunches = 25, kChildren = 12;
  const pid_t program = launch([&] {
    std::mt19937 random(1);
    int failures = 0;
    for (int round = 0; round < kLaunches; ++round) {
      alarm(3 * kPatientMs / 1000);  // afresh, as all the rounds may take longer on a busy machine
      v1::Job job(options);
      job.worker(0).output();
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

TEST_F(Program, AStaticJobDoesNotHideAFailure) {
  EXPECT_EQ(outcome(launch([&] { exit_from_static_job(3); })), W_EXITCODE(3, 0));
  EXPECT_THAT(events_of(0), testing::SizeIs(1));
  EXPECT_FALSE(has_ended(1));
}

TEST_F(Program, AStaticJobEndsWorkersThatAreStillRecording) {
  EXPECT_EQ(outcome(launch([&] { exit_from_static_job(0); })), 0);
  EXPECT_TRUE(has_ended(0));
  EXPECT_TRUE(has_ended(1));
}

struct Status : Program, testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Of, Status, testing::Values(0, 3));

TEST_P(Status, DecidesWhetherAThreadLocalWorkerEnds) {
  const pid_t program = launch([&] {
    static v1::Job job(options);
    thread_local v1::Worker worker = job.worker(0);
    await_contact(job.get(), worker.get());
    leave(GetParam());
  });
  EXPECT_EQ(outcome(program), W_EXITCODE(GetParam(), 0));
  EXPECT_EQ(has_ended(0), GetParam() == 0);
}

TEST_P(Status, DecidesAlsoIfALateExitHandlerCloses) {
  const pid_t program = launch([&] {
    static holdup_job* const job = holdup_open(&options);
    static holdup_worker* const worker = holdup_worker_open(job, 0, nullptr, nullptr, nullptr);
    std::thread([busy = holdup_worker_open(job, 1, nullptr, nullptr, nullptr)] {
      for (;; std::this_thread::yield()) holdup_output(busy);
    }).detach();
    await_contact(job, worker);
    pause(1500);
    std::atexit([] {
      holdup_output(worker);
      holdup_end(worker);
      holdup_counters before, after;
      holdup_read_counters(job, &before);
      holdup_close(job, kPatientMs, &after);
      if (after.acknowledged + after.dropped < before.recorded) _exit(1);
    });
    leave(GetParam());
  });
  EXPECT_EQ(outcome(program), W_EXITCODE(GetParam(), 0));
  EXPECT_EQ(has_ended(0), GetParam() == 0);
  EXPECT_EQ(has_ended(1), GetParam() == 0);
}

TEST_P(Status, DecidesWhetherAnEndInDoubtStandsEvenAfterAClose) {
  const pid_t program = launch([&] {
    await_peers();
    for (const WorkerId id : {0, 1, 2}) {
      options.job = id == 0 ? "closed" : "opened again";
      holdup_job* const job = holdup_open(&options);
      holdup_worker* const worker = holdup_worker_open(job, id, nullptr, nullptr, nullptr);
      await_contact(job, worker);
      holdup_end_in_doubt(job, worker);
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

// A program with a busy worker 0, a worker 1 that has ended in doubt, and a worker 2 that it has abandoned.
struct Stopping : Program {
  template <class Stop>
  int status_after(Stop stop, int wills = 0) {
    const pid_t program = launch([&] {
      await_peers();
      holdup_job* const job = holdup_open(&options);
      const auto open = [job](WorkerId id) { return holdup_worker_open(job, id, nullptr, nullptr, nullptr); };
      await_contact(job, busy = open(0));
      holdup_end_in_doubt(job, open(1));
      holdup_abandon(open(2));
      stop(job);
    });
    return outcome(program, [&] {
      const std::scoped_lock lock(cluster.mutex);
      return cluster.wills >= wills;
    });
  }
  static bool has_left_both_wills() {
    const auto is_corked = [](const auto& entry) {
      int corked = 0;
      socklen_t size = sizeof corked;
      return getsockopt(std::stoi(entry.path().filename()), IPPROTO_TCP, TCP_CORK, &corked, &size) == 0 && corked != 0;
    };
    return std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/fd"), is_corked) == 2;
  }
  // The library does not see this call, as it does not see another process's.
  static int send_to_process(int number) { return sigqueue(getpid(), number, {}); }
  int status_after_signal(int number, int (*send)(int) = raise) {
    const auto die = [&](holdup_job* job) {
      eventually(has_left_both_wills);
      holdup_output(busy);  // which is delivered no sooner than the other workers' ends
      eventually([job] { return counters_of(job).buffered == 0; });
      send(number);
    };
    return status_after(die, 2);
  }
  // What the peers' own rule makes of all that they have been sent.
  std::map<WorkerId, cluster::LatestLife> lives() const {
    std::map<WindowId, assembler::FencedWindow> windows;
    for (const wire::Statement& each : cluster.stated) windows[each.window].statements.push_back(each);
    for (const auto& [id, copy] : cluster.offered) {
      const segment::Header header = segment::peek(copy.bytes.view());
      assembler::Delivered& delivered = windows[window_of(header.slice)].segments[header.key];
      const unsigned place = header.slice % kSlicesPerWindow;
      delivered.slices |= 1U << place;
      delivered.ends |= header.final ? 1U << place : 0;
      delivered.events[place] = header.events;
    }
    cluster::SourceTable table{.runs = {{.launch = cluster.stated.at(0).launch}}};
    for (auto& [window, fenced] : windows) {
      fenced.window = window;
      fenced.previous = window - 1;
      table = assembler::take_attendance(table, fenced).table;
    }
    return table.current().lives;
  }
  static bool sigterm_is_handled() {
    struct sigaction action {};
    sigaction(SIGTERM, nullptr, &action);
    return action.sa_handler != SIG_DFL;
  }
  auto states() const { return std::array{cluster.latest_state(0), cluster.latest_state(1), cluster.latest_state(2)}; }

  holdup_worker* busy = nullptr;
  static constexpr auto kEnded = wire::LifeState::ended, kTerminated = wire::LifeState::terminated;
};

TEST_F(Stopping, BySigtermIsStatedAndStillKills) {
  EXPECT_EQ(status_after_signal(SIGTERM), SIGTERM);
  EXPECT_EQ(lives().at(0).state, kTerminated);
  EXPECT_EQ(lives().at(1).state, kEnded);
}

TEST_F(Stopping, BySigtermToTheWholeProcessIsStatedToo) {
  EXPECT_EQ(status_after_signal(SIGTERM, send_to_process), SIGTERM);
  EXPECT_EQ(lives().at(0).state, kTerminated);
  EXPECT_EQ(lives().at(1).state, kEnded);
}

TEST_F(Stopping, ByAnotherSignalIsNotStated) {
  EXPECT_EQ(status_after_signal(SIGKILL), SIGKILL);
  EXPECT_EQ(cluster.wills, 2);
  EXPECT_EQ(lives().at(0).state, wire::LifeState::running);
}

// Some install a handler only then, and some die of the signal after their own cleaning up only then.
TEST_F(Stopping, AProgramThatSetsUpItsHandlersAfterTheOpenFindsTheDefaultAction) {
  const auto look = [](holdup_job*) {
    pause(4500);
    _exit(sigterm_is_handled() ? 1 : 0);
  };
  EXPECT_EQ(status_after(look), 0);
}

TEST_F(Stopping, WithTheStatusOfASigtermIsStatedToo) {
  EXPECT_EQ(status_after([](holdup_job*) { leave(143); }), W_EXITCODE(143, 0));
  EXPECT_THAT(states(), testing::ElementsAre(kTerminated, kEnded, kTerminated));
}

TEST_F(Stopping, WithThatStatusRevisesTheFailuresOfAClosedJob) {
  const auto unwind = [](holdup_job* job) {
    holdup_close(job, kPatientMs, nullptr);
    leave(143);
  };
  EXPECT_EQ(status_after(unwind), W_EXITCODE(143, 0));
  EXPECT_THAT(states(), testing::ElementsAre(kEnded, kEnded, kTerminated));
}

TEST_F(Stopping, ByAnotherFailureIsNoTermination) {
  EXPECT_EQ(status_after([](holdup_job*) { leave(1); }), W_EXITCODE(1, 0));
  EXPECT_THAT(states(), testing::Each(wire::LifeState::failed));
}

TEST_F(Stopping, IsForALaterHandlerToDecide) {
  const auto survive = [](holdup_job*) {
    signal(SIGTERM, [](int) {});
    raise(SIGTERM);
    leave(0);
  };
  EXPECT_EQ(status_after(survive), 0);
  EXPECT_EQ(cluster.latest_state(0), kEnded);
}

TEST_F(Stopping, OfAChildOfForkIsNotHandled) {
  const auto fork_one = [](holdup_job*) {
    const pid_t child = fork();
    _exit(child == 0 ? signal(SIGTERM, SIG_DFL) != SIG_DFL : status_of(child) != 0);
  };
  EXPECT_EQ(status_after(fork_one), 0);
}

TEST_F(Stopping, KeepsWhatItHadChosenForSigterm) {
  const pid_t program = launch([&] {
    signal(SIGTERM, SIG_IGN);
    holdup_open(&options);
    std::this_thread::sleep_for(std::chrono::milliseconds(4500));
    _exit(signal(SIGTERM, SIG_DFL) == SIG_IGN ? 0 : 1);
  });
  EXPECT_EQ(status_of(program), 0);
}

TEST_F(Stopping, DiesOfSigtermThoughItsShipperIsStuck) {
  const pid_t program = launch([&] {
    auto* const stuck = reinterpret_cast<Job*>(holdup_open(&options));
    fork_gate::shut([&] { stuck->step_aside(); }, fork_gate::Clock::time_point::max());
    raise(SIGTERM);
  });
  EXPECT_EQ(status_of(program), SIGTERM);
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
  EXPECT_LT(quickest, std::chrono::milliseconds(250));
}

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
  EXPECT_LT(quickest, std::chrono::milliseconds(200));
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
