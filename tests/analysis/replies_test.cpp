// An outside system that answers asynchronous requests late, so that no worker waits for it.
#include <gmock/gmock.h>

#include "analysis/script.hpp"

namespace holdup::analysis {
namespace {

std::vector<Json> reports_with_replies(const std::function<Nanos(WorkerId, Nanos)>& reply) {
  Script script(3);
  for (WorkerId id = 0; id < 3; ++id) {
    for (Nanos now = 0; now < ms(30'000); now += ms(100)) {
      script.run(id, now, "stock", 10);
      script.output(id, now + ms(20), 10);
      script.wait(id, now + ms(20));
      if (now / kSecond != 22) script[id].vitals[now] = {.reply_ns = reply(id, now)};  // a window may have no answer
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

TEST(Replies, ThatWereAlwaysSlowOrAreLateForAMomentAreNoFault) {
  const auto reply = [](WorkerId, Nanos now) { return now / kSecond % 10 >= 8 ? ms(15'000) : ms(3000); };
  for (const Json& report : reports_with_replies(reply)) EXPECT_EQ(report["verdict"]["kind"], "none");
}

}  // namespace
}  // namespace holdup::analysis
