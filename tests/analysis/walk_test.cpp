#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <set>

#include "analysis/script.hpp"

namespace holdup::analysis {
namespace {

Json run_of(WorkerId worker) { return {{"kind", "run"}, {"worker", worker}}; }
Json link(WorkerId from, WorkerId to) { return {{"kind", "message"}, {"from", from}, {"to", to}}; }
Json unknown(WorkerId worker) { return {{"kind", "unknown"}, {"worker", worker}}; }

// Worker 1 waits from 200 to 700 ms, and worker 0 works until 400 ms.
Script two_workers() {
  Script script(2);
  script.run(0, 0, "make");
  script.wait(0, ms(400));
  script.run(1, 0, "use");
  script.wait(1, ms(200), "use");
  return script;
}

TEST(Walk, AWindowWithNoStartIsWalkedFromItsLastWork) {
  const Json report = reports(two_workers(), 1)[0];
  EXPECT_DOUBLE_EQ(share_of(report["path"], run_of(0)), 0.4);
  EXPECT_DOUBLE_EQ(share_of(report["path"], {{"kind", "input"}}), 0.6);
}

TEST(Walk, AMessageSentDuringAWaitWasBuffered) {
  Script script = two_workers();
  script.message(0, ms(650), 1, ms(700));
  const Json report = reports(script, 1)[0];
  EXPECT_DOUBLE_EQ(share_of(report["path"], link(0, 1)), 0.05);
  EXPECT_DOUBLE_EQ(share_of(report["path"], {{"kind", "buffered"}, {"worker", 0}}), 0.25);
  EXPECT_DOUBLE_EQ(share_of(report["path"], run_of(0)), 0.4);
  EXPECT_DOUBLE_EQ(share_of(report["blocked"], {{"worker", 1}, {"op", "use"}, {"on", 0}}), 0.5);
}

// Twenty pairs play ping-pong, so their paths never merge. The first pair's messages are slow.
TEST(Walk, ThinningQuickPathsLeavesASlowOneItsShare) {
  constexpr WorkerId kPairs = 20;
  Script script(2 * kPairs);
  for (WorkerId pair = 0; pair < kPairs; ++pair) {
    const Nanos step = pair == 0 ? ms(25) : 100 * kMicrosecond, work = 25 * kMicrosecond;
    WorkerId worker = 2 * pair;
    script.wait(worker + 1, 0);
    for (Nanos time = 0; time < kSecond; time += step, worker ^= 1U) {
      script.run(worker, time, "hit");
      if (time + step == kSecond) break;
      script.message(worker, time + work, worker ^ 1U, time + step);
      script.wait(worker, time + work);
    }
    script.add(worker, kSecond - 1, Kind::output);
  }
  const Json path = reports(script, 1)[0]["path"];
  EXPECT_EQ(share_of(path, {{"kind", "input"}}), 0);
  EXPECT_NEAR(share_of(path, link(0, 1)) + share_of(path, link(1, 0)), 0.975 / kPairs, 0.001);
  // Without thinning, each of the other links would have three quarters of a fortieth.
  EXPECT_TRUE(
      std::ranges::any_of(path, [](const Json& entry) { return entry.value("from", 0) > 1 && entry["share"] > 0.03; }));
}

TEST(Walk, NoSendIsInventedForAnUnmatchedReceive) {
  Script script = two_workers();
  script.message(0, -1, 1, ms(700));
  const Json report = reports(script, 1)[0];
  EXPECT_DOUBLE_EQ(share_of(report["path"], unknown(0)), 0.5);
  EXPECT_DOUBLE_EQ(share_of(report["path"], run_of(1)), 0.5);
  EXPECT_EQ(report["verdict"]["kind"], "unknown");
}

TEST(Walk, ASendStampedInTheNextSliceHasNoDelay) {
  Script script(2);
  script.run(0, 0, "make");
  script.wait(0, ms(701));
  script.wait(1, 0, "use");
  script.message(0, ms(701), 1, ms(699));
  EXPECT_DOUBLE_EQ(share_of(reports(script, 1)[0]["path"], run_of(0)), 0.699);
}

TEST(Walk, ACollectiveLeadsToItsLastMember) {
  Script script(3);
  for (WorkerId worker = 0; worker < 3; ++worker) {
    script.run(worker, 0, "step");
    script.add(worker, worker == 1 ? ms(590) : ms(300), Kind::wait_group, 4, 9);
    script.add(worker, ms(610), Kind::output);
    script.run(worker, ms(610), "next");
  }
  const Json path = reports(script, 1)[0]["path"];
  EXPECT_DOUBLE_EQ(share_of(path, {{"worker", 1}, {"op", "step"}}), 0.59);
  EXPECT_DOUBLE_EQ(share_of(path, {{"kind", "collective"}, {"group", 4}}), 0.02);
}

// As in a broadcast: worker 0 is the root, 1 waits for it, and 2 enters after 1 has left, unless the clocks are off.
TEST(Walk, ARootedCollectiveLeadsToNoMemberThatWasNotNeeded) {
  for (const bool clocks_are_sure : {true, false}) {
    Script script(3);
    for (WorkerId worker = 0; worker < 3; ++worker) {
      script[worker].clock.uncertainty = clocks_are_sure ? ms(1) : ms(40);
      script.run(worker, 0, "step");
      script.add(worker, std::array{ms(520), ms(100), ms(590)}[worker], Kind::wait_group, 4, 9);
      script.run(worker, worker == 2 ? ms(591) : ms(521), "next");
    }
    script.add(1, ms(999), Kind::output);
    const Json path = reports(script, 1)[0]["path"];
    EXPECT_NEAR(share_of(path, {{"worker", 2}}), clocks_are_sure ? 0 : 0.52, 0.01);
    EXPECT_NEAR(share_of(path, unknown(1)), clocks_are_sure ? 0.42 : 0, 0.01);
  }
}

TEST(Walk, AFlightIsFollowedAcrossWindowsAndPastItsSendersEnd) {
  Script script(2);
  script.run(0, 0, "make");
  script.wait(1, 0, "use");
  script.message(0, ms(500), 1, ms(8900));
  script.add(0, ms(600), Kind::end);
  const Json report = reports(script, 9)[8];
  EXPECT_DOUBLE_EQ(share_of(report["path"], link(0, 1)), 0.9);
  EXPECT_EQ(report["path"][0]["slowest"]["delay_us"], 8'400'000);
  EXPECT_TRUE(report["complete"]);
}

TEST(Walk, AHigherSeqShowsThatASendIsOlderThanTheHorizon) {
  for (const bool overtaken : {false, true}) {
    Script script(2);
    script.wait(0, 0);
    script.wait(1, 0, "use");
    script.message(0, ms(100), 1, ms(14'500));
    if (overtaken) script.message(0, ms(9000), 1, -1);
    EXPECT_DOUBLE_EQ(share_of(reports(script, 15)[14]["path"], overtaken ? link(0, 1) : unknown(0)), 0.5);
  }
}

TEST(Walk, MessagesDoNotMatchAcrossARestart) {
  Script script = two_workers();
  script.message(0, ms(300), 1, ms(700));
  script.add(0, ms(450), Kind::end);
  script.wait(script.add_incarnation(0), ms(550));
  EXPECT_DOUBLE_EQ(share_of(reports(script, 1)[0]["path"], unknown(0)), 0.5);
}

TEST(Walk, ALoopThatTakesNoTimeEnds) {
  Script script(2);
  for (WorkerId worker = 0; worker < 2; ++worker) {
    script.wait(worker, 0, "op");
    script.add(worker, ms(500), Kind::recv, 1 - worker, 0);
    script.add(worker, ms(500), Kind::send, 1 - worker, 0);
  }
  EXPECT_DOUBLE_EQ(share_of(reports(script, 1)[0]["path"], {{"kind", "input"}}), 0.5);
}

TEST(Walk, WorkersOutsideTheJobAreHarmless) {
  Script script(1);
  script.run(0, 0, "op");
  script.add(0, ms(100), Kind::send, 77, 0);
  script.add(0, ms(200), Kind::wait_on, 4'000'000'000);
  script.run(0, ms(300), "op");
  script.wait(0, ms(400), "op");
  script.add(0, ms(500), Kind::recv, 99, 0);
  script.add(0, ms(1200), Kind::wait_on, 5);
  const std::vector<Json> all = reports(script, 4);
  EXPECT_EQ(all[0]["events"], 6);
  EXPECT_DOUBLE_EQ(share_of(all[0]["path"], run_of(0)), 0.5);
  EXPECT_EQ(all[3]["verdict"]["kind"], "unexplained");
}

Script ping_pong(Nanos length) {
  Script script(2);
  script.wait(1, 0, "op");
  for (Nanos time = 0; time < length; time += ms(7)) {
    const auto turn = static_cast<WorkerId>(time / ms(7) % 2);
    script.run(turn, time, "op");
    script.message(turn, time + ms(4), 1 - turn, time + ms(7) - 1);
    script.wait(turn, time + ms(4), "op");
  }
  return script;
}

TEST(Inquiry, AsksAboutOneEarlierSliceWhenMessagesAreQuick) {
  std::vector<SealedWindow> windows = ping_pong(ms(5000)).cut(5);
  WindowId current = kFirstWindow;
  int earlier = 0;
  report_bytes(windows, [&](const Question& question, Slice&) {
    current = std::max(current, window_of(question.slice));
    EXPECT_GE(question.slice, first_slice(current) - 1);
    earlier += question.slice < first_slice(current) ? 1 : 0;
  });
  EXPECT_GT(earlier, 0);
}

TEST(Inquiry, NeverAsksBeforeTheEarliestWindow) {
  Script script(2);
  script.wait(0, 0);
  script.wait(1, 0);
  script.message(0, ms(100), 1, ms(3500));
  std::vector<SealedWindow> windows = script.cut(4);
  windows.erase(windows.begin(), windows.begin() + 2);
  for (SealedWindow& window : windows) window.spec.earliest = kFirstWindow + 2;
  EXPECT_DOUBLE_EQ(share_of(reports(windows)[1]["path"], unknown(0)), 0.5);
}

TEST(Inquiry, RefusesAnswersThatDoNotFit) {
  Inquiry inquiry({"job", 1, 2, kFirstWindow, kFirstWindow});
  EXPECT_THROW(inquiry.report(""), Error);
  EXPECT_THROW(inquiry.accept({}), Error);
  EXPECT_THROW(inquiry.accept(std::vector<std::string>(kSlicesPerWindow, "nonsense")), Error);
  Slice of_another_job(first_slice(kFirstWindow), 3, {});
  const std::string answer = of_another_job.answer(inquiry.questions().front().bytes);
  EXPECT_THROW(inquiry.accept(std::vector(kSlicesPerWindow, answer)), Error);
}

TEST(Slice, DecodesOnlyWhatALookUpNeeds) {
  Script script(3);
  script.wait(0, 0);
  script.wait(1, 0);
  script.message(0, ms(990), 1, ms(1010));
  for (Nanos time = ms(900); time < ms(1000); time += 10 * kMicrosecond) script.add(2, time, Kind::send, 0, time);
  const std::vector<SealedWindow> windows = script.cut(2);
  std::set<std::size_t> growth;
  report_bytes(windows, [&](const Question& question, Slice&) {
    if (question.slice != first_slice(kFirstWindow) + 9) return;
    Slice fresh(question.slice, 3, windows[0].slices[9]);
    const std::size_t before = fresh.memory_bytes();
    fresh.answer(question.bytes);
    growth.insert(fresh.memory_bytes() - before);
  });
  EXPECT_LT(*growth.begin() * 10, *growth.rbegin());
}

}  // namespace
}  // namespace holdup::analysis
