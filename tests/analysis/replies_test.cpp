// An outside system that answers asynchronous requests late, so that no worker waits for it.
#include <gmock/gmock.h>

#include "analysis/script.hpp"

namespace holdup::analysis {
namespace {

std::vector<Json> reports_with_replies(const std::function<Nanos(WorkerId, Nanos)>& reply, WorkerId askers = 3) {
  Script script(askers);
  for (WorkerId id = 0; id < askers; ++id) {
    for (Nanos now = 0; now < ms(30'000); now += ms(100)) {
      script.run(id, now, "stock", 10);
      script.output(id, now + ms(20), 10);
      script.wait(id, now + ms(20));
      // A window may have no answer.
      if (now / kSecond != 22 && reply(id, now) > 0) script[id].vitals[now] = {.reply_ns = reply(id, now)};
    }
  }
  return reports(script, 30);
}

TEST(Replies, ThatTakeFarLongerThanUsualAreASlowDependency) {
  for (const Nanos slow : {ms(300), ms(5000)}) {
    const auto all = reports_with_replies(
        [&](WorkerId, Nanos now) { return now >= ms(10'000) && now < ms(26'000) ? slow : ms(20); });
    for (int window = 18; window < 26; ++window) {
      const Json& verdict = all[window]["verdict"];
      EXPECT_EQ(verdict["kind"], "slow_dependency");
      EXPECT_EQ(verdict.value("dependency", ""), "stock");
      EXPECT_TRUE(verdict.value("confirmed", false));
      EXPECT_FALSE(verdict.value("restart_helps", true) || verdict.contains("worker"));
      EXPECT_EQ(all[window]["health"]["state"], "slower");
      EXPECT_GT(all[window]["health"]["latency"], 2);
    }
    for (const int window : {9, 27, 29}) {
      EXPECT_EQ(all[window]["verdict"]["kind"], "none");
      EXPECT_EQ(all[window]["health"]["state"], "fine");
    }
  }
}

TEST(Replies, ThatAreLateForOneWorkerNameIt) {
  const auto reply = [](WorkerId id, Nanos now) { return id == 2 && now >= ms(10'000) ? ms(3000) : ms(20); };
  const Json verdict = reports_with_replies(reply).back()["verdict"];
  EXPECT_EQ(verdict["kind"], "slow_dependency");
  EXPECT_EQ(verdict.value("worker", -1), 2);
}

TEST(Replies, ThatAreLateForOneOfManyNameItWithItsOwnTime) {
  for (const int every : {1, 2}) {
    const auto reply = [&](WorkerId id, Nanos now) {
      if (id != 3 || now < ms(10'000)) return ms(20);
      return now / kSecond % every == 0 ? ms(1500) : 0;
    };
    for (const WorkerId askers : {4, 16, 64}) {
      const auto all = reports_with_replies(reply, askers);
      for (int window = 18; window < 30; ++window) {
        const Json& verdict = all[window]["verdict"];
        ASSERT_EQ(verdict["kind"], "slow_dependency") << askers << " " << window;
        ASSERT_EQ(verdict.value("worker", -1), 3);
        EXPECT_THAT(verdict.value("text", ""), testing::ContainsRegex("1.50? s.*20 ms is usual"));
      }
    }
  }
}

TEST(Replies, ThatAreLateForAFewOfManyNameTheSystem) {
  const auto reply = [](WorkerId id, Nanos now) { return id < 2 && now >= ms(10'000) ? ms(1000) : ms(20); };
  const Json verdict = reports_with_replies(reply, 32).back()["verdict"];
  EXPECT_EQ(verdict.value("dependency", ""), "stock");
  EXPECT_FALSE(verdict.contains("worker"));
}

TEST(Replies, ThatWereAlwaysSlowForOneOrAreLateForEachInTurnAreNoFault) {
  for (const bool in_turn : {false, true}) {
    const auto reply = [&](WorkerId id, Nanos now) {
      return (in_turn ? now >= ms(10'000) && now / kSecond % 16 == id : id == 3) ? ms(1000) : ms(20);
    };
    for (const Json& report : reports_with_replies(reply, 16)) EXPECT_EQ(report["verdict"]["kind"], "none");
  }
}

TEST(Replies, ThatWereAlwaysSlowForOneDoNotHideAnother) {
  const auto reply = [](WorkerId id, Nanos now) {
    return id == 3 || (id == 5 && now >= ms(10'000)) ? ms(1000) : ms(20);
  };
  const Json verdict = reports_with_replies(reply, 16).back()["verdict"];
  EXPECT_THAT(verdict.value("kind", ""), "slow_dependency");
}

TEST(Replies, ThatAreSoSlowForOneThatItsFirstComeAfterTheUsualIsLearntAreNoFault) {
  const auto reply = [](WorkerId id, Nanos now) {
    if (id != 2) return ms(20);
    return now < ms(10'000) ? 0 : ms(10'000);
  };
  const Json verdict = reports_with_replies(reply).back()["verdict"];
  EXPECT_THAT(verdict.value("kind", "") == "none" || verdict.value("standing", false), true);
}

TEST(Replies, ThatWereAlwaysSlowOrAreLateForAMomentAreNoFault) {
  const auto reply = [](WorkerId, Nanos now) { return now / kSecond % 10 >= 8 ? ms(15'000) : ms(3000); };
  for (const Json& report : reports_with_replies(reply)) EXPECT_EQ(report["verdict"]["kind"], "none");
}

}  // namespace
}  // namespace holdup::analysis
