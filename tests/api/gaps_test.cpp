// A job's history with reports missing from its middle.
#include <fmt/format.h>

#include "api/fixture.hpp"

namespace holdup::api {
namespace {

class Gap : public testing::Test {
 protected:
  Gap() {
    peer.publish("j", std::string(10, '.'));
    peer.backend.reports().append(reports(15, 40, '.'));
  }

  static std::vector<store::Published> reports(WindowId from, WindowId to, char letter) {
    std::vector<store::Published> made;
    for (WindowId window = kStart + from; window <= kStart + to; ++window)
      made.push_back({"j", window, window - 1, store::Published::compress(make_report("j", window, letter))});
    return made;
  }
  Client::Headers read(const std::string& path) {
    return peer.client().stream(path, kPatience, [&](std::string_view part) {
      body += part;
      return true;
    });
  }
  std::size_t incidents() const { return peer.json(job_path("j", "incidents"))["incidents"].size(); }

  TestPeer peer;
  std::string body;
};

TEST_F(Gap, IsNamedBesideTheReportsAroundIt) {
  EXPECT_EQ(read(job_path("j", "reports"))["holdup-gaps"], fmt::format("{}-{}", kStart + 10, kStart + 14));
  EXPECT_EQ(std::ranges::count(body, '\n'), 36);
}

TEST_F(Gap, IsNoOutage) {
  const Json timeline = peer.json(job_path("j", "timeline"));
  EXPECT_FALSE(timeline.contains("unreported"));
  EXPECT_THAT(timeline.value("aged_out", ""), testing::HasSubstr("were published"));
}

TEST_F(Gap, EndsAStream) {
  EXPECT_THROW(read(fmt::format("{}to={}", job_path("j", "stream"), kStart + 40)), Error);
  EXPECT_THAT(body, testing::Not(testing::HasSubstr(fmt::format("id: {}", kStart + 15))));
  EXPECT_THAT([&] { read(fmt::format("{}after={}", job_path("j", "stream"), kStart + 9)); }, refuses(Code::gone));
}

TEST_F(Gap, IsLeftOutOfAnExport) {
  EXPECT_GT(std::stoll(read(job_path("j", "bundle"))["holdup-windows"]), kStart + 14 + analysis::kHorizonWindows);
}

TEST_F(Gap, TheIncidentsFollowWhatIsFilledIn) {
  EXPECT_EQ(incidents(), 0);
  peer.backend.reports().prepend(reports(10, 14, '3'), kStart + 15);
  EXPECT_TRUE(eventually([&] { return incidents() == 1; }));
}

TEST(Refusals, AreToldOfAJobThatHadEndedAndIsLaunchedAgain) {
  TestPeer peer;
  peer.publish("j", "...");
  peer.backend.change([](peer::Status& status) {
    status.jobs.clear();
    status.refused_jobs["j"] = "at 10.0.0.7, because its token is wrong";
  });
  EXPECT_TRUE(eventually([&] { return peer.json("/api/v1/jobs")["jobs"][0].value("complete", false); }));
  EXPECT_TRUE(peer.json("/api/v1/jobs")["jobs"][0].contains("refused"));
}

}  // namespace
}  // namespace holdup::api
