#include "launcher/endings.hpp"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>

namespace holdup::launcher {
namespace {

using namespace std::chrono_literals;
using enum client::Exit;

constexpr Clock::time_point kStart{24h};

int exited(int status) { return W_EXITCODE(status, 0); }
int killed(int signal) { return W_EXITCODE(0, signal); }

Recorder rank(std::optional<int> status, bool is_supervised = true) {
  Recorder recorder{.is_supervised = is_supervised, .status = status, .gone_at = kStart};
  recorder.account.job = "train";
  recorder.account.identity.launch = {"first", 2};
  return recorder;
}

Endings after(int commands_status) {
  Endings endings;
  endings.note_commands_end(commands_status, kStart);
  return endings;
}

TEST(Endings, ASupervisedRankIsToldOfAtOnceByItsOwnStatus) {
  for (const Endings& endings : {Endings(), after(exited(0))}) {
    EXPECT_EQ(endings.exit_of(rank(killed(SIGTERM)), kStart), termination);
    EXPECT_EQ(endings.exit_of(rank(exited(130)), kStart), termination);
    EXPECT_EQ(endings.exit_of(rank(exited(0)), kStart), success);
    EXPECT_EQ(endings.exit_of(rank(exited(1)), kStart), failure);
    EXPECT_EQ(endings.exit_of(rank(killed(SIGKILL)), kStart), failure);
  }
}

TEST(Endings, AParentThatFailsIsNotExcusedByStoppingItsWorkers) {
  const Recorder worker = rank(killed(SIGTERM), false);
  EXPECT_EQ(Endings().exit_of(worker, kStart), std::nullopt);
  EXPECT_EQ(Endings().exit_of(worker, kStart + kEndingTakes), termination);
  EXPECT_EQ(after(exited(1)).exit_of(worker, kStart), failure);
  EXPECT_EQ(after(killed(SIGKILL)).exit_of(rank(killed(SIGTERM)), kStart), failure);
  Recorder orphan = rank(killed(SIGTERM));
  orphan.gone_at += 1s;
  EXPECT_EQ(after(exited(1)).exit_of(orphan, orphan.gone_at), failure);
}

Recorder told(int status, client::Exit exit) {
  Recorder recorder = rank(status);
  recorder.told = exit;
  return recorder;
}

TEST(Endings, NorIsASupervisorThoughTheirStopsHaveBeenTold) {
  for (const int status : {exited(1), exited(124), exited(137), killed(SIGKILL)}) {
    EXPECT_EQ(after(status).exit_of(rank(killed(SIGTERM)), kStart), failure);
    EXPECT_EQ(after(status).amended_exit(told(killed(SIGTERM), termination), kStart + 11min), failure);
    EXPECT_EQ(after(status).amended_exit(told(killed(SIGTERM), termination), kStart + 1h), std::nullopt);
    EXPECT_EQ(after(status).amended_exit(told(exited(0), success), kStart + 1s), failure);
    EXPECT_EQ(after(status).amended_exit(told(exited(0), success), kStart + 1min), std::nullopt);
    EXPECT_EQ(after(status).amended_exit(told(exited(1), failure), kStart), std::nullopt);
  }
  for (const int status : {exited(0), exited(143), killed(SIGINT)}) {
    EXPECT_EQ(after(status).amended_exit(told(killed(SIGTERM), termination), kStart), std::nullopt);
    EXPECT_EQ(after(status).amended_exit(told(killed(SIGKILL), failure), kStart), std::nullopt);
  }
}

TEST(Endings, ACommandThatSaysItWasStoppedExcusesTheRanksThatItHadToKill) {
  Endings endings;
  endings.note_unseen_stop(kStart);
  endings.note_commands_end(exited(1), kStart);
  EXPECT_EQ(endings.exit_of(rank(killed(SIGTERM)), kStart), termination);
  EXPECT_EQ(endings.amended_exit(told(killed(SIGTERM), termination), kStart), std::nullopt);
  EXPECT_EQ(endings.amended_exit(told(killed(SIGKILL), failure), kStart), termination);
  EXPECT_EQ(endings.amended_exit(told(killed(SIGSEGV), failure), kStart), std::nullopt);
}

TEST(Endings, ACommandThatDiesOfItsOwnSweepHasFailedOnlyWhatHadNotFinished) {
  Endings endings;
  endings.note_sweep(kStart);
  Endings stopped = endings;
  endings.note_commands_end(killed(SIGTERM), kStart);
  EXPECT_EQ(endings.exit_of(rank(killed(SIGTERM)), kStart), failure);
  EXPECT_EQ(endings.exit_of(rank(exited(0)), kStart), success);
  EXPECT_EQ(endings.amended_exit(told(killed(SIGTERM), termination), kStart), failure);
  EXPECT_EQ(endings.amended_exit(told(exited(0), success), kStart), std::nullopt);
  stopped.note_stop_signal(SIGINT, kStart);
  stopped.note_commands_end(killed(SIGTERM), kStart);
  EXPECT_EQ(stopped.exit_of(rank(killed(SIGTERM)), kStart), termination);
}

TEST(Endings, WithNoStatusOfItsOwnAProcessEndsAsTheCommand) {
  const Recorder unseen = rank(std::nullopt);
  EXPECT_EQ(Endings().exit_of(unseen, kStart + 1h), std::nullopt);
  EXPECT_EQ(after(exited(1)).exit_of(unseen, kStart), failure);
  EXPECT_EQ(after(killed(SIGHUP)).exit_of(unseen, kStart), termination);
  EXPECT_EQ(after(exited(0)).exit_of(unseen, kStart), none);
}

TEST(Endings, TheFirstRankToGoDecidesForItsLaunch) {
  const auto second = [](client::Exit first, Recorder other, Clock::duration later) {
    note_first_exit(rank(0), first, kStart, other);
    return Endings().exit_of(other, kStart + later);
  };
  EXPECT_EQ(second(termination, rank(exited(1)), 1s), termination);
  EXPECT_EQ(second(termination, rank(killed(SIGKILL)), 31s), termination);
  EXPECT_EQ(second(termination, rank(killed(SIGKILL)), 2min), failure);
  EXPECT_EQ(second(termination, rank(killed(SIGSEGV)), 1s), failure);
  EXPECT_EQ(second(failure, rank(killed(SIGTERM)), 1s), failure);
  Recorder of_next_launch = rank(exited(1));
  of_next_launch.account.identity.launch.run = "second";
  EXPECT_EQ(second(termination, of_next_launch, 1s), failure);
}

TEST(Endings, ASignalExcusesASlowStopButNotALaterKill) {
  const auto exit = [](int signal, Clock::duration later, int status) {
    Endings endings;
    endings.note_stop_signal(signal, kStart);
    endings.note_commands_end(status, kStart + later);
    return endings.commands_exit();
  };
  for (const int signal : {SIGHUP, SIGINT, SIGTERM}) {
    EXPECT_EQ(exit(signal, 35s, killed(SIGKILL)), termination);
    EXPECT_EQ(exit(signal, 1s, killed(SIGSEGV)), failure);
    EXPECT_EQ(exit(signal, 6min, killed(SIGKILL)), failure);
  }
}

TEST(Endings, ARankThatSkipsItsFinalizeHasFailed) {
  Recorder own = rank(exited(0));
  own.account.must_close = true;
  EXPECT_EQ(Endings().exit_of(own, kStart), failure);
  own.is_command = true;
  EXPECT_EQ(after(exited(0)).exit_of(own, kStart), failure);
}

TEST(Endings, TheLauncherStaysOnlyForAWordThatMattersAndCanArrive) {
  client::Account account = rank(0).account;
  EXPECT_TRUE(is_worth_awaiting(account, termination, false));
  EXPECT_TRUE(is_worth_awaiting(account, failure, true));
  EXPECT_FALSE(is_worth_awaiting(account, failure, false));
  account.lives.push_back({.state = wire::LifeState::ended});
  EXPECT_TRUE(is_worth_awaiting(account, failure, false));
  account.is_unanswered = true;
  EXPECT_FALSE(is_worth_awaiting(account, termination, false));
}

}  // namespace
}  // namespace holdup::launcher
