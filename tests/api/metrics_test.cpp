// Nothing in /metrics may page for what is over.
#include "api/fixture.hpp"

namespace holdup::api {
namespace {

// At `now`, after a run that was harmed for 70 s, while a run awaits its report of `next`. Both count from that end.
std::string metrics_after_harm(std::uint32_t generation, WindowId next, WindowId now) {
  constexpr WindowId kEnd = kStart + 70;
  TestPeer peer;
  peer.publish("j", std::string(70, '3'));
  peer.get(job_path("j", "incidents"));  // waits for the index
  peer.backend.change([&](peer::Status& status) {
    status.time = window_start(kEnd + now);
    status.jobs = {{.job = "j", .generation = generation, .running = true, .published = kEnd - 1}};
    status.jobs[0].next = kEnd + next;
  });
  return peer.get("/metrics");
}

TEST(Metrics, ANewRunDoesNotInheritAnEndedSpellOfHarm) {
  EXPECT_THAT(metrics_after_harm(1, 0, 130), testing::HasSubstr("harmed_seconds{job_name=\"j\"} 70\n"));
  EXPECT_THAT(metrics_after_harm(2, 128, 130), testing::HasSubstr("harmed_seconds{job_name=\"j\"} 0\n"));
}

TEST(Metrics, ASpellThatANewRunWillContinueDoesNotEndBeforeItsFirstReport) {
  EXPECT_THAT(metrics_after_harm(2, 27, 34), testing::HasSubstr("harmed_seconds{job_name=\"j\"} 70\n"));
}

TEST(Metrics, APeerThatIsNotReadyGivesNoReportsAge) {
  TestPeer peer;
  peer.publish("j", "..");
  peer.backend.change([](peer::Status& status) { status.jobs = {{.job = "j", .running = true, .published = kStart}}; });
  EXPECT_THAT(peer.get("/metrics"), testing::HasSubstr("report_age_seconds"));
  peer.backend.change([](peer::Status& status) { status.ready = false; });
  EXPECT_THAT(peer.get("/metrics"), testing::Not(testing::HasSubstr("report_age_seconds")));
}

}  // namespace
}  // namespace holdup::api
