// Jobs on many machines, whose hosts take some of their time.
#include "analysis/job_matchers.hpp"
#include "analysis/report/precedent.hpp"

namespace holdup::analysis {
namespace {

constexpr int kCrowdWindows = 30, kCrowdOnset = 20;

// How many percent of its CPU time a run takes.
using Theft = std::function<int(WorkerId id, int window)>;

// One machine in eight is up to 2.6 times as slow, and how slow changes every few windows.
int usual_theft(WorkerId id, int window, int windows_alike = 3) {
  return id % 8 == 1 ? 130 + static_cast<int>(mix(id, window / windows_alike) % 130) : 100;
}

// Each worker has a host of its own, which takes the time that its runs lose.
std::vector<SealedWindow> on_rented_machines(Script script, const Theft& theft, const std::function<Nanos(int)>& busy) {
  for (WorkerId id = 0; id < script.actors().size(); ++id) {
    script[id].names = {.process = "p" + std::to_string(id), .host = "h" + std::to_string(id)};
    for (int window = 0; window < kCrowdWindows; ++window) {
      const int taken = theft(id, window);
      script[id].vitals[window * kSecond] = {.steal_ns = busy(taken) * (taken - 100) / taken};
    }
  }
  return script.cut(kCrowdWindows);
}

std::vector<SealedWindow> robbed_ranks(WorkerId count, const Theft& theft) {
  Ranks ranks = computing([&](WorkerId id, Nanos now) { return ms(20) * theft(id, now / kSecond) / 100; });
  ranks.count = count;
  return on_rented_machines(ranks.write(kCrowdWindows), theft, [](int) { return kSecond; });
}

// Each of 48 scorers is usually busy for a fifth of its time.
std::vector<SealedWindow> robbed_scorers(const Theft& theft, const decltype(Stream::key)& key = Stream().key) {
  const Stream stream{.scorers = 48,
                      .cost = [&](WorkerId id, Nanos now) { return ms(10) * theft(id, now / kSecond) / 100; },
                      .every = ms(1),
                      .key = key};
  return on_rented_machines(stream.write(kCrowdWindows), theft,
                            [](int taken) { return std::min(kSecond, ms(208) * taken / 100); });
}

Past past_after(const std::vector<SealedWindow>& windows) {
  WindowSpec next = windows.back().spec;
  ++next.window;
  return read_precedent(report_bytes(windows).back(), next).past;
}

TEST(Crowd, TheSlowestOfManyNoisyMachinesIsNoCulprit) {
  const auto theft = [](WorkerId id, int window) { return usual_theft(id, window); };
  EXPECT_THAT(answers(reports(robbed_ranks(96, theft)), 3), ElementsAre("fine none"));
}

TEST(Crowd, OneOfThemThatBecomesFarWorseIsNamed) {
  const auto theft = [](WorkerId id, int window) {
    return id == 9 && window >= kCrowdOnset ? 700 : usual_theft(id, window);
  };
  EXPECT_THAT(answers(reports(robbed_ranks(96, theft)), kCrowdOnset + 1), ElementsAre("slower slow_worker 9"));
  EXPECT_THAT(answers(reports(robbed_scorers(theft)), kCrowdOnset + 1), ElementsAre("slower slow_worker 9"));
}

TEST(Crowd, SeveralMachinesThatAreNewlyRobbedDoNotExcuseEachOther) {
  const auto theft = [](WorkerId id, int window) { return id % 16 == 1 && window >= kCrowdOnset ? 300 : 100; };
  EXPECT_THAT(answers(reports(robbed_ranks(96, theft)), kCrowdOnset + 2),
              testing::Each(HasSubstr("slower slow_worker")));
}

// The noisy scorers leave a quarter of their batches to the next. The hot key leaves its scorer time to spare.
TEST(Crowd, TheWorkThatItLeavesDoesNotExcuseAHotKey) {
  const auto theft = [](WorkerId id, int) { return id % 8 == 1 ? 250 : 100; };
  const auto key = [](WorkerId batch, Nanos now) -> WorkerId {
    if (now >= kCrowdOnset * kSecond && batch % 16 == 5) return 3;
    return batch % 8 == 0 && batch / 48 % 4 == 0 ? batch + 1 : batch;
  };
  const Json report = reports(robbed_scorers(theft, key)).at(kCrowdOnset);
  EXPECT_THAT(report["explanation"]["suspects"].dump(), HasSubstr(R"("kind":"skew")"));
}

TEST(Crowd, ItDoesNotMakeALargeStageRestless) {
  const auto theft = [](WorkerId id, int window) {
    return id % 2 == 1 && id < 600 ? usual_theft(id * 8 + 1, window, 1) : 100;
  };
  EXPECT_LT(past_after(robbed_ranks(800, theft)).stages.begin()->second.unrest, log_of(kNotable) / 2);
}

// In each window two other scorers run out of time. Scorer 45 does so for good.
TEST(Crowd, AFocusTellsBurstsFromFaultsAsTheWholeJobDoes) {
  const auto theft = [](WorkerId id, int window) {
    return id == 1 + window * 7U % 40 || id == 1 + window * 11U % 40 || (id == 45 && window >= kCrowdOnset) ? 520 : 100;
  };
  std::vector<SealedWindow> windows = robbed_scorers(theft);
  const std::vector<Json> whole = reports(windows);
  EXPECT_THAT(answers(whole, kCrowdOnset + 3), testing::Each(HasSubstr("slow_worker 45")));
  for (SealedWindow& window : windows) window.spec.focus = 40;
  const std::vector<Json> focused = reports(windows);
  for (std::size_t window = 12; window < whole.size(); ++window)
    EXPECT_EQ(answers(focused, window, window + 1), answers(whole, window, window + 1)) << window;
}

}  // namespace
}  // namespace holdup::analysis
