// Who may be blamed beside a worker whose events are missing, or beside another that has the critical path.
#include "analysis/early_answers.hpp"
#include "analysis/job_matchers.hpp"

namespace holdup::analysis {
namespace {

using early::early_answers;
using early::name_hosts;
using testing::Each;

constexpr Nanos kCutOffAt = ms(8000), kHaltAt = ms(20'000);

// Scorer 2 is slow from `slow_from`. Scorer 3 freezes, and the results wait for it, as they would for its watermark.
// What it had sent is still read for four seconds, and the sends of the last `unrecorded` of them froze in its buffer.
std::vector<Json> beside_a_frozen_scorer(Nanos slow_from, Nanos unrecorded) {
  const Stream stream{
      .cost = [=](WorkerId id, Nanos now) { return id == 2 && now >= slow_from ? ms(70) : ms(10); },
      .key = [](WorkerId batch, Nanos now) { return batch % 4 == 2 && now >= kHaltAt + ms(4000) ? 0 : batch; }};
  Script script = stream.write(26);
  name_hosts(script);
  script[3].silent_from = kHaltAt;
  for (Line& line : script[3].lines) {
    if (line.kind == Kind::send && line.time < kHaltAt + ms(4000) - unrecorded)
      line.time = std::min(line.time, kHaltAt - 1);
  }
  std::erase_if(script[stream.sink()].lines,
                [](const Line& line) { return line.kind == Kind::output && line.time >= kHaltAt; });
  return early_answers(script, 20, 26, 3);
}

TEST(Blame, AFrozenWorkerThatHaltsTheJobIsNamedEarlyWhateverWasNamedBefore) {
  for (const Nanos slow_from : {ms(10'000), ms(18'500), kForGood}) {
    for (const Nanos unrecorded : {ms(0), ms(300)}) {
      const std::vector<Json> shown = beside_a_frozen_scorer(slow_from, unrecorded);
      EXPECT_GE(shown.size(), 5) << slow_from << " " << unrecorded;
      EXPECT_THAT(answers(shown, 0), Each(HasSubstr("silent_worker 3"))) << slow_from << " " << unrecorded;
    }
  }
}

// Scorer 2 slows down just as the events of a worker cease that only receives, so that nothing shows whether it runs.
TEST(Blame, ALossThatBeginsBesideASilenceConfirmsNobodyElse) {
  const auto cost = [](WorkerId id, Nanos now) { return id == 2 && now >= kHaltAt ? ms(120) : ms(10); };
  Script script = Stream{.further = 1, .cost = cost}.write(34);
  name_hosts(script);
  for (Nanos now = ms(5); now < kHaltAt; now += ms(100)) {
    script.message(5, now, 6, now + kHop);
    script.run(6, now + kHop, "audit");
    script.wait(6, now + ms(1));
  }
  script[6].silent_from = kHaltAt;
  for (const Json& answer : early_answers(script, 20, 26, 6)) EXPECT_NE(answer["verdict"].value("worker", -1), 2);
  const std::vector<Json> all = reports(script, 34);
  EXPECT_FALSE(all[26]["verdict"].value("confirmed", false));
  EXPECT_THAT(answers(all, 33), ElementsAre("slower slow_worker 2"));
  EXPECT_EQ(all[33]["verdict"]["confirmed"], true);
}

// Rank 1 loses its way to the cluster, and the job goes on. Much later a run of rank 5 does not return.
Script with_a_cut_off_rank() {
  Script script =
      computing([](WorkerId id, Nanos now) { return id == 5 && now >= kHaltAt ? kForGood : ms(50); }).write(30);
  name_hosts(script);
  script[1].silent_from = kCutOffAt;
  return script;
}

TEST(Blame, AHangInSightIsNotPutDownToAnOldSilence) {
  EXPECT_THAT(answers(reports(with_a_cut_off_rank(), 30), 21), ElementsAre("stopped slow_worker 5"));
}

TEST(Blame, OfTwoSilencesItIsTheOneThatBeganWithTheHalt) {
  Script script = with_a_cut_off_rank();
  script[5].silent_from = kHaltAt;
  const std::vector<Json> all = reports(script, 30);
  EXPECT_THAT(answers(all, 21), ElementsAre("stopped silent_worker 5"));
  EXPECT_FALSE(all.back()["verdict"].contains("others"));
}

// In a stall's first window the job has halted for long enough, but the true root may not have lasted so long yet.
TEST(Blame, AnOldSilenceIsNotNamedWheneverInItsSecondAStallBegins) {
  enum Fault { freezes, hangs, waits_for_a_store };
  for (const Fault fault : {freezes, hangs, waits_for_a_store}) {
    for (Nanos onset = kHaltAt; onset < kHaltAt + kSecond; onset += ms(100)) {
      // The steps before the last are stretched, so that it ends at the onset.
      const Nanos step = (onset - ms(10)) / 80 - kHop;
      const auto work = [=](WorkerId id, Nanos now) {
        std::vector<Piece> pieces{{"forward", step, 8}};
        if (id == 3 && now + step > onset - ms(100))
          pieces.push_back({"forward", kForGood, 8, fault == waits_for_a_store ? "store" : ""});
        return pieces;
      };
      Script script = Ranks{work, 4}.write(28);
      name_hosts(script);
      script[1].silent_from = kCutOffAt;
      if (fault == freezes) script[3].silent_from = onset;
      const std::vector<Json> all = reports(script, 28);
      for (const Json& report : all) EXPECT_NE(report["verdict"].value("host", ""), "h1") << fault << " at " << onset;
      for (const Json& report : std::span(all).subspan(23))
        EXPECT_EQ(report["verdict"].value("host", ""), "h3") << fault << " at " << onset;
    }
  }
}

TEST(Blame, AnOldSilenceIsNamedIfEveryOtherRankHasEnteredTheCollective) {
  Script script = with_a_cut_off_rank();
  script[1].silent_from = kForGood;
  script[5].silent_from = kCutOffAt;
  const std::vector<Json> all = reports(script, 30);
  EXPECT_THAT(answers(all, 21), ElementsAre("stopped silent_worker 5"));
  EXPECT_EQ(all.back()["verdict"]["confirmed"], true);
}

TEST(Blame, OfSeveralOldSilencesNoneIsConfirmed) {
  Script script = with_a_cut_off_rank();
  script[5].silent_from = kCutOffAt + ms(3000);
  for (const Json& report : reports(script, 30)) EXPECT_FALSE(report["verdict"].value("restart_helps", false));
}

// A token goes round four workers, each of which says whom it waits for. Worker 2 is cut off, and later waits for
// worker 1 like the rest.
TEST(Blame, ACutOffWorkerThatOthersWaitForMayItselfBeWaiting) {
  Script script(4);
  name_hosts(script);
  for (WorkerId id = 1; id < 4; ++id) script.add(id, 0, Kind::wait_on, id - 1);
  for (Nanos now = 0;; now += ms(10)) {
    const auto id = static_cast<WorkerId>(now / ms(10) % 4), next = (id + 1) % 4;
    script.run(id, now, "pass", 1);
    if (id == 1 && now >= kHaltAt) break;
    if (id == 0) script.add(id, now + 1, Kind::output);
    script.message(id, now + ms(9), next, now + ms(10));
    script.add(id, now + ms(9), Kind::wait_on, (id + 3) % 4);
  }
  script[2].silent_from = kCutOffAt;
  EXPECT_THAT(answers(reports(script, 30), 21), ElementsAre("stopped slow_worker 1"));
}

TEST(Blame, InputThatStopsIsNotPutDownToACutOffScorer) {
  Script script = Stream().write(20);
  name_hosts(script);
  script[3].silent_from = kCutOffAt;
  for (const std::string& answer : answers(reports(script, 30), 21)) EXPECT_THAT(answer, HasSubstr("starved"));
}

// From the 10th second the hypervisor leaves scorer 2 hardly any time to spare. From the 20th, scorer 5 also gets the
// batches of `diverted` others, which is more than it can take.
std::vector<Json> hot_key_beside_a_noisy_machine(WorkerId diverted) {
  const Nanos usual = ms(48) / (diverted + 1), slowed = ms(43);
  const auto is_noisy = [](WorkerId id, Nanos now) { return id == 2 && now >= ms(10'000); };
  const Stream stream{
      .scorers = 9,
      .cost = [&](WorkerId id, Nanos now) { return is_noisy(id, now) ? slowed : usual; },
      .every = ms(5),
      .key = [=](WorkerId batch, Nanos now) { return now >= kHaltAt && batch % 9 >= 9 - diverted ? 4 : batch; }};
  Script script = stream.write(32);
  name_hosts(script);
  for (WorkerId id = 1; id <= stream.scorers; ++id) {
    for (Nanos now = 0; now < ms(32'000); now += kSliceLength) {
      const Nanos cpu = usual * 100 / 45, stolen = is_noisy(id, now) ? slowed * 100 / 45 - cpu : 0;
      script[id].vitals[now] = {.cpu_ns = cpu, .run_queue_ns = 0, .steal_ns = stolen};
    }
  }
  return reports(script, 32);
}

TEST(Blame, AMachineThatIsIllButNotInTheWayYieldsToAHotKeyThatHasThePath) {
  for (const WorkerId diverted : {1, 2}) {
    const std::vector<Json> all = hot_key_beside_a_noisy_machine(diverted);
    EXPECT_THAT(answers(all, 14, 20), Each(HasSubstr("slow_worker 2"))) << diverted;
    EXPECT_THAT(answers(all, 23), ElementsAre("slower skew 5")) << diverted;
  }
}

// From the 12th second ranks 2 and 3, which are one process on one core, wait for it for half of the time.
std::vector<Json> beside_a_crowded_process(Nanos process_cpu) {
  const auto is_crowded = [](WorkerId id, Nanos now) { return id / 2 == 1 && now >= ms(12'000); };
  Script script = computing([&](WorkerId id, Nanos now) { return is_crowded(id, now) ? ms(40) : ms(20); }).write(24);
  for (WorkerId id = 0; id < 8; ++id) {
    script[id].names = {.process = "p" + std::to_string(id / 2), .host = "h" + std::to_string(id / 2)};
    for (Nanos now = 0; now < ms(24'000); now += kSliceLength) {
      segment::Vitals& signs = script[id].vitals[now] = {.cpu_ns = ms(45), .run_queue_ns = ms(45)};
      if (now >= ms(12'000)) signs = {.cpu_ns = ms(23), .run_queue_ns = is_crowded(id, now) ? ms(76) : ms(23)};
      signs.process_cpu_ns = is_crowded(id, now) ? process_cpu : 2 * *signs.cpu_ns + ms(3);
    }
  }
  return reports(script, 24);
}

TEST(Blame, AProcesssOwnCompilerOrCollectorIsNoRival) {
  for (const Json& report : beside_a_crowded_process(ms(99)))
    EXPECT_FALSE(report["verdict"].value("restart_helps", false)) << report["verdict"];
  const Json verdict = beside_a_crowded_process(ms(49)).back()["verdict"];
  EXPECT_EQ(verdict["cause"], "cpu_contention");
  EXPECT_EQ(verdict["restart_helps"], true);
}

}  // namespace
}  // namespace holdup::analysis
