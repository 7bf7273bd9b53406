// Jobs with more workers than the judge reads. Each is judged from a focus, and from all rows.
#include <gmock/gmock.h>

#include "analysis/elastic.hpp"
#include "analysis/jobs.hpp"

namespace holdup::analysis::jobs {
namespace {

using testing::ElementsAre;

constexpr WorkerId kFocusedJob = 800, kSmallFocus = 256;
constexpr int kFocusOnset = 6, kFocusWindows = 12;

bool is_after_onset(Nanos now) { return now >= kFocusOnset * kSecond; }

// Four ranks are a process, and two processes are on a host.
Script named_ranks(const std::function<bool(WorkerId)>& is_slow) {
  Ranks ranks =
      computing([&](WorkerId id, Nanos now) { return is_after_onset(now) && is_slow(id) ? ms(330) : ms(110); });
  ranks.count = kFocusedJob;
  Script script = ranks.write(kFocusWindows);
  for (WorkerId id = 0; id < kFocusedJob; ++id)
    script[id].names = {.process = "p" + std::to_string(id / 4), .host = "h" + std::to_string(id / 8)};
  return script;
}

Script healthy_ranks() {
  return named_ranks([](WorkerId) { return false; });
}

// After the onset, each rank only does what `last_line` says, if anything, or else enters its next collective.
Script halted_ranks(const std::function<void(Script&, WorkerId, Nanos)>& last_line) {
  Script script = healthy_ranks();
  for (WorkerId id = 0; id < kFocusedJob; ++id) {
    std::erase_if(script[id].lines, [](const Line& line) { return is_after_onset(line.time); });
    last_line(script, id, kFocusOnset * kSecond + ms(50));
  }
  return script;
}

std::vector<Json> reports_with(std::uint32_t focus, std::vector<SealedWindow> windows) {
  for (SealedWindow& window : windows) window.spec.focus = focus;
  return reports(windows);
}

// The focus's reports, once they have been checked against those from all rows.
std::vector<Json> checked_reports(const std::vector<SealedWindow>& windows) {
  const std::vector<Json> all = reports_with(UINT32_MAX, windows);
  std::vector<Json> focused = reports_with(kSmallFocus, windows);
  for (std::size_t window = 0; window < all.size(); ++window) {
    const Json &whole = all[window], &part = focused[window];
    for (const char* field : {"complete", "missing", "had_ended", "absent", "events", "path", "operators", "trace"})
      EXPECT_EQ(part.value(field, Json()), whole.value(field, Json())) << field << " in " << window;
    EXPECT_EQ(part["health"]["state"], whole["health"]["state"]) << window;
    EXPECT_NEAR(part["health"].value("throughput", 0.0), whole["health"].value("throughput", 0.0), 0.02) << window;
    EXPECT_EQ(part.value("focus", Json{{"of", part["workers"].size()}})["of"], whole["workers"].size()) << window;
  }
  EXPECT_EQ(answers(focused, all.size() - 2), answers(all, all.size() - 2));
  return focused;
}

bool has_row(const Json& report, WorkerId worker) {
  return std::ranges::any_of(report["workers"], [&](const Json& row) { return row["worker"] == worker; });
}

// The first of eight that the focus of a healthy job lacks.
WorkerId unwatched_host() {
  static const WorkerId found = [] {
    const Json report = reports_with(kSmallFocus, healthy_ranks().cut(kFocusOnset)).back();
    WorkerId first = kFocusedJob / 2;
    while (std::ranges::any_of(std::views::iota(first, first + 8), std::bind_front(has_row, std::cref(report))))
      first += 8;
    return first;
  }();
  return found;
}

TEST(Focus, AJobKeepsAllOfItsRowsUpTo1024Workers) {
  for (const WorkerId count : {1024, 1025}) {
    Ranks ranks = computing([](WorkerId, Nanos) { return ms(110); });
    ranks.count = count;
    const Json report = ranks.play(2).back();
    EXPECT_EQ(report["workers"].size(), 1024);
    EXPECT_EQ(report.value("focus", Json()), count == 1024 ? Json() : (Json{{"of", 1025}}));
  }
}

TEST(Focus, AHealthyJobHasNoFindingAndASmallState) {
  const std::vector<Json> all = checked_reports(healthy_ranks().cut(kFocusWindows));
  EXPECT_THAT(answers(all, 3), ElementsAre("fine none"));
  EXPECT_EQ(all.back()["workers"].size(), kSmallFocus);
  EXPECT_LT(all.back()["state"].value("roll", "").size(), kFocusedJob);
}

TEST(Focus, AStragglerOutsideItIsASuspectAtOnceAndThenNamed) {
  const WorkerId slow = unwatched_host() + 5;
  const std::vector<Json> all =
      checked_reports(named_ranks([&](WorkerId id) { return id == slow; }).cut(kFocusWindows));
  EXPECT_FALSE(has_row(all[kFocusOnset - 1], slow));
  EXPECT_EQ(all[kFocusOnset]["suspects"][0]["worker"], slow);
  EXPECT_THAT(answers(all, kFocusOnset + 2), ElementsAre("slower slow_worker " + std::to_string(slow)));
}

TEST(Focus, ASlowProcessOrHostOutsideItIsNamedAsThat) {
  const WorkerId first = unwatched_host();
  for (const WorkerId size : {4, 8}) {
    const Json verdict = checked_reports(named_ranks([&](WorkerId id) { return id - first < size; }).cut(kFocusWindows))
                             .back()["verdict"];
    EXPECT_EQ(verdict["host"], "h" + std::to_string(first / 8));
    EXPECT_EQ(verdict.contains("process"), size == 4);
    EXPECT_FALSE(verdict.contains("worker"));
  }
}

TEST(Focus, AWorkerThatFallsSilentBetweenTwoWindowsIsNamedWithItsHost) {
  const WorkerId frozen = unwatched_host() + 2;
  Script script =
      halted_ranks([](Script& own, WorkerId id, Nanos now) { own.add(id, now, Kind::wait_group, 1, 1000); });
  script[frozen].silent_from = kFocusOnset * kSecond;
  for (const bool elastic : {false, true}) {
    std::vector<SealedWindow> windows = elastic ? as_elastic(script.cut(kFocusWindows)) : script.cut(kFocusWindows);
    for (SealedWindow& window : windows) {
      window.spec.stated = true;
      if (window.spec.window >= kFirstWindow + kFocusOnset) window.spec.silent = {frozen};
    }
    const std::vector<Json> all = checked_reports(windows);
    EXPECT_FALSE(has_row(all[kFocusOnset - 1], frozen));
    EXPECT_EQ(all[kFocusOnset]["suspects"][0]["worker"], frozen);
    EXPECT_EQ(all.back()["verdict"]["kind"], "silent_worker");
    EXPECT_EQ(all.back()["verdict"]["host"], "h" + std::to_string(frozen / 8));
  }
}

TEST(Focus, ARankThatStaysOutOfACollectiveIsNamed) {
  const WorkerId absent = unwatched_host() + 7;
  const Script script = halted_ranks([&](Script& own, WorkerId id, Nanos now) {
    id == absent ? own.wait(id, now) : own.add(id, now, Kind::wait_group, 1, 1000);
  });
  EXPECT_THAT(answers(checked_reports(script.cut(kFocusWindows)), kFocusOnset + 2),
              ElementsAre("stopped stalled " + std::to_string(absent)));
}

TEST(Focus, ADeadlockIsFoundEvenIfItsCycleIsLongerThanTheFocus) {
  for (const WorkerId length : {3U, kSmallFocus + 50}) {
    const WorkerId first = length == 3 ? unwatched_host() : 100;
    const Script script = halted_ranks([&](Script& own, WorkerId id, Nanos now) {
      own.add(id, now, Kind::wait_on, id - first < length ? first + (id - first + 1) % length : first);
    });
    const Json verdict = checked_reports(script.cut(kFocusWindows)).back()["verdict"];
    EXPECT_EQ(verdict["kind"], "stalled");
    EXPECT_EQ(verdict["cycle"][2], first + 2);
  }
}

// Hosts meet by themselves after every layer, and all ranks only once in three seconds.
TEST(Focus, TheStepOfNestedCollectivesIsTheOuterOne) {
  constexpr int kLayers = 30;
  Script script(kFocusedJob);
  for (WorkerId id = 0; id < kFocusedJob; ++id) {
    for (int layer = 0; layer < 10 * kFocusWindows; ++layer) {
      const bool ends_step = layer % kLayers == kLayers - 1;
      if (layer > 0 && layer % kLayers == 0) script.add(id, ms(100 * layer + 1), Kind::output);
      script.run(id, ms(100 * layer), "layer", 100);
      script.add(id, ms(100 * layer + 90) + id, Kind::wait_group, ends_step ? 0 : 1 + id / 8, layer);
    }
  }
  const std::vector<SealedWindow> windows = script.cut(kFocusWindows);
  const Json step = reports_with(UINT32_MAX, windows).back()["explanation"]["step_ms"];
  EXPECT_GT(step, 2000);
  EXPECT_EQ(reports_with(kSmallFocus, windows).back()["explanation"]["step_ms"], step);
}

// More of each than the focus has room for: workers that fall silent, drop events, end, and begin late.
TEST(Focus, EveryMissingWorkerIsListedAsWorkersComeAndGo) {
  Script script = healthy_ranks();
  for (WorkerId id = 1; id < kFocusedJob; ++id) {
    const Nanos when = ms(2000 + id * 37 % 8000);
    std::vector<Line>& lines = script[id].lines;
    if (id % 5 == 0) script[id].silent_from = when;
    if (id % 5 == 1) drop_events(script, id, when, when + ms(700));
    if (id % 5 == 2) std::erase_if(lines, [&](const Line& line) { return line.time >= when; });
    if (id % 5 == 2) script.add(id, when, Kind::end);
    if (id % 5 == 3) std::erase_if(lines, [&](const Line& line) { return line.time < when; });
  }
  const std::vector<SealedWindow> declared = script.cut(kFocusWindows);
  for (const auto& windows : {declared, as_elastic(declared, [](WorkerId id) { return 5 + 1001 * id; })}) {
    const std::vector<Json> all = reports_with(UINT32_MAX, windows), focused = reports_with(kSmallFocus, windows);
    for (int window = 0; window < kFocusWindows; ++window) {
      for (const char* field : {"complete", "missing", "events", "operators"})
        EXPECT_EQ(focused[window][field], all[window][field]) << field << " in " << window;
    }
    EXPECT_GT(focused.back()["missing"].size(), kSmallFocus / 2);
  }
}

TEST(Focus, AnElasticJobIsJudgedThroughoutAsItOutgrowsTheFocus) {
  const WorkerId slow = unwatched_host() + 1;
  Script script = named_ranks([&](WorkerId id) { return id == slow; });
  for (WorkerId id = kSmallFocus - 50; id < kFocusedJob; ++id)
    std::erase_if(script[id].lines, [](const Line& line) { return line.time < ms(2500); });
  const std::vector<Json> all = checked_reports(as_elastic(script.cut(kFocusWindows)));
  EXPECT_FALSE(all[1].contains("focus"));
  EXPECT_EQ(all[2]["focus"]["of"], kFocusedJob);
  EXPECT_EQ(all.back()["verdict"]["worker"], slow);
}

}  // namespace
}  // namespace holdup::analysis::jobs
