// A cluster that is offered more jobs than its CPU can carry.
#include <gmock/gmock.h>

#include "peer/hazards.hpp"
#include "segment/envelope.hpp"
#include "sim/source.hpp"

namespace holdup::peer {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::HasSubstr;
using testing::Le;

// Three peers whose analysis is saturated by about 25 jobs.
class Admission : public testing::Test {
 protected:
  static constexpr std::size_t kAssured = 3, kOffered = 50, kLeastFit = 8, kMostFit = 14;

  Admission() {
    for (const char* address : {"a", "b", "c"}) add_peer(address);
    EXPECT_TRUE(within(10, [&] { return is_healthy(); }));
  }

  void add_peer(const wire::Address& address) {
    const sim::Machine::Settings settings{.reports{.bytes = kGiB},
                                          .fleet_above = 2,
                                          .assured_jobs = kAssured,
                                          .cores = 0.027,
                                          .analysis_time = 60 * kMillisecond};
    peers.try_emplace(address, stage, address, settings).first->second.start();
  }
  void start(const std::string& job, const std::string& run = "1") {
    client::Courier::Options options{job, run, 1, {"a", "b", "c"}};
    options.on_refusal = [this, job](const std::string& reason) { told[job] = reason; };
    sources.erase(job);
    sources.try_emplace(job, stage, oracle.history(job), job, options, std::vector<WorkerId>{0}, 0);
  }
  void offer(std::size_t jobs) {
    for (std::size_t i = 0; i < jobs; ++i) start(fmt::format("job{}", i));
  }
  void end(const std::vector<std::string>& jobs) {
    for (const std::string& job : jobs) sources.at(job).finish();
    run(2);
    for (const std::string& job : jobs) sources.erase(job);
  }
  void run(int seconds) { stage.world.run_for(seconds * kSecond); }
  bool within(int seconds, const std::function<bool()>& holds) {
    for (int tenths = 0; tenths < 10 * seconds && !holds(); ++tenths) stage.world.run_for(kSecond / 10);
    return holds();
  }
  bool is_healthy() {
    return std::ranges::all_of(peers, [](const auto& peer) { return hazards(*peer.second.status()).empty(); });
  }
  WindowId now() const { return window_at(stage.world.now()); }
  // The running jobs that have a report of the last few seconds.
  std::vector<std::string> watched() {
    std::vector<std::string> jobs;
    for (const auto& [job, source] : sources) {
      if (oracle.reports(job).contains(now() - 4)) jobs.push_back(job);
    }
    return jobs;
  }
  // Of all reports of the windows from that one on.
  Nanos longest_delay(WindowId from) {
    Nanos longest = 0;
    for (const auto& [job, source] : sources) {
      for (const auto& [window, report] : oracle.reports(job)) {
        if (window < from) continue;
        EXPECT_TRUE(report.complete) << job;
        longest = std::max(longest, report.published_at - window_start(window + 1));
      }
    }
    return longest;
  }
  std::size_t refused_at(const wire::Address& peer) { return peers.at(peer).status()->admission->refused.size(); }

  sim::Stage stage{1, std::getenv("HOLDUP_NARRATE") != nullptr};
  sim::Oracle oracle{stage};
  std::map<wire::Address, sim::Machine> peers;
  std::map<std::string, std::string> told;  // what each job's library has printed
  std::map<std::string, sim::Source> sources;
};

TEST_F(Admission, KeepsTheAdmittedJobsOnTimeThroughAPeersLossAndTellsTheOthers) {
  offer(kOffered);
  run(25);
  const WindowId steady = now();
  run(10);
  const std::vector<std::string> admitted = watched();
  EXPECT_THAT(admitted.size(), AllOf(Ge(kLeastFit), Le(kMostFit)));
  EXPECT_LT(longest_delay(steady), 2 * kSecond);
  // The last room may be found at any time, and its job has no report yet.
  for (const auto& [address, peer] : peers) {
    EXPECT_EQ(refused_at(address), kOffered - peer.status()->jobs.size());
    EXPECT_LE(peer.status()->jobs.size(), std::min(admitted.size() + 1, kMostFit));
  }
  EXPECT_THAT(peers.at("c").status()->admission->reason, HasSubstr("% busy"));
  EXPECT_TRUE(is_healthy());
  for (const auto& [job, source] : sources) {
    if (peers.at("a").status()->job(job) != nullptr) continue;
    EXPECT_THAT(told[job], HasSubstr("the cluster is full"));
    EXPECT_TRUE(oracle.reports(job).empty());
  }

  peers.at("a").kill();  // the one that decides
  run(15);
  EXPECT_THAT(watched(), testing::IsSupersetOf(admitted));
  EXPECT_LT(longest_delay(steady), 3 * kSecond);
  EXPECT_EQ(refused_at("c"), kOffered - watched().size());
  sources.clear();
  EXPECT_TRUE(within(30, [&] { return oracle.caught_up(); }));
  oracle.check_reports();
}

TEST_F(Admission, RacingHellosTakeNoMoreThanTheAssuredPlacesOfAMachineThatOthersFill) {
  for (auto& [address, peer] : peers) peer.others_busy = 1;
  run(3);
  stage.ledger.holds_up = [](const ledger::Transaction& transaction) {
    const auto creates = [](const ledger::Write& write) { return write.key.starts_with("stream/"); };
    return std::ranges::any_of(transaction.writes, creates) ? 400 * kMillisecond : 0;
  };
  offer(kOffered);
  run(3);
  EXPECT_EQ(peers.at("b").status()->jobs.size(), kAssured);
  run(10);
  EXPECT_GE(watched().size(), kAssured);
}

TEST_F(Admission, AClusterThatItsAssuredJobsFillBecomesAFleetWhenAnotherWaits) {
  for (auto& [address, peer] : peers) {
    peer.kill();
    peer.settings.fleet_above = kAssured;
    peer.settings.cores = 0.001;
    peer.start();
  }
  offer(kAssured);
  run(15);
  EXPECT_FALSE(oracle.keeping().is_fleet());
  start("another");
  run(5);
  EXPECT_EQ(refused_at("a"), 1);
  EXPECT_TRUE(oracle.keeping().is_fleet());
}

TEST_F(Admission, ACrowdIsGivenTurnsThatKeepItsCostFixed) {
  constexpr std::size_t kCrowd = 1'500;
  offer(kOffered);
  run(15);
  sim::Loop loop(stage.world);
  sim::Network network(stage.fabric, loop, "crowd");
  std::size_t requests = 0;
  std::map<std::string, Nanos> turns;
  const auto ask = [&](const std::string& job, const std::function<void(Nanos)>& then) {
    const cluster::Admit request{{}, job, 1};
    network.call("a", wire::to_frame(cluster::Admit::kType, request), kSecond, [then](wire::Frame reply) {
      then(wire::from_frame<cluster::Admit::Reply>(std::move(reply)).turn_in);
    });
  };
  const std::function<void(const std::string&)> keep_asking = [&](const std::string& job) {
    ++requests;
    ask(job, [&, job](Nanos turn_in) {
      turns[job] = stage.world.now() + turn_in;
      loop.after(turn_in > 0 ? turn_in : 3 * kSecond, [&, job] { keep_asking(job); });
    });
  };
  for (std::size_t i = 0; i < kCrowd; ++i)
    loop.after(kMillisecond * static_cast<Nanos>(i), [&, i] { keep_asking(fmt::format("crowd{}", i)); });
  run(20);
  requests = 0;
  run(20);
  EXPECT_LT(requests, 20 * 125);
  EXPECT_GE(refused_at("c"), kCrowd - kMostFit);

  const auto [last, turn] = *std::ranges::max_element(turns, {}, [](const auto& each) { return each.second; });
  Nanos second_sources_turn = 0;
  ask(last, [&](Nanos turn_in) { second_sources_turn = stage.world.now() + turn_in; });
  run(1);
  EXPECT_LT(std::abs(second_sources_turn - turn), 100 * kMillisecond);
}

// In a crowd a job is told at once that its turn is far off, so it may have given up even a short backlog.
TEST_F(Admission, AJobThatHasGivenItsEventsUpBeginsAfterThem) {
  run(3);
  sim::Loop loop(stage.world);
  sim::Network network(stage.fabric, loop, "other cell");
  const WindowId asked_in = now();
  cluster::Admit::Reply reply;
  network.call("a", wire::to_frame(cluster::Admit::kType, cluster::Admit{{}, "job", 1, asked_in - 4, 0, true}), kSecond,
               [&](wire::Frame frame) { reply = wire::from_frame<cluster::Admit::Reply>(std::move(frame)); });
  run(1);
  EXPECT_TRUE(reply.admitted);
  EXPECT_GE(reply.earliest, asked_in - 1);
}

// A library of 0.6 takes any other answer for a passing hitch, and asks ten times a second.
TEST_F(Admission, ARefusedJobIsToldToWaitWhileNothingCanBeDecided) {
  peers.at("a").kill();  // the one that decides
  sim::Loop loop(stage.world);
  sim::Network network(stage.fabric, loop, "refused");
  const auto is_told_to_wait = [&] {
    const wire::Statement hello{.kind = wire::Statement::Kind::hello,
                                .source = 1,
                                .launch{"1", 1},
                                .window = now(),
                                .deadline = now() + 5,
                                .lives{{0, wire::LifeState::running, stage.world.now(), stage.world.now()}}};
    const wire::Hello request{"job", {segment::enclose(now(), pack(hello))}, true};
    wire::Hello::Reply reply;
    network.call("b", wire::to_frame(wire::Hello::kType, request), kSecond,
                 [&](wire::Frame frame) { reply = wire::from_frame<wire::Hello::Reply>(std::move(frame)); });
    run(1);
    return reply.unadmitted && reply.over_limit;
  };
  EXPECT_TRUE(is_told_to_wait());
  peers.at("c").kill();
  run(10);
  EXPECT_TRUE(is_told_to_wait());
}

TEST_F(Admission, AJobKeepsItsPlaceThroughItsRestartAndThePeers) {
  offer(kOffered);
  run(30);
  const std::vector<std::string> admitted = watched();
  end(admitted);
  run(15);
  for (const std::string& job : admitted) EXPECT_FALSE(peers.at("a").status()->job(job)->running);
  for (auto& [address, peer] : peers) peer.kill();
  for (auto& [address, peer] : peers) peer.start();
  run(20);
  for (const std::string& job : admitted) start(job, "2");
  run(20);
  EXPECT_THAT(watched(), testing::IsSupersetOf(admitted));
  EXPECT_LE(watched().size(), kMostFit) << "their places were given away";
}

TEST_F(Admission, ARefusedJobBeginsWithNoBacklogOnceOthersHaveGone) {
  offer(kOffered / 2);
  run(30);
  std::vector<std::string> placed;
  const std::optional<Status> status = peers.at("a").status();
  std::ranges::transform(status->jobs, std::back_inserter(placed), &JobState::job);
  const WindowId vacated = now();
  end(placed);
  run(90);
  const std::vector<std::string> admitted = watched();
  EXPECT_GE(admitted.size(), kLeastFit);
  for (const std::string& job : admitted) EXPECT_GE(oracle.reports(job).begin()->first, vacated) << job;
  EXPECT_LT(longest_delay(vacated), 3 * kSecond);
  sources.clear();
  EXPECT_TRUE(within(30, [&] { return oracle.caught_up(); }));
  oracle.check_reports();
}

TEST_F(Admission, MorePeersAdmitMoreJobs) {
  offer(kOffered);
  run(30);
  const std::size_t before = watched().size();
  for (const char* address : {"d", "e", "f"}) add_peer(address);
  run(40);
  EXPECT_GE(watched().size(), 3 * before / 2);
  EXPECT_LT(longest_delay(now() - 10), 2 * kSecond);
}

TEST_F(Admission, KeepsTheBacklogsOfJobsThatBeganInAnOutage) {
  offer(kAssured + 1);
  run(15);
  for (auto& [address, peer] : peers) peer.kill();
  run(5);
  const std::vector<std::string> newcomers{"new0", "new1", "new2"};
  for (const std::string& job : newcomers) start(job);
  const WindowId began = now();
  run(35);
  for (auto& [address, peer] : peers) peer.start();
  ASSERT_TRUE(within(120, [&] { return watched().size() == sources.size(); }));
  for (const std::string& job : newcomers) EXPECT_EQ(oracle.reports(job).begin()->first, began) << job;
  EXPECT_THAT(told, testing::IsEmpty());
}

}  // namespace
}  // namespace holdup::peer
