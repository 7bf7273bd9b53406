// Windows whose events are lacking because the cluster was away.
#include <gmock/gmock.h>

#include "analysis/script.hpp"

namespace holdup::analysis {
namespace {

using testing::HasSubstr;

// Two workers that are opened for each task and ended after it, and so are born again in every window.
std::vector<SealedWindow> windows_of_recycled_workers(int count) {
  Script script(2);
  for (Nanos start = 0; start < count * kSecond; start += ms(500)) {
    for (WorkerId id = 0; id < 2; ++id) {
      const std::size_t life = start == 0 ? id : script.add_incarnation(id);
      script.run(life, start + ms(10), "task", 100);
      script.output(life, start + ms(440), 100);
      script.add(life, start + ms(450), Kind::end);
    }
  }
  std::vector<SealedWindow> windows = script.cut(count);
  for (SealedWindow& window : windows) {
    window.spec.stated = true;
    window.spec.settings[kObjectivesSetting] = "throughput=100,progress=2s";
  }
  return windows;
}

void lose_events(std::vector<SealedWindow>& windows, int first, int last, bool cluster_away) {
  for (int window = first; window <= last; ++window) {
    windows[window].slices = {};
    windows[window].spec.silent = {0, 1};
    windows[window].spec.cluster_away = cluster_away;
  }
}

TEST(ClusterAway, CountsAsNoRestartOfTheJob) {
  for (const bool cluster_away : {false, true}) {
    std::vector<SealedWindow> windows = windows_of_recycled_workers(40);
    for (const int first : {10, 18, 26}) lose_events(windows, first, first + 1, cluster_away);
    const auto accuses = [](const Json& report) {
      return report["verdict"]["kind"] != "none" && report["verdict"]["kind"] != "unknown";
    };
    const std::vector<Json> all = reports(windows);
    EXPECT_EQ(std::ranges::any_of(all, accuses), !cluster_away);
    EXPECT_EQ(all.back()["verdict"]["kind"], cluster_away ? "none" : "restarting");
  }
}

TEST(ClusterAway, IsToldAndBreachesNoObjective) {
  std::vector<SealedWindow> windows = windows_of_recycled_workers(90);
  lose_events(windows, 10, 79, true);
  const std::vector<Json> all = reports(windows);
  for (int window = 0; window < 90; ++window) {
    EXPECT_EQ(all[window].contains("cluster_away"), window >= 10 && window < 80) << window;
    EXPECT_NE(all[window]["health"]["state"], "stopped") << window;
    for (const Json& objective : all[window]["objectives"]) EXPECT_FALSE(objective.contains("breached_s")) << window;
  }
  EXPECT_THAT(all[40]["verdict"]["text"], HasSubstr("holdup itself was away"));
  EXPECT_EQ(all[40]["suspects"], Json::array());
}

TEST(ClusterAway, ExcusesNoSilenceFromBeforeOrAfterIt) {
  std::vector<SealedWindow> windows = windows_of_recycled_workers(20);
  lose_events(windows, 10, 19, false);
  const std::vector<Json> without = reports(windows);
  lose_events(windows, 13, 16, true);
  EXPECT_EQ(reports(windows), without);
  lose_events(windows, 10, 16, true);
  const Json after = reports(windows)[19];
  EXPECT_FALSE(after.contains("cluster_away"));
  EXPECT_EQ(after["health"]["state"], without[12]["health"]["state"]);
  EXPECT_EQ(after["verdict"]["kind"], without[12]["verdict"]["kind"]);
}

TEST(ClusterAway, ChangesNothingInAWindowThatHasAllItsEvents) {
  std::vector<SealedWindow> windows = windows_of_recycled_workers(12);
  const std::vector<Json> without = reports(windows);
  for (SealedWindow& window : windows) window.spec.cluster_away = true;
  EXPECT_EQ(reports(windows), without);
}

}  // namespace
}  // namespace holdup::analysis
