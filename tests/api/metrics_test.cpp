// Nothing in /metrics may page for what is over.
#include <sstream>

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

// The job's 10 reports are healthy, and it has been harmed in the early answers of the 70 windows from 200 on.
std::string metrics_behind_backlog(WindowId next, WindowId now) {
  TestPeer peer;
  peer.publish("j", std::string(10, '.'));
  peer.get(job_path("j", "incidents"));
  for (WindowId window = 200; window < 270; ++window)
    peer.backend.present->add("j", make_report("j", kStart + window, '3'));
  peer.backend.change([&](peer::Status& status) {
    status.time = window_start(kStart + now);
    status.jobs = {{.job = "j", .generation = 1, .running = true, .published = kStart + next - 1}};
    status.jobs[0].sealed = kStart + next - 1;
    status.jobs[0].next = kStart + next;
  });
  return peer.get("/metrics");
}

TEST(Metrics, BehindABacklogAJobPagesFromItsEarlyAnswers) {
  const std::string text = metrics_behind_backlog(10, 271);
  EXPECT_THAT(text, testing::HasSubstr("harmed_seconds{job_name=\"j\"} 70\n"));
  EXPECT_THAT(text, testing::Not(testing::HasSubstr("harmed_seconds{job_name=\"j\"} 0\n")));
  EXPECT_THAT(text, testing::HasSubstr("paging_seconds{job_name=\"j\",kind=\"slow_worker\""));
  EXPECT_THAT(text, testing::HasSubstr("report_age_seconds{job_name=\"j\"} 261\n"));
}

TEST(Metrics, EarlyAnswersGiveWayOnceTheyAreOldOrTheReportsHaveCaughtUp) {
  EXPECT_THAT(metrics_behind_backlog(10, 290), testing::HasSubstr("harmed_seconds{job_name=\"j\"} 0\n"));
  EXPECT_THAT(metrics_behind_backlog(268, 271), testing::HasSubstr("harmed_seconds{job_name=\"j\"} 0\n"));
}

// Of a job that has every kind of series, and whatever is in `more`.
std::string fullest_metrics(Json more) {
  TestPeer peer;
  more["health"] = {{"throughput", 0.5}, {"latency", 2}, {"since_output_ms", 10}};
  for (int op = 0; op < 32; ++op) {
    more["operators"].push_back(
        {{"op", std::to_string(op)}, {"share", 0.01}, {"busy", 0.1}, {"records", 5}, {"ns_per_record", 9}});
  }
  for (const int worker : {0, 1}) {
    const Json verdict{{"kind", "slow_worker"},   {"worker", worker},  {"incident", std::to_string(worker)},
                       {"standing", worker == 0}, {"confirmed", true}, {"cause", "paused"},
                       {"lost_ms", 500}};
    peer.backend.reports().append(std::vector<store::Published>{
        {"j", kStart + worker, worker * kStart,
         store::Published::compress(make_judged(kStart + worker, verdict.dump(), "slower", more))}});
  }
  peer.backend.change([](peer::Status& status) {
    status.time = window_start(kStart + 2);
    status.jobs = {{.job = "j", .running = true, .published = kStart + 1}};
  });
  peer.get(job_path("j", "incidents"));  // waits for the index
  return peer.get("/metrics");
}

int series_of_jobs(const std::string& text) {
  std::istringstream metrics(text);
  int series = 0;
  for (std::string line; std::getline(metrics, line);) series += line.find("job_name=") != line.npos ? 1 : 0;
  return series;
}

// docs/reference/metrics.md gives this number. Operators have what is left of it, in fours.
TEST(Metrics, AJobHasAtMost72Series) {
  const auto fills_the_bound = testing::AllOf(testing::Gt(72 - 4), testing::Le(72));
  EXPECT_THAT(series_of_jobs(fullest_metrics(Json::object())), fills_the_bound);
  Json more{{"objectives_for_s", 1}, {"labels", {{"owner", "a\"\n"}}}, {"measures", {{"checkpoint_upload", 3}}}};
  for (const char* name : {"latency", "backlog", "throughput", "progress"}) {
    more["measures"][name] = 2.5;
    more["objectives"].push_back({{"name", name}, {"limit", 1}, {"met", false}, {"breached_s", 2}});
  }
  const std::string metrics = fullest_metrics(more);
  EXPECT_THAT(series_of_jobs(metrics), fills_the_bound);
  for (const char* line :
       {R"(latency_seconds{job_name="j"} 2.5)", R"(backlog_records{job_name="j"} 2.5)",
        R"(records_per_second{job_name="j"} 2.5)", R"(checkpoint_upload_seconds{job_name="j"} 3)",
        R"(objective_met{job_name="j",objective="backlog"} 0)", R"(job_labels{job_name="j",owner="a\"\\x0a"} 1)",
        R"(paging_seconds{job_name="j",kind="slow_worker",host=""} 2)", R"(operator_busy_ratio{job_name="j",op="2"})"})
    EXPECT_THAT(metrics, testing::HasSubstr(line));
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
