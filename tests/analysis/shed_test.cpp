// Windows whose first slices were shed.
#include <gmock/gmock.h>

#include "analysis/jobs.hpp"

namespace holdup::analysis {
namespace {

using testing::ElementsAre;

// From that window on. Even workers' sources sent the slices all the same.
std::vector<SealedWindow> shed_from(std::size_t first, int slices, std::vector<SealedWindow> windows) {
  for (SealedWindow& window : std::span(windows).subspan(first)) {
    window.spec.shed = slices;
    std::map<WorkerId, ShedWorker> workers;
    for (std::vector<Blob>& segments : std::span(window.slices).first(slices)) {
      std::erase_if(segments, [&](const Blob& bytes) {
        const segment::Header header = segment::peek(bytes.view());
        ShedWorker& worker = workers.try_emplace(header.key.worker, header.key.worker).first->second;
        (worker.worker % 2 == 0 ? worker.counted : worker.dropped) += header.events;
        worker.ended = header.final;
        return worker.worker % 2 != 0;
      });
    }
    for (const auto& [number, worker] : workers) window.spec.shed_workers.push_back(worker);
  }
  return windows;
}

TEST(Shed, EveryEventIsCountedOrSaidToBeDropped) {
  const std::vector<SealedWindow> windows = jobs::Stream().write(3).cut(3);
  const Json whole = reports(windows).back();
  for (const int slices : {1, 7, kSlicesPerWindow}) {
    const Json report = reports(shed_from(2, slices, windows)).back();
    EXPECT_EQ(report["shed_ms"], 100 * slices);
    EXPECT_EQ(report["complete"], false);
    EXPECT_EQ(report.value("unanalysed", ""), slices == kSlicesPerWindow ? "overload" : "");
    EXPECT_DOUBLE_EQ(share_of(report["path"], Json::object()), 1);
    for (std::size_t worker = 0; worker < whole["workers"].size(); ++worker) {
      const Json& gap = report["missing"].at(worker);
      EXPECT_EQ(gap["reason"], "dropped");
      EXPECT_EQ(report["workers"][worker]["events"].get<int>() + gap.value("events", 0),
                whole["workers"][worker]["events"]);
    }
  }
}

TEST(Shed, NoQuestionGoesToWhatWasShedOrBeyondIt) {
  std::set<SliceId> asked;
  std::vector<SealedWindow> windows = shed_from(1, kSlicesPerWindow, jobs::Stream().write(3).cut(3));
  windows[2] = shed_from(0, 7, jobs::Stream().write(3).cut(3))[2];
  windows.erase(windows.begin());
  report_bytes(windows,
               [&](const Question& question, Slice&) { asked.insert(question.slice - first_slice(kFirstWindow)); });
  EXPECT_THAT(asked, ElementsAre(27, 28, 29));
}

TEST(Shed, AHealthyJobIsNeitherAccusedNorCleared) {
  const jobs::Cost even = [](WorkerId, Nanos) { return ms(20); }, slow = [](WorkerId, Nanos) { return ms(730); };
  const jobs::Stream bursts{.cost = [](WorkerId, Nanos) { return ms(100); }, .every = kSecond};
  for (const Script& job :
       {jobs::Stream().write(14), bursts.write(14), jobs::computing(even).write(14), jobs::computing(slow).write(14)}) {
    for (const int slices : {3, 7, 9})
      EXPECT_THAT(jobs::answers(reports(shed_from(8, slices, job.cut(14))), 8), ElementsAre("unknown unknown"))
          << slices;
  }
}

TEST(Shed, AJobIsJudgedAsBeforeOnceItIsWholeAgain) {
  const std::vector<SealedWindow> whole = jobs::Stream().write(16).cut(16);
  for (const int slices : {7, kSlicesPerWindow}) {
    std::vector<SealedWindow> windows = shed_from(4, slices, whole);
    std::ranges::copy(std::span(whole).subspan(12), windows.begin() + 12);
    EXPECT_THAT(jobs::answers(reports(windows), 12), ElementsAre("fine none")) << slices;
  }
}

TEST(Shed, AStragglerIsNamedAsSoonAsInWholeWindows) {
  const jobs::Cost cost = [](WorkerId id, Nanos now) { return ms(id == 3 && now >= 6 * kSecond ? 30 : 10); };
  for (const Script& job : {jobs::Stream{.cost = cost}.write(11), jobs::computing(cost).write(11)}) {
    const std::vector<Json> whole = reports(job, 11), shed = reports(shed_from(4, 7, job.cut(11)));
    ASSERT_EQ(whole[8]["verdict"].value("worker", -1), 3);
    for (std::size_t window = 8; window < shed.size(); ++window) {
      EXPECT_EQ(shed[window]["verdict"]["kind"], "slow_worker");
      EXPECT_EQ(shed[window]["verdict"].value("worker", -1), 3);
    }
  }
}

TEST(Shed, AWorkerThatEndsInWhatWasShedKeepsItsRowAndItsName) {
  for (const std::uint32_t declared : {7U, 0U}) {
    Script job = jobs::Stream{.further = 1}.write(4);
    job[6].names.worker = "spare";
    job.run(6, ms(2100), "clean up");
    job.add(6, ms(2200), Kind::end);
    std::vector<SealedWindow> windows = shed_from(2, 7, job.cut(4));
    for (SealedWindow& window : windows) window.spec.workers = declared;
    const std::vector<Json> all = reports(windows);
    const Json& row = all[2]["workers"].at(6);
    EXPECT_TRUE(row["events"] == 1 && row["name"] == "spare" && row["ended"] == true) << row;
    EXPECT_EQ(all[3]["missing"].size(), 6);
  }
}

// Steps take 2 s, in two runs, and a minute of windows is shed.
std::vector<Json> with_long_steps(const std::function<int(WorkerId, Nanos now)>& percent) {
  const auto work = [&](WorkerId id, Nanos now) {
    return std::vector<jobs::Piece>{{"forward", ms(7) * percent(id, now), 100},
                                    {"backward", ms(13) * percent(id, now), 100},
                                    {"update", ms(30), 100}};
  };
  const std::vector<SealedWindow> whole = jobs::Ranks{work}.write(110).cut(110);
  std::vector<SealedWindow> windows = shed_from(16, 7, whole);
  std::copy(whole.begin() + 80, whole.end(), windows.begin() + 80);
  return reports(windows);
}

TEST(Shed, StepsThatAreNeverSeenWholeDoNotGetShorter) {
  const auto from_then = [](auto is_slow, int percent) {
    return with_long_steps([=](WorkerId id, Nanos now) { return is_slow(id) && now > ms(28'000) ? percent : 100; });
  };
  const auto all = [](WorkerId) { return true; };
  const std::vector<Json> healthy = from_then(all, 100);
  EXPECT_THAT(jobs::answers(healthy, 4), ElementsAre("fine none", "unknown unknown"));
  EXPECT_THAT(jobs::answers(from_then(all, 150), 95), testing::Each(testing::StartsWith("slower slow_operator")));
  EXPECT_THAT(jobs::answers(from_then([](WorkerId id) { return id == 2; }, 200), 90),
              ElementsAre("slower slow_worker 2"));
}

TEST(Shed, AStragglerThatBeganMeanwhileGetsNoAllClearAfterwards) {
  for (const auto& [step, slices] : {std::pair(ms(40), 10), {ms(900), 10}, {ms(2000), 7}, {ms(4000), 10}}) {
    const auto work = [step](WorkerId id, Nanos now) {
      const int percent = id == 2 && now > ms(40'000) ? 160 : 100;
      return std::vector<jobs::Piece>{{"forward", step / 300 * percent, 100}, {"backward", step / 150 * percent, 100}};
    };
    const std::vector<SealedWindow> whole = jobs::Ranks{work, 4}.write(80).cut(80);
    std::vector<SealedWindow> windows = shed_from(35, slices, whole);
    std::copy(whole.begin() + 60, whole.end(), windows.begin() + 60);
    const std::vector<Json> all = reports(windows);
    EXPECT_THAT(jobs::answers(all, 35), testing::Each(testing::Not(testing::StartsWith("fine")))) << step;
    EXPECT_THAT(jobs::answers(all, 75), ElementsAre("slower slow_worker 2")) << step;
  }
}

TEST(Shed, StepsOfSeveralRunsAreNotCountedInWhatIsKept) {
  const auto work = [](WorkerId, Nanos) {
    return std::vector<jobs::Piece>{{"forward", ms(400) / 3, 100}, {"backward", ms(800) / 3, 100}};
  };
  for (const Json& report : reports(shed_from(35, 7, jobs::Ranks{work, 4}.write(60).cut(60))))
    EXPECT_GT(report["health"].value("throughput", 1.0), 0.8);
}

// Of 48 scorers, two others are five times as slow in each second, and so have no time to spare. From 14 s on, scorer 7
// is `dearer` times as slow, and takes the batches of `taken` others.
std::vector<Json> among_bursts(int dearer, WorkerId taken) {
  constexpr WorkerId kScorers = 48;
  const auto is_faulty = [](Nanos now) { return now >= ms(14'000); };
  const jobs::Stream job{
      .scorers = kScorers,
      .cost =
          [&](WorkerId id, Nanos now) {
            const bool bursts = id > 8 && id % 20 == now / kSecond * 7 % 20;
            return ms(12) * (id == 7 && is_faulty(now) ? dearer : bursts ? 5 : 1);
          },
      .every = ms(1),
      .key = [&](WorkerId batch, Nanos now) { return is_faulty(now) && batch % kScorers < taken ? 6 : batch; }};
  return reports(shed_from(4, 7, job.write(24).cut(24)));
}

TEST(Shed, AFaultThatLastsOutranksTheBurstsOfOtherWorkers) {
  for (const auto& [dearer, taken, kind] : {std::tuple(6, 0, "slow_worker"), {1, 5, "skew"}}) {
    const std::vector<Json> all = among_bursts(dearer, taken);
    EXPECT_THAT(jobs::answers(all, 9, 14), ElementsAre("unknown unknown"));
    for (const Json& report : std::span(all).subspan(16)) EXPECT_EQ(report["suspects"].at(0)["worker"], 7) << kind;
    EXPECT_THAT(jobs::answers(all, 20), testing::Each(testing::EndsWith(kind + std::string(" 7"))));
  }
}

// The sink tells of its results every 270 ms, so what is kept has one such output or two.
TEST(Shed, ResultsThatComeAFewTimesASecondHaveNoRateButTheirLatencyCounts) {
  for (const int slices : {7, 9}) {
    Script job = jobs::Stream{.outputs = false}.write(24);
    for (Nanos time = ms(270); time < ms(24'000); time += ms(270))
      job.output(jobs::Stream().sink(), time, 1350, time < ms(16'000) ? ms(300) : ms(3000));
    const std::vector<Json> all = reports(shed_from(8, slices, job.cut(24)));
    for (const Json& report : std::span(all).subspan(8))
      EXPECT_NEAR(report["health"].value("throughput", 1.0), 1, 0.1) << slices;
    EXPECT_GT(all.back()["health"].value("latency", 0.0), 5) << slices;
  }
}

}  // namespace
}  // namespace holdup::analysis
