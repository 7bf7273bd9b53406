// A finding's stack and keys, and the profile of the critical path.
#include "analysis/job_matchers.hpp"
#include "analysis/numbers.hpp"

namespace holdup::analysis {
namespace {

constexpr Nanos kCluesChangeAt = ms(10'000);
constexpr int kCluesWindows = 18;

// A line of one method, and the milliseconds that a run spends there.
struct Place {
  std::string line;
  int time = 0;
  std::string remote;
};
using Code = std::function<std::vector<Place>(WorkerId, bool changed)>;

segment::Vitals sample_at(const Place& place, std::uint32_t leaf) {
  const std::string library = "library:" + std::to_string(place.remote.empty() ? leaf % 40 : 0);
  const std::array<std::string_view, 3> frames{library, place.line, "main"};
  return {.samples{.stacks{segment::Stack::of(frames, 1, place.remote)}}};
}

// Four ranks, each sampled once a slice, also while it waits.
Script sampled_ranks(const Code& code) {
  const auto time_of = [&](WorkerId id, Nanos now) {
    int sum = 0;
    for (const Place& place : code(id, now >= kCluesChangeAt)) sum += place.time;
    return sum;
  };
  Ranks ranks = computing([&](WorkerId id, Nanos now) { return ms(time_of(id, now)); });
  ranks.count = 4;
  Script script = ranks.write(kCluesWindows);
  for (WorkerId id = 0; id < ranks.count; ++id) {
    for (Nanos slice = 0; slice < kCluesWindows * kSecond; slice += kSliceLength) {
      int left = static_cast<int>(mix(id, slice + 1) % time_of(id, slice));
      for (const Place& place : code(id, slice >= kCluesChangeAt)) {
        left -= place.time;
        if (left >= 0) continue;
        script[id].vitals[slice + mix(id, slice) % kSliceLength] = sample_at(place, mix(id, slice + 2));
        break;
      }
    }
  }
  return script;
}

Json last_finding(const Script& script) { return reports(script, kCluesWindows).back()["verdict"]; }

TEST(Clues, AStagesLineIsTheOneThatGrewAndNotItsCommonest) {
  const Json verdict = last_finding(sampled_ranks([](WorkerId, bool changed) {
    return std::vector<Place>{{"check:1", 12, "db:5432"}, {"check:2", changed ? 10 : 1}, {"check:3", 1}};
  }));
  EXPECT_EQ(verdict["kind"], "slow_operator");
  EXPECT_EQ(verdict["line"], "check:2");
  EXPECT_THAT(verdict["stack"].get<std::vector<std::string>>(),
              testing::ElementsAre(testing::StartsWith("library:"), "check:2", "main"));
  EXPECT_FALSE(verdict.contains("remote"));
}

TEST(Clues, AWorkersCallIsTheOneThatItsLikeDoNotWaitFor) {
  const Json verdict = last_finding(sampled_ranks([](WorkerId id, bool) {
    return std::vector<Place>{{"call:9", 12, "db:5432"}, {"call:9", id == 2 ? 10 : 1, "cache:6379"}};
  }));
  EXPECT_EQ(verdict["worker"], 2);
  EXPECT_EQ(verdict["remote"], "cache:6379");
  EXPECT_THAT(verdict["text"], HasSubstr("It is at call:9, waiting for cache:6379."));
}

TEST(Clues, TheProfileHasOnlyThePathAndSamplesChangeNoVerdict) {
  Script script = sampled_ranks([](WorkerId id, bool changed) {
    return std::vector<Place>{id == 2 && changed ? Place{"slow:1", 30} : Place{"quick:1", 20}};
  });
  Json report = reports(script, kCluesWindows).back();
  double slow = 0;  // it has a third of the job's work
  for (const Json& stack : report["profile"]["stacks"]) {
    if (report["profile"]["frames"][stack["frames"][1].get<int>()] == "slow:1") slow += stack["share"].get<double>();
  }
  EXPECT_GT(slow, 0.98);
  EXPECT_NEAR(share_of(report["profile"]["stacks"], {{"op", "compute"}}), share_of(report["path"], {{"worker", 2}}),
              0.01);

  for (WorkerId id = 0; id < 4; ++id) script[id].vitals.clear();
  Json plain = reports(script, kCluesWindows).back();
  EXPECT_FALSE(plain.contains("profile"));
  for (const char* field : {"line", "stack", "text"}) plain["verdict"][field] = report["verdict"].at(field);
  EXPECT_EQ(plain["verdict"], report["verdict"]);
}

TEST(Clues, EndlessDistinctFramesLeaveSurveysAndReportsSmall) {
  Script script = computing([](WorkerId, Nanos) { return ms(90); }).write(2);
  for (WorkerId id = 0; id < 8; ++id) {
    for (Nanos time = ms(1); time <= ms(10); time += ms(1)) {
      std::vector<std::string> frames(30);
      for (std::size_t i = 0; i < frames.size(); ++i)
        frames[i] = std::to_string(mix(id + time, i)) + std::string(240, 'x');
      script[id].vitals[time].samples.stacks = {
          segment::Stack::of(std::vector<std::string_view>(frames.begin(), frames.end()), 0, "")};
    }
  }
  const std::string report = report_bytes(script.cut(1), [](const Question& question, Slice& slice) {
                               EXPECT_LT(slice.answer(question.bytes).size(), 256 * kKiB);
                             }).front();
  EXPECT_LT(report.size(), 40 * kKiB);
  EXPECT_GT(share_of(Json::parse(report)["profile"]["stacks"], Json::object()), 0.9);
}

// Rank 1 comes to have 400 records in a step, where the other three have 100. `heavy` are its keys among those.
Json verdict_on_keys(const std::vector<std::pair<std::string, std::int64_t>>& heavy, const char* op = "compute") {
  const auto records = [](WorkerId id, Nanos now) { return id == 1 && now >= kCluesChangeAt ? 400 : 100; };
  const auto work = [&](WorkerId id, Nanos now) {
    return std::vector{Piece{"compute", ms(records(id, now) / 10), static_cast<std::uint64_t>(records(id, now))}};
  };
  Script script = Ranks{work, 4}.write(kCluesWindows);
  for (Nanos time = kCluesChangeAt; time < kCluesWindows * kSecond; time += ms(500))
    script[1].vitals[time].samples.keys = {{op, 400, heavy}};
  return last_finding(script);
}

TEST(Clues, AKeyWithMostOfItsWorkersRecordsMustBeSplit) {
  const Json verdict = verdict_on_keys({{"", 280}, {"", 35}, {"", 13}});
  ASSERT_EQ(verdict["kind"], "skew");
  ASSERT_EQ(verdict["keys"].size(), 2);
  EXPECT_NEAR(share_of(verdict["keys"], {{"key", "key #1"}}), 0.40, 0.01);
  EXPECT_NEAR(share_of(verdict["keys"], {{"key", "key #2"}}), 0.05, 0.01);
  EXPECT_NEAR(verdict["keys"][0]["worker_share"], 0.70, 0.01);
  EXPECT_EQ(verdict["more_workers_help"], false);
  EXPECT_THAT(verdict["advice"], HasSubstr("Split key #1"));
}

TEST(Clues, SeveralKeysOnOneWorkerCanBeSpread) {
  const Json verdict = verdict_on_keys({{"de", 110}, {"fr", 100}, {"uk", 90}});
  EXPECT_EQ(verdict["keys"][2]["key"], "uk");
  EXPECT_EQ(verdict["more_workers_help"], true);
  EXPECT_THAT(verdict["text"], HasSubstr("The heaviest key is key de"));
  EXPECT_EQ(verdict_on_keys({})["keys"], Json::array());
}

// The key comes to have 60% of the batches. Its scorer is sent 70%, and can take only half of those.
TEST(Clues, AKeysShareCountsTheRecordsThatQueueForItsWorker) {
  Stream stream{.cost = [](WorkerId, Nanos) { return ms(55); }};
  stream.key = [](WorkerId batch, Nanos now) { return now >= kCluesChangeAt && batch % 5 < 3 ? 0 : batch; };
  Script script = stream.write(kCluesWindows);
  for (Nanos time = 0; time < kCluesChangeAt; time += ms(500))
    script[1].vitals[time].samples.keys = {{"score", 625, {}}};
  for (Nanos time = kCluesChangeAt; time < kCluesWindows * kSecond; time += ms(500))
    script[1].vitals[time].samples.keys = {{"score", 700, {{"", 600}}}};
  EXPECT_NEAR(share_of(last_finding(script)["keys"], {{"key", "key #1"}}), 0.6, 0.02);
}

TEST(Clues, AnotherOperatorsKeysAreNotShown) { EXPECT_FALSE(verdict_on_keys({{"", 400}}, "log").contains("keys")); }

// The same key, from `hot` on. The source reads `read` records for each batch, and a filter leaves 100 of them.
double share_of_a_queued_key(Nanos hot, const std::function<std::uint64_t(Nanos)>& read) {
  Stream stream{.cost = [](WorkerId, Nanos) { return ms(55); }};
  stream.key = [=](WorkerId batch, Nanos now) { return now >= hot && batch % 5 < 3 ? 0 : batch; };
  Script script = stream.write(kCluesWindows);
  for (Line& line : script[0].lines) {
    if (line.kind != Kind::send && line.value == 100) line.value = read(line.time);
  }
  for (Nanos time = 0; time < hot; time += ms(500)) script[1].vitals[time].samples.keys = {{"score", 625, {}}};
  for (Nanos time = hot; time < kCluesWindows * kSecond; time += ms(500))
    script[1].vitals[time].samples.keys = {{"score", 700, {{"", 600}}}};
  return share_of(last_finding(script)["keys"], {{"key", "key #1"}});
}

TEST(Clues, AKeysShareNeedsNoPastInWhichItsStageKeptUp) {
  EXPECT_NEAR(share_of_a_queued_key(0, [](Nanos) { return 100; }), 0.6, 0.03);
}

TEST(Clues, AKeysShareOutlastsASmallChangeInAFilter) {
  EXPECT_NEAR(share_of_a_queued_key(kCluesChangeAt, [](Nanos now) { return now < kCluesChangeAt ? 100 : 130; }), 0.6,
              0.03);
}

TEST(Clues, AKeysShareOutlastsAChangeInAFilter) {
  EXPECT_NEAR(share_of_a_queued_key(kCluesChangeAt, [](Nanos now) { return now < kCluesChangeAt ? 100 : 300; }), 0.6,
              0.03);
  EXPECT_NEAR(share_of_a_queued_key(kCluesChangeAt, [](Nanos now) { return now < kCluesChangeAt ? 200 : 100; }), 0.6,
              0.03);
}

}  // namespace
}  // namespace holdup::analysis
