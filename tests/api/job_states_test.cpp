// A job with no report to show may be starting, late or long over.
#include <fmt/format.h>

#include "api/fixture.hpp"

namespace holdup::api {
namespace {

TEST(JobStates, ANewRunHasNeitherTheLastOnesAnswerNorItsAge) {
  TestPeer peer;
  peer.publish("j", "333");
  const auto begin_at = [&](WindowId first, WindowId now) {
    peer.backend.change([&](peer::Status& status) {
      status.time = window_start(now);
      status.jobs = {{.job = "j", .generation = 2, .running = true, .published = kStart + 2, .next = first}};
    });
    return peer.json("/api/v1/jobs")["jobs"][0];
  };
  Json job = begin_at(kStart + 4, kStart + 4);
  EXPECT_TRUE(job["overdue"] && job.value("starting", false)) << job;

  begin_at(kStart + 60, kStart + 61);
  EXPECT_TRUE(peer.json("/api/v1/status")["problems"].empty());
  job = begin_at(kStart + 60, kStart + 80);
  EXPECT_TRUE(job["overdue"] && !job.value("starting", false)) << job;
  EXPECT_THAT(peer.get("/api/v1/status"), testing::HasSubstr("are 20 s behind"));
}

TEST(JobStates, ARemovedPeerThatReportsWaitForIsNamedWithItsRemedy) {
  TestPeer peer;
  peer.backend.change([](peer::Status& status) {
    status.time = window_start(kStart + 30);
    status.peers = {{"dead:1"}};
    status.jobs = {{.job = "j", .running = true, .waiting_for_peers = {"dead:1", "removed:1"}, .next = kStart}};
  });
  const std::string problems = peer.json("/api/v1/status")["problems"].dump();
  EXPECT_THAT(problems, testing::HasSubstr("holdup admin give-up removed:1"));
  EXPECT_THAT(problems, testing::Not(testing::HasSubstr("give-up dead:1")));
}

TEST(JobStates, AFirstReportThatNeverComesIsLate) {
  TestPeer peer;
  peer.backend.change([](peer::Status& status) {
    status.time = window_start(kStart + 30);
    status.jobs = {{.job = "j", .running = true, .next = kStart}};
  });
  EXPECT_THAT(peer.get("/metrics"), testing::HasSubstr("report_age_seconds{job_name=\"j\"} 30\n"));
}

TEST(JobStates, AReportFromBeforeTheDateWentBackIsNotCurrent) {
  TestPeer peer;
  peer.publish("j", "...");
  peer.backend.change([](peer::Status& status) {
    status.time = window_start(kStart + 3 - 3600);
    status.jobs = {{.job = "j", .running = true, .published = kStart + 2}};
  });
  const Json job = peer.json("/api/v1/jobs")["jobs"][0];
  EXPECT_TRUE(job["overdue"] && !job["fresh"]) << job;
  EXPECT_THAT(job.value("waiting_for", ""), testing::HasSubstr("clocks"));
  EXPECT_THAT(peer.json("/api/v1/status")["problems"].dump(), testing::HasSubstr("have gone back"));
  EXPECT_THAT(peer.get("/metrics"), testing::HasSubstr("report_age_seconds{job_name=\"j\"} 3600\n"));
}

TEST(JobStates, AJobThatBeginsAfterTheDateWentBackIsAProblem) {
  TestPeer peer;
  peer.backend.change([](peer::Status& status) {
    status.time = window_start(kStart - 3600);
    status.planned = kStart - 3599;
    status.jobs = {{.job = "j", .running = true, .next = kStart}};
  });
  const auto problems = [&] { return peer.json("/api/v1/status")["problems"].dump(); };
  EXPECT_THAT(problems(), testing::Not(testing::HasSubstr("have gone back"))) << "a paced job may begin ahead";
  peer.backend.change([](peer::Status& status) { status.planned = kStart; });
  EXPECT_THAT(problems(), testing::HasSubstr("have gone back"));
  EXPECT_THAT(peer.json("/api/v1/jobs")["jobs"][0].value("waiting_for", ""), testing::HasSubstr("clocks"));
  EXPECT_THAT(peer.get("/metrics"), testing::HasSubstr("report_age_seconds{job_name=\"j\"} 3600\n"));
}

TEST(JobStates, ReportsThatHaveAllAgedOutAreGone) {
  TestPeer peer;
  peer.backend.change([](peer::Status& status) {
    status.time = window_start(kStart + 100'000);
    status.jobs = {{.job = "j", .published = kStart}};
  });
  for (const char* resource : {"reports", "incidents", "latest"}) {
    EXPECT_THAT([&] { peer.get(job_path("j", resource)); }, refuses(Code::gone, "aged out")) << resource;
  }
  const auto follow = [&](const std::string& query) {
    peer.client().stream(job_path("j", "stream") + query, kPatience, [](std::string_view) { return false; });
  };
  for (const std::string& query : {fmt::format("to={}", kStart), fmt::format("after={}", kStart - 1)})
    EXPECT_THAT([&] { follow(query); }, refuses(Code::gone, "aged out")) << query;
  EXPECT_NO_THROW(follow(fmt::format("after={}", kStart))) << "it waits for the next run";
  EXPECT_TRUE(peer.json("/api/v1/jobs")["jobs"][0].value("aged_out", false));
}

}  // namespace
}  // namespace holdup::api
