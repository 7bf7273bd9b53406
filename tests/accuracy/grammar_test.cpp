#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "accuracy/grammar/command.hpp"
#include "accuracy/grammar/figures.hpp"
#include "accuracy/grammar/vitals.hpp"
#include "segment/vitals.hpp"
#include "traces/spool.hpp"

namespace holdup::accuracy::grammar {
namespace {

using segment::Vitals;

// Four ranks on a host each, which meet at a collective every 50 ms.
Plan four_ranks() {
  const Exchange meet = [](Worker& worker, std::uint32_t) { return worker.collective(Op::exchange, 0, 4); };
  Plan plan{.job = stepped(4, 50 * kMillisecond, meet), .roles = {{Op::work, 0, 4}}, .outputs = false};
  plan.job.layout.host = plan.job.layout.process;
  return plan;
}

// Rank 1 is `times` slower from 6.5 s to 16.5 s.
Exam straggler_exam(double times, std::vector<Fault> quirks = {}) {
  constexpr WindowId kWindows = 24;
  Exam exam{.plan = four_ranks(), .kind = trouble_kinds(Element::none).data(), .length = window_start(kWindows + 1)};
  exam.plan.job.quirks = std::move(quirks);
  exam.onset = milliseconds(6500);
  exam.until = milliseconds(16500);
  exam.trouble = {.faults = {{Effect::slow, only(1), {}, Op::none, times, exam.onset, exam.until}},
                  .culprits = only(1),
                  .right = {on_worker("slow_worker", 1)}};
  exam.without = record_of(World::simulate(exam.plan.job, {}, 0, exam.length, false), kWindows);
  const History history = World::simulate(exam.plan.job, exam.trouble.faults, 0, exam.length, false);
  exam.with = record_of(history, kWindows);
  work_out_dues(exam, history.felt_until[0]);
  return exam;
}

// `answer` in windows `named`, and `none` in the rest.
std::vector<Verdict> saying(const Exam& exam, const Answer& answer, Windows named, bool standing = false) {
  std::vector<Verdict> verdicts(exam.due.size(), {.answer = {{"kind", "none"}}, .health = "fine"});
  for (WindowId window = named.first; window < named.end; ++window) {
    verdicts[window] = {.answer = answer, .health = "slower", .incident = "a", .standing = standing};
  }
  return verdicts;
}

Tally tally_of(const Exam& exam, const Answer& answer, Windows named, bool standing = false) {
  return mark(exam, saying(exam, answer, named, standing)).tally;
}

TEST(RandomJobs, AnAnswerIsOwedAfterTwoWindowsAtTwofoldAndFourAtAFifth) {
  const auto first_owed = [](const Exam& exam) {
    return std::ranges::find(exam.due, true, &Due::owed) - exam.due.begin();
  };
  EXPECT_EQ(first_owed(straggler_exam(3)), 8);
  EXPECT_EQ(first_owed(straggler_exam(1.6)), 10);
  EXPECT_EQ(first_owed(straggler_exam(1.1)), 24);
}

TEST(RandomJobs, AnAnswerAtTheEdgeOfBothBoundsIsRight) {
  const Tally tally = tally_of(straggler_exam(3), on_worker("slow_worker", 1), {8, 18});
  EXPECT_EQ(tally.count(Mark::right), 8U);
  EXPECT_EQ(tally.count(Mark::right) + tally.count(Mark::fine), 24U);
  EXPECT_EQ(tally.twofold_onsets, std::vector{2.0});
  EXPECT_EQ(tally.releases, std::vector{1.0});
  EXPECT_EQ(tally.incidents, std::vector{1.0});
  EXPECT_EQ(tally.health.passed, tally.health.of);
}

TEST(RandomJobs, OneWindowPastEitherBoundIsAMiss) {
  const Tally tally = tally_of(straggler_exam(3), on_worker("slow_worker", 1), {9, 19});
  EXPECT_EQ(tally.count(Mark::false_none), 1U);
  EXPECT_EQ(tally.count(Mark::stale), 1U);
  EXPECT_EQ(tally.health.of - tally.health.passed, 2U);
}

TEST(RandomJobs, TellsTheWrongMachineFromOtherMistakes) {
  const Exam exam = straggler_exam(3);
  EXPECT_EQ(tally_of(exam, on_worker("slow_worker", 2), {7, 16}).count(Mark::wrong_machine), 9U);
  EXPECT_EQ(tally_of(exam, on_worker("skew", 1), {7, 16}).count(Mark::other_wrong), 9U);
  EXPECT_EQ(tally_of(exam, {{"kind", "unexplained"}}, {7, 16}).count(Mark::missed), 8U);
  EXPECT_EQ(tally_of(exam, {{"kind", "unexplained"}}, {2, 4}).count(Mark::false_finding), 2U);
}

TEST(RandomJobs, AStandingFindingIsFalseUnlessItsSubjectCostsAFifth) {
  const auto false_findings = [](double times, WorkerId named, bool standing) {
    const Exam exam = straggler_exam(3, {{Effect::slow, only(2), {}, Op::none, times}});
    return tally_of(exam, on_worker("slow_worker", named), {2, 5}, standing).count(Mark::false_finding);
  };
  EXPECT_EQ(false_findings(1.4, 2, true), 0U);
  EXPECT_EQ(false_findings(1.4, 2, false), 3U);
  EXPECT_EQ(false_findings(1.4, 3, true), 3U);
  EXPECT_EQ(false_findings(1.1, 2, true), 3U);
}

TEST(RandomJobs, InAJobsOwnOutageOnlyWhatFitsItIsExcused) {
  const auto is_excused = [](bool lacks_input, const Answer& answer) {
    Exam exam = straggler_exam(3);
    exam.plan.roles[0].source = lacks_input;
    std::tie(exam.plan.outage_from, exam.plan.outage_until) = std::pair(2 * kSecond, 4 * kSecond);
    for (Due& due : std::span(exam.due).subspan(2, 2)) due.troubled = true;
    return tally_of(exam, answer, {2, 4}).count(Mark::false_finding) == 0;
  };
  for (const bool lacks_input : {false, true}) {
    EXPECT_TRUE(is_excused(lacks_input, {{"kind", "unexplained"}}));
    EXPECT_EQ(is_excused(lacks_input, {{"kind", "starved"}}), lacks_input);
    EXPECT_EQ(is_excused(lacks_input, {{"kind", "slow_operator"}, {"op", "work"}}), !lacks_input);
    for (const char* kind : {"starved", "slow_worker", "slow_operator", "unexplained"})
      EXPECT_FALSE(is_excused(lacks_input, on_worker(kind, 2))) << kind;
    for (const char* kind : {"slow_network", "slow_dependency", "stalled", "restarting"})
      EXPECT_FALSE(is_excused(lacks_input, {{"kind", kind}})) << kind;
  }
}

Figures figures_for(const Exam& exam, const std::vector<Verdict>& verdicts) {
  return figures_of(exam, verdicts, mark(exam, verdicts).marks);
}

TEST(RandomJobs, ALeadAndItsConfirmationAreTimedFromTheOnset) {
  const Exam exam = straggler_exam(3);
  std::vector<Verdict> verdicts = saying(exam, on_worker("slow_worker", 1), {8, 18});
  verdicts[16].confirmed = true;
  const Figures late = figures_for(exam, verdicts);
  EXPECT_EQ(late.all.delays, std::vector{2.5});
  EXPECT_EQ(late.all.in_time.passed, 1U);
  EXPECT_EQ(late.confirmed.delays, std::vector{10.5});
  EXPECT_EQ(late.confirmed.in_time.passed, 0U);
  verdicts[15].confirmed = true;
  EXPECT_EQ(figures_for(exam, verdicts).confirmed.in_time.passed, 1U);
}

TEST(RandomJobs, AMistakeThatLastsIsOneSpell) {
  const Exam exam = straggler_exam(3);
  std::vector<Verdict> verdicts = saying(exam, on_worker("slow_worker", 2), {1, 5});
  verdicts[4].answer = on_worker("slow_worker", 3);
  verdicts[4].confirmed = verdicts[4].restart_helps = true;
  const Figures figures = figures_for(exam, verdicts);
  EXPECT_EQ(figures.all.false_spells, 2U);
  EXPECT_EQ(figures.all.wrong_machine, 4U);
  EXPECT_EQ(figures.confirmed.false_spells, 1U);
  EXPECT_EQ(figures.confirmed.wrong_machine, 1U);
  EXPECT_EQ(figures.wrong_restarts, 1U);
}

TEST(RandomJobs, ExcusedAccusationsAreCounted) {
  const Exam exam = straggler_exam(3, {{Effect::slow, only(2), {}, Op::none, 1.6, kSecond, 5 * kSecond}});
  const Figures figures = figures_for(exam, saying(exam, on_worker("slow_worker", 2), {2, 5}));
  EXPECT_EQ(figures.all.false_spells, 0U);
  EXPECT_EQ(figures.all.excused_windows, 3U);
  EXPECT_EQ(figures.all.excused_spells, 1U);
}

// The part of 2 s that a sign of rank 1 comes to.
double share_under(const Fault& fault, segment::Sign Vitals::*sign) {
  const Plan plan = four_ranks();
  History history = World::simulate(plan.job, {fault}, 0, 2 * kSecond, true);
  Random random(0, 0);
  add_vitals(history, plan, {fault}, random);
  double total = 0;
  for (const Event& event : history.trace) {
    if (event.kind == traces::kSign && event.worker == 1 && event.label == segment::sign_number(sign))
      total += event.value;
  }
  return total / (2 * kSecond);
}

TEST(RandomJobs, VitalSignsTellCausesApart) {
  const auto halved = [](Why why) { return Fault{.workers = only(1), .size = 2, .why = why}; };
  EXPECT_NEAR(share_under(halved(Why::cpu), &Vitals::cpu_ns), 1, 0.03);
  EXPECT_NEAR(share_under(halved(Why::rival), &Vitals::cpu_ns), 0.5, 0.03);
  EXPECT_NEAR(share_under(halved(Why::rival), &Vitals::run_queue_ns), 0.5, 0.03);
  EXPECT_NEAR(share_under(halved(Why::blocked), &Vitals::cpu_ns), 0.5, 0.03);
  EXPECT_NEAR(share_under(halved(Why::blocked), &Vitals::run_queue_ns), 0, 0.03);
  EXPECT_NEAR(share_under(halved(Why::steal), &Vitals::steal_ns), 0.5, 0.03);
  const Fault quota{.effect = Effect::stop,
                    .workers = only(1),
                    .size = 0.4 * kSliceLength,
                    .period = kSliceLength,
                    .why = Why::quota};
  EXPECT_NEAR(share_under(quota, &Vitals::throttled_ns), 0.4, 0.03);
  EXPECT_NEAR(share_under(quota, &Vitals::run_queue_ns), 0.4, 0.03);
}

// No plan deadlocks, falls behind its input or repeats another.
TEST(RandomJobs, EverySeedIsANewJobThatKeepsGoing) {
  std::set<std::vector<std::string>> seen;
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    Random random(seed, 0);
    Plan plan = draw_plan(random, static_cast<Element>(seed < 40 ? 0 : 1 + seed % 4));
    const WindowId half = std::max<WindowId>(2, windows_for(plan, 4));
    const Record record = record_of(World::simulate(plan.job, {}, seed, window_start(3 * half), false), 2 * half);
    const Performance early = mean(record, {0, half}), late = mean(record, {half, 2 * half});
    EXPECT_GT(late.throughput, 0.7 * early.throughput) << seed;
    EXPECT_LT(plan.paced ? late.latency : 0, kSecond) << seed;
    EXPECT_TRUE(seen.insert(plan.words).second) << seed;
  }
}

// Otherwise the events would say that its link is slow.
TEST(RandomJobs, NoWaitEndsWithAMessageThatWasAlreadyThere) {
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    Random random(seed, 0);
    const Plan plan = draw_plan(random);
    if (seed >= 40 && !(plan.paced && plan.job.in_steps)) continue;  // few have a timer
    const Trace trace = World::simulate(plan.job, {}, seed, 3 * plan.job.step, true).trace;
    std::vector<Event> doing(plan.job.layout.workers());
    for (const Event& event : trace) {
      if (event.kind == Kind::send || event.kind == Kind::output) continue;
      const Event before = std::exchange(doing[event.worker], event);
      if (event.kind != Kind::recv || before.kind != Kind::wait) continue;
      ASSERT_LT(event.time - trace[event.send_index].time, 5 * kMillisecond) << seed;
    }
  }
}

// The first wider job with this element in which an answer is owed.
Exam owing_exam(Element element) {
  const Wanted wanted = [element](const std::string& name) { return name.ends_with(element_name(element)); };
  for (std::uint64_t seed = 0;; ++seed) {
    const std::optional<Exam> exam = set_exam(seed, Grammar::wider, wanted);
    if (exam && std::ranges::any_of(exam->due, &Due::owed)) return *exam;
  }
}

TEST(RandomJobs, AFaultThatFlapsIsOwedOnlyFromTheSecondWindowOfASpell) {
  const Exam exam = owing_exam(Element::flapping);
  ASSERT_GE(exam.spells.size(), 2U);
  for (WindowId window = window_at(exam.onset); window < window_at(exam.until); ++window) {
    const bool settled = std::ranges::any_of(exam.spells, [window](const Spell& spell) {
      return spell.from <= window_start(window - 1) && window_start(window + 1) <= spell.until;
    });
    EXPECT_TRUE(settled || !exam.due[window].owed) << window;
    EXPECT_NE(exam.due[window].period, Period::healthy) << window;
  }
}

TEST(RandomJobs, AFaultThatCreepsIsHarmlessAtFirst) {
  const Exam exam = owing_exam(Element::creeping);
  EXPECT_LT(exam.due[window_at(exam.onset) + 1].harm, kFifth);
  EXPECT_GT(exam.due[window_at(exam.until) - 1].harm, kFifth);
}

TEST(RandomJobs, TwoFaultsAreUnlike) {
  const Exam exam = owing_exam(Element::two_faults);
  EXPECT_NE(exam.trouble.faults.front().effect, exam.trouble.faults.back().effect);
}

TEST(RandomJobs, ABrokenBoundFailsTheRun) {
  Request request{.jobs = 1, .wanted = [](const std::string&) { return true; }};
  EXPECT_TRUE(score_jobs(request, 1, false));
  request.bounds.right = 101;
  EXPECT_FALSE(score_jobs(request, 1, false));
}

}  // namespace
}  // namespace holdup::accuracy::grammar
