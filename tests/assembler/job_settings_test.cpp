// Whose settings a job goes by.
#include "assembler/attendance_fixture.hpp"

namespace holdup::assembler {
namespace {

const Settings kOldSettings{{kObjectivesSetting, "latency=1s"}, {kLabelsSetting, "tier=1"}};

TEST_F(Attend, OneProcessGivesTheSettingsOfAllAndTheNewestHolds) {
  const wire::Launch launch{"a", 3};
  add(launch, {{0}});
  add(launch, {{1, 1}});
  add(launch, {{2, 25}});
  sources[0].settings = kOldSettings;
  sources[2].settings = {{kObjectivesSetting, "latency=2s"}, {"later", "unknown"}};
  EXPECT_EQ(at(0).spec.settings, kOldSettings);
  EXPECT_EQ(at(2).spec.settings, Settings({{kObjectivesSetting, "latency=2s"}, {kLabelsSetting, "tier=1"}}));
  EXPECT_EQ(at(3).table, at(6).table);
}

TEST_F(Attend, SettingsStandWhileTheirProcessIsSilentAndInBareAttendance) {
  lose(add(kPair, {{0}}), 2, 4);
  add(kPair, {{1}});
  sources[0].settings = kOldSettings;
  bare = {4, 5};
  for (int window = 0; window < 8; ++window) EXPECT_EQ(at(window).spec.settings, kOldSettings) << window;
}

TEST_F(Attend, SettingsLastThroughAnEndOrACrashButNotIntoTheNextLaunch) {
  add({"a", 1}, {{0, 0, 25}}, 25);
  add({"b", 1}, {{0, 50}}, kForEver, 75);
  add({"c", 1}, {{0, 120}});
  sources[0].settings = kOldSettings;
  sources[1].settings = {{kLabelsSetting, "tier=2"}};
  EXPECT_EQ(at(2).spec.settings, kOldSettings);
  for (int window = 5; window < 12; ++window) EXPECT_EQ(at(window).spec.settings, sources[1].settings) << window;
  EXPECT_EQ(at(12).spec.settings, Settings());
}

TEST_F(Attend, ALaunchThatIsSetAsideHasNoSayInTheSettings) {
  add(kPair, {{0}, {1}});
  add({"b", 2}, {{0, 15}});
  sources[1].settings = kOldSettings;
  EXPECT_EQ(at(3).spec.settings, Settings());
}

TEST_F(Attend, ASettingIsCutAndMadeText) {
  add(kPair, {{0}, {1}});
  sources[0].settings = {{kLabelsSetting, "a=\xff" + std::string(5000, 'x')}};
  EXPECT_THAT(at(0).spec.settings.at(kLabelsSetting),
              testing::AllOf(testing::StartsWith("a=\uFFFDx"), testing::SizeIs(kMaxNameBytes)));
}

}  // namespace
}  // namespace holdup::assembler
