// Workers that have no events, though the others' events show that they run.
#include <gmock/gmock.h>

#include <ranges>

#include "analysis/script.hpp"

namespace holdup::analysis {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The windows whose reports list the worker, and are therefore partial.
std::vector<int> windows_listing(const std::vector<Json>& all, WorkerId worker) {
  std::vector<int> windows;
  for (int i = 0; i < std::ssize(all); ++i) {
    const auto is_it = [&](const Json& each) { return each["worker"] == worker && each["reason"] == "silent"; };
    if (std::ranges::any_of(all[i]["missing"], is_it)) windows.push_back(i);
    EXPECT_EQ(all[i]["complete"], all[i]["missing"].empty());
  }
  return windows;
}

// As the cluster seals them, when worker 1 has said goodbye in the window `last`.
std::vector<Json> reports_after_goodbye(const Script& script, int windows, int last, bool elastic) {
  std::vector<SealedWindow> sealed = script.cut(windows);
  for (int i = 0; i < windows; ++i) {
    sealed[i].spec.stated = true;
    if (elastic) sealed[i].spec.workers = 0;
    if (i > last && !elastic) sealed[i].spec.ended = {1};
  }
  return reports(sealed);
}

// Worker 0 takes a message from worker 1 at each of these times. Worker 1 records `sends`, and ends at half a second.
Script after_an_end(int sends, const std::vector<Nanos>& receives) {
  Script script(2);
  script.wait(0, 0);
  script.run(1, 0, "make");
  for (int i = 0; i < std::ssize(receives); ++i) {
    script.message(1, i < sends ? ms(100 + i) : -1, 0, receives[i]);
    script.run(0, receives[i], "use");
    script.wait(0, receives[i] + ms(10));
  }
  script.add(1, ms(500), Kind::end);
  return script;
}

class Unrecorded : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(DeclaredAndElastic, Unrecorded, testing::Bool());

TEST_P(Unrecorded, LateMessagesFromAWorkerThatHasLeftShowNothing) {
  const Script script = after_an_end(4, {ms(300), ms(1500), ms(4500), ms(25'500)});
  EXPECT_THAT(windows_listing(reports_after_goodbye(script, 28, 0, GetParam()), 1), IsEmpty());
}

TEST_P(Unrecorded, AMessageThatWasNotSentBeforeTheEndListsItsSender) {
  const Script script = after_an_end(2, {ms(300), ms(1500), ms(3500)});
  const std::vector<Json> all = reports_after_goodbye(script, 6, 0, GetParam());
  EXPECT_THAT(windows_listing(all, 1), ElementsAre(3));
  EXPECT_EQ(all[3]["missing"][0]["heard"], true);
}

TEST_P(Unrecorded, AWorkerThatKeepsSendingIsListedBetweenItsMessages) {
  const Script script = after_an_end(1, {ms(300), ms(1500), ms(4500), ms(7500)});
  EXPECT_THAT(windows_listing(reports_after_goodbye(script, 9, 0, GetParam()), 1), ElementsAre(1, 4, 5, 6, 7, 8));
}

// Worker 1 sends 50 messages a second to worker 0, and has some trouble in window 3. It ends in window 12. From window
// 14 on, a successor that is not recorded sends one message a second.
class OldCount : public Unrecorded {
 protected:
  static constexpr Nanos kTrouble = ms(3500), kEnd = ms(12'995);
  static constexpr int kWindows = 30;

  // With `lost`, messages in the half second before the trouble are never received.
  void exchange(Nanos transit, bool lost = false) {
    script.wait(0, 0);
    script.run(1, 0, "make");
    for (Nanos now = ms(10); now < kEnd; now += ms(20)) {
      const bool is_lost = lost && now > kTrouble - ms(500) && now < kTrouble;
      script.run(1, now, "make");
      send(now, is_lost ? -1 : now + transit);
    }
    script.add(1, kEnd, Kind::end);
  }
  void send(Nanos sent, Nanos received) {
    script.message(1, sent, 0, received);
    if (received < 0) return;
    script.run(0, received, "use");
    script.wait(0, received + ms(1));
  }
  void succeed(int from = 14) {
    for (int window = from; window < kWindows; ++window) send(-1, ms(window * 1000 + 500));
  }
  void drop(WorkerId worker, Nanos time) { script.add(worker, time, Kind::lost, 0, 500'000); }
  std::vector<int> listings() const {
    return windows_listing(reports_after_goodbye(script, kWindows, kEnd / kWindowLength, GetParam()), 1);
  }
  static std::vector<int> from(int window) {
    const auto windows = std::views::iota(window, kWindows);
    return {windows.begin(), windows.end()};
  }

  Script script{2};
};
INSTANTIATE_TEST_SUITE_P(DeclaredAndElastic, OldCount, testing::Bool());

TEST_P(OldCount, OfTheSendersDropsExcusesNoSuccessor) {
  exchange(ms(1));
  succeed();
  drop(1, kTrouble);
  EXPECT_EQ(listings(), from(14));
}

TEST_P(OldCount, NorIfTheDropsCameJustBeforeItsEnd) {
  exchange(ms(1));
  succeed();
  drop(1, ms(11'500));
  EXPECT_EQ(listings(), from(14));
}

TEST_P(OldCount, NorIfItsMessagesHaveAlwaysQueued) {
  exchange(ms(2000));
  succeed(16);
  drop(1, kTrouble);
  EXPECT_THAT(listings(), testing::IsSupersetOf(from(16)));
}

TEST_P(OldCount, NorDoTheReceiversDrops) {
  exchange(ms(1));
  for (int i = 0; i < 1000; ++i) send(ms(11'500), -1);
  succeed();
  drop(0, ms(11'500));
  EXPECT_EQ(listings(), from(14));
}

TEST_P(OldCount, NorDoMessagesThatWereLost) {
  exchange(ms(1), true);
  succeed();
  EXPECT_EQ(listings(), from(14));
}

TEST_P(OldCount, NorThoseOfALinkThatTakesLongerThanASlice) {
  exchange(ms(150), true);
  succeed();
  EXPECT_EQ(listings(), from(14));
}

TEST_P(OldCount, StillExcusesWhatWasOnItsWayAfterDrops) {
  exchange(ms(150));
  drop(1, kTrouble);
  EXPECT_THAT(listings(), IsEmpty());
}

TEST_P(OldCount, AndALastingBacklog) {
  exchange(ms(4000));
  EXPECT_THAT(listings(), IsEmpty());
}

TEST_P(Unrecorded, MessagesThatNobodyHasTakenForAMinuteExcuseNoSuccessor) {
  Script script = after_an_end(1, {ms(300), ms(70'500)});
  for (int i = 0; i < 10; ++i) script.message(1, ms(400), 0, -1);
  EXPECT_THAT(windows_listing(reports_after_goodbye(script, 72, 0, GetParam()), 1), ElementsAre(70));
}

// In each step, three workers wait for a message from worker 1. It records for three seconds, and later slows down.
TEST_P(Unrecorded, TheNetworkIsNotConfirmedForAStragglerWhoseEventsAreMissing) {
  constexpr Nanos kLeaves = ms(3000), kOnset = ms(20'000);
  Script script(4);
  bool recorded = true;
  for (Nanos now = 0; now < ms(45'000);) {
    if (recorded && now + ms(50) >= kLeaves) script.add(1, now, Kind::end);
    recorded = now + ms(50) < kLeaves;
    const Nanos next = now + ms(now < kOnset ? 21 : 81);
    if (recorded) script.run(1, now, "step", 100);
    for (const WorkerId id : {0, 2, 3}) {
      script.run(id, now, "step", 100);
      script.add(id, now + ms(15), Kind::output);
      script.wait(id, now + ms(15));
      script.message(1, recorded ? now + ms(20) : -1, id, next);
    }
    if (recorded) script.wait(1, now + ms(20));
    now = next;
  }
  const std::vector<Json> all = reports_after_goodbye(script, 44, 2, GetParam());
  EXPECT_EQ(windows_listing(all, 1).size(), 41);
  for (const Json& report : all) ASSERT_FALSE(report["verdict"].value("confirmed", false)) << report["verdict"];
}

// The same with a barrier in place of messages. Nothing shows that worker 1 still runs, and it may.
TEST(EndedMember, KeepsTheNetworkFromBeingConfirmedForItsCollective) {
  Script script(4);
  bool recorded = true;
  for (Nanos now = 0, round = 0; now < ms(45'000); now += ms(now < ms(20'000) ? 21 : 81), ++round) {
    if (recorded && now + ms(50) >= ms(3000)) script.add(1, now, Kind::end);
    recorded = now + ms(50) < ms(3000);
    for (WorkerId id = 0; id < 4; ++id) {
      if (id == 1 && !recorded) continue;
      script.run(id, now, "step", 100);
      script.add(id, now + ms(19), Kind::output);
      script.add(id, now + ms(19), Kind::wait_group, 0, round);
    }
  }
  const std::vector<Json> all = reports_after_goodbye(script, 44, 2, false);
  EXPECT_EQ(all.back()["verdict"]["kind"], "slow_network");
  for (const Json& report : all) ASSERT_FALSE(report["verdict"].value("confirmed", false)) << report["verdict"];
  EXPECT_THAT(all.back()["verdict"].value("text", ""), testing::HasSubstr("cannot tell a slow successor"));
  EXPECT_EQ(all.back().value("had_ended", 0), 1);
  EXPECT_FALSE(all[2].contains("had_ended"));
}

// Worker 0 feeds worker 1, whose successor would show in no event. Or it turns to worker 2 when worker 1 ends.
TEST(EndedMember, ThatIsStillSentToRulesOutAnAllClear) {
  for (const bool is_sent_to : {true, false}) {
    Script script(3);
    script.wait(2, 0);
    for (Nanos now = 0; now < ms(20'000); now += ms(20)) {
      const WorkerId to = is_sent_to || now < ms(2900) ? 1 : 2;
      const bool is_recorded = to == 2 || now < ms(2900);
      script.run(0, now, "make");
      script.message(0, now + ms(5), to, is_recorded ? now + ms(6) : -1);
      script.add(0, now + ms(5), Kind::output);
      script.wait(0, now + ms(5));
      if (!is_recorded) continue;
      script.run(to, now + ms(6), "use");
      script.wait(to, now + ms(9));
    }
    script.add(1, ms(2950), Kind::end);
    const Json last = reports_after_goodbye(script, 19, 2, false).back();
    EXPECT_EQ(last["verdict"]["kind"], is_sent_to ? "unknown" : "none") << last["verdict"];
    EXPECT_EQ(last.value("had_ended", 0), 1);
  }
}

}  // namespace
}  // namespace holdup::analysis
