// Jobs whose events rule out a kind of verdict, or a cause, that they resemble.
#include "analysis/job_matchers.hpp"
#include "analysis/scatterer.hpp"
#include "analysis/tasks.hpp"

namespace holdup::analysis {
namespace {

using testing::Each;
using testing::EndsWith;

constexpr Nanos kTroubleBegins = ms(12'000);

void show_signs(Script& script, WorkerId id, int windows, const std::function<segment::Vitals(Nanos)>& signs) {
  for (Nanos now = 0; now < windows * kSecond; now += kSliceLength) script[id].vitals[now] = signs(now);
}

// Worker 1 has always been slow, so an incident is open as they end.
TEST(WrongKind, WorkersThatHaveEndedLeaveTheRestNoSkew) {
  Script script = Tasks{.task = [](int, WorkerId id, Nanos) { return Task{.cost = id == 1 ? 600 : 100}; },
                        .is_there = [](WorkerId id, Nanos now) { return id <= 3 || now < kTroubleBegins; },
                        .workers = 10,
                        .partitions = 30,
                        .usual = ms(30)}
                      .write(30);
  for (WorkerId id = 4; id <= 10; ++id) script.add(id, kTroubleBegins + ms(50), Kind::end);
  const std::vector<Json> all = reports(script, 30);
  EXPECT_THAT(answers(all, 17), Each(EndsWith(" slow_operator join")));
  for (const Json& report : all) EXPECT_THAT(report["verdict"].dump(), Not(HasSubstr("skew")));
}

// Three of sixteen layers each send one rank ten times its share of the tokens.
TEST(WrongKind, ALargeRunAmongUsualOnesIsNoPause) {
  Script script(8);
  std::uint64_t layer = 0;
  for (Nanos now = 0; now < ms(30'000); ++layer) {
    const bool uneven = now >= kTroubleBegins;
    for (WorkerId id = 0; id < 8; ++id) {
      const int size = uneven && id == layer % 16 && id < 3 ? 10 : 1;
      script.run(id, now, "experts", 100U * size);
      script.add(id, now + size * ms(25) + id, Kind::wait_group, 0, layer);
    }
    now += (uneven && layer % 16 < 3 ? ms(250) : ms(25)) + kHop;
  }
  EXPECT_THAT(answers(reports(script, 29), 16), Each(HasSubstr(" skew ")));
}

TEST(WrongKind, PartitionsThatAllTakeLongerAreNoSkew) {
  for (const int partitions : {2, 3, 6}) {
    const auto task = [](int, WorkerId, Nanos now) { return now < kTroubleBegins ? Task() : Task{300, 300}; };
    const Tasks job{.task = task,
                    .workers = 2,
                    .partitions = partitions,
                    .usual = ms(300),
                    .counts = Tasks::Counts::last,
                    .labels = true};
    EXPECT_THAT(answers(job.play(60), 35), Each(EndsWith(" slow_operator join"))) << partitions;
  }
}

// Worker 4 joins late, and its first tasks take eight times as long. All have the same records.
TEST(WrongKind, AColdWorkersFirstTasksAreNoSkew) {
  const Tasks job{
      .task = [](int, WorkerId id, Nanos now) { return Task{.cost = id == 4 && now < ms(20'000) ? 800 : 100}; },
      .is_there = [](WorkerId id, Nanos now) { return id < 4 || now >= kTroubleBegins; },
      .usual = ms(400),
      .counts = Tasks::Counts::last,
      .labels = true};
  EXPECT_THAT(answers(job.play(30), 0), Each(Not(HasSubstr("skew"))));
}

// Rank 2 strays into a barrier, which lets rank 0 through its broadcast and into the next call.
TEST(WrongKind, OfRanksThatAllHangInDifferentCallsTheOneThatStrayedIsNamed) {
  Script script(3);
  std::uint64_t seq = 0;
  for (Nanos now = 0; now <= kTroubleBegins; now += ms(20), ++seq) {
    for (WorkerId id = 0; id < 3; ++id) {
      constexpr std::array kCalls{"all_reduce", "broadcast", "barrier"};
      script.run(id, now, "train", 100);
      script[id].lines.push_back(
          {now + ms(19), Kind::wait_group, script.op(kCalls.at(now < kTroubleBegins ? seq % 2 : id)), 0, seq});
    }
  }
  const std::vector<Json> all = reports(script, 18);
  EXPECT_THAT(all.back()["verdict"]["text"],
              HasSubstr("worker 0 is in all_reduce, worker 1 is in broadcast, worker 2 is in barrier"));
  const std::set<std::string> found = answers(all, 15);
  EXPECT_THAT(found, Each(HasSubstr("stopped stalled")));
  EXPECT_OPEN_BUG(339, found, ElementsAre("stopped stalled 2"));
}

TEST(WrongKind, AWorkerThatRetriesOnceASecondHasLostNoMessage) {
  Script script(2);
  const auto upload = [&](Nanos now) {
    script.run(1, now, "upload", now < kTroubleBegins ? 100 : 0);
    script[1].lines.push_back({now + kHop, Kind::wait, script.op("upload"), script.op("store")});
    script.run(1, now + ms(3), "upload");
    if (now < kTroubleBegins) script.add(1, now + ms(4), Kind::output);
    script.wait(1, now + ms(4));
  };
  for (Nanos now = 0; now < ms(25'000); now += ms(20)) {
    const bool is_taken = now <= kTroubleBegins;
    script.run(0, now, "read", 100);
    script.message(0, now + ms(1), 1, is_taken ? now + ms(1) + kHop : -1);
    script.wait(0, now + ms(1));
    if (is_taken || now % kSecond == 0) upload(now + ms(1) + kHop);
  }
  EXPECT_THAT(answers(reports(script, 25), 15), ElementsAre("stopped slow_dependency 1"));
}

// Rank 0 comes to make forty calls after each step and not two, each as quick as ever.
TEST(WrongKind, AnOperatorThatMakesMoreCallsHasTheirTime) {
  const auto work = [](WorkerId id, Nanos now) {
    std::vector<Piece> pieces{{"write", ms(50), 100}};
    for (int call = 0; id == 0 && call < (now < kTroubleBegins ? 2 : 40); ++call)
      pieces.insert(pieces.end(), {{"rename", kHop / 2, 1}, {"rename", ms(3), 0, "store"}});
    return pieces;
  };
  const std::vector<Json> all = Ranks{work, 4}.play(25);
  EXPECT_THAT(answers(all, 16), ElementsAre("slower slow_operator 0"));
  EXPECT_EQ(all.back()["verdict"].value("op", ""), "rename");
}

// Shard 3 takes 10 to 50 ms to get each message from the hub, on the same host.
TEST(WrongKind, AReceiverThatComputesWhileItsMessagesAreOnTheirWayHasNoSlowLink) {
  for (const bool decodes : {true, false}) {
    const auto oversleep = [](WorkerId id, Nanos now) {
      return id == 3 && now >= kTroubleBegins ? ms(10) + ms(mix(id, now) % 40) : 0;
    };
    Script script = scattering::Scatterer{.oversleep = oversleep}.write(21);
    for (WorkerId id = 0; id <= scattering::kHub; ++id) {
      script[id].names.host = "only";
      show_signs(script, id, 20, [&](Nanos) {
        return segment::Vitals{.cpu_ns = id == 3 && decodes ? ms(80) : ms(10), .run_queue_ns = 0};
      });
    }
    const std::string kind = reports(script, 20).back()["verdict"]["kind"];
    EXPECT_EQ(kind == "slow_link" || kind == "slow_network", !decodes) << kind;
  }
}

// Every rank takes three times as long, on a third of its core or on all of it.
TEST(WrongKind, ACauseThatAllMachinesShowIsNoChangeInTheCode) {
  for (const bool stolen : {true, false}) {
    Script script = computing([](WorkerId, Nanos now) { return now < kTroubleBegins ? ms(10) : ms(30); }).write(40);
    for (WorkerId id = 0; id < 8; ++id) {
      show_signs(script, id, 40, [&](Nanos now) {
        const Nanos steal = stolen && now >= kTroubleBegins ? ms(66) : 0;
        return segment::Vitals{.cpu_ns = ms(99) - steal, .run_queue_ns = 0, .steal_ns = steal};
      });
    }
    const Json verdict = reports(script, 40).back()["verdict"];
    EXPECT_EQ(verdict["kind"], "slow_operator");
    EXPECT_EQ(verdict["cause"], stolen ? "slow_core" : "unknown");
    EXPECT_THAT(verdict["advice"], HasSubstr(stolen ? "hypervisor" : "change in the code"));
    EXPECT_EQ(verdict["restart_helps"], false);
  }
}

// Rank 3 spends two seconds of every four on its core, in full collections.
TEST(WrongKind, ALongCollectionIsNoLoopAndTheTimeBetweenTwoIsNoRecovery) {
  const auto collects = [](Nanos now) { return now >= kTroubleBegins && now % ms(4000) < ms(2000); };
  Script script =
      computing([&](WorkerId id, Nanos now) { return id == 3 && collects(now) ? ms(2010) : ms(10); }).write(40);
  show_signs(script, 3, 40, [&](Nanos now) {
    return segment::Vitals{.cpu_ns = ms(99), .run_queue_ns = 0, .runtime_pause_ns = collects(now) ? ms(99) : 0};
  });
  const std::vector<Json> all = reports(script, 40);
  for (const Json& report : std::span(all).subspan(20))
    EXPECT_EQ(report["verdict"].value("cause", ""), "garbage_collection");
}

TEST(WrongKind, OneLongRunOnACoreIsNoSlowCore) {
  const auto compiles = [](WorkerId id, Nanos now) {
    return id == 3 && now >= kTroubleBegins && now < kTroubleBegins + ms(100);
  };
  Script script = computing([&](WorkerId id, Nanos now) { return compiles(id, now) ? ms(2800) : ms(60); }).write(20);
  show_signs(script, 3, 20, [](Nanos) { return segment::Vitals{.cpu_ns = ms(99), .run_queue_ns = 0}; });
  for (const Json& report : reports(script, 20)) EXPECT_NE(report["verdict"].value("cause", ""), "slow_core");
}

// Which of the two is last changes with each step at first, and then every five seconds, at times in a slow second.
TEST(WrongKind, MachinesThatWereAlwaysSlowStayStandingAsTheyTakeTurns) {
  const auto cost = [](WorkerId id, Nanos now) {
    if (now / kSecond % 10 == 5) return id / 2 != 1 ? ms(70) : ms(138) + ms(id);
    return id / 2 != 1 ? ms(50) : id % 2 == now / (now < ms(5000) ? ms(101) : ms(5000)) % 2 ? ms(101) : ms(99);
  };
  EXPECT_THAT(answers(computing(cost).play(30), 4), Each(testing::MatchesRegex("fine slow_worker [23] standing")));
}

// Most cores have a slow spell, and rank 0 has the worst. The ranks have always differed a little.
TEST(WrongKind, TheSlowestOfSeveralSlowCoresIsNoSlowStage) {
  const auto work = [](WorkerId id, Nanos now) {
    constexpr std::array kUsual{100, 106, 94, 100}, kInTheSpell{144, 130, 122, 104};
    return std::vector<Piece>{{"compute", ms(10) * (now < kTroubleBegins ? kUsual : kInTheSpell).at(id) / 100}};
  };
  EXPECT_THAT(answers(Ranks{work, 4}.play(30), 18), ElementsAre("slower slow_worker 0"));
}

TEST(WrongKind, ARankThatGetsAllTheRecordsHasASkew) {
  const auto work = [](WorkerId id, Nanos now) {
    if (now < kTroubleBegins) return std::vector<Piece>{{"load", ms(1)}, {"train", ms(40), 100}};
    return id == 3 ? std::vector<Piece>{{"load", ms(1)}, {"train", ms(320), 800}} : std::vector<Piece>{{"load", ms(1)}};
  };
  const auto found = answers(Ranks{work}.play(40), 20);
  EXPECT_THAT(found, Each(testing::StartsWith("slower")));
  EXPECT_OPEN_BUG(335, found, ElementsAre("slower skew 3"));
}

// Now and then a round has one task, which takes as long as a whole round of the others.
TEST(WrongKind, ARoundOfOneTaskAccusesNobody) {
  const Tasks many{.usual = ms(200), .counts = Tasks::Counts::last, .labels = true};
  Tasks one = many;
  one.partitions = 1;
  one.task = [](int, WorkerId, Nanos) { return Task{.size = 1500}; };
  Script script = many.write(0);
  Nanos now = 0;
  for (int round = 0; now < ms(30'000); ++round) now = (round == 40 ? one : many).write_round(script, round, now);
  EXPECT_THAT(answers(reports(script, 30), 0), Each(Not(testing::ContainsRegex("skew|slow_worker"))));
}

// A query's short stages are followed by one whose tasks all take 25 s.
TEST(WrongKind, TheFirstTasksOfANewStageAreNotSlow) {
  const Tasks scans{.counts = Tasks::Counts::last, .labels = true, .op = "scan"};
  const Tasks join{.usual = ms(25'000), .counts = Tasks::Counts::last, .labels = true};
  Script script = scans.write(0);
  Nanos now = 0;
  for (int round = 0; now < ms(30'000); ++round)
    now = (now < kTroubleBegins ? scans : join).write_round(script, round, now);
  const std::vector<Json> all = reports(script, 30);
  for (const Json& report : all) {
    EXPECT_FALSE(report["verdict"].value("confirmed", false)) << report["verdict"];
    EXPECT_NE(report["health"]["state"], "stopped");
  }
  EXPECT_OPEN_BUG(346, answers(all, 0), Each(Not(HasSubstr("slow_operator"))));
}

TEST(WrongKind, TheFewRanksThatAreStillInARareStageAreNamed) {
  for (const WorkerId first_late : {6, 7}) {
    const auto work = [&](WorkerId id, Nanos now) {
      if (now < kTroubleBegins) return std::vector<Piece>{{"train", ms(40), 100}};
      return std::vector<Piece>{{"save", id >= first_late ? ms(30'000) : ms(2000)}};
    };
    const Json verdict = Ranks{work}.play(30).back()["verdict"];
    EXPECT_THAT(verdict["text"], HasSubstr(first_late == 6 ? "but not worker 6, worker 7." : "but not worker 7."));
    EXPECT_THAT(verdict["advice"], Not(HasSubstr("No one machine")));
  }
}

TEST(WrongKind, TheReportsOfTwoSecondsShowASlowRank) {
  const auto all = computing([](WorkerId id, Nanos) { return id == 3 ? ms(300) : ms(100); }).play(2);
  EXPECT_OPEN_BUG(346, answers(all, 1), Not(Contains("fine none")));
}

}  // namespace
}  // namespace holdup::analysis
