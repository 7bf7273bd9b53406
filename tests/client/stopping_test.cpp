// What peers are told of a program that is stopped.
#include "base/fork_gate.hpp"
#include "client/process/job.hpp"
#include "client/program_fixture.hpp"

namespace holdup::client::test {
namespace {

// A program with a busy worker 0, a worker 1 that has ended in doubt, and a worker 2 that it has abandoned.
struct Stopping : Program {
  template <class Stop>
  int status_after(Stop stop) {
    const pid_t program = launch([&] {
      await_peers();
      holdup_job* const job = holdup_open(&options);
      const auto open = [job](WorkerId id) { return holdup_worker_open(job, id, nullptr, nullptr, nullptr); };
      await_contact(job, busy = open(0));
      holdup_end_in_doubt(job, open(1));
      holdup_abandon(open(2));
      stop(job);
    });
    return outcome(program);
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

TEST_F(Stopping, BySigtermKillsAndStatesNothing) {
  EXPECT_EQ(status_after([](holdup_job*) { raise(SIGTERM); }), SIGTERM);
  EXPECT_EQ(cluster.latest_state(0), wire::LifeState::running);
}

// Some install a handler only then, and some die of the signal after their own cleaning up only then.
TEST_F(Stopping, AProgramThatSetsUpItsHandlersAfterTheOpenFindsTheDefaultAction) {
  const auto look = [](holdup_job*) {
    pause(4500);
    _exit(sigterm_is_handled() ? 1 : 0);
  };
  EXPECT_EQ(status_after(look), 0);
}

struct StoppingBy : Stopping, testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(The, StoppingBy, testing::Values(SIGHUP, SIGINT, SIGTERM));

TEST_P(StoppingBy, StatusOfAStopIsStated) {
  EXPECT_EQ(status_after([](holdup_job*) { leave(128 + GetParam()); }), W_EXITCODE(128 + GetParam(), 0));
  EXPECT_THAT(states(), testing::ElementsAre(kTerminated, kEnded, kTerminated));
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
