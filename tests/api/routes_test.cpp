#include <fmt/format.h>

#include <fstream>
#include <future>

#include "api/fixture.hpp"
#include "api/index.hpp"

namespace holdup::api {
namespace {

using testing::HasSubstr;
using testing::Not;

std::string lines(const std::string& job, WindowId first, std::string_view story) {
  std::string text;
  for (const char letter : story) text += make_report(job, first++, letter) + '\n';
  return text;
}

TEST(Routes, ServeReportsByteForByteFromAnyWindow) {
  TestPeer peer;
  const std::string story = "..3p?...............3";
  peer.publish("j", story);
  EXPECT_EQ(peer.get(job_path("j", "reports")), lines("j", kStart, story));
  EXPECT_EQ(peer.get(job_path("j", "reports") + fmt::format("from={}&limit=3", kStart + 2)),
            lines("j", kStart + 2, "3p?"));
  EXPECT_EQ(peer.get(job_path("j", "reports") + fmt::format("from=0&to={}", kStart + 1)), lines("j", kStart, ".."));
  EXPECT_EQ(peer.get(job_path("j", "reports") + fmt::format("from={}", kStart + 99)), "");
  EXPECT_EQ(peer.get(job_path("j", "latest")), lines("j", kStart + 20, "3"));
}

TEST(Routes, TheListOfJobsSaysWhichAreDownAfterAFailure) {
  for (const std::string state : {"stopped", "fine"}) {
    TestPeer peer;
    const std::string report = make_judged(kStart, R"({"kind":"restarting","incident":"r"})", state);
    peer.backend.reports().append(std::array{store::Published{"j", kStart, 0, store::Published::compress(report)}});
    ASSERT_TRUE(eventually([&] { return peer.json("/api/v1/jobs")["jobs"][0].contains("kind"); }));
    EXPECT_EQ(peer.json("/api/v1/jobs")["jobs"][0]["failed"], state == "stopped");
  }
}

TEST(Routes, APathInAPeersUrlIsKept) {
  const TestPeer peer;
  const auto get = [&](const std::string& rest) {
    return Client(peer.client().url() + rest, std::nullopt).get("/api/v1/jobs", kPatience);
  };
  for (const char* rest : {"/", "/#job=a/b", "/index.html?x", "/api/v1/status"}) EXPECT_NO_THROW(get(rest)) << rest;
  EXPECT_THAT([&] { get("/staging/"); }, refuses(Code::not_found));
}

TEST(Routes, AJobsNameMayHoldAnything) {
  TestPeer peer;
  for (const std::string job : {"a/b/reports", "..", "100% + ?#&=", "\"<é>\\\n\x1b[2J", "%2F", "*"}) {
    peer.publish(job, ".");
    EXPECT_EQ(peer.json(job_path(job, "latest"))["job"], job);
    EXPECT_EQ(peer.json("/api/v1/jobs/-/latest?job=" + percent_encode(job))["job"], job);
  }
  EXPECT_EQ(peer.json("/api/v1/jobs/a/b/reports/latest")["job"], "a/b/reports");
  EXPECT_THAT(peer.get("/metrics"), HasSubstr(R"(holdup_workers{job_name="\"<é>\\\\x0a\\x1b[2J"} 1)"));
}

TEST(Routes, RefusalsSayWhatExists) {
  TestPeer peer;
  peer.publish("j", "...");
  EXPECT_THAT([&] { peer.get(job_path("k", "latest")); }, refuses(Code::not_found, "the cluster has 'j'"));
  for (const char* resource : {"reports", "timeline", "incidents", "bundle"}) {
    EXPECT_THAT([&] { peer.get(job_path("j", resource) + "to=5"); }, refuses(Code::gone, "from 2027-01-15T08:00:00Z"));
  }
  EXPECT_THAT([&] { peer.get(job_path("j", "reports") + "limit=-1"); }, refuses(Code::bad_request, "'limit'"));
  EXPECT_THAT([&] { peer.get(job_path("j", "reports") + "from=2&to=1"); }, refuses(Code::bad_request));
  EXPECT_THAT([&] { peer.get("/../index.html"); }, refuses(Code::not_found));
}

TEST(Routes, APeerThatHasNotCaughtUpGivesNoAnswers) {
  TestPeer peer;
  peer.publish("j", "3");
  peer.backend.change([](peer::Status& status) {
    status.current = status.ready = false;
    status.why_not_ready = "fetching reports";
  });
  for (const char* resource : {"reports", "latest", "stream", "timeline", "incidents", "bundle"}) {
    EXPECT_THAT([&] { peer.get(job_path("j", resource)); }, refuses(Code::unavailable, "fetching reports"));
  }
  EXPECT_THAT([&] { peer.get("/api/v1/jobs"); }, refuses(Code::unavailable));
  EXPECT_THAT([&] { peer.get("/readyz"); }, refuses(Code::unavailable));
  EXPECT_EQ(peer.get("/healthz"), "ok\n");
  EXPECT_THAT(peer.json("/api/v1/status")["problems"].dump(), HasSubstr("fetching reports"));
  EXPECT_THAT(peer.get("/metrics"), Not(HasSubstr("holdup_verdict")));
}

TEST(Routes, APeerThatFindsDamageGivesNoAnswersUntilItsReportsAreBack) {
  TestPeer peer;
  peer.backend.change([](peer::Status& status) { status.jobs = {{.job = "j"}}; });
  peer.publish("j", "..3");
  peer.get(job_path("j", "timeline"));  // so that the index has done its reading
  const std::vector<store::Published> sound = peer.backend.reports().read("j", 0, 3);
  for (const auto& file : std::filesystem::directory_iterator(peer.directory.path() / "reports")) {
    if (file.file_size() > 0) std::fstream(file.path()).seekp(-4, std::ios::end) << "torn";
  }
  const std::string last = job_path("j", "reports") + fmt::format("from={}", kStart + 2);
  for (const std::string& path :
       {job_path("j", "latest"), last, job_path("j", "latest"), std::string("/api/v1/jobs")}) {
    EXPECT_THAT([&] { peer.get(path); }, refuses(Code::unavailable, "damage")) << path;
  }
  peer.backend.reports().restore(sound);
  EXPECT_EQ(peer.get(last), lines("j", kStart + 2, "3"));
}

TEST(Routes, MetricsNameTheCulpritUntilTheAnswerIsOld) {
  TestPeer peer;
  peer.publish("j", ".333");
  EXPECT_TRUE(eventually([&] {
    return peer.get("/metrics").find(R"({job_name="j",kind="slow_worker",culprit="worker 3",host=""} 3)") !=
           std::string::npos;
  }));
  peer.backend.change([](peer::Status& status) {
    status.time += 30 * kSecond;
    status.jobs = {{.job = "j", .running = true, .published = kStart + 3}};
  });
  EXPECT_THAT(peer.get("/metrics"),
              AllOf(Not(HasSubstr("slow_worker")), HasSubstr("age_seconds{job_name=\"j\"} 30\n")));
  EXPECT_EQ(peer.json("/api/v1/jobs")["jobs"][0]["fresh"], false);
}

TEST(Routes, MetricsNameNoHostThatIsNotKnownToBeAtFault) {
  for (const bool unsure : {false, true}) {
    TestPeer peer;
    Json verdict{{"kind", "slow_worker"}, {"worker", 3}, {"host", "h"}, {"incident", "s"}, {"confirmed", true}};
    if (unsure) verdict["machine_unsure"] = true;
    peer.backend.change([&](peer::Status& status) { status.time = window_start(kStart + 1); });
    peer.backend.reports().append(std::vector<store::Published>{
        {"j", kStart, 0, store::Published::compress(make_judged(kStart, verdict.dump(), "slower"))}});
    peer.get(job_path("j", "incidents"));  // waits for the index
    EXPECT_THAT(peer.get("/metrics"), HasSubstr(fmt::format(R"(culprit="worker 3",host="{}")", unsure ? "" : "h")));
  }
}

TEST(Routes, MetricsGiveHealthAndHarmButNoHarmForAStandingFinding) {
  TestPeer peer;
  const auto metrics_after = [&](WindowId window, const std::string& report) {
    peer.backend.change([&](peer::Status& status) { status.time = window_start(window + 1); });
    peer.backend.reports().append(std::vector<store::Published>{
        {"j", window, window == kStart ? 0 : window - 1, store::Published::compress(report)}});
    peer.get(job_path("j", "incidents"));  // waits for the index
    return peer.get("/metrics");
  };
  EXPECT_THAT(metrics_after(
                  kStart, make_judged(kStart, R"({"kind":"skew","worker":3,"incident":"s","standing":true})", "fine")),
              AllOf(HasSubstr("harmed_seconds{job_name=\"j\"} 0\n"), Not(HasSubstr("incident_seconds")),
                    HasSubstr(R"(standing_finding{job_name="j",kind="skew",culprit="worker 3",host=""} 1)")));
  const std::string slow =
      R"({"kind":"slow_dependency","dependency":"db","cause":"blocked","incident":"d","lost_ms":380})";
  EXPECT_THAT(metrics_after(kStart + 1, make_judged(kStart + 1, slow, "slower", {{"health", {{"throughput", 0.62}}}})),
              AllOf(HasSubstr("harmed_seconds{job_name=\"j\"} 1\n"), HasSubstr(R"(state="slower"} 1)"),
                    HasSubstr("throughput_ratio{job_name=\"j\"} 0.62\n"), Not(HasSubstr("latency_ratio")),
                    HasSubstr(R"(kind="slow_dependency",culprit="dependency db")"), HasSubstr(R"(cause="blocked"} 1)"),
                    HasSubstr("lost_seconds{job_name=\"j\"} 0.38\n")));
  peer.backend.change([](peer::Status& status) { status.ready = false; });
  EXPECT_THAT(peer.get("/metrics"), Not(HasSubstr("harmed_seconds")));
}

TEST(Routes, AnOverdueJobSaysWhatItWaitsForEvenIfOnlyAnotherPeerKnows) {
  TestPeer peer, assembler;
  peer.publish("j", "3");
  peer::JobState job{.job = "j", .generation = 1, .workers = 8, .running = true, .sealed = kStart, .published = kStart};
  const auto entry = [&](Nanos later) {
    peer.backend.change([&](peer::Status& status) {
      status.time = window_start(kStart + 1) + later;
      status.jobs = {job};
      status.peers = {{.address = assembler.address(), .live = true}};
    });
    return peer.json("/api/v1/jobs")["jobs"][0];
  };
  EXPECT_EQ(entry(kSecond)["overdue"], false);
  EXPECT_EQ(entry(4 * kSecond)["waiting_for"], "the peers to collect its events");
  assembler.backend.change([&](peer::Status& status) {
    status.jobs = {job};
    status.jobs[0].waiting_for_workers = {5};
  });
  EXPECT_TRUE(eventually([&] { return entry(4 * kSecond)["waiting_for"] == "events from worker 5"; }));
  job.sealed = kStart + 1;
  EXPECT_EQ(entry(4 * kSecond)["waiting_for"], "the peers to analyse its events");
  job.running = false;
  EXPECT_EQ(entry(4 * kSecond)["overdue"], false);
  EXPECT_EQ(peer.json(job_path("j", "incidents"))["incidents"][0]["ongoing"], false);
}

TEST(Routes, AStreamWaitsForItsJobAndEndsAfterItsRange) {
  TestPeer peer;
  std::string events;
  peer.client().stream(job_path("j", "stream") + fmt::format("after={}&to={}", kStart, kStart + 2), kPatience,
                       [&](std::string_view part) {
                         if (events.empty()) peer.publish("j", ".3 .");
                         events += part;
                         return true;
                       });
  EXPECT_THAT(events, testing::StartsWith(":\n\n"));
  EXPECT_EQ(events.substr(events.find("id:")),
            fmt::format("id: {}\ndata: {}\n\nevent: end\ndata:\n\n", kStart + 1, make_report("j", kStart + 1, '3')));
}

TEST(Routes, AStreamRefusesToSkipReports) {
  TestPeer peer;
  const store::Published late{"j", kStart, kStart - 1, store::Published::compress(make_report("j", kStart, '.'))};
  peer.backend.reports().append({&late, 1});
  EXPECT_THAT([&] { peer.get(job_path("j", "stream") + fmt::format("after={}", kStart - 2)); }, refuses(Code::gone));
  EXPECT_THAT([&] { peer.get(job_path("j", "stream") + fmt::format("to={}", kStart - 1)); }, refuses(Code::gone));
  EXPECT_THAT(peer.get(job_path("j", "stream") + fmt::format("after={}&to={}", kStart - 1, kStart)), HasSubstr("id:"));
}

TEST(Routes, AStreamEndsWhenItsPeerLosesTheLedgerOrStops) {
  TestPeer peer;
  std::promise<void> started;
  auto reading = std::async(std::launch::async, [&, client = peer.client(), first = true]() mutable {
    try {
      client.stream(job_path("j", "stream"), kPatience, [&](std::string_view) {
        if (std::exchange(first, false)) started.set_value();
        return true;
      });
    } catch (const Unreachable&) {  // the connection may close before the last chunk
    }
  });
  started.get_future().wait();
  peer.restart();
  EXPECT_EQ(reading.wait_for(kPatience), std::future_status::ready);

  peer.backend.change([](peer::Status& status) { status.ready = false; });
  EXPECT_EQ(peer.get(job_path("j", "stream")), "");
}

TEST(Routes, ObjectivesAreCheckedAndOverrideTheJobsOwn) {
  TestPeer peer;
  peer.backend.objectives.of_job = "backlog=7";
  const auto order = [&](const Json& text) {
    const Json body{{"order", "objectives"}, {"job", "j"}, {"objectives", text}};
    return Json::parse(peer.client().post("/api/v1/orders", body, kPatience)).at("objectives").dump();
  };
  EXPECT_EQ(order("latency=500ms"), R"([{"name":"latency","limit":0.5}])");
  EXPECT_THAT([&] { order("latency=1s,backlog=x"); }, refuses(Code::bad_request, "backlog=x"));
  for (const Json& bad : {Json(" , "), Json(3), Json()}) EXPECT_THAT([&] { order(bad); }, refuses(Code::bad_request));
  EXPECT_THAT(peer.get(job_path("j", "objectives")), HasSubstr(R"("set_by_command":"latency=500ms")"));
  EXPECT_EQ(order("none"), "[]");
  EXPECT_EQ(order(""), R"([{"name":"backlog","limit":7.0}])");
}

TEST(Routes, OrdersReachTheBackend) {
  TestPeer peer;
  const auto order = [&](const char* what) {
    return peer.client().post("/api/v1/orders", {{"order", what}, {"peer", "a:1"}}, kPatience);
  };
  EXPECT_THAT(order("drain"), HasSubstr("draining a:1"));
  EXPECT_THAT([&] { order("give-up"); }, refuses(Code::conflict, "still alive"));
  EXPECT_THAT([&] { order("reboot"); }, refuses(Code::bad_request));
  EXPECT_THAT([&] { order("accept"); }, refuses(Code::bad_request));
  EXPECT_THAT(peer.client().post("/api/v1/orders", {{"order", "accept"}, {"job", "j"}}, kPatience),
              HasSubstr("accepted j"));
  const auto dismiss = [&](const Json& workers) {
    return peer.client().post("/api/v1/orders", {{"order", "dismiss"}, {"job", "j"}, {"workers", workers}}, kPatience);
  };
  EXPECT_THAT(dismiss({7, 8}), HasSubstr("dismissed 2 of j"));
  for (const Json& bad : {Json(7), Json({-1, 2}), Json({1, "2"}), Json({1, 1ULL << 31U})})
    EXPECT_THAT([&] { dismiss(bad); }, refuses(Code::bad_request));
  EXPECT_THAT([&] { peer.get("/api/v1/orders"); }, refuses(Code::method_not_allowed));
}

TEST(Routes, EveryDescribedPathExists) {
  TestPeer peer;
  peer.publish("j", ".");
  const Json paths = peer.json("/api/v1/openapi.json")["paths"];
  ASSERT_GT(paths.size(), 10);
  for (const auto& [pattern, methods] : paths.items()) {
    const std::string path = fmt::format(fmt::runtime(pattern), fmt::arg("job", "j"));
    if (methods.contains("get")) {
      EXPECT_NO_THROW(peer.get(fmt::format("{}?to={}", path, kStart))) << path;
    }
  }
}

TEST(IndexMemory, IsTakenFromTheJobWithTheMost) {
  TestPeer peer(0, {.timelines = 32 * kKiB});
  const std::string incident = "3333" + std::string(20, '.');
  peer.publish("long", incident + std::string(1000, '.') + incident);
  peer.publish("short", incident);
  const auto count = [&](const char* job) { return peer.json(job_path(job, "incidents"))["incidents"].size(); };
  EXPECT_TRUE(eventually([&] { return count("long") == 1; }));
  EXPECT_EQ(count("short"), 1);
}

class SavedIndex : public testing::Test {
 protected:
  SavedIndex() {
    peer.publish("j",
                 std::string(Index::kReportsPerFile - 2, '.') + "3333" + std::string(2 * Index::kReportsPerFile, 'p'));
    before = answers();
  }
  std::string answers() const { return peer.get(job_path("j", "timeline")) + peer.get(job_path("j", "incidents")); }
  std::vector<std::filesystem::path> files() const {
    std::vector<std::filesystem::path> found;
    for (const auto& entry : std::filesystem::directory_iterator(peer.directory.path() / "incidents/summaries")) {
      if (entry.path().extension() == ".summaries") found.push_back(entry);
    }
    std::ranges::sort(found);
    return found;
  }

  TestPeer peer;
  std::string before;
};

TEST_F(SavedIndex, IsUsedAfterARestart) {
  std::filesystem::file_time_type written;
  peer.restart([&] { written = last_write_time(files().at(2)); });
  EXPECT_EQ(answers(), before);
  EXPECT_EQ(last_write_time(files().at(2)), written);
}

TEST_F(SavedIndex, IsRebuiltIfAFileIsDamagedOrLost) {
  for (const std::size_t victim : {0, 1, 2}) {
    peer.restart([&] { std::fstream(files().at(victim)).seekp(100) << "damage"; });
    EXPECT_EQ(answers(), before);
    peer.restart([&] { remove(files().at(victim)); });
    EXPECT_EQ(answers(), before);
  }
}

}  // namespace
}  // namespace holdup::api
