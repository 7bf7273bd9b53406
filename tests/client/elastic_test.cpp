// The library's side of jobs that declare no workers, and of their coordinators.
#include <gmock/gmock.h>

#include "client/delivery/source.hpp"
#include "client/local_peers.hpp"
#include "client/recording/roster.hpp"
#include "segment/incarnation.hpp"

namespace holdup::client::test {
namespace {

using wire::Dismissal;

struct ElasticJob : LocalPeers {
  ElasticJob() { options.workers = 0; }
};

TEST_F(ElasticJob, TakesAnyNumberBelowTheLimit) {
  start_peers();
  v1::Job job(options);
  EXPECT_FALSE(job.worker(kWorkerNumbers).get());
  EXPECT_STREQ(holdup_error(), "worker 2147483648 is outside the job, which has numbers below 2147483648");
  {
    const v1::Worker worker = job.worker(kWorkerNumbers - 1);
    job.relay().send(kWorkerNumbers - 1, 70'000, 0, 1);
  }
  EXPECT_EQ(finish(job).acknowledged, 1);
  EXPECT_EQ(events_of(kWorkerNumbers - 1).at(0).peer, 70'000);
}

TEST_F(ElasticJob, APacedWorkerBeginsWithItsFirstEvent) {
  start_peers();
  options.paced_from_ns = wall_clock() - 20 * kSecond;
  v1::Job job(options);
  const Nanos first = options.paced_from_ns + 5 * kSecond;
  holdup_worker* worker = holdup_worker_open(job.get(), 70'000, nullptr, nullptr, nullptr);
  holdup_output_at(worker, first);
  holdup_end_at(worker, first);
  finish(job);
  EXPECT_EQ(cluster.durable(70'000).size(), 1);
}

TEST_F(ElasticJob, TheFirstReasonStandsAndACloseStopsTheRest) {
  start_peers();
  v1::Job job(options);
  job.worker(0).output();
  EXPECT_TRUE(job.vouch(10, 10) && job.vouch(20, 10) && job.vouch(10, 10) && job.coordinate());
  EXPECT_TRUE(job.dismiss(19, HOLDUP_LOST) && job.dismiss(10, HOLDUP_STOPPED) && job.dismiss(30, HOLDUP_LOST));
  finish(job);
  std::vector<std::pair<WorkerId, Dismissal>> stated;
  for (const wire::Statement& statement : cluster.stated) {
    for (const wire::Vouch& vouch : statement.vouches) {
      if (vouch.is_dismissed()) stated.emplace_back(vouch.first, vouch.dismissal);
    }
  }
  EXPECT_THAT(std::set(stated.begin(), stated.end()),
              testing::ElementsAre(std::pair(10U, Dismissal::lost), std::pair(20U, Dismissal::stopped)));
}

TEST_F(ElasticJob, ACoordinatorIsToldOfItsMistakes) {
  v1::Job job(options);
  EXPECT_TRUE(job.vouch(10, 10) && job.vouch(kWorkerNumbers - 1));
  for (const auto& [first, count] : {std::pair(19U, 1U), {5, 6}, {5, 50}, {10, 9}}) {
    EXPECT_FALSE(job.vouch(first, count));
    EXPECT_THAT(holdup_error(), testing::HasSubstr("is in another process's block"));
  }
  EXPECT_FALSE(job.vouch(30, 0) || job.vouch(kWorkerNumbers) || job.vouch(30, UINT32_MAX));
  EXPECT_EQ(holdup_dismiss(job.get(), 10, 2), 0);
  EXPECT_EQ(holdup_coordinate(nullptr), 0);
  options.workers = 8;
  v1::Job fixed(options);
  EXPECT_FALSE(fixed.coordinate());
  EXPECT_THAT(holdup_error(), testing::HasSubstr("workers = 0"));
}

TEST(ElasticRoster, HasRoomAgainOnceAWorkerHasGone) {
  Roster roster(0, 16);
  const Worker* first = roster.open_worker(1'000'000, {});
  for (WorkerId worker = 1; worker < kMaxWorkers; ++worker) roster.open_worker(worker, {});
  EXPECT_THROW(roster.open_worker(0, {}), Error);
  roster.retire(first);
  EXPECT_NO_THROW(roster.open_worker(0, {}));
}

TEST(ElasticRelayLosses, KeepTheirSendersApart) {
  RelayLosses losses(0);
  const std::map<WorkerId, std::uint64_t> dropped{{0, 1}, {1, 2}, {1U << 20U, 3}, {kWorkerNumbers - 1, 4}};
  for (const auto& [sender, count] : dropped) {
    for (std::uint64_t i = 0; i < count; ++i) losses.add(kSecond, sender);
  }
  std::map<WorkerId, std::uint64_t> told;
  losses.collect(0, [&](const Record& lost) { told[lost.sender] += lost.value; });
  EXPECT_EQ(told, dropped);
}

struct ElasticSource : testing::Test {
  static constexpr WindowId kFirst = 1000;

  void open_and_fail(WorkerId worker) {
    source.open({worker, segment::kLivesInAProcess}, window_start(kFirst));
    source.fail({worker, segment::kLivesInAProcess}, window_start(kFirst));
  }
  // Returns the last.
  wire::Statement close_windows(int count, bool acknowledged) {
    Blob envelope;
    for (; count > 0; --count) {
      envelope = source.close_window();
      source.settle(segment::peek(envelope.view()), acknowledged);
    }
    return unpack<wire::Statement>(segment::contents_of(envelope.view()));
  }

  Vouches vouches{[] { return 1; }};
  wire::Deaths deaths;
  Source source{{.source = 1}, kFirst, vouches, deaths};
};

TEST_F(ElasticSource, RepeatsFailuresAndDismissalsUntilTheyAreAcknowledged) {
  for (const WorkerId worker : {1, 2, 3}) open_and_fail(worker);
  vouches.vouch(10, 1, window_start(kFirst));
  vouches.dismiss(10, Dismissal::lost, window_start(kFirst));
  const wire::Statement unheard = close_windows(100, false);
  EXPECT_EQ(unheard.lives.size(), 3);
  EXPECT_EQ(unheard.vouches.size(), 1);
  const wire::Statement heard = close_windows(2, true);
  EXPECT_EQ(heard.lives.size(), 1);
  EXPECT_EQ(heard.vouches.size(), 0);
}

TEST_F(ElasticSource, KeepsItsHelloWithinTheLimitThroughAnOutage) {
  source.open({0, segment::kLivesInAProcess}, window_start(kFirst));
  for (WorkerId worker = 1; worker <= wire::kMaxStatedLives; ++worker) open_and_fail(worker);
  const wire::Statement hello = source.news(0, kFirst);
  EXPECT_LE(hello.lives.size(), wire::kMaxStatedLives);
  EXPECT_EQ(hello.lives.at(0).worker, 0);
}

}  // namespace
}  // namespace holdup::client::test
