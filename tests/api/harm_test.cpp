#include "api/fixture.hpp"
#include "api/incident_log.hpp"

namespace holdup::api {
namespace {

// A letter a window: '.' fine, 'x' a fault whose wording and identifier change every time, 'h' slower with no finding,
// 's' a standing finding, '?' unknown, '_' every worker silent, 't' every worker terminated, 'r' restarting, 'f' failed
// and down, 'w' finished with a worker that was written off, 'c' a first checkpoint, 'v' silent and vanished, and ' '
// none, between generations.
IncidentLog log_of(const std::string& story) {
  IncidentLog log;
  int generation = 1;
  WindowId window = kStart;
  for (const char letter : story) {
    Json verdict{{"kind", "none"}}, more{{"generation", generation += letter == ' ' ? 1 : 0}};
    std::string state = letter == 'x' || letter == 'h' ? "slower" : "fine";
    if (letter == 'x') verdict = {{"kind", kVerdictKinds[2 + window % 8]}, {"incident", std::to_string(window)}};
    if (letter == 's') verdict = {{"kind", "skew"}, {"incident", "s"}, {"standing", true}};
    if (letter == 'f') state = "stopped";
    if (letter == 'r' || letter == 'f') verdict = {{"kind", "restarting"}, {"incident", "r"}};
    if (letter == '?' || letter == '_' || letter == 'v') verdict["kind"] = state = "unknown";
    if (letter == 'w') more["engine"] = 9;
    if (letter == 'v') more["vanished"] = true;
    if (letter == '_' || letter == 'w' || letter == 'v')
      more.update({{"events", 0}, {"missing", {{{"worker", 0}, {"reason", "silent"}}}}});
    if (letter == 'c') {
      verdict = {{"kind", "slow_operator"}, {"incident", "c"}};
      more["health"] = {{"state", "stopped"}, {"may_be_routine", true}};
    }
    if (letter == 't') {
      verdict = {{"kind", "silent_worker"}, {"incident", "t"}};
      state = "stopped";
      more.update({{"events", 0}, {"missing", {{{"worker", 0}, {"reason", "silent"}, {"terminated", true}}}}});
    }
    if (letter != ' ') log.add(summarize(make_judged(window, verdict.dump(), state, more)));
    ++window;
  }
  return log;
}

WindowId harmed(const std::string& story) { return log_of(story).harm().seconds(0, true); }

WindowId harmed_after_end(const std::string& story, WindowId later) {
  return log_of(story).harm().seconds(window_start(kStart + std::ssize(story) + later), false);
}

std::string run_of(std::size_t count, const std::string& part) {
  std::string story;
  while (count-- > 0) story += part;
  return story;
}

TEST(HarmClock, AFirstCheckpointNeitherAddsToASpellNorEndsIt) {
  EXPECT_EQ(harmed(run_of(10, "x") + run_of(90, "c")), 10);
}

TEST(HarmClock, AJobThatCarriedOnWithoutAWorkerIsNotHarmedOnceItHasFinished) {
  EXPECT_EQ(harmed_after_end(run_of(15, ".") + run_of(45, "w"), 20), 0);
}

TEST(HarmClock, AJobThatVanishesIsNotHarmedThenOrWhenItReturns) {
  EXPECT_EQ(harmed_after_end("...__" + run_of(60, "v"), 20), 0);
  EXPECT_EQ(harmed("..." + run_of(5, "v") + run_of(100, " ") + "."), 0);
  EXPECT_EQ(harmed_after_end("..." + run_of(60, "_"), 20), 80);
}

TEST(HarmClock, CountsThroughRewordingAndLulls) {
  EXPECT_EQ(harmed(run_of(20, "xxh..")), 60);
  EXPECT_EQ(harmed(run_of(60, "x") + run_of(29, ".") + "x"), 61);
  EXPECT_EQ(harmed(run_of(60, "x") + run_of(30, ".") + "x"), 1);
}

TEST(HarmClock, IgnoresAStandingFindingAndRareBlips) {
  EXPECT_EQ(harmed(run_of(100, "s")), 0);
  EXPECT_EQ(harmed(run_of(100, "x.....") + "x"), 1);
}

TEST(HarmClock, ReportsThatCannotTellNeitherCountNorClear) { EXPECT_EQ(harmed("xxx" + run_of(100, "?") + "x"), 4); }

TEST(HarmClock, TheTimeBetweenTheLivesOfARestartingJobCounts) {
  const std::string loop = "r" + run_of(2, run_of(40, " ") + "r");
  EXPECT_EQ(harmed(loop), 83);
  EXPECT_EQ(harmed_after_end(loop, 100), 83);
  EXPECT_EQ(harmed(run_of(60, "x") + run_of(40, " ") + "."), 0);
}

TEST(HarmClock, AJobThatFailedIsDownUntilItIsBack) {
  EXPECT_EQ(harmed_after_end("...f", 100), 101);
  EXPECT_EQ(harmed("...f" + run_of(70, " ") + "."), 71);
}

TEST(HarmClock, AJobThatWasStoppedOnPurposeIsNotHarmed) {
  EXPECT_EQ(harmed_after_end("..." + run_of(60, "t"), 100), 0);
  EXPECT_EQ(harmed(run_of(70, "x") + run_of(HarmClock::kRecoveryWindows, "t")), 0);
}

TEST(HarmClock, AJobThatVanishedIsDownButOneThatEndedIsNot) {
  const std::string crash = "..." + run_of(60, "_");
  EXPECT_EQ(log_of(crash).last_heard(), kStart + 2);
  EXPECT_EQ(harmed_after_end(crash, 100), 160);
  EXPECT_EQ(harmed_after_end(crash, HarmClock::kDownWindows + 1), 0);
  EXPECT_EQ(harmed_after_end("...", 100), 0);
  EXPECT_EQ(harmed_after_end(run_of(70, "x"), HarmClock::kRecoveryWindows + 1), 0);
}

}  // namespace
}  // namespace holdup::api
