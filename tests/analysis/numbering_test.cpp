// The engine on jobs whose workers have any numbers.
#include <gmock/gmock.h>

#include <regex>

#include "analysis/elastic.hpp"
#include "analysis/judge/past.hpp"
#include "analysis/messages.hpp"
#include "analysis/random_job.hpp"
#include "analysis/report/lz77.hpp"
#include "analysis/tasks.hpp"
#include "base/base64.hpp"

namespace holdup::analysis::jobs {
namespace {

// All have ten digits and begin with 2100, as no other figure in these reports does.
WorkerId sparse_number(WorkerId worker) { return 2'100'000'000 + 1000 * worker; }

std::string with_small_numbers(std::string text) {
  for (WorkerId worker = 0; worker < 20; ++worker) {
    const std::string sparse = std::to_string(sparse_number(worker));
    for (std::size_t at = 0; (at = text.find(sparse, at)) != std::string::npos;)
      text.replace(at, sparse.size(), std::to_string(worker + 100));
  }
  return text;
}

Json without(const std::string& report, std::initializer_list<const char*> fields) {
  Json rest = Json::parse(report);
  for (const char* field : fields) rest.erase(field);
  if (!rest.contains("state")) return rest;
  // The past names its suspects by number, and packs them.
  Past past = unpack<Past>(decompress(from_base64(rest["state"].value("past", ""))));
  for (RankedSuspect& suspect : past.suspects.ranked) {
    suspect.account = with_small_numbers(suspect.account);
    suspect.text = with_small_numbers(suspect.text);
    for (std::int64_t* number : {&suspect.place.worker, &suspect.place.from, &suspect.place.to})
      *number = std::stoll(with_small_numbers(std::to_string(*number)));
  }
  rest["state"]["past"] = to_base64(pack(past));
  return rest;
}

// Neither numbering is that of the indexes, and the second check finds an index that is shown as a number.
void expect_only_numbers_to_differ(const std::vector<SealedWindow>& windows) {
  const auto small = report_bytes(as_elastic(windows, [](WorkerId worker) { return worker + 100; }));
  const auto sparse = report_bytes(as_elastic(windows, sparse_number));
  const std::regex index(R"x(([wW]orker |"(worker|from|to|on)":|"cycle":\[)\d\d?\D)x");
  for (std::size_t window = 0; window < windows.size(); ++window) {
    ASSERT_EQ(without(with_small_numbers(sparse[window]), {"digest", "previous"}),
              without(small[window], {"digest", "previous"}));
  }
  EXPECT_FALSE(std::regex_search(sparse.back(), index)) << sparse.back();
}

// Executor 4 joins, 2 leaves, and 3 becomes slow.
Script changing_tasks() {
  Script script =
      Tasks{.task = [](int, WorkerId id, Nanos now) { return Task{.cost = id == 3 && now > ms(7000) ? 500 : 100}; },
            .is_there = [](WorkerId id, Nanos now) { return id == 4 ? now > ms(3500) : id != 2 || now < ms(9200); }}
          .write(13);
  script.add(2, ms(9500), Kind::end);
  return script;
}

TEST(Numbers, ChangeNothingElseInTheReportsOfAJobThatScales) {
  expect_only_numbers_to_differ(changing_tasks().cut(13));
}

TEST(Numbers, ChangeNothingElseInTheReportsOfALostMessage) {
  expect_only_numbers_to_differ(Stream{.lost_from = ms(4000)}.write(8).cut(8));
}

TEST(Numbers, ChangeNothingElseInTheReportsOfADeadlock) {
  Script script(3);
  for (WorkerId id = 0; id < 3; ++id) {
    script.run(id, 0, "work");
    script.add(id, ms(500), Kind::wait_on, (id + 1) % 3);
  }
  EXPECT_EQ(reports(as_elastic(script.cut(3), sparse_number)).back()["verdict"]["cycle"],
            Json({sparse_number(0), sparse_number(1), sparse_number(2)}));
  expect_only_numbers_to_differ(script.cut(3));
}

TEST(Numbers, ChangeNothingElseInTheReportsOfRandomJobs) {
  for (int seed = 0; seed < 4; ++seed) expect_only_numbers_to_differ(random_job(seed, 3).cut(3));
}

TEST(Numbers, AJobThatNeverScalesIsJudgedAsIfItHadDeclaredItsWorkers) {
  const auto windows =
      computing([](WorkerId id, Nanos now) { return ms(id == 5 && now > ms(6000) ? 150 : 50); }).write(10).cut(10);
  const auto fixed = report_bytes(windows), elastic = report_bytes(as_elastic(windows));
  for (std::size_t window = 0; window < windows.size(); ++window) {
    EXPECT_EQ(without(elastic[window], {"digest", "previous", "state", "elastic"}),
              without(fixed[window], {"digest", "previous", "state"}));
  }
  EXPECT_EQ(Json::parse(elastic.back())["verdict"]["worker"], 5);
}

TEST(Numbers, AnAnswerDoesNotDependOnTheQuestionsBeforeIt) {
  const auto windows = as_elastic(changing_tasks().cut(5), sparse_number);
  const auto survey_first = [](const Question&, Slice& slice) { slice.answer(first_question()); };
  EXPECT_EQ(report_bytes(windows, survey_first), report_bytes(windows));
}

TEST(Numbers, AMessageIsTracedToASenderThatLeftBeforeItsReceiverBegan) {
  Script script(2);
  script.run(0, 0, "map");
  script.message(0, ms(400), 1, ms(3600));
  script.add(0, ms(500), Kind::end);
  script.wait(1, ms(3100));
  script.run(1, ms(3600), "reduce");
  script.add(1, ms(3900), Kind::output);
  const std::vector<Json> all = reports(as_elastic(script.cut(4), sparse_number));
  EXPECT_EQ(all[1]["workers"][0]["ended"], true);  // it keeps its row while its message is on its way
  EXPECT_EQ(all[1]["verdict"]["kind"], "none");
  EXPECT_EQ(all[3]["complete"], true);
  EXPECT_EQ(all[3]["path"][0]["from"], sparse_number(0));
  EXPECT_EQ(all[3]["path"][0]["slowest"]["delay_us"], 3'200'000);
}

TEST(Numbers, AWaitForAWorkerThatNobodyHasHeardOfIsUnknownTime) {
  for (const Kind kind : {Kind::wait, Kind::wait_on}) {
    Script script(1);
    script.run(0, 0, "work");
    script.add(0, ms(100), kind, kind == Kind::wait_on ? 7 : 0);
    if (kind == Kind::wait) script.add(0, ms(700), Kind::recv, 7);
    script.run(0, ms(700), "work");
    const Json report = reports(as_elastic(script.cut(1), sparse_number)).front();
    EXPECT_DOUBLE_EQ(share_of(report["path"], {{"kind", "unknown"}, {"worker", sparse_number(7)}}), 0.6);
    // Only a message shows that it has run.
    EXPECT_EQ(report["workers"][1].value("absent", false), kind == Kind::wait_on);
    EXPECT_EQ(report["missing"].size(), kind == Kind::wait ? 1 : 0);
  }
}

TEST(Numbers, RowsForWorkersThatAreOnlyNamedAreBounded) {
  Script script(1);
  script.run(0, 0, "work");
  for (WorkerId from = 1; from < 3000; ++from) script.add(0, from * ms(1) / 4, Kind::recv, from);
  EXPECT_EQ(reports(as_elastic(script.cut(1))).front()["workers"].size(), 1 + kMaxStrangers);
}

TEST(Numbers, AJobThatRunsFewOfItsDeclaredWorkersListsTheRest) {
  const Script script = Stream().write(2);
  const auto spread = [](WorkerId worker) { return 40 * worker + 3; };
  auto windows = as_elastic(script.cut(2), spread);
  const Json elastic = reports(windows).back();
  for (SealedWindow& window : windows) window.spec.workers = 300;
  const Json declared = reports(windows).back();
  for (const char* field : {"blocked", "trace", "operators", "events"}) EXPECT_EQ(declared[field], elastic[field]);
  EXPECT_EQ(declared["workers"][spread(2)], elastic["workers"][2]);
  EXPECT_EQ(declared["missing"].size(), 300 - script.actors().size());
}

TEST(Numbers, MostWorkersOfALargeJobMayEndWithinAWindow) {
  Script script(400);
  for (WorkerId id = 0; id < 400; ++id) {
    script.run(id, 0, "step", 1);
    if (id > 0) script.add(id, ms(350), Kind::end);
  }
  const Json report = reports(script.cut(1)).front();
  EXPECT_EQ(report["events"], 400);
  EXPECT_EQ(report["complete"], true);
}

}  // namespace
}  // namespace holdup::analysis::jobs
