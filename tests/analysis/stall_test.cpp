#include <gtest/gtest.h>

#include "analysis/script.hpp"

namespace holdup::analysis {
namespace {

constexpr Nanos kLost = -1;

// The verdict's kind, and the ends of the link that it names.
std::string named(const Json& report) {
  const Json& verdict = report["verdict"];
  const std::string kind = verdict["kind"];
  return verdict.contains("from") ? kind + " " + verdict["from"].dump() + ">" + verdict["to"].dump() : kind;
}

// Not even as a second suspect.
void expect_never(const std::vector<Json>& all, const std::string& kind) {
  for (const Json& report : all)
    EXPECT_EQ(report["verdict"].dump().find('"' + kind + '"'), std::string::npos) << report["verdict"];
}

// The sender works for a millisecond and sends. If the message arrives, the receiver works for as long.
void hand_over(Script& script, WorkerId from, Nanos sent, WorkerId to, Nanos received) {
  script.run(from, sent - ms(1), "make");
  script.message(from, sent, to, received);
  script.wait(from, sent);
  if (received == kLost) return;
  script.run(to, received, "take");
  script.wait(to, received + ms(1));
}

Script all_waiting(WorkerId workers) {
  Script script(workers);
  for (WorkerId id = 0; id < workers; ++id) script.wait(id, 0);
  return script;
}

TEST(Stall, AnOlderMessageThatIsNotYetWantedIsNotTheLostOne) {
  Script script(3);
  script.wait(2, 0);
  // Worker 2 takes 0's message first, though 1 sends earlier.
  for (Nanos step = 0; step <= ms(3000); step += ms(100)) {
    const bool dead = step == ms(3000);
    hand_over(script, 0, step + ms(40), 2, dead ? kLost : step + ms(40));
    hand_over(script, 1, step + ms(10), 2, dead ? kLost : step + ms(41));
  }
  const std::vector<Json> all = reports(script, 16);
  for (const int window : {4, 15}) EXPECT_EQ(named(all[window]), "stalled 0>2");
}

TEST(Stall, ASenderOnAnotherChannelIsNotNextInLineWhileOneChannelIsHalfRead) {
  Script script(4);
  script.wait(3, 0);
  // Worker 3 takes 0's message, and then those of 1 and 2 on another channel. That of 2 is lost, and 0 goes on a step.
  for (Nanos step = 0; step <= ms(3000); step += ms(100)) {
    const bool dead = step == ms(3000);
    hand_over(script, 2, step + ms(20), 3, dead ? kLost : step + ms(50));
    hand_over(script, 1, step + ms(10), 3, step + ms(45));
    if (!dead) hand_over(script, 0, step + ms(5), 3, step + ms(40));
  }
  hand_over(script, 0, ms(3105), 3, kLost);
  for (WorkerId id = 1; id < 4; ++id) {
    for (Line& line : script[id].lines) {
      if (line.kind == Kind::send || (line.kind == Kind::recv && line.peer > 0)) line.label = 1;
    }
  }
  EXPECT_EQ(named(reports(script, 8)[7]), "stalled 2>3");
}

TEST(Stall, AJobMayRunDownLongAfterItsLinkDied) {
  Script script = all_waiting(4);
  // Worker 1 uses up its two credits for 3, and then leaves 0's messages unread. Worker 2 carries on for a while.
  for (Nanos time = ms(20); time < ms(6000); time += ms(20)) {
    hand_over(script, 2, time + ms(10), 3, time + ms(10));
    if (time < ms(2040)) hand_over(script, 1, time + ms(5), 3, time < ms(2000) ? time + ms(5) : kLost);
    if (time < ms(5000)) hand_over(script, 0, time, 1, time < ms(4900) ? time : kLost);
  }
  EXPECT_EQ(named(reports(script, 10)[9]), "stalled 1>3");
}

// Workers 0 to 2 each feed 3 and 4, and nobody marks outputs.
Script fan(const std::function<bool(WorkerId from, WorkerId to, Nanos time)>& arrives) {
  Script script = all_waiting(5);
  for (Nanos step = ms(20); step < ms(10'000); step += ms(20)) {
    for (WorkerId link = 0; link < 6; ++link) {
      const WorkerId from = link / 2, to = 3 + link % 2;
      const Nanos time = step + ms(3) * link;
      hand_over(script, from, time, to, arrives(from, to, time) ? time : kLost);
    }
  }
  return script;
}

TEST(Stall, OneDeadLinkIsNamedWhileTheOthersFlow) {
  const auto arrives = [](WorkerId from, WorkerId to, Nanos time) { return from != 1 || to != 4 || time < ms(3300); };
  const std::vector<Json> all = reports(fan(arrives), 10);
  EXPECT_EQ(named(all[2]), "none");
  for (const int window : {6, 9}) EXPECT_EQ(named(all[window]), "stalled 1>4");
  EXPECT_TRUE(all[9]["verdict"]["text"].get<std::string>().starts_with("Part of the job")) << all[9]["verdict"];
}

TEST(Stall, AReceiverThatShutsSeveralInputsHasNoDeadLink) {
  const auto arrives = [](WorkerId from, WorkerId to, Nanos time) { return from == 0 || to != 4 || time < ms(3300); };
  expect_never(reports(fan(arrives), 10), "stalled");
}

TEST(Stall, ASenderThatAllHoldBackHasNoDeadLink) {
  expect_never(reports(fan([](WorkerId from, WorkerId, Nanos time) { return from != 1 || time < ms(3300); }), 10),
               "stalled");
}

TEST(Stall, AReceiverThatIsCutOffFromAllItsSendersIsNamedWhileTheOthersFlow) {
  const std::vector<Json> all =
      reports(fan([](WorkerId, WorkerId to, Nanos time) { return to != 4 || time < ms(3300); }), 10);
  for (const int window : {6, 9}) EXPECT_TRUE(named(all[window]).ends_with(">4")) << all[window]["verdict"];
}

TEST(Stall, AHostWhoseMessagesNobodyGetsIsNamedWhileTheOthersFlow) {
  Script script = fan([](WorkerId from, WorkerId, Nanos time) { return from == 0 || time < ms(3300); });
  for (WorkerId id = 0; id < 5; ++id) script[id].names.host = id == 1 || id == 2 ? "far" : "near";
  const Json verdict = reports(script, 10).back()["verdict"];
  EXPECT_EQ(verdict["kind"], "stalled");
  EXPECT_TRUE(verdict["from"] == 1 || verdict["from"] == 2) << verdict;
}

TEST(Stall, ASenderThatRanOutOfCreditIsNamedWhileTheOthersFlow) {
  Script script = all_waiting(4);
  for (Nanos step = ms(20); step < ms(10'000); step += ms(20)) {
    for (WorkerId from = 0; from < 3; ++from) {
      const Nanos time = step + ms(4) * from;
      if (from != 1 || time < ms(3360)) hand_over(script, from, time, 3, from != 1 || time < ms(3300) ? time : kLost);
    }
  }
  const std::vector<Json> all = reports(script, 10);
  for (const int window : {6, 9}) EXPECT_EQ(named(all[window]), "stalled 1>3");
}

// In each step, ranks 0 to 2 take three batches from their loaders and meet. In the last, rank 1 takes only `taken`,
// and does not come. Its loader is always a batch ahead.
Json verdict_on_a_rank_that_took(int taken) {
  constexpr WorkerId kRanks = 3;
  Script script(2 * kRanks);
  for (std::uint64_t step = 0; step <= 80; ++step) {
    for (WorkerId rank = 0; rank < kRanks; ++rank) {
      const bool stops = step == 80 && rank == 1;
      Nanos time = ms(50) * static_cast<Nanos>(step);
      script.run(rank, time, "update");
      script.wait(rank, time + ms(1));
      for (int batch = 0; batch < 3; ++batch) {
        time += ms(10);
        hand_over(script, kRanks + rank, time, rank, stops && batch >= taken ? kLost : time);
      }
      if (step == 80) hand_over(script, kRanks + rank, time + ms(5), rank, kLost);
      if (!stops) script.add(rank, time + ms(2), Kind::wait_group, 0, step);
    }
  }
  return reports(script, 9).back()["verdict"];
}

TEST(Stall, AMemberThatLacksAMessageOfItsStepDidNotStayAway) {
  for (const int taken : {0, 2}) {
    const Json verdict = verdict_on_a_rank_that_took(taken);
    EXPECT_EQ(named({{"verdict", verdict}}), "stalled 4>1") << verdict;
  }
}

TEST(Stall, AMemberThatHadAllItsMessagesStayedAway) {
  const Json verdict = verdict_on_a_rank_that_took(3);
  EXPECT_EQ(verdict["worker"], 1) << verdict;
  EXPECT_EQ(verdict["group"], 0);
}

// Two ranks exchange messages and name each other in their waits, until both wait for good.
Json verdict_on_an_exchange(bool both_lack) {
  Script script(2);
  for (Nanos time = ms(20); time <= ms(3020); time += ms(20)) {
    for (WorkerId rank = 0; rank < 2; ++rank) {
      if (time == ms(3020) && (both_lack || rank == 1)) continue;
      script.run(rank, time - ms(10), "step");
      const bool lost = time == ms(3020) || (time == ms(3000) && (both_lack || rank == 0));
      script.message(rank, time, 1 - rank, lost ? kLost : time + ms(1));
      script.add(rank, time, Kind::wait_on, 1 - rank);
    }
  }
  return reports(script, 7).back()["verdict"];
}

TEST(Stall, ACycleThatALostMessageWouldBreakIsNoDeadlock) {
  EXPECT_EQ(named({{"verdict", verdict_on_an_exchange(false)}}), "stalled 0>1");
  EXPECT_EQ(verdict_on_an_exchange(true)["cycle"], Json({0, 1}));
}

TEST(Stall, ALinkThatHasJustDeliveredLateIsNotDead) {
  Script script(2);
  script.wait(1, 0);
  for (Nanos time = ms(20); time <= ms(3000); time += ms(20)) hand_over(script, 0, time, 1, time);
  hand_over(script, 0, ms(3400), 1, ms(4100));
  hand_over(script, 0, ms(3420), 1, ms(5300));
  expect_never(reports(script, 6), "stalled");
}

TEST(Stall, MessagesThatSeveralReceiversLackInTheFirstWindowMayBeSlow) {
  Script script = all_waiting(4);
  for (const WorkerId from : {0, 2}) hand_over(script, from, ms(50), from + 1, ms(1500));
  expect_never(reports(script, 2), "stalled");
}

TEST(Stall, AMessageMayWaitLongBehindSlowOnes) {
  Script script = all_waiting(4);
  // Worker 3 wants this one only when 0 and 1 are done. Their messages take 1.7 s.
  hand_over(script, 2, ms(3000), 3, kLost);
  for (int turn = 0; turn < 8; ++turn) {
    const Nanos sent = ms(10) + turn * ms(1705);
    hand_over(script, turn % 2, sent, 1 - turn % 2, sent + ms(1700));
  }
  for (Nanos time = ms(20); time < ms(1000); time += ms(20)) {
    hand_over(script, 3, time, 2, time);
    hand_over(script, 2, time + ms(5), 0, time + ms(5));
  }
  const std::vector<Json> all = reports(script, 13);
  expect_never({all.begin() + 4, all.end()}, "stalled");
}

TEST(Stall, AStarvedReceiverIsNamedWhileTheOthersFlow) {
  Script script = all_waiting(4);
  for (Nanos step = ms(20); step < ms(12'000); step += ms(20)) {
    for (WorkerId to = 1; to < 4; ++to) {
      const Nanos time = step + ms(3) * to;
      hand_over(script, 0, time, to, to == 2 && time > ms(3300) ? kLost : time);
    }
  }
  const std::vector<Json> all = reports(script, 12);
  for (const int window : {6, 11}) EXPECT_EQ(named(all[window]), "stalled 0>2");
}

TEST(Stall, TheIdleWorkerOfARendezvousShowsWhomItHasAnswered) {
  Script script(3);
  script.wait(0, 0);
  for (Nanos step = ms(100); step < ms(3000); step += ms(100)) {
    hand_over(script, 1, step, 0, step);
    hand_over(script, 2, step + ms(20), 0, step + ms(20));
  }
  // It is 1's turn, but 2 began to wait first.
  script.add(2, ms(3000), Kind::wait_on, 0);
  script.run(1, ms(3005), "make");
  script.add(1, ms(3010), Kind::wait_on, 0);
  const std::vector<Json> all = reports(script, 9);
  for (const int window : {4, 8}) EXPECT_EQ(named(all[window]), "stalled 1>0");
}

TEST(Stall, AWaitThatIsOutOfTurnYieldsToALostMessage) {
  Script script = all_waiting(3);
  for (Nanos step = ms(100); step < ms(3000); step += ms(100)) {
    hand_over(script, 0, step, 1, step);
    hand_over(script, 1, step + ms(10), 0, step + ms(10));
    hand_over(script, 2, step + ms(20), 0, step + ms(20));
  }
  script.add(2, ms(2950), Kind::wait_on, 0);
  hand_over(script, 0, ms(3000), 1, kLost);
  EXPECT_EQ(named(reports(script, 7)[6]), "stalled 0>1");
}

TEST(Stall, AMessageHasTwoOfItsLinksOwnStepsToArrive) {
  Script script(4);
  // A step takes 2.8 s, of which its longest run is 2 s. In the fifth, one message takes 5.3 s.
  Nanos time = 0;
  for (int step = 0; step < 7; ++step) {
    const Nanos delay = step == 4 ? ms(5300) : ms(1);
    for (WorkerId id = 0; id < 4; ++id) {
      script.run(id, time, "forward");
      script.run(id, time + ms(2000), "backward");
      script.message(id, time + ms(2800), (id + 1) % 4, kLost);
      script.wait(id, time + ms(2800));
      script.add(id, time + ms(2800) + (id == 1 ? delay : ms(1)), Kind::recv, (id + 3) % 4, step);
      script.wait(id, time + ms(2800) + (id == 1 ? delay : ms(1)));
    }
    time += ms(2800) + delay;
  }
  expect_never(reports(script, 24), "stalled");
}

TEST(Stall, AReceiveThatIsStampedBeforeItsSendIsNoLoss) {
  Script script(2);
  script.wait(1, 0);
  hand_over(script, 0, ms(900), 1, ms(500));
  expect_never(reports(script, 5), "stalled");
}

// Workers pass a message round, each 100 ms, until the one from `last` at 2.7 s is lost.
Script ring(WorkerId workers, WorkerId last) {
  Script script(workers);
  for (WorkerId id = 0; id < workers; ++id) {
    for (Nanos step = ms(100); step <= ms(2700); step += ms(100)) {
      const Nanos time = step + id * kMicrosecond;
      hand_over(script, id, time, (id + 1) % workers, id == last && step == ms(2700) ? kLost : time + ms(5));
    }
  }
  // Its receiver is the last to wait.
  script.run((last + 1) % workers, ms(2750), "tidy");
  script.wait((last + 1) % workers, ms(2751));
  return script;
}

TEST(Stall, AtAStandstillEveryReceiverIsAudited) { EXPECT_EQ(named(reports(ring(300, 150), 5)[4]), "stalled 150>151"); }

TEST(Stall, ItStandsWhenOtherWorkersEndOrFallSilent) {
  Script script = ring(5, 1);
  script[4].silent_from = ms(6000);
  script.add(0, ms(7500), Kind::end);
  const std::vector<Json> all = reports(script, 10);
  for (const int window : {5, 7, 9}) EXPECT_EQ(named(all[window]), "stalled 1>2");
}

// Three workers talk in a ring until worker 0 freezes.
Script ring_that_freezes() {
  Script script(3);
  for (Nanos time = ms(50); time < ms(4000); time += ms(50)) {
    for (WorkerId id = 0; id < 3; ++id) hand_over(script, id, time + ms(5) * id, (id + 1) % 3, time + ms(5) * id);
  }
  script[0].silent_from = ms(4000);
  return script;
}

TEST(Stall, AnotherWorkersLostEventsDoNotHideAFrozenOne) {
  Script script = ring_that_freezes();
  script.add(2, ms(3990), Kind::lost, 0, 5);
  EXPECT_EQ(named(reports(script, 7)[6]), "silent_worker");
}

TEST(Stall, AMessageThatAwaitedItsTurnDoesNotHideAFrozenWorker) {
  Script script(3);
  script.wait(2, 0);
  // Worker 2 takes two messages from worker 0, and then one that worker 1 sent before either.
  for (Nanos step = 0; step <= ms(3900); step += ms(150)) {
    const bool frozen = step == ms(3900);
    hand_over(script, 1, step + ms(10), 2, frozen ? kLost : step + ms(140));
    hand_over(script, 0, step + ms(40), 2, step + ms(40));
    if (!frozen) hand_over(script, 0, step + ms(90), 2, step + ms(90));
  }
  script[0].silent_from = ms(4000);
  EXPECT_EQ(named(reports(script, 7)[6]), "silent_worker");
}

TEST(Stall, NorDoesOneFromTheLastOfManyShortTurns) {
  Script script(3);
  script.wait(2, 0);
  for (Nanos step = ms(10); step <= ms(3910); step += ms(30)) {
    const bool frozen = step == ms(3910);
    hand_over(script, 1, step + ms(2), 2, frozen ? kLost : step + ms(28));
    hand_over(script, 0, step + ms(8), 2, step + ms(8));
    if (!frozen) hand_over(script, 0, step + ms(18), 2, step + ms(18));
  }
  script[0].silent_from = ms(4000);
  EXPECT_EQ(named(reports(script, 7)[6]), "silent_worker");
}

TEST(Stall, BackgroundWorkDoesNotHideAFrozenWorker) {
  Script script = ring_that_freezes();
  for (Nanos time = ms(20); time < ms(8000); time += time < ms(4000) ? ms(50) : ms(2)) {
    for (const WorkerId id : {1, 2}) script.run(id, time, "compact");
  }
  EXPECT_EQ(named(reports(script, 7)[6]), "silent_worker");
}

TEST(Stall, ARunIsNotEndlessWithinItsClocksError) {
  for (const Nanos doubt : {ms(0), ms(1500)}) {
    Script script(3);
    for (Nanos time = ms(50); time < ms(7000); time += ms(50)) {
      for (WorkerId id = 0; id < 3; ++id) {
        if (id != 0 || time < ms(4500) || time > ms(6000)) script.run(id, time, "map");
        if (id != 0 && time < ms(4500)) script.message(id, time, 0, time);
      }
    }
    script[0].clock.uncertainty = doubt;
    EXPECT_EQ(named(reports(script, 6)[5]), doubt == 0 ? "slow_worker" : "unknown");
  }
}

TEST(Stall, AWorkerWithoutTelemetryMayBeQuietBetweenItsTurns) {
  Script script = all_waiting(3);
  // Worker 0 is sent mail all the time, and answers once in 1.1 s.
  for (Nanos time = ms(20); time < ms(16'000); time += ms(20)) {
    hand_over(script, 1, time, 0, time);
    hand_over(script, 1, time + ms(5), 2, time + ms(5));
    if (time % ms(1100) == 0) hand_over(script, 0, time + ms(10), 2, time + ms(10));
  }
  script[0].silent_from = ms(4000);
  expect_never(reports(script, 16), "silent_worker");
}

}  // namespace
}  // namespace holdup::analysis
