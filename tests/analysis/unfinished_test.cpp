// Work that is unfinished counts against a job, and work that is finished counts for it, whatever it puts out.
#include <gmock/gmock.h>

#include "analysis/elastic.hpp"
#include "analysis/objective_course.hpp"

namespace holdup::analysis {
namespace {

constexpr Nanos kForEver = 1000 * kSecond;

// Each partition has a reader, a worker and a writer, and gets ten records every 100 ms.
struct Partitions {
  enum class Marks { nothing, outputs, latency };
  using ByPlace = std::function<Nanos(WorkerId partition, Nanos now)>;
  static ByPlace from(int second, Nanos usual, Nanos then, std::optional<WorkerId> only = {}, int until = 1000) {
    return [=](WorkerId partition, Nanos now) {
      return now >= second * kSecond && now < until * kSecond && partition == only.value_or(partition) ? then : usual;
    };
  }

  WorkerId count = 4;
  Marks marks = Marks::nothing;
  std::size_t buffered = 4;  // batches, between two workers
  ByPlace gap = from(0, 0, ms(100)), work = from(0, 0, ms(10)), write = from(0, 0, ms(5));
  std::vector<int> match_seconds;  // if there are any, the only batches that have a result
  bool tells_backlog = true;
  std::int64_t markers = 0;                            // that the backlog always counts
  mutable std::vector<std::pair<Nanos, Nanos>> spans;  // each batch's arrival and end

  // That of the oldest input which was unfinished at the window's end, in seconds.
  double true_age(int window) const {
    const Nanos end = (window + 1) * kSecond;
    Nanos age = 0;
    for (const auto& [arrived, finished] : spans) age = std::max(age, finished > end ? end - arrived : 0);
    return static_cast<double>(age) / kSecond;
  }

  Script script(int windows) const {
    Script script(3 * count);
    for (WorkerId partition = 0; partition < count; ++partition) add(partition, windows * kSecond, script);
    for (WorkerId id = 0; id < 3 * count; ++id)
      std::erase_if(script[id].lines, [&](const Line& line) { return line.time >= windows * kSecond; });
    return script;
  }

  void add(WorkerId partition, Nanos end, Script& script) const {
    const std::array<std::string, 3> ops{"read", "score", "write"};
    const WorkerId first = 3 * partition;
    std::vector<Nanos> arrivals;
    for (Nanos now = ms(1 + partition); now < end; now += gap(partition, now)) arrivals.push_back(now);
    std::array<std::vector<Nanos>, 3> begun;
    std::array<Nanos, 3> free{};
    for (const Nanos arrival : arrivals) {
      Nanos ready = arrival;
      for (WorkerId stage = 0; stage < 3; ++stage) {
        const WorkerId id = first + stage;
        if (ready > free[stage]) script.wait(id, free[stage], ops[stage]);
        const Nanos start = begun[stage].emplace_back(std::max(ready, free[stage]));
        if (stage > 0) script.message(id - 1, ready, id, start);
        script.run(id, start, ops[stage], 10);
        ready = free[stage] = start + (stage == 0 ? ms(1) : (stage == 1 ? work : write)(partition, start));
        if (stage == 1 && !has_result(arrival)) break;
        if (stage == 2 && marks != Marks::nothing)
          script.output(id, ready, 10, marks == Marks::latency ? ready - arrival : -1);
        if (stage == 2 || begun[stage + 1].size() < buffered ||
            *(begun[stage + 1].end() - std::ptrdiff_t(buffered)) <= ready)
          continue;
        script[id].lines.push_back({ready, Kind::wait_on, script.op(ops[stage]), id + 1});
        ready = free[stage] = *(begun[stage + 1].end() - std::ptrdiff_t(buffered));
        script.run(id, ready, ops[stage]);
      }
      spans.emplace_back(arrival, ready);
    }
    for (WorkerId stage = 0; stage < 3; ++stage) script.wait(first + stage, free[stage], ops[stage]);
    for (Nanos now = ms(99); tells_backlog && now < end; now += ms(100)) {
      const auto by_now = [now](const auto& times) { return std::ranges::upper_bound(times, now) - times.begin(); };
      script[first].vitals[now] = {.backlog = markers + 10 * (by_now(arrivals) - by_now(begun[0]))};
    }
  }

  bool has_result(Nanos arrival) const {
    return match_seconds.empty() ||
           (arrival % kSecond < ms(100) && std::ranges::count(match_seconds, arrival / kSecond) > 0);
  }
};

std::vector<Json> held(const Partitions& job, const std::string& objectives, int windows) {
  return reports(held_to(objectives, job.script(windows), windows));
}

void expect_true_latency(const Partitions& job, int windows) {
  const std::vector<Json> all = held(job, "latency=2s", windows);
  int late = 0;
  for (int window = 1; window < windows; ++window) {
    const double age = job.true_age(window);
    if (age < 3) continue;
    ++late;
    const Json& value = all[window]["objectives"][0]["value"];
    const double measured = value.is_null() ? -1 : value.get<double>();
    EXPECT_THAT(measured, testing::AllOf(testing::Gt(age / 1.5), testing::Lt(age * 1.5))) << window;
  }
  EXPECT_GE(late, 10);
}

void expect_no_stall(std::span<const Json> all) {
  for (const Json& report : all) {
    EXPECT_EQ(report["health"]["state"], "fine") << report["window"] << report["health"] << report["verdict"];
    EXPECT_TRUE(report["verdict"]["kind"] == "none" || report["verdict"].value("standing", false)) << report["verdict"];
  }
}

TEST(UnfinishedWork, AStuckPartitionIsAsLateAsItsOldestInput) {
  for (const auto marks : {Partitions::Marks::nothing, Partitions::Marks::outputs, Partitions::Marks::latency}) {
    expect_true_latency({.marks = marks, .work = Partitions::from(10, ms(10), kForEver, 2)}, 30);
    expect_true_latency({.marks = marks, .write = Partitions::from(10, ms(5), kForEver, 2), .tells_backlog = false},
                        30);
  }
}

// Its writer ends, and its reader tells its backlog only as it reads.
TEST(UnfinishedWork, APartitionThatIsHeldBackForGoodIsLateAndHidesItsInput) {
  const Partitions job{
      .marks = Partitions::Marks::latency, .buffered = 1, .write = Partitions::from(10, ms(5), kForEver, 2)};
  Script script = job.script(30);
  std::erase_if(script[6].vitals, [](const auto& told) { return told.first > 10 * kSecond; });
  script.add(8, ms(10'100), Kind::end);
  const std::vector<Json> all = reports(held_to("latency=2s,backlog=100", script, 30));
  EXPECT_EQ(course(all, 0).substr(15), std::string(15, 'x'));
  EXPECT_EQ(course(all, 1).substr(15), std::string(15, '?'));
  const Json& verdict = all.back()["verdict"];
  EXPECT_TRUE(verdict["kind"] == "stalled" && verdict["worker"] == 8 && verdict["confirmed"] == true) << verdict;
}

TEST(UnfinishedWork, ASlowPartitionIsAsLateAsItsOldestInputWhereverThatWaits) {
  for (const std::size_t buffered : {1, 20, 1000}) {
    for (const Nanos write : {ms(150), ms(400)})
      expect_true_latency({.buffered = buffered, .write = Partitions::from(10, ms(5), write, 1)}, 50);
  }
}

TEST(UnfinishedWork, ABacklogThatIsWorkedOffIsAsOldAsItIs) {
  const Partitions::ByPlace stop = Partitions::from(10, ms(50), ms(20'000), {}, 11);
  expect_true_latency({.work = stop}, 55);
}

TEST(UnfinishedWork, IsMeasuredInAllOfAJobThatIsLargerThanItsFocus) {
  const Partitions job{.count = 12, .write = Partitions::from(10, ms(5), ms(200), 9)};
  std::vector<SealedWindow> windows = held_to("latency=2s", job.script(30), 30);
  const std::vector<Json> whole = reports(windows);
  for (SealedWindow& window : windows) window.spec.focus = 16;
  EXPECT_EQ(reports(windows)[29]["measures"]["latency"], whole[29]["measures"]["latency"]);
  EXPECT_EQ(course(whole).back(), 'x');
}

TEST(UnfinishedWork, ADeadSinkBehindBuffersMeetsNoObjective) {
  const std::vector<Json> all = held({.buffered = 1000, .write = Partitions::from(10, ms(5), kForEver)},
                                     "latency=5s,backlog=500,throughput=200,progress=5s", 30);
  for (std::size_t objective = 0; objective < 4; ++objective) {
    EXPECT_EQ(course(all, objective).substr(2, 8), std::string(8, '.')) << objective;
    EXPECT_EQ(course(all, objective).substr(16), std::string(14, objective == 1 ? '?' : 'x')) << objective;
  }
}

// The job's records wait for an answer or in its buffers, from second 10 on, while all of its workers go on.
std::vector<Json> with_signs(const std::map<WorkerId, segment::Vitals>& signs) {
  Script script = Partitions{.count = 1}.script(20);
  for (const auto& [worker, vitals] : signs) {
    for (Nanos now = ms(10'099); now < ms(20'000); now += ms(100)) script[worker].vitals[now].add(vitals);
  }
  return reports(held_to("latency=2s", script, 20));
}

TEST(UnfinishedWork, RepliesAndHeldOutputAddUpAlongThePipeline) {
  EXPECT_EQ(course(with_signs({{1, {.reply_ns = ms(4000)}}})).substr(2), "........xxxxxxxxxx");
  EXPECT_EQ(with_signs({{0, {.held_ns = ms(1000)}},
                        {1, {.reply_ns = ms(1500)}},
                        {2, {.reply_ns = ms(700)}}})[19]["measures"]["latency"],
            3.2);
}

TEST(UnfinishedWork, AnEstimateThatCannotSeeTheInputIsNeitherMetNorBreached) {
  const std::vector<Json> all =
      held({.work = Partitions::from(10, ms(10), ms(130), 1), .tells_backlog = false}, "latency=5s", 30);
  EXPECT_EQ(course(all).substr(2, 8), std::string(8, '.'));
  EXPECT_EQ(course(all).substr(15), std::string(15, '?'));
  EXPECT_EQ(all[29]["objectives"][0]["note"], "unseen");
}

TEST(UnfinishedWork, ResultsSayNothingOfAPartitionThatIsSilent) {
  Script script = Partitions{.marks = Partitions::Marks::latency}.script(20);
  for (const WorkerId id : {3, 4, 5}) script[id].silent_from = ms(10'000);
  std::vector<SealedWindow> windows = held_to("latency=2s", script, 20);
  for (SealedWindow& window : std::span(windows).subspan(10)) window.spec.silent = {3, 4, 5};
  EXPECT_EQ(course(reports(windows)), "..........??????????");
}

TEST(UnfinishedWork, MarkersThatAnIdleLogCountsDoNotAge) {
  const std::vector<Json> all =
      held({.gap = Partitions::from(10, ms(100), kForEver), .markers = 2}, "latency=2s,progress=5s", 30);
  for (const std::size_t objective : {0, 1}) EXPECT_EQ(course(all, objective).substr(2), std::string(28, '.'));
}

TEST(FinishedWork, RareResultsAreNoStall) {
  const std::vector<Json> all =
      held({.marks = Partitions::Marks::latency, .match_seconds = {3, 9, 11, 18, 23, 60, 64, 110}},
           "latency=2s,progress=5s", 120);
  for (const std::size_t objective : {0, 1}) EXPECT_EQ(course(all, objective).substr(4), std::string(116, '.'));
  expect_no_stall(std::span(all).subspan(8));
}

TEST(FinishedWork, ButResultsThatWerePunctualAreOverdue) {
  const std::vector<Json> all =
      held({.marks = Partitions::Marks::latency, .match_seconds = {2, 5, 8, 11, 14, 17}}, "progress=5s", 40);
  EXPECT_EQ(course(all).substr(23), std::string(17, 'x'));
  EXPECT_EQ(all[39]["health"]["state"], "stopped");
}

TEST(FinishedWork, ADeadWorkerAmongRareResultsIsAStall) {
  const std::vector<Json> all = held({.marks = Partitions::Marks::latency,
                                      .buffered = 1000,
                                      .work = Partitions::from(30, ms(10), kForEver),
                                      .match_seconds = {3, 9, 11, 18, 23}},
                                     "latency=2s,progress=5s", 45);
  for (const std::size_t objective : {0, 1}) EXPECT_EQ(course(all, objective).substr(37), std::string(8, 'x'));
  EXPECT_EQ(all[44]["health"]["state"], "stopped");
}

TEST(FinishedWork, AnIdlePartitionThatNothingWaitsForIsNoStall) {
  const Partitions job{
      .count = 6, .marks = Partitions::Marks::latency, .gap = Partitions::from(20, ms(100), kForEver, 1)};
  const std::vector<Json> all = held(job, "latency=2s", 50);
  expect_no_stall(std::span(all).subspan(24));
}

// Every result tells that it is 5 ms late. From the fifth second a third worker is in one run.
TEST(FinishedWork, ALongRunThatNoRecordWaitsForIsNoLatency) {
  for (const bool puts_out : {false, true}) {
    Script script(3);
    for (Nanos now = ms(1); now < 30 * kSecond; now += ms(100)) {
      script.run(0, now, "read", 10);
      script.message(0, now + ms(1), 1, now + ms(2));
      script.wait(0, now + ms(1), "read");
      script.run(1, now + ms(2), "write", 10);
      // It sends a heartbeat or a model now and then, or else has results of its own.
      if (now > 5 * kSecond && puts_out) script.output(2, now, 1, ms(5));
      if (now > 5 * kSecond && !puts_out && now % kSecond == ms(1)) script.message(2, now, 1, now + ms(3));
      script.output(1, now + ms(5), 10, ms(5));
      script.wait(1, now + ms(5), "write");
    }
    script.wait(2, 0, "fit");
    script.run(2, 5 * kSecond, "fit");
    EXPECT_EQ(course(reports(held_to("latency=2s", script, 30))), std::string(30, '.')) << puts_out;
  }
}

TEST(FinishedWork, AStreamWithNoInputKeepsUpOnlyByItsOwnWord) {
  for (const bool tells : {true, false}) {
    const std::vector<Json> all = held(
        {.marks = Partitions::Marks::outputs, .gap = Partitions::from(20, ms(100), kForEver), .tells_backlog = tells},
        "throughput=100", 40);
    for (const Json& report : std::span(all).subspan(24)) {
      EXPECT_EQ(report["verdict"]["kind"], "starved");
      EXPECT_EQ(report["health"].contains("keeps_up"), tells);
    }
    EXPECT_EQ(course(all).back(), 'x');
  }
}

// A driver deals out the tasks of one graph after another to three workers, and puts out each graph's result.
Script graphs_of(const std::vector<int>& sizes, Nanos rest, std::optional<Nanos> lag = {}, bool tells = false) {
  Script script(4);
  Nanos now = ms(1);
  std::map<Nanos, std::int64_t> unfinished{{0, 0}};
  for (WorkerId id = 0; id < 4; ++id) script.wait(id, 0);
  for (const int rounds : sizes) {
    const Nanos began = now;
    for (int round = 0; round < rounds; ++round, now += ms(104)) {
      unfinished[now] = 3L * (rounds - round);
      script.run(0, now, "schedule");
      for (WorkerId id = 1; id < 4; ++id) {
        script.message(0, now + ms(1), id, now + ms(2));
        script.run(id, now + ms(2), "tile", 100);
        script.message(id, now + ms(102), 0, now + ms(103));
        script.wait(id, now + ms(102));
      }
      script.wait(0, now + ms(1));
    }
    script.run(0, now, "schedule");
    script.output(0, now, tells ? 300 * rounds : 0, lag || tells ? now - began : -1);
    script.wait(0, now + ms(1));
    unfinished[now] = 0;
    now += rest;
  }
  for (Nanos at = ms(99); at < kForEver; at += ms(100))
    script[0].vitals[at] = {.backlog = std::prev(unfinished.upper_bound(at))->second, .held_ns = lag};
  return script;
}

TEST(FinishedWork, ALargerGraphIsNoStall) {
  std::vector<int> sizes(15, 15);
  sizes.push_back(400);
  for (const bool tells_its_results : {false, true}) {
    const std::vector<Json> all =
        reports(jobs::as_elastic(held_to("progress=5s", graphs_of(sizes, ms(100), {}, tells_its_results), 60)));
    EXPECT_EQ(course(all), std::string(60, '.'));
    // Until a counted result is overdue, the job may only be slower.
    expect_no_stall(std::span(all).subspan(tells_its_results ? 32 : 10));
  }
}

TEST(UnfinishedWork, AStreamsLagCountsBesideItsBatches) {
  const std::string objectives = "latency=20s,backlog=2000,throughput=100";
  const std::vector<int> batches(10, 10);
  const std::vector<Json> behind =
      reports(jobs::as_elastic(held_to(objectives, graphs_of(batches, ms(900), ms(118'000)), 19)));
  EXPECT_EQ(course(behind, 0).substr(2), std::string(17, 'x'));
  EXPECT_EQ(course(behind, 1).substr(2), std::string(17, '?'));
  // Unlike a cluster with no work, a stream with no input lacks throughput.
  const std::vector<Json> dry = reports(jobs::as_elastic(held_to(objectives, graphs_of(batches, ms(900), 0), 40)));
  EXPECT_EQ(course(dry, 0).substr(2), std::string(38, '.'));
  EXPECT_EQ(course(dry, 2).substr(30), std::string(10, 'x'));
}

TEST(UnfinishedWork, AQueryThatHangsMakesNoProgressWhateverTheOthersPutOut) {
  for (const bool hangs : {true, false}) {
    Script script = graphs_of(std::vector(15, 10), ms(900), 0);
    for (auto& [time, vitals] : script[0].vitals) {
      if (time < ms(6000)) continue;
      vitals.held_ns = time - ms(6000);
      vitals.stuck_ns = hangs ? *vitals.held_ns : ms(300);
    }
    const std::vector<Json> all = reports(jobs::as_elastic(held_to("progress=5s", script, 28)));
    EXPECT_EQ(course(all).substr(13), std::string(15, hangs ? 'x' : '.'));
  }
}

TEST(UnfinishedWork, ARestAfterWorkThatKeepsFailingMeetsNothingAndIsNoAllClear) {
  Script script = graphs_of({10, 10, 10}, ms(900));
  for (auto& [time, vitals] : script[0].vitals) {
    if (time > ms(6000)) vitals.held_ns = time - ms(6000);
  }
  const std::vector<Json> all = reports(jobs::as_elastic(held_to("latency=5s,progress=5s", script, 30)));
  for (const std::size_t objective : {0, 1}) EXPECT_EQ(course(all, objective).substr(13), std::string(17, 'x'));
  for (const Json& report : std::span(all).subspan(13))
    EXPECT_THAT(report["verdict"]["text"].get<std::string>(), testing::HasSubstr("is not done"));
}

TEST(UnfinishedWork, TasksThatNeverGetAWorkerAreNoAllClearAndInTheEndAStall) {
  // Dask's scheduler counts the tasks of a graph as records, which give it a past.
  for (const std::uint64_t records : {0, 6}) {
    Script script(1);
    script.wait(0, 0);
    script.run(0, ms(2000), "update graph", records);
    script[0].lines.push_back({ms(2050), Kind::wait, script.op("schedule"), script.op("a free worker")});
    for (Nanos now = ms(99); now < ms(330'000); now += ms(100))
      script[0].vitals[now] = {.backlog = now > ms(2000) ? 6 : 0};
    const std::vector<Json> all = reports(jobs::as_elastic(script.cut(330)));
    for (const Json& report : std::span(all).subspan(6))
      EXPECT_NE(report["health"]["state"], "fine") << report["window"];
    EXPECT_EQ(all[250]["health"]["state"], "unknown");
    for (const Json& report : std::span(all).subspan(310)) {
      EXPECT_EQ(report["health"]["state"], "stopped") << report["health"] << report["verdict"];
      EXPECT_FALSE(report["health"].contains("may_be_routine"));
      EXPECT_EQ(report["verdict"].value("dependency", ""), "a free worker") << report["verdict"];
    }
  }
}

// All of a second's work falls in its first or its last 300 ms. From second 10 the cluster sheds the first 600 ms.
std::vector<Json> shed_until(int until, bool works_first, const std::string& objectives) {
  const auto gap = [=](WorkerId, Nanos now) {
    const Nanos phase = (now + ms(works_first ? 0 : 350)) % kSecond;
    return phase < ms(270) ? ms(20) : kSecond - phase + ms(1);
  };
  std::vector<SealedWindow> windows = held_to(
      objectives,
      Partitions{.count = 1, .marks = Partitions::Marks::latency, .gap = gap, .tells_backlog = false}.script(50), 50);
  for (SealedWindow& window : std::span(windows).first(until).subspan(10)) window.spec.shed = 6;
  return reports(windows);
}

TEST(OwnGaps, WorkInTheShedPartBreachesNothing) {
  const std::vector<Json> all = shed_until(35, true, "latency=2s,throughput=120,progress=5s");
  for (std::size_t objective = 0; objective < 3; ++objective) {
    EXPECT_THAT(course(all, objective), testing::MatchesRegex(R"([.?]{15}\?{20}[.?]{7}\.{8})")) << objective;
    EXPECT_EQ(all[30]["objectives"][objective]["note"], "unobserved");
  }
}

TEST(OwnGaps, WorkInTheKeptPartIsNotScaledUpToMeetAnObjectiveAndTheBreachGoesOn) {
  const std::vector<Json> all = shed_until(35, false, "throughput=200");
  EXPECT_THAT(course(all).substr(2), testing::MatchesRegex(R"(x{8}\?{25,32}x+)"));
  EXPECT_EQ(all[34]["objectives"][0]["breached_s"], all[9]["objectives"][0]["breached_s"]);
  EXPECT_GT(all[49]["objectives"][0]["breached_s"], all[9]["objectives"][0]["breached_s"]);
}

TEST(OwnGaps, EventsThatAnOverloadMakesLateBreachNothing) {
  Script script = Partitions{.count = 1}.script(20);
  for (const WorkerId id : {0, 1, 2}) script[id].silent_from = ms(10'000);
  std::vector<SealedWindow> windows = held_to("latency=2s,backlog=50,throughput=50,progress=2s", script, 20);
  for (SealedWindow& window : std::span(windows).subspan(10)) {
    window.spec.shed = 7;
    window.spec.silent = {0, 1, 2};
  }
  const std::vector<Json> all = reports(windows);
  for (std::size_t objective = 0; objective < 4; ++objective)
    EXPECT_EQ(course(all, objective).substr(10), "??????????");
}

TEST(OwnGaps, WindowsThatAreNotAnalysedBreachNothing) {
  std::vector<SealedWindow> windows =
      held_to("latency=2s,backlog=50,throughput=350,progress=2s", Partitions().script(35), 35);
  for (SealedWindow& window : std::span(windows).subspan(10, 10)) window.spec.unanalysed = Unanalysed::too_large;
  const std::vector<Json> all = reports(windows);
  for (std::size_t objective = 0; objective < 4; ++objective)
    EXPECT_THAT(course(all, objective).substr(2), testing::MatchesRegex(R"(\.{8}\?{10,17}\.+)")) << objective;
}

}  // namespace
}  // namespace holdup::analysis
