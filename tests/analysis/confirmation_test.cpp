// Leads and confirmed findings.
#include "analysis/job_matchers.hpp"

namespace holdup::analysis {
namespace {

bool is_confirmed(const Json& report) { return report["verdict"].value("confirmed", false); }

Ranks with_rank_3_slow_from(Nanos from, Nanos step = ms(30)) {
  return computing([=](WorkerId id, Nanos now) { return id == 3 && now >= from ? step : ms(10); });
}

TEST(Confirmation, ALeadComesFirstAndNeitherAdvisesNorRulesOutARestart) {
  Script script = with_rank_3_slow_from(ms(8000)).write(14);
  for (Nanos now = ms(8000); now < ms(14'000); now += kSliceLength)
    script[3].vitals[now] = {.cpu_ns = ms(32), .run_queue_ns = ms(63), .throttled_ns = ms(63)};
  const std::vector<Json> all = reports(script, 14);
  const Json& lead = all[9]["verdict"];
  EXPECT_EQ(lead["worker"], 3);
  EXPECT_EQ(lead["confirmed"], false);
  EXPECT_THAT(lead["advice"], testing::AllOf(HasSubstr("too early to tell"), Not(HasSubstr("will not help"))));
  for (const Json& report : std::span(all).subspan(10)) {
    EXPECT_TRUE(is_confirmed(report));
    EXPECT_THAT(report["verdict"]["advice"], HasSubstr("will not help"));
  }
}

TEST(Confirmation, FourFifthsOfAWindowOfGrossSlownessMakeALeadButLessDoesNot) {
  const Json whole = with_rank_3_slow_from(ms(8150), ms(60)).play(9).back()["verdict"];
  EXPECT_EQ(whole["worker"], 3);
  EXPECT_EQ(whole["confirmed"], false);
  EXPECT_FALSE(with_rank_3_slow_from(ms(8300), ms(60)).play(9).back()["verdict"].contains("worker"));
  EXPECT_FALSE(with_rank_3_slow_from(ms(8000), ms(18)).play(9).back()["verdict"].contains("worker"));
}

TEST(Confirmation, AMildFaultTakesLonger) {
  const std::vector<Json> all = with_rank_3_slow_from(ms(8000), ms(13)).play(20);
  EXPECT_EQ(all[11]["verdict"]["worker"], 3);
  EXPECT_FALSE(is_confirmed(all[11]));
  EXPECT_TRUE(is_confirmed(all[17]));
}

TEST(Confirmation, AFaultFromTheStartNeedsAMeasuredCause) {
  for (const bool measured : {false, true}) {
    Script script = with_rank_3_slow_from(0).write(30);
    for (Nanos now = 0; measured && now < ms(30'000); now += kSliceLength)
      script[3].vitals[now] = {.cpu_ns = ms(32), .run_queue_ns = ms(63)};
    const std::vector<Json> all = reports(script, 30);
    for (const Json& report : std::span(all).subspan(7)) {
      EXPECT_EQ(report["verdict"]["worker"], 3);
      EXPECT_EQ(report["verdict"]["confirmed"], measured);
      EXPECT_EQ(report["verdict"]["restart_helps"], measured);
    }
  }
}

TEST(Confirmation, ALostMessageThatNoWaitNamesStaysALead) {
  const std::vector<Json> all = Stream{.scorers = 1, .lost_from = ms(8000)}.play(20);
  EXPECT_EQ(all.back()["verdict"]["kind"], "stalled");
  EXPECT_EQ(all.back()["health"]["state"], "stopped");
  EXPECT_TRUE(std::ranges::none_of(all, is_confirmed));
}

TEST(Confirmation, ItOutlastsAChangeFromEngine5) {
  const std::vector<SealedWindow> windows = with_rank_3_slow_from(ms(8000)).write(20).cut(20);
  Json last = Json::parse(report_bytes({windows.begin(), windows.begin() + 12}).back());
  last["engine"] = 5;
  const Json next = Json::parse(report_bytes({windows.begin() + 12, windows.end()}, {}, last.dump()).back());
  EXPECT_EQ(answers(std::vector<Json>(1, next), 0), std::set<std::string>{"slower slow_worker 3"});
  EXPECT_EQ(next["verdict"]["incident"], last["verdict"]["incident"]);
  EXPECT_TRUE(is_confirmed(next));
}

}  // namespace
}  // namespace holdup::analysis
