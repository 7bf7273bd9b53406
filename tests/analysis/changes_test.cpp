// Deploys, rescales and relaunches, and the findings that begin with them.
#include "analysis/job_matchers.hpp"

namespace holdup::analysis {
namespace {

// Launches of one job, one after another.
struct Deploys : testing::Test {
  Json launch(const std::string& version, const Cost& cost, WorkerId workers = 4, int windows = 10) {
    Ranks ranks = computing(cost);
    ranks.count = workers;
    std::vector<SealedWindow> cut = ranks.write(windows).cut(windows, std::exchange(next, next + windows));
    ++generation;
    for (SealedWindow& window : cut)
      std::tie(window.spec.generation, window.spec.version) = std::tie(generation, version);
    cut.front().spec.handed_over = true;
    cut.back().spec.version = "";  // as when its sources have all gone
    last = report_bytes(cut, {}, last).back();
    return Json::parse(last);
  }
  static Cost always(Nanos time) {
    return [=](WorkerId, Nanos) { return time; };
  }

  WindowId next = kFirstWindow;
  std::uint32_t generation = 0;
  std::string last;
};

TEST_F(Deploys, AreToldFromRescalesAndRelaunches) {
  EXPECT_FALSE(launch("v1", always(ms(20))).contains("last_change"));
  EXPECT_EQ(launch("v1", always(ms(20)))["last_change"], (Json{{"kind", "relaunch"}, {"windows_ago", 9}}));
  EXPECT_EQ(launch("v1", always(ms(20)), 6)["last_change"],
            (Json{{"kind", "rescale"}, {"from", "4"}, {"to", "6"}, {"windows_ago", 9}}));
  const Json deployed = launch("v2", always(ms(20)));
  EXPECT_EQ(deployed["job_version"], "v2");
  EXPECT_EQ(deployed["last_change"], (Json{{"kind", "deploy"}, {"from", "v1"}, {"to", "v2"}, {"windows_ago", 9}}));
}

TEST_F(Deploys, AreNamedByAFindingThatBeginsWithOneAndNoEarlier) {
  launch("v1", always(ms(20)));
  const Json verdict = launch("v2", always(ms(40)))["verdict"];
  EXPECT_EQ(verdict.value("began_with", ""), "deploy");
  EXPECT_THAT(verdict["text"], HasSubstr("the deploy of v2, which replaced v1."));

  const Json unmended = launch("v3", always(ms(40)))["verdict"];
  EXPECT_EQ(unmended["kind"], "slow_operator");
  EXPECT_FALSE(unmended.contains("began_with"));
}

TEST_F(Deploys, AreNotNamedByAFindingThatBeginsLongAfter) {
  launch("v1", always(ms(20)));
  const Json verdict = launch(
      "v2", [](WorkerId, Nanos now) { return ms(now < ms(30'000) ? 20 : 40); }, 4, 36)["verdict"];
  EXPECT_EQ(verdict["kind"], "slow_operator");
  EXPECT_FALSE(verdict.contains("began_with"));
}

}  // namespace
}  // namespace holdup::analysis
