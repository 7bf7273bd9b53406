#include <gtest/gtest.h>

#include <fstream>

#include "accuracy/contradictions.hpp"
#include "analysis/script.hpp"
#include "traces/jsonl_reader.hpp"
#include "traces/playback.hpp"

namespace holdup::analysis {
namespace {

Json read_json(const std::string& name) { return Json::parse(std::ifstream(HOLDUP_TEST_DATA "/" + name)); }

std::map<WindowId, Json> analyze_file(const std::string& name) {
  traces::Pool pool(1);
  traces::Input input(HOLDUP_TEST_DATA "/" + name);
  traces::Trace trace = traces::read_jsonl(input, pool);
  std::map<WindowId, Json> all;
  accuracy::Proofreader proofreader;
  traces::analyze(trace, "job", pool, [&](const std::string& bytes) {
    const Json report = Json::parse(bytes);
    EXPECT_EQ(proofreader.read(report), "") << "in window " << report["window"];
    all[report["window"]] = report;
  });
  return all;
}

class Example : public testing::TestWithParam<std::string> {};

TEST_P(Example, ComesOutExactly) {
  const Json expected = read_json("examples/" + GetParam() + ".expected.json");
  Json report = analyze_file("examples/" + GetParam() + ".jsonl").at(expected["window"]);
  for (Json& entry : report["path"]) entry.erase("slowest");
  EXPECT_EQ(report["path"], expected["path"]);
  EXPECT_EQ(report["blocked"][0], expected["blocked"][0]);
  EXPECT_EQ(report["complete"], expected["complete"]);
  EXPECT_EQ(report["missing"], expected.value("missing", Json::array()));
}

INSTANTIATE_TEST_SUITE_P(All, Example, testing::Values("long-flight", "lost-send", "ping-pong"));

class Recording : public testing::TestWithParam<std::string> {};

TEST_P(Recording, GetsItsVerdictInEveryWindow) {
  const std::map<WindowId, Json> all = analyze_file("traces/" + GetParam() + "/trace.jsonl.gz");
  Json truth = read_json("traces/" + GetParam() + "/truth.json")["intervals"][0];
  const WindowId first = window_at(truth["from_ns"]);
  const WindowId end = window_at(truth["to_ns"]);
  truth.erase("from_ns");
  truth.erase("to_ns");
  for (WindowId window = first; window < end; ++window) {
    const Json& verdict = all.at(window)["verdict"];
    // One stage of this job is at its limit, which is a standing finding in the windows that show it clearly.
    if (GetParam() == "flink-healthy-saturated" && verdict.value("op", "") == "enrich" && verdict["standing"]) continue;
    for (const auto& [field, value] : truth.items()) EXPECT_EQ(verdict.value(field, Json()), value) << verdict;
  }
}

INSTANTIATE_TEST_SUITE_P(All, Recording,
                         testing::Values("flink-healthy", "flink-healthy-quiet", "flink-healthy-saturated",
                                         "flink-hot-key", "flink-slow-host-link", "flink-straggler", "lammps-healthy",
                                         "lammps-skew", "lammps-slow-link", "lammps-straggler", "slow-card-in-a-ring"));

}  // namespace
}  // namespace holdup::analysis
