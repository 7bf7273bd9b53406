// Where two faults give the same events, the verdict says where the time goes, and accuses no machine.
#include "analysis/job_matchers.hpp"
#include "analysis/scatterer.hpp"

namespace holdup::analysis {
namespace {

constexpr Nanos kTwinsBegin = ms(8000);

// What really happens in rank 3's runs from then on. Before, and in the others, 100 records take 10 ms on a core.
struct Truth {
  int records = 100;
  Nanos per_record = ms(10) / 100;
  Nanos on_disk = 0, on_database = 0;
};

// What the job records.
struct Probes {
  bool records = false, vitals = false, calls = false;
};

std::vector<Json> play_twin(const Truth& fault, const Probes& probes) {
  const auto work = [&](WorkerId id, Nanos now) {
    const Truth truth = id == 3 && now >= kTwinsBegin ? fault : Truth();
    const Nanos own = truth.records * truth.per_record + truth.on_disk + (probes.calls ? 0 : truth.on_database);
    std::vector<Piece> pieces{{"compute", own, probes.records ? static_cast<std::uint64_t>(truth.records) : 0}};
    if (probes.calls) pieces.push_back({"compute", truth.on_database + kHop, 0, "postgres"});
    return pieces;
  };
  Script script = Ranks{work}.write(14);
  for (WorkerId id = 0; id < 8; ++id) {
    script[id].names.host = "host-" + std::to_string(id);
    for (Nanos now = 0; now < ms(14'000) && probes.vitals; now += kSliceLength)
      script[id].vitals[now] = {.cpu_ns = kSliceLength / (now < kTwinsBegin ? 1 : 3), .run_queue_ns = 0};
  }
  return reports(script, 14);
}

void expect_only_the_place(const std::vector<Json>& all) {
  EXPECT_THAT(answers(all, 9), ElementsAre("slower slow_worker 3"));
  for (const Json& report : std::span(all).subspan(9)) {
    EXPECT_TRUE(report["verdict"].value("machine_unsure", false));
    EXPECT_EQ(report["verdict"]["restart_helps"], false);
    EXPECT_THAT(report["verdict"]["advice"], HasSubstr("events cannot tell"));
  }
}

TEST(UnsureMachine, MoreWorkThatNothingCountsAccusesNoMachine) {
  const Truth more_work{.records = 300}, slow_machine{.per_record = ms(30) / 100};
  const std::vector<Json> all = play_twin(more_work, {});
  EXPECT_TRUE(all == play_twin(slow_machine, {}));
  expect_only_the_place(all);
  EXPECT_OPEN_BUG(1040, answers(all, 9), ElementsAre("slower skew 3"));

  EXPECT_THAT(answers(play_twin(more_work, {.records = true}), 9), ElementsAre("slower skew 3"));
  const Json counted = play_twin(slow_machine, {.records = true}).back()["verdict"];
  EXPECT_EQ(counted["restart_helps"], true);
  EXPECT_FALSE(counted.contains("machine_unsure"));
}

TEST(UnsureMachine, AWaitThatTheJobDoesNotNameAccusesNoMachine) {
  const Truth database{.on_database = ms(20)}, disk{.on_disk = ms(20)};
  const std::vector<Json> all = play_twin(database, {.records = true, .vitals = true});
  EXPECT_TRUE(all == play_twin(disk, {.records = true, .vitals = true}));
  expect_only_the_place(all);
  EXPECT_EQ(all.back()["verdict"]["cause"], "blocked");

  EXPECT_THAT(answers(play_twin(database, {true, true, true}), 9), ElementsAre("slower slow_dependency 3"));
}

// The hub waits for worker 3, whose process is p1.
TEST(Advice, AWorkerInTheProcessToRestartIsNotLeftAlone) {
  for (const std::string process : {"p1", "hub"}) {
    scattering::Scatterer job = scattering::slow_from_the_sixth_window();
    job.merge = ms(1);
    Script script = job.write(12);
    script[scattering::kHub].names.process = process;
    const std::string advice = reports(script, 12).back()["verdict"]["advice"];
    EXPECT_THAT(advice, HasSubstr("restart p1"));
    EXPECT_EQ(advice.find("Leave worker 8 alone") != std::string::npos, process == "hub") << advice;
  }
}

}  // namespace
}  // namespace holdup::analysis
