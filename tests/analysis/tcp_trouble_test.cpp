// Where TCP's figures between hosts place a slow network.
#include <fmt/format.h>

#include "analysis/job_matchers.hpp"

namespace holdup::analysis {
namespace {

using segment::TcpFigures;

constexpr int kTcpOnset = 10, kTcpWindows = 20;
constexpr TcpFigures kSound{.bytes = 50'000'000, .sending_ns = ms(30), .segments = 35'000, .round_trip_ns = ms(1) / 10};
constexpr TcpFigures kQueued{.bytes = 20'000'000, .sending_ns = ms(600), .segments = 14'000, .round_trip_ns = ms(5)};
constexpr TcpFigures kLossy{20'000'000, ms(600), 14'000, 1400, kSound.round_trip_ns};

// Each rank has a host of its own. From the onset, their collectives take `delay` more.
struct Training {
  std::function<std::optional<TcpFigures>(WorkerId from, WorkerId to)> faulty;
  WorkerId hosts = 4;
  Nanos delay = ms(60);
  TcpFigures before = kSound;
  std::function<std::string(WorkerId)> own_address = [](WorkerId id) { return fmt::format("10.0.0.{}", id); };

  Script write() const {
    Script script(hosts);
    std::uint64_t step = 0;
    for (Nanos now = 0; now < kTcpWindows * kSecond; ++step) {
      for (WorkerId id = 0; id < hosts; ++id) {
        script.run(id, now, "train", 100);
        script.add(id, now + ms(35), Kind::output);
        script.add(id, now + ms(35) + id, Kind::wait_group, 0, step);
      }
      now += ms(40) + (now >= kTcpOnset * kSecond ? delay : 0);
    }
    for (WorkerId id = 0; id < hosts; ++id) {
      script[id].names.host = fmt::format("h{}", id);
      for (int window = 0; window < kTcpWindows; ++window) {
        for (WorkerId to = 0; to < hosts; ++to) {
          const std::optional<TcpFigures> figures = faulty(id, to);
          if (to == id || !figures) continue;
          script[id].vitals[(window + 1) * kSecond - 1].transfers.push_back(
              {own_address(id), fmt::format("10.0.0.{}", to), window < kTcpOnset ? before : *figures});
        }
      }
    }
    return script;
  }

  // The different verdicts once the fault has lasted a little.
  std::set<std::string> places() const {
    std::set<std::string> found;
    for (const Json& report : reports(write(), kTcpWindows) | std::views::drop(kTcpOnset + 5)) {
      const Json& verdict = report["verdict"];
      std::string place = verdict["kind"];
      for (const char* field : {"host", "from_host", "to_host"})
        place += verdict.contains(field) ? " " + verdict.value(field, "") : "";
      found.insert(place + (verdict.value("confirmed", true) ? "" : ", a lead"));
    }
    return found;
  }
  Json last_verdict() const { return reports(write(), kTcpWindows).back()["verdict"]; }
};

TcpFigures queued_at_two(WorkerId from, WorkerId to) { return from == 2 || to == 2 ? kQueued : kSound; }

TEST(TcpTrouble, LossesThatThePaceDoesNotShowYetLeaveNoAllClear) {
  const auto lossy = [](WorkerId from, WorkerId to) { return from == 2 || to == 2 ? kLossy : kSound; };
  const Training training{.faulty = lossy, .delay = 0};
  EXPECT_THAT(training.places(), ElementsAre("unknown"));
  EXPECT_THAT(training.last_verdict()["text"], HasSubstr("TCP loses 10% of its packets"));
}

TEST(TcpTrouble, AQueueAtOneCardIsThatHostsAmongFewHostsOrMany) {
  for (const WorkerId hosts : {3, 4, 24})
    EXPECT_THAT((Training{queued_at_two, hosts}.places()), ElementsAre("slow_network h2")) << hosts;
  const Json verdict = Training{queued_at_two}.last_verdict();
  EXPECT_THAT(verdict["text"], HasSubstr("round trip is 5.0 ms to and from h2"));
  EXPECT_EQ(verdict["restart_helps"], false);
}

// The rank on h1 is blocked for the added time. Round trips of 5 ms do not account for that, but losses at its host do.
TEST(TcpTrouble, ABlockedWorkerIsTheVictimOnlyOfGraveTroubleAtItsOwnHost) {
  const auto named = [](const Training& network) {
    Script script = Ranks{[](WorkerId id, Nanos now) {
                            const bool blocks = id == 1 && now >= kTcpOnset * kSecond;
                            return std::vector<Piece>{{"train", blocks ? ms(200) : ms(40), 100}};
                          },
                          4}
                        .write(kTcpWindows);
    Script figures = network.write();
    for (WorkerId id = 0; id < 4; ++id) {
      script[id].names = figures[id].names;
      script[id].vitals = figures[id].vitals;
      for (auto& [time, signs] : script[id].vitals) {
        signs.cpu_ns = time < kTcpOnset * kSecond ? ms(990) : ms(198);
        signs.run_queue_ns = 0;
      }
    }
    const Json verdict = reports(script, kTcpWindows).back()["verdict"];
    return verdict.value("kind", "") + " " + verdict.value("host", "") +
           (verdict.contains("second") ? ", and more" : "");
  };
  EXPECT_EQ(named({[](WorkerId, WorkerId to) { return to == 1 ? kLossy : kSound; }}), "slow_network h1");
  EXPECT_THAT(named({[](WorkerId, WorkerId to) { return to == 2 ? kLossy : kSound; }}), testing::EndsWith("and more"));
  EXPECT_THAT(named({[](WorkerId from, WorkerId to) { return from == 1 || to == 1 ? kQueued : kSound; }}),
              testing::StartsWith("slow_worker h1"));
}

// From the 16th second, rank 1's runs take four seconds, and it is blocked for most of each second.
TEST(TcpTrouble, AnOverdueRunThatIsPartlyBlockedIsTheLossyNetworksVictim) {
  const auto work = [](WorkerId id, Nanos now) {
    const Nanos length = id != 1 || now < kTcpOnset * kSecond ? ms(40) : now < ms(15'000) ? ms(200) : ms(4000);
    return std::vector<Piece>{{"train", length, 100}};
  };
  Script script = Ranks{work, 4}.write(kTcpWindows);
  Script figures = Training{[](WorkerId, WorkerId to) { return to == 1 ? kLossy : kSound; }}.write();
  for (WorkerId id = 0; id < 4; ++id) {
    script[id].names = figures[id].names;
    script[id].vitals = figures[id].vitals;
    for (auto& [time, signs] : script[id].vitals) {
      signs.cpu_ns = time < kTcpOnset * kSecond ? ms(990) : time < ms(15'000) ? ms(198) : ms(400);
      signs.run_queue_ns = 0;
    }
  }
  EXPECT_THAT(answers(reports(script, kTcpWindows), 14), testing::Each(HasSubstr("slow_network")));
}

TEST(TcpTrouble, AShortRoundTripHasNoClaimToTheTimeThatAHotKeyTakes) {
  const auto work = [](WorkerId id, Nanos now) {
    const bool is_hot = id == 2 && now >= kTcpOnset * kSecond;
    return std::vector<Piece>{is_hot ? Piece{"train", ms(120), 300} : Piece{"train", ms(40), 100}};
  };
  Script script = Ranks{work, 4}.write(kTcpWindows);
  Script figures = Training{[](WorkerId from, WorkerId to) { return from + to == 1 ? kQueued : kSound; }}.write();
  for (WorkerId id = 0; id < 4; ++id) {
    script[id].names = figures[id].names;
    script[id].vitals = figures[id].vitals;
  }
  for (const Json& report : reports(script, kTcpWindows) | std::views::drop(kTcpOnset + 3)) {
    EXPECT_EQ(report["verdict"]["kind"], "skew") << report["verdict"];
    EXPECT_FALSE(report["verdict"].contains("second")) << report["verdict"];
  }
}

TEST(TcpTrouble, ACycleThroughALossyNetworkIsADeadlockOnlyOnceItOutlastsTcpsBackOff) {
  constexpr int kHalt = kTcpOnset + 3;
  Script script = Training{[](WorkerId from, WorkerId to) { return from == 2 || to == 2 ? kLossy : kSound; }}.write();
  for (WorkerId id = 0; id < 4; ++id) {
    std::erase_if(script[id].lines, [](const Line& line) { return line.time >= kHalt * kSecond; });
    script.add(id, kHalt * kSecond, Kind::wait_on, id == 2 ? 1 : 2);
  }
  const std::vector<Json> all = reports(script, kTcpWindows);
  for (int window = kHalt; window < kHalt + 3; ++window)
    EXPECT_EQ(all[window]["verdict"]["kind"], "slow_network") << all[window]["verdict"];
  EXPECT_EQ(all.back()["verdict"].value("cycle", Json()), Json({1, 2}));
}

TEST(TcpTrouble, LossIntoAHostIsItsOwnThoughOnlyTheOthersSendAgain) {
  const Training inward{[](WorkerId, WorkerId to) { return to == 1 ? kLossy : kSound; }};
  EXPECT_THAT(inward.places(), ElementsAre("slow_network h1"));
  EXPECT_EQ(inward.last_verdict()["cause"], "packet_loss");
  EXPECT_THAT(inward.last_verdict()["text"], HasSubstr("of its packets into h1"));
  const Training outward{[](WorkerId from, WorkerId) { return from == 1 ? kLossy : kSound; }};
  EXPECT_THAT(outward.places(), ElementsAre("slow_network h1"));
  EXPECT_THAT(outward.last_verdict()["text"], HasSubstr("of its packets out of h1"));
}

TEST(TcpTrouble, LossOnOneWayAccusesNeitherEnd) {
  const auto one_way = [](WorkerId from, WorkerId to) { return from == 3 && to == 1 ? kLossy : kSound; };
  for (const WorkerId hosts : {4, 8}) EXPECT_THAT((Training{one_way, hosts}.places()), ElementsAre("slow_link h3 h1"));
}

TEST(TcpTrouble, FarMilderTroubleElsewhereDoesNotWidenIt) {
  TcpFigures noisy = kSound, choked = kQueued;
  noisy.round_trip_ns = ms(2);
  choked.round_trip_ns = ms(300);
  EXPECT_THAT(Training{[&](WorkerId from, WorkerId to) { return from == 2 || to == 2 ? choked : noisy; }}.places(),
              ElementsAre("slow_network h2"));
  const auto one_way = [&](WorkerId from, WorkerId to) {
    return from == 3 && to == 1 ? kLossy : from == 1 || to == 1 ? noisy : kSound;
  };
  EXPECT_THAT(Training{one_way}.places(), ElementsAre("slow_link h3 h1"));
}

TEST(TcpTrouble, TroubleEverywhereNamesNoHost) {
  for (const TcpFigures& figures : {kQueued, kLossy})
    EXPECT_THAT(Training{[&](WorkerId, WorkerId) { return figures; }}.places(), ElementsAre("slow_network"));
}

TEST(TcpTrouble, AHubIsOnlyALeadSinceNoOtherPairIsMeasured) {
  const auto star = [](WorkerId from, WorkerId to) {
    return from == 0 || to == 0 ? std::optional(kQueued) : std::nullopt;
  };
  EXPECT_THAT(Training{star}.places(), ElementsAre("slow_network h0, a lead"));
}

// The ranks form a chain, whose last card is slow. In one window the sound pair's round trip reads long too.
TEST(TcpTrouble, OneLongRoundTripDoesNotMoveTheFaultToTheMiddleOfAChain) {
  const auto chain = [](WorkerId from, WorkerId to) {
    return from + to == 2 ? std::nullopt : std::optional(queued_at_two(from, to));
  };
  Script script = Training{chain, 3}.write();
  for (const WorkerId id : {0, 1}) {
    for (const int window : {kTcpOnset, kTcpOnset + 1})
      script[id].vitals[(window + 1) * kSecond - 1].transfers.front().figures.round_trip_ns = ms(2);
  }
  const Json verdict = reports(script, kTcpWindows).back()["verdict"];
  EXPECT_EQ(verdict["kind"], "slow_link");
  EXPECT_THAT((std::set{verdict.value("from_host", ""), verdict.value("to_host", "")}), ElementsAre("h1", "h2"));
}

TEST(TcpTrouble, ASuspectsRateOfLossIsNotThatOfAFewPackets) {
  Script script = Training{[](WorkerId, WorkerId to) { return to == 1 ? kLossy : kSound; }}.write();
  script[0].vitals[kTcpWindows * kSecond - 1].transfers.front().figures = {10'000, ms(10), 9, 8, kSound.round_trip_ns};
  for (const WorkerId id : {0, 2, 3}) {
    for (int window = kTcpOnset; window < kTcpWindows; ++window)
      script[id].vitals[(window + 1) * kSecond - 1].transfers[id == 0 ? 0 : 1].figures.sending_ns = ms(30);
  }
  const std::string said = reports(script, kTcpWindows).back()["suspects"].dump();
  EXPECT_THAT(said, testing::ContainsRegex("loses 10(\\.[0-9])?% of its packets"));
  EXPECT_THAT(said, Not(HasSubstr("89%")));
}

TEST(TcpTrouble, AcknowledgementsThatAReceiverHoldsBackAreNotItsNetworks) {
  EXPECT_THAT(Training{[](WorkerId, WorkerId to) { return to == 2 ? kQueued : kSound; }}.places(),
              ElementsAre("slow_network, a lead"));
}

TEST(TcpTrouble, ARoundTripBetweenTwoHostsThatWaitForCoresMustBeLongerThanThatExplains) {
  const auto host_named = [](Nanos round_trip, WorkerId crowded_from, WorkerId crowded_to) {
    TcpFigures queued = kQueued;
    queued.round_trip_ns = round_trip;
    Script script =
        Training{[&](WorkerId from, WorkerId to) { return from == 2 || to == 2 ? queued : kSound; }}.write();
    for (WorkerId id = crowded_from; id <= crowded_to; ++id) {
      for (auto& [time, signs] : script[id].vitals) signs.run_queue_ns = ms(500);
    }
    return reports(script, kTcpWindows).back()["verdict"].value("host", "");
  };
  EXPECT_EQ(host_named(ms(5), 0, 3), "");
  EXPECT_EQ(host_named(ms(30), 0, 3), "h2");
  EXPECT_EQ(host_named(ms(5), 2, 2), "h2");
}

// Every rank's runs take longer for two seconds, so the collectives are as quick as ever.
TEST(TcpTrouble, AShortRoundTripBetweenIdleHostsIsNotBlamedForAPassingLoss) {
  const auto work = [](WorkerId, Nanos now) {
    return std::vector<Piece>{{"train", now >= ms(14'000) && now < ms(16'000) ? ms(60) : ms(40), 100}};
  };
  Script script = Ranks{work, 4}.write(kTcpWindows), figures = Training{queued_at_two}.write();
  for (WorkerId id = 0; id < 4; ++id) {
    script[id].names = figures[id].names;
    script[id].vitals = figures[id].vitals;
  }
  EXPECT_OPEN_BUG(1430, answers(reports(script, kTcpWindows), 0), Not(Contains(HasSubstr("slow_network"))));
}

TEST(TcpTrouble, AQueueThatMoreTrafficExplainsIsNoFaultOfTheCard) {
  const auto busier = [](WorkerId from, WorkerId to) {
    TcpFigures figures = queued_at_two(from, to);
    figures.bytes = figures == kQueued ? 3 * kSound.bytes : kSound.bytes;
    return figures;
  };
  EXPECT_THAT(Training{busier}.places(), ElementsAre("slow_network, a lead"));
}

TEST(TcpTrouble, AJobThatLosesNothingOrHasAlwaysFilledItsLinksHasNoFinding) {
  EXPECT_THAT((Training{.faulty = queued_at_two, .delay = 0}.places()), ElementsAre("none"));
  const auto full = [](WorkerId, WorkerId) { return kLossy; };
  EXPECT_THAT((Training{.faulty = full, .delay = 0, .before = kLossy}.places()), ElementsAre("none"));
}

TEST(TcpTrouble, WithoutFiguresOrWithAddressesThatHostsShareItSaysWhatWasNotMeasured) {
  const Training rdma{[](WorkerId, WorkerId) { return std::optional<TcpFigures>(); }};
  const Training translated{.faulty = queued_at_two, .own_address = [](WorkerId) { return "10.0.0.2"; }};
  for (const Training& job : {rdma, translated}) {
    EXPECT_THAT(job.places(), ElementsAre("slow_network, a lead"));
    EXPECT_THAT(job.last_verdict()["advice"], HasSubstr("No TCP traffic between their hosts was measured"));
  }
  EXPECT_OPEN_BUG(1320, rdma.last_verdict().contains("host"), true);
}

TEST(TcpTrouble, TheHostInWhichItMeetsIsTheFirstSuspectFromTheFirstWindow) {
  for (const TcpFigures& figures :
       {kQueued, TcpFigures{kSound.bytes, kSound.sending_ns, 35'000, 2100, kSound.round_trip_ns}}) {
    const Training job{[&](WorkerId from, WorkerId to) { return from == 2 || to == 2 ? figures : kSound; }};
    for (const Json& report : reports(job.write(), kTcpWindows) | std::views::drop(kTcpOnset))
      EXPECT_EQ(report["suspects"][0].value("host", ""), "h2") << report["suspects"];
  }
}

}  // namespace
}  // namespace holdup::analysis
