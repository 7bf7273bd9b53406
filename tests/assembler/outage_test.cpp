// What the table makes of an outage, and of statements that a cut has held up.
#include <gmock/gmock.h>

#include "assembler/scripted_source.hpp"

namespace holdup::assembler {
namespace {

// Its windows from 4 to 99 lie too far back to be planned. The coordinator is last heard before it, in window 1.
TEST(Outage, WindowsThatItSkipsDoNotAgeAnUnansweredVouch) {
  constexpr int kBack = 400;
  const ScriptedSource coordinator{.id = 1, .launch{"a"}, .lives{{0}}, .killed = 20};
  const ScriptedSource successor{.id = 2, .launch{"a"}, .lives{{0, kBack * kSlicesPerWindow}}};
  Attendance last{.table = table_of_new_job({"a"})};
  for (int window = 0, previous = -1; window < kBack + 70; previous = window, window += window == 3 ? 97 : 1) {
    FencedWindow fenced = empty_window(window);
    fenced.previous = kFirstWindow + previous;
    fenced.belated = window >= 4 && window < kBack;
    if (coordinator.deliver(fenced, Arrival::all, window))
      fenced.statements.back().vouches = {{.first = 20, .count = 10, .began = time_at(1)}};
    successor.deliver(fenced, Arrival::all, window);
    last = take_attendance(last.table, fenced);
    ASSERT_THAT(last.spec.silent, testing::Contains(20)) << window;
  }
}

// The block's earlier user still runs, so it cannot be told whether the second coordinator's process has been heard.
TEST(Outage, NorDoesItAgeAVouchThatIsContested) {
  constexpr int kAway = 10, kBack = 80;
  const std::vector<ScriptedSource> sources{{.id = 1, .lives{{0, 0, 25}}, .goodbye = 25},
                                            {.id = 2, .lives{{20, 5}}},
                                            {.id = 3, .lives{{1, 40}}, .killed = kAway * kSlicesPerWindow}};
  Attendance last{.table = table_of_new_job({})};
  for (int window = 0; window < kBack + 55; ++window) {
    FencedWindow fenced = empty_window(window);
    fenced.belated = window >= kAway && window < kBack;
    for (const ScriptedSource& source : sources) {
      if (!source.deliver(fenced, Arrival::all, window) || source.id == 2) continue;
      const Nanos from = time_at(source.began());
      fenced.statements.back().vouches = {{.first = 20,
                                           .count = 10,
                                           .began = from + kSliceLength * static_cast<Nanos>(source.id),
                                           .serial = static_cast<std::uint32_t>(source.id)}};
    }
    last = take_attendance(last.table, fenced);
    if (window >= 5) {
      ASSERT_THAT(last.spec.replaced, testing::Contains(20)) << window;
    }
  }
}

TEST(Outage, AHelloThatComesAfterItsSourcesStopRevivesNothing) {
  using Kind = wire::Statement::Kind;
  const ScriptedSource stays{.id = 1, .lives{{0}}}, stopped{.id = 2, .lives{{7}}, .killed = 35};
  Attendance last{.table = table_of_new_job({})};
  for (int window = 0; window <= 15; ++window) {
    FencedWindow fenced = empty_window(window);
    stays.deliver(fenced, Arrival::all, window);
    stopped.deliver(fenced, Arrival::all, window);
    if (window == 3)
      fenced.statements.push_back({.kind = Kind::stop,
                                   .source = 2,
                                   .deadline = fenced.window + wire::kHelloWindows,
                                   .stopped_at = time_at(35)});
    if (window == 11) {
      EXPECT_THAT(last.spec.silent, testing::IsEmpty());
      fenced.statements.push_back(stopped.state(Kind::hello, 0, 1, 0));
    }
    last = take_attendance(last.table, fenced);
  }
  EXPECT_THAT(last.spec.silent, testing::IsEmpty());
}

}  // namespace
}  // namespace holdup::assembler
