// A worker that could not work for a while has a queue to work off, which is no hot key.
#include <gmock/gmock.h>

#include "analysis/jobs.hpp"

namespace holdup::analysis {
namespace {

using namespace jobs;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

constexpr Nanos kAwayFrom = ms(10'000), kAwayFor = ms(6000);

// Each scorer has a batch every 80 ms.
Nanos with_worker_2_away(WorkerId id, Nanos now) {
  return id == 2 && now >= kAwayFrom - ms(80) && now < kAwayFrom ? kAwayFor + ms(100) : ms(30);
}

// Its process sends nothing until the last window of the pause.
std::vector<Json> play_frozen(const Script& script, WorkerId id, int windows) {
  std::vector<SealedWindow> sealed = script.cut(windows);
  for (SealedWindow& window : std::span(sealed).subspan(kAwayFrom / kSecond, kAwayFor / kSecond - 1)) {
    for (std::vector<Blob>& slice : window.slices)
      std::erase_if(slice, [&](const Blob& blob) { return segment::peek(blob.view()).key.worker == id; });
  }
  return reports(sealed);
}

TEST(CatchingUp, AfterARestoreIsNoSkew) {
  Script script = Stream{.cost = with_worker_2_away, .outputs = false}.write(26);
  const auto is_long_run = [](const Line& line) { return line.kind == Kind::run && line.time >= kAwayFrom - ms(80); };
  Line& run = *std::ranges::find_if(script[2].lines, is_long_run);
  run = {run.time, Kind::run, script.op("restore")};
  const std::vector<Json> all = reports(script, 26);
  EXPECT_THAT(answers(all, 0), Not(Contains(HasSubstr("skew"))));
  EXPECT_THAT(all[18]["verdict"]["text"], HasSubstr("Worker 2 is working off a backlog"));
  EXPECT_THAT(answers(all, 25), ElementsAre("fine none"));
}

TEST(CatchingUp, AfterAThawIsNoSkew) {
  const std::vector<Json> all = play_frozen(Stream{.cost = with_worker_2_away}.write(26), 2, 26);
  EXPECT_THAT(answers(all, 0), Not(Contains(HasSubstr("skew"))));
  EXPECT_THAT(answers(all, 25), ElementsAre("fine none"));
}

TEST(CatchingUp, AFrozenSourceIsNotStarvedInTheWindowBeforeItThaws) {
  Script script = Stream{}.write(14);
  for (std::size_t id = 0; id < script.actors().size(); ++id) {
    for (Line& line : script[id].lines) line.time += line.time >= kAwayFrom ? kAwayFor : 0;
  }
  const std::vector<Json> all = play_frozen(script, 0, 20);
  EXPECT_THAT(answers(all, 12, 16), ElementsAre("stopped silent_worker 0"));
  EXPECT_THAT(answers(all, 19), ElementsAre("fine none"));
}

TEST(CatchingUp, AHotKeyIsNamedOnceTheQueueIsWorkedOff) {
  const auto key = [](WorkerId batch, Nanos now) { return now >= ms(26'000) && batch % 5 > 0 ? 1 : batch; };
  EXPECT_THAT(answers(play_frozen(Stream{.cost = with_worker_2_away, .key = key}.write(34), 2, 34), 30),
              ElementsAre("slower skew 2"));
}

TEST(FallingBehind, AStragglerThatFewPathsLeadThroughIsNamed) {
  const auto cost = [](WorkerId id, Nanos now) { return id == 2 && now >= ms(8000) ? ms(40) : ms(25) / 2; };
  EXPECT_THAT(answers(Stream{.cost = cost, .every = ms(5)}.play(18), 11), ElementsAre("slower slow_worker 2"));
}

}  // namespace
}  // namespace holdup::analysis
