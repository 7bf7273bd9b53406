// Jobs that declare no workers and have no coordinator.
#include "peer/elastic_fixture.hpp"
#include "segment/envelope.hpp"

namespace holdup::peer {
namespace {

TEST_F(Elastic, ProcessesComeAndGoInOneGenerationAndEachWindowWaits) {
  at(1.5);
  Source& last_number = launch(run, {kWorkerNumbers - 1});
  at(2.5);
  driver.finish();
  last_number.finish();
  at(3.5);
  launch(run, {70'000}, 5.3);
  EXPECT_EQ(amiss_through(6), "");
  EXPECT_EQ(generation(6), generation(0));
  EXPECT_NEAR(sealed_after(5), 6.25, 0.25);
  EXPECT_GT(report(1).events_by_worker.at(kWorkerNumbers - 1), 0);
  EXPECT_GT(report(3).events_by_worker.at(70'000), 0);
}

TEST_F(Elastic, ADeadProcessAndAFailedWorkerAreListedForAMinute) {
  Source& dying = launch(run, {10});
  driver.open(5);
  at(2.5);
  kill(dying);
  driver.abandon(5);
  EXPECT_EQ(amiss_through(65), "2-61: 5 silent, 10 silent; 62: 5 silent, 10 silent, 5 expired, 10 expired");
}

TEST_F(Elastic, AProcessThatExitsLateInALongOutageIsListedThroughoutIt) {
  Source& leaving = launch(run, {10});
  at(8.5);
  kill_peers();
  at(78.5);
  kill(leaving);
  at(80.5);
  start_peers();
  for (int window = 14; window <= 78; ++window) EXPECT_TRUE(report(window).lists(10)) << window;
}

TEST_F(Elastic, AProcessThatDeclaresWorkersIsTold) {
  driver.open(5);
  at(1.5);
  const Source& stray = launch({"", 3}, {2});
  at(12);
  EXPECT_EQ(stray.problem(), "the job is elastic, with workers = 0, and this process says 3");
  EXPECT_EQ(amiss_through(3), "1-3: 2 refused");
}

TEST_F(Pair, AProcessThatSaysElasticIsTold) {
  at(1.5);
  const Source& stray = launch({"1", 0}, {70'000});
  at(12);
  EXPECT_EQ(stray.problem(), "the job is running with 2 workers, and this process says 0, which means elastic");
  EXPECT_EQ(amiss_through(3), "1-3: 70000 refused");
}

TEST_F(Elastic, AHelloThatBringsTooManyWorkersIsTurnedAway) {
  at(8);
  wire::Statement hello{.source = 1, .window = first + 8, .deadline = first + 20};
  for (WorkerId worker = 1; worker <= kMaxWorkers; ++worker) hello.lives.push_back({worker});
  const auto reply = ask("a", wire::Hello{"job", {segment::enclose(hello.window, pack(hello))}});
  EXPECT_EQ(std::tuple(reply.status, reply.over_limit), std::tuple(wire::HelloStatus::retry, true));
  EXPECT_EQ(reply.reason, "the job is over its limit of 16384 workers at once");
}

TEST_F(Elastic, SoAreTheSegmentsOfAWorkerTooMany) {
  at(1.5);
  wire::Put put{record().stream};
  for (WorkerId worker = 0; worker <= kMaxWorkers; ++worker) {
    put.blobs.push_back(segment::encode({.header = {first_slice(first + 2), {1000 * worker, 1}}}));
  }
  const auto reply = ask("a", put);
  EXPECT_EQ(std::ranges::count(reply.statuses, wire::PutStatus::invalid), 1);
  EXPECT_EQ(reply.reason, "the job is over its limit of 16384 workers at once");
  peers.at("a").kill();  // the oracle knows of no such segments
}

TEST_F(Lives, ALaunchersWordReachesTheRosterOfAJobThatHasClosed) {
  const wire::Launch run{"1", 0};
  Source& frozen = launch(run, {0});
  at(2.5);
  frozen.loop.pause();
  at(80.5);
  ASSERT_TRUE(record().is_closed());
  const wire::Statement stop{.kind = wire::Statement::Kind::stop,
                             .source = *frozen.process().sources.begin(),
                             .launch = run,
                             .window = first + 80,
                             .deadline = first + 110,
                             .stopped_at = world.now(),
                             .failed = true};
  kill(frozen);
  EXPECT_EQ(ask("a", wire::Hello{"job", {segment::enclose(stop.window, pack(stop))}}).status, wire::HelloStatus::filed);
  at(85.5);
  ++machine;
  launch(run, {1});
  EXPECT_TRUE(report(86).complete);
}

TEST_F(Elastic, ADismissalDoesNotReachBackToTheSecondsInWhichItsProcessRan) {
  ++machine;
  Source& other = launch(run, {7});
  at(2.05);
  cut_off(other);
  at(15.3);
  kill(other);
  dismiss({7});
  EXPECT_EQ(amiss_through(17), "2-14: 7 silent; 15: 7 silent, 7 expired");
}

TEST_F(Elastic, NorDoesItTakeAProcessThatIsOnlyLateOutOfAnEarlyAnswer) {
  driver.open(1);  // or the worker that it sends to would be absent
  launch(run, {10, 11}, 5);
  at(10.5);
  dismiss({11});
  std::vector<std::string> answers;
  sim::Machine::Boot& peer = *peers.at("a").boot();
  const auto ask_early = [&]() -> wire::Task<> {
    answers.push_back(co_await peer.node.early_answer("job", first + 9));
  };
  for (int half_seconds = 22; half_seconds < 32; ++half_seconds) {
    at(half_seconds / 2.0);
    peer.orders.spawn(ask_early());
  }
  EXPECT_EQ(amiss_through(16), "");
  EXPECT_THAT(answers, testing::AllOf(testing::SizeIs(10),
                                      testing::Each(testing::Not(testing::HasSubstr(R"("complete":true)")))));
}

TEST_F(Elastic, ANewRunTakesOverOnceItIsAsLarge) {
  driver.open(5);
  at(1.5);
  Source& next = launch({"2", 0}, {20});
  at(3.5);
  next.open(21);
  EXPECT_EQ(amiss_through(5), "1-2: 20 refused; 3: 20 refused, 21 refused; 4-5: 0 refused, 5 refused");
}

}  // namespace
}  // namespace holdup::peer
