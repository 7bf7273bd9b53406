// Nothing in /metrics may page for what is over.
#include "api/fixture.hpp"

namespace holdup::api {
namespace {

TEST(Metrics, ANewRunDoesNotInheritAnEndedSpellOfHarm) {
  TestPeer peer;
  peer.publish("j", std::string(70, '3'));
  peer.get(job_path("j", "incidents"));  // waits for the index
  const auto metrics_of = [&](std::uint32_t generation) {
    peer.backend.change([&](peer::Status& status) {
      status.time = window_start(kStart + 200);
      status.jobs = {{.job = "j", .generation = generation, .running = true, .published = kStart + 69}};
    });
    return peer.get("/metrics");
  };
  EXPECT_THAT(metrics_of(1), testing::HasSubstr("harmed_seconds{job_name=\"j\"} 70\n"));
  EXPECT_THAT(metrics_of(2), testing::HasSubstr("harmed_seconds{job_name=\"j\"} 0\n"));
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
