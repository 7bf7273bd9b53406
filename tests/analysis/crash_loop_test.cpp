// Jobs that fail and start again several times in a window.
#include <gmock/gmock.h>

#include "analysis/script.hpp"

namespace holdup::analysis {
namespace {

// What a window analyses of a launch that began before it, or that begins in it.
std::string report_of_short_launch(int launch, bool began_earlier, bool fails, const std::string& previous) {
  Script script(2);
  for (WorkerId id = 0; id < 2; ++id) {
    script.run(id, began_earlier ? ms(900) : ms(1010), "restore");
    script.add(id, ms(1050), Kind::end);
  }
  if (fails) script[0].vitals[ms(1020)] = {.failures = 1, .frame = "Gone at open"};
  SealedWindow window = script.cut(2, kFirstWindow + launch).back();
  window.spec.generation = launch + 1;
  window.spec.earliest = window.spec.window;
  return report_bytes({window}, {}, previous).back();
}

TEST(CrashLoops, ALaunchWhoseBeginningWasSetAsideHasNotFinished) {
  for (const bool began_earlier : {false, true}) {
    std::string last = report_of_short_launch(0, false, true, "");
    for (int launch = 1; launch < 6; ++launch) {
      last = report_of_short_launch(launch, began_earlier, false, last);
      EXPECT_EQ(Json::parse(last)["verdict"]["kind"], began_earlier ? "restarting" : "none") << launch;
    }
    EXPECT_THAT(Json::parse(last)["verdict"]["text"], testing::HasSubstr(began_earlier ? "5 times" : "No worker"));
  }
}

TEST(CrashLoops, ShortLaunchesThatNeverFailedAreNone) {
  std::string last;
  for (int launch = 0; launch < 6; ++launch) {
    last = report_of_short_launch(launch, true, false, last);
    EXPECT_EQ(Json::parse(last)["verdict"]["kind"], "none") << launch;
  }
}

TEST(CrashLoops, WorkersThatFailAndComeBackInEveryWindowAreRestarting) {
  Script script(2);
  for (Nanos start = 0; start < ms(8000); start += ms(300)) {
    for (WorkerId id = 0; id < 2; ++id) {
      const std::size_t life = start == 0 ? id : script.add_incarnation(id);
      script.run(life, start, "restore");
      if (id == 0) script[life].vitals[start + ms(50)] = {.failures = 1};
      script.add(life, start + ms(150), Kind::end);
    }
  }
  const std::vector<Json> all = reports(script, 8);
  for (int window = 3; window < 8; ++window) EXPECT_EQ(all[window]["verdict"]["kind"], "restarting") << window;
}

}  // namespace
}  // namespace holdup::analysis
