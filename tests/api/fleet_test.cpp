// Peers that each keep only some jobs' reports.
#include <future>

#include "api/fixture.hpp"

namespace holdup::api {
namespace {

// The first peer keeps `here`, and the other two keep `there`.
class ThreeKeepers : public testing::Test {
 protected:
  ThreeKeepers() {
    const auto keeping = std::make_shared<cluster::Keeping>();
    keeping->groups.assign(60, {{peers[0].address()}, {peers[0].address()}});
    const auto [one, other] = std::minmax({peers[1].address(), peers[2].address()});
    keeping->groups[keeping->number_of("there/a b")] = {{one, other}, {one, other}};
    for (TestPeer& each : peers) {
      each.backend.change([&](peer::Status& status) {
        status.self = each.address();
        status.keeping = keeping;
        for (const TestPeer& any : peers) status.peers.push_back({any.address(), true, true});
        std::ranges::sort(status.peers, {}, &peer::PeerState::address);
        status.jobs = {{.job = "here", .running = true, .published = kStart + 2},
                       {.job = there, .running = true, .published = kStart + 2}};
      });
      each.publish(&each == peers.data() ? "here" : there, "..3");
    }
  }

  void fall_behind(int peer) {
    peers.at(peer).backend.change([](peer::Status& status) { status.current = false; });
  }
  void catch_up(int peer) {
    peers.at(peer).backend.change([](peer::Status& status) { status.current = true; });
  }

  const std::string there = "there/a b";
  std::array<TestPeer, 3> peers{TestPeer(), TestPeer(), TestPeer()};
};

TEST_F(ThreeKeepers, AnyAnswersForAnyJob) {
  for (const char* resource : {"reports", "latest", "timeline", "incidents"})
    EXPECT_EQ(peers[0].get(job_path(there, resource)), peers[1].get(job_path(there, resource))) << resource;
  const std::string stream = job_path(there, "stream") + "after=1800000000&to=1800000002";
  EXPECT_EQ(peers[0].get(stream), peers[1].get(stream));
  EXPECT_EQ(peers[0].get(job_path(there, "reports") + "from=1900000000"), "");
  EXPECT_THAT([&] { peers[0].get(job_path(there, "reports") + "to=5"); }, refuses(Code::gone));
  EXPECT_THAT([&] { peers[1].get(job_path("nobody", "latest")); }, refuses(Code::not_found, "'here', 'there/a b'"));
}

TEST_F(ThreeKeepers, OneKeeperIsEnoughAndNoneIsNeverTakenForNoReports) {
  fall_behind(1);
  EXPECT_EQ(peers[0].json(job_path(there, "latest"))["window"], kStart + 2);
  fall_behind(2);
  for (const char* resource : {"reports", "latest", "stream", "bundle"})
    EXPECT_THAT([&] { peers[0].get(job_path(there, resource)); }, refuses(Code::unavailable)) << resource;
  const Json listed = peers[0].json("/api/v1/jobs")["jobs"].at(1);
  EXPECT_EQ(listed["waiting_for"], "the peers that keep its reports");
  EXPECT_FALSE(listed.contains("aged_out"));
}

TEST_F(ThreeKeepers, ARelayNeverServesLessThanBefore) {
  const std::map<std::string, std::string> queries{{"latest", ""}, {"reports", ""}, {"stream", "to=1800000005"}};
  WindowId newest = kStart + 2;
  for (const auto& [resource, query] : queries) {
    fall_behind(2);
    peers[1].publish(there, ".");
    EXPECT_THAT(peers[0].get(job_path(there, resource) + query), testing::HasSubstr(std::to_string(++newest)));

    // As after a pause, the other keeper does not yet know that it is behind.
    fall_behind(1);
    catch_up(2);
    for (const char* later : {"latest", "reports", "timeline", "incidents"})
      EXPECT_THAT([&] { peers[0].get(job_path(there, later)); }, refuses(Code::unavailable)) << resource << later;
    catch_up(1);
    EXPECT_EQ(peers[0].json(job_path(there, "latest"))["window"], newest) << resource;
    peers[2].publish(there, ".");
  }
}

TEST_F(ThreeKeepers, TheListOfJobsNeverGoesBack) {
  const auto listed = [&] {
    // A change of keepers has the list gathered afresh.
    peers[0].backend.change(
        [](peer::Status& status) { status.keeping = std::make_shared<cluster::Keeping>(*status.keeping); });
    return peers[0].json("/api/v1/jobs")["jobs"].at(1);
  };
  WindowId newest = kStart + 2;
  for (const auto& [ahead, behind] : {std::pair(1, 2), std::pair(2, 1)}) {
    fall_behind(behind);
    peers.at(ahead).publish(there, ".");
    EXPECT_EQ(listed()["last"], ++newest);
    catch_up(behind);
    EXPECT_EQ(listed()["last"], newest);
    fall_behind(ahead);
    EXPECT_EQ(listed()["waiting_for"], "the peers that keep its reports");
    catch_up(ahead);
    peers.at(behind).publish(there, ".");
  }

  peers[0].publish(there, "..");
  peers[0].backend.change([](peer::Status& status) { status.keeping = std::make_shared<cluster::Keeping>(); });
  EXPECT_EQ(listed()["last"], nullptr);
}

TEST_F(ThreeKeepers, ARelayNeverServesLessThanItHasStreamed) {
  fall_behind(2);
  const auto publish = [&](const Client::Headers&) { peers[1].publish(there, "."); };
  const auto read_on = [](std::string_view) { return true; };
  peers[0].client().stream(job_path(there, "stream") + "to=1800000003", kPatience, read_on, publish);
  fall_behind(1);
  catch_up(2);
  EXPECT_THAT([&] { peers[0].get(job_path(there, "latest")); }, refuses(Code::unavailable));
}

TEST_F(ThreeKeepers, ANewKeeperNeverServesLessThanItRelayed) {
  EXPECT_EQ(peers[0].json(job_path(there, "latest"))["window"], kStart + 2);
  peers[0].publish(there, "..");
  peers[0].backend.change([](peer::Status& status) { status.keeping = std::make_shared<cluster::Keeping>(); });
  EXPECT_THAT([&] { peers[0].get(job_path(there, "latest")); }, refuses(Code::unavailable));
  peers[0].publish(there, "3");
  EXPECT_EQ(peers[0].json(job_path(there, "latest"))["window"], kStart + 2);
}

TEST_F(ThreeKeepers, EachListsAllJobsAndHasMetricsOfItsOwn) {
  for (const TestPeer& peer : peers) {
    EXPECT_TRUE(eventually([&] {
      const Json jobs = peer.json("/api/v1/jobs")["jobs"];
      return jobs.size() == 2 && jobs[0].value("culprit", "") == "worker 3" &&
             jobs[1].value("culprit", "") == "worker 3";
    }));
    const Json one = peer.json("/api/v1/jobs?job=here")["jobs"];
    EXPECT_EQ(one.size(), 1);
    EXPECT_EQ(one.at(0)["last"], kStart + 2);
  }
  EXPECT_THAT(peers[0].get("/metrics"),
              testing::AllOf(testing::HasSubstr(R"("here")"), testing::Not(testing::HasSubstr(there))));
}

TEST_F(ThreeKeepers, OneStreamHasEachAnswerOfAllJobsOnce) {
  std::map<std::string, std::vector<Json>> answers;
  auto reading = std::async(std::launch::async, [&] {
    std::string text;
    peers[0].client().stream("/api/v1/answers", kPatience, [&](std::string_view part) {
      text += part;
      for (std::size_t end = 0; (end = text.find('\n')) != std::string::npos; text.erase(0, end + 1)) {
        if (!text.starts_with("data: ")) continue;
        const Json answer = Json::parse(text.substr(6, end - 6));
        if (answer["window"] > kStart + 2) answers[answer["job"]].push_back(answer);  // the index may lag
      }
      return answers["here"].size() < 3 || answers[there].size() < 3;
    });
  });
  while (reading.wait_for(std::chrono::milliseconds(100)) != std::future_status::ready) {
    for (TestPeer& each : peers) each.publish(&each == peers.data() ? "here" : there, "5");
  }
  reading.get();
  for (const auto& [job, its] : answers) {
    EXPECT_EQ(its.back()["verdict"]["worker"], 5);
    for (std::size_t i = 1; i < its.size(); ++i) EXPECT_GT(its[i]["window"], its[i - 1]["window"]) << job;
  }
}

}  // namespace
}  // namespace holdup::api
