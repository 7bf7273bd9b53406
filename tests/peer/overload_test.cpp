// Load shedding, on a simulated cluster whose analysis, links or disks are only so fast.
#include "analysis/open_bugs.hpp"
#include "peer/lives_fixture.hpp"

namespace holdup::peer {
namespace {

// A job of six workers, each in a process of its own, and a neighbour of two.
class Overload : public Lives {
 protected:
  static constexpr std::uint32_t kWorkers = 6;
  static constexpr int kLaunched = 5, kOnset = 20, kEnd = kOnset + 60;

  Overload() {
    restart_with_least_weight(1);
    at(kLaunched);
  }

  void restart_with_least_weight(std::uint64_t weight) {
    for (auto& [address, peer] : peers) peer.settings.least_shed_weight = weight;
    kill_peers();
    start_peers();
  }

  void start_jobs(std::uint32_t declared = kWorkers) {
    for (WorkerId worker = 0; worker < kWorkers; ++worker) processes.push_back(&launch({"1", declared}, {worker}));
    if (declared == 0) {
      for (WorkerId worker = 1; worker < kWorkers; ++worker) processes.front()->vouch(worker);
      processes.front()->coordinate();
    }
    launch({"1", 2}, {0, 1}, 0, "neighbour");
    at(kOnset);
  }

  // These set the part of the peers' time, or of the links', that the job needs in full.
  void load_analysis(double part) {
    for (auto& [address, peer] : peers) {
      if (peer.boot() == nullptr) continue;
      peer.boot()->loop.survey_time = seconds(0.3 * part);
      peer.boot()->loop.light_stream = record("neighbour").stream;
    }
  }
  void load_links(double part) {
    for (const Source* each : processes) stage.fabric.blob_time[each->address()] = seconds(part * 3 / 2 / 11);
  }

  // From a window's start until a third one from there on has been analysed, as a fault needs.
  double time_to_answer(int onset) {
    int window = onset;
    for (int analysed = 0; analysed < 3; ++window) analysed += report(window).shed < kSlicesPerWindow ? 1 : 0;
    return window - onset + published_after(window - 1);
  }

  // Returns the part of the slices that were analysed.
  double expect_answers_in_time(const std::function<void(double)>& load, double part) {
    load(part);
    at(kEnd);
    load(0.7);
    at(kEnd + 30);
    int kept = 0;
    for (int window = kOnset; window < kEnd; ++window) {
      EXPECT_LE(time_to_answer(window), 10) << window;
      kept += kSlicesPerWindow - report(window).shed;
      expect_every_event_told(window);
    }
    for (int window = kEnd + 13; window < kEnd + 28; ++window)
      EXPECT_TRUE(report(window).complete && published_after(window) < 2) << window;
    for (const auto& [window, each] : oracle.reports("neighbour")) {
      const bool prompt = window < first + kOnset || each.published_at < window_start(window + 1) + kSecond;
      EXPECT_TRUE(each.complete && prompt) << window - first;
    }
    return static_cast<double>(kept) / (kSlicesPerWindow * (kEnd - kOnset));
  }

  void expect_every_event_told(int window) {
    std::map<WorkerId, std::uint64_t> recorded, told = report(window).events_by_worker;
    for (const auto& [id, segment] : oracle.history("job").segments_of(first + window))
      recorded[id.second.worker] += segment.recorded.events;
    for (const auto& [worker, events] : report(window).dropped_by_worker) told[worker] += events;
    EXPECT_EQ(told, recorded) << window;
    for (const auto& [worker, reason] : report(window).missing) EXPECT_EQ(reason, "dropped") << window;
  }

  void expect_nothing_shed_through(int last) {
    at(last);
    for (int window = kOnset; window <= last; ++window) ASSERT_EQ(report(window).shed, 0) << window;
  }

  int planned_to_shed(int window) {
    at(window);
    const ledger::Write& span = stage.ledger.contents().at(cluster::keys::span(first + window));
    return unpack<wire::Span>(*span.value).shed_of(record().stream).slices;
  }

  void TearDown() override {
    Lives::TearDown();
    if (!HasFailure() && !stage.narrated) return;
    std::cerr << "window: tenths of a second late/slices shed";
    for (const auto& [window, each] : oracle.reports("job"))
      std::cerr << fmt::format(" {}:{}/{}", window - first,
                               (each.published_at - window_start(window + 1)) / kSliceLength, each.shed);
    std::cerr << '\n';
  }

  std::vector<Source*> processes;
  const std::function<void(double)> analysis = [this](double part) { load_analysis(part); };
  const std::function<void(double)> links = [this](double part) { load_links(part); };
};

TEST_F(Overload, OfTheAnalysisLeavesThePresentInTime) {
  start_jobs();
  EXPECT_GT(expect_answers_in_time(analysis, 1.5), 0.5);
}

TEST_F(Overload, OfTheLinksLeavesThePresentInTime) {
  start_jobs();
  EXPECT_GT(expect_answers_in_time(links, 1.5), 0.3);
}

// The first answers take up to 15 s, since the surveys of the first windows cannot be called back.
TEST_F(Overload, OfThreeTimesTheCapacityComesToLeaveThePresentInTime) {
  start_jobs();
  load_analysis(3);
  for (int window = kOnset; window < kEnd; ++window) {
    EXPECT_LT(published_after(window), 8) << window;
    EXPECT_TRUE(window < kOnset + 10 || time_to_answer(window) <= 10) << window;
    expect_every_event_told(window);
  }
}

TEST_F(Overload, ByAnElasticJobLeavesThePresentInTime) {
  start_jobs(0);
  EXPECT_GT(expect_answers_in_time(analysis, 1.5), 0.5);
}

TEST_F(Overload, StillShowsWhoDiesAndWhoEnds) {
  start_jobs();
  load_analysis(4);
  at(40.15);
  kill(*processes[1]);
  processes[2]->finish();
  ASSERT_GT(report(40).shed, 2);
  EXPECT_EQ(report(42).missing.at(0), "dropped");
  EXPECT_EQ(report(42).missing.at(1), "silent");
  EXPECT_FALSE(report(42).lists(2));
}

TEST_F(Overload, IsNotWhatALongPauseLeaves) {
  start_jobs();
  load_analysis(0.7);
  load_links(0.4);
  pause_peers();
  at(kOnset + 20);
  resume_peers();
  expect_nothing_shed_through(110);
}

TEST_F(Overload, IsNotAHiccup) {
  start_jobs();
  load_analysis(0.7);
  load_links(0.7);
  for (const int pause : {1, 2, 3, 4}) {
    at(kOnset * pause);
    pause_peers();
    at(kOnset * pause + pause);
    resume_peers();
  }
  expect_nothing_shed_through(100);
}

TEST_F(Overload, IsNotOnePeersFailure) {
  start_jobs();
  load_analysis(0.6);
  load_links(0.6);
  loop_of("a").pause();
  at(35);
  loop_of("a").resume();
  at(50);
  peers.at("b").kill();
  at(65);
  peers.at("b").start();
  load_analysis(0.5);
  at(80);
  loop_of("c").survey_time *= 10;
  expect_nothing_shed_through(100);
}

TEST_F(Overload, IsNotLateTelemetryOrOnePoorLink) {
  start_jobs();
  load_analysis(0.7);
  for (Source* each : std::span(processes).subspan(1)) each->lateness = 5 * kSecond;
  stage.fabric.blob_time[processes.front()->address()] = 200 * kMillisecond;
  expect_nothing_shed_through(60);
}

TEST_F(Overload, IsNotALedgerThatIsAway) {
  start_jobs();
  load_analysis(0.7);
  ++stage.ledger.outages;
  at(kOnset + 8);
  --stage.ledger.outages;
  expect_nothing_shed_through(60);
}

TEST_F(Overload, EndsForAJobOfAFleetThoughItSendsItsSlicesInBatches) {
  for (auto& [address, peer] : peers) peer.settings.fleet_above = 0;
  kill_peers();
  start_peers();
  at(2 * kLaunched);
  start_jobs();
  load_links(3);
  at(kOnset + 20);
  load_links(0);
  ASSERT_GT(report(kOnset + 19).shed, 0);
  for (int window = kOnset + 50; window < kOnset + 70; ++window) ASSERT_EQ(report(window).shed, 0) << window;
}

// No window is sealed until the whole backlog is in, since the grace waits for that.
TEST_F(Overload, IsNotABacklogThatShrinksSlowlyBesideAnAbsentWorker) {
  start_jobs(kWorkers + 1);
  load_links(0.7);
  pause_peers();
  at(kOnset + 15);
  resume_peers();
  at(80);
  expect_nothing_shed_through(90);
}

// As when the sources' first burst overflows a switch's queue, and some connections back off.
TEST_F(Overload, IsNotABacklogOfWhichSomeSourcesDeliverNothingForSeconds) {
  start_jobs();
  load_links(0.5);
  pause_peers();
  at(kOnset + 30);
  resume_peers();
  at(kOnset + 32);
  for (const Source* each : std::span(processes).first(3)) stage.fabric.blob_time[each->address()] *= 10;
  at(kOnset + 38);
  load_links(0.5);
  expect_nothing_shed_through(100);
}

TEST_F(Overload, IsABacklogThatGoesOnGrowing) {
  start_jobs();
  pause_peers();
  at(kOnset + 30);
  load_links(2);
  resume_peers();
  EXPECT_GT(planned_to_shed(kOnset + 50), 0);
  load_links(0);
}

// The job is heavy enough to shed only if five of its workers count.
TEST_F(Overload, ThatLetsNothingInForAWhileDoesNotMakeTheJobSeemLight) {
  restart_with_least_weight(12'500);
  at(2 * kLaunched);
  start_jobs();
  load_links(3);
  at(kOnset + 10);
  load_links(20);
  at(kEnd);
  load_links(3);
  for (int window = kEnd + 20; window < kEnd + 30; ++window) {
    ASSERT_GT(report(window).shed, 0) << window;
    expect_every_event_told(window);
  }
  load_links(0);
}

// Its sources already lag when further workers make it heavy enough to shed.
TEST_F(Overload, OfAJobThatGrowsInStepsIsNoBacklogOfAnOutage) {
  restart_with_least_weight(20'000);
  at(2 * kLaunched);
  start_jobs(2 * kWorkers);
  load_links(2);
  at(kOnset + 15);
  for (WorkerId worker = 0; worker < kWorkers; ++worker) processes[worker]->open(kWorkers + worker);
  EXPECT_GT(planned_to_shed(kOnset + 29), 0);
  load_links(0);
  double latest = 0;
  for (int window = kOnset + 15; window < kOnset + 20; ++window) latest = std::max(latest, published_after(window));
  EXPECT_OPEN_BUG(624, latest, testing::Le(10));
}

// The first windows wait out the grace, and are then sealed together.
TEST_F(Overload, OfTwoJobsFromTheirStartLeavesNoSealedWindowWaitingForTenSeconds) {
  at(kOnset + 0.5);
  launch({"1", 4}, {0, 1, 2, 3}, 0, "neighbour");
  launch({"1", 2}, {0, 1});
  for (auto& [address, peer] : peers) loop_of(address).survey_time = seconds(0.9);
  for (int window = kOnset; window < kOnset + 20; ++window)
    EXPECT_LT(published_after(window) - sealed_after(window), 10) << window;
}

}  // namespace
}  // namespace holdup::peer
