// What peers are told of a program that is stopped.
#include <netinet/tcp.h>

#include "assembler/attendance.hpp"
#include "base/fork_gate.hpp"
#include "client/process/job.hpp"
#include "client/program_fixture.hpp"

namespace holdup::client::test {
namespace {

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

}  // namespace
}  // namespace holdup::client::test
