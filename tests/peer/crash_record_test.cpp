#include "cluster/crash_record.hpp"

#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <functional>
#include <thread>

#include "base/scratch_directory.hpp"
#include "cluster/inability.hpp"

namespace holdup::cluster {
namespace {

// NOLINTNEXTLINE(misc-no-recursion)
int overflow_stack(const volatile int* outer) {
  const volatile int depth = outer == nullptr ? 0 : *outer + 1;
  return depth < 0 ? 0 : overflow_stack(&depth) + depth;
}

// Another process aims it at this very thread.
void be_sent(int signal) {
  const pid_t process = getpid(), thread = gettid();
  if (fork() == 0) _exit(tgkill(process, thread, signal));
  for (;;) pause();
}

class CrashRecords : public testing::Test {
 protected:
  static constexpr StreamId kStream = 7;
  static constexpr int kGivesUp = 3;

  // One boot, in a process of its own, which must die of `step` in the midst of the window. Returns the signal.
  int die_in(WindowId window, const std::function<void()>& step = std::abort) {
    const pid_t child = fork();
    if (child == 0) {
      prctl(PR_SET_DUMPABLE, 0);
      for (const int signal : {SIGSEGV, SIGABRT}) std::signal(signal, SIG_DFL);  // not a sanitizer's handler
      CrashRecord record(file);
      const CrashRecord::Attempt attempt(record, kStream, window);
      step();
      _exit(0);
    }
    int status = 0;
    waitpid(child, &status, 0);
    EXPECT_TRUE(WIFSIGNALED(status));
    return WTERMSIG(status);
  }
  // Returns its status.
  int next_boot_attempts(WindowId window, const std::function<void()>& step) {
    const pid_t child = fork();
    if (child == 0) try {
        prctl(PR_SET_DUMPABLE, 0);
        std::signal(SIGABRT, SIG_DFL);
        CrashRecord record(file);
        attempt(record, kStream, window, step);
        _exit(0);
      } catch (const Unable&) {
        _exit(kGivesUp);
      }
    int status = -1;
    waitpid(child, &status, 0);
    return status;
  }
  bool is_blamed_for(const std::function<void()>& step, int signal) {
    std::filesystem::remove(file);
    for (int boot = 0; boot < 2; ++boot) EXPECT_EQ(die_in(100, step), signal);
    return bars(100);
  }
  bool bars(WindowId window, StreamId stream = kStream) { return CrashRecord(file).bars(stream, window); }

  test::ScratchDirectory directory;
  std::filesystem::path file = directory.path() / "crashes";
};

TEST_F(CrashRecords, BarAWindowAtItsSecondDeathAndMoreAfterThat) {
  die_in(100);
  EXPECT_FALSE(bars(100));
  die_in(100);
  EXPECT_TRUE(bars(100));
  EXPECT_FALSE(bars(101));
  EXPECT_FALSE(bars(100, kStream + 1));
  die_in(101);
  EXPECT_TRUE(bars(100) && bars(117));
  EXPECT_FALSE(bars(118));
  die_in(118);
  EXPECT_TRUE(bars(374));
}

TEST_F(CrashRecords, CostAPeerOneDeathAtMost) {
  die_in(100);
  EXPECT_EQ(next_boot_attempts(100, std::abort), W_EXITCODE(kGivesUp, 0));
  EXPECT_TRUE(bars(100));
}

TEST_F(CrashRecords, BarOnlyTwoWindowsForInputThatSpansAClose) {
  die_in(100);
  EXPECT_EQ(next_boot_attempts(100, std::abort), W_EXITCODE(kGivesUp, 0));
  EXPECT_EQ(next_boot_attempts(101, std::abort), W_EXITCODE(kGivesUp, 0));
  EXPECT_TRUE(bars(100) && bars(101));
  EXPECT_FALSE(bars(102));
  die_in(102);
  EXPECT_TRUE(bars(118));
  EXPECT_FALSE(bars(119));
}

TEST_F(CrashRecords, LetASuspectThatIsInnocentBeAnalysed) {
  die_in(100);
  EXPECT_EQ(next_boot_attempts(100, [] {}), 0);
  EXPECT_FALSE(bars(100));
}

TEST_F(CrashRecords, DoNotBlameAWindowForSignalsFromOutside) {
  for (const int signal : {SIGKILL, SIGABRT, SIGSEGV}) {
    EXPECT_FALSE(is_blamed_for([signal] { be_sent(signal); }, signal)) << signal;
  }
}

TEST_F(CrashRecords, BlameAWindowForAStackOverflow) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "under ThreadSanitizer, an overflow kills the process without running its handler";
#endif
  EXPECT_TRUE(is_blamed_for([] { overflow_stack(nullptr); }, SIGSEGV));
}

TEST_F(CrashRecords, BlameAWindowOnlyForThreadsThatWorkOnIt) {
  EXPECT_FALSE(is_blamed_for([] { std::thread(std::abort).join(); }, SIGABRT));
  const auto crash_on_behalf = [](const LastWords::Note* note) {
    const LastWords last_words(note);
    std::abort();
  };
  EXPECT_TRUE(is_blamed_for([&] { std::thread(crash_on_behalf, LastWords::current()).join(); }, SIGABRT));
}

TEST_F(CrashRecords, DoNotBarWindowsThatEachCrashOnce) {
  for (WindowId window = 100; window < 120; ++window) {
    die_in(window);
    EXPECT_FALSE(bars(window));
  }
}

TEST_F(CrashRecords, AreNotFooledByWindowsThatKillInTurn) {
  for (const WindowId window : {100, 101, 100}) die_in(window);
  EXPECT_TRUE(bars(100));
}

TEST_F(CrashRecords, GiveAWindowUpWhenItHasFailedThreeTimesAlike) {
  CrashRecord record;
  const auto fail = [&](const char* how) { attempt(record, kStream, 100, [how] { throw Error(how); }); };
  for (const char* how : {"one", "other", "one"}) EXPECT_THROW(fail(how), Error);
  EXPECT_THROW(fail("one"), Unable);
}

}  // namespace
}  // namespace holdup::cluster
