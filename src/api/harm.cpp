#include "api/harm.hpp"

#include <algorithm>

#include "analysis/objectives/terms.hpp"
#include "api/paging.hpp"

namespace holdup::api {
namespace {

constexpr WindowId kMostGoodPerHarmed = 4;

}  // namespace

bool HarmClock::add(const Summary& report) {
  const Facts facts = facts_of(report);
  const Second second = decide(facts);
  if (report.window <= window_) return is_harmed(second);
  const Standing& against = report.against;
  const bool is_expected = facts.presence != Facts::Presence::not_expected;
  const bool is_restarting = report.kind == "restarting" && is_expected;
  // The job was not running between two generations, or before a report of its fate. Otherwise the analyzer was away.
  const WindowId gap = report.generation != generation_ || report.fate != Fate::none ? report.window - window_ - 1 : 0;
  const bool is_gap_harm = (was_down_ || (is_restarting && report.fate == Fate::none)) && gap <= kDownWindows;
  const bool is_named = all_.harmed > 0 && is_due(troubles_.harmed + (is_gap_harm ? gap : 0));
  for (Spell* spell : {&all_, &troubles_}) {
    if (gap > 0) is_gap_harm ? spell->add_harmed(gap) : spell->add_good(gap, recovery_);
  }
  const bool stays_named = is_named && all_.harmed > 0;
  window_ = report.window;
  generation_ = report.generation;
  was_down_ = facts.presence == Facts::Presence::down;
  was_restarting_ = is_restarting;
  was_well_ = against.meets_all() && !is_harmed(second);
  breach_is_due_ = against.is_due() && is_expected;
  recovery_ = against.has_objectives() ? analysis::kBreachEndsAfter : kRecoveryWindows;
  page_after_ =
      against.has_objectives() ? std::clamp<WindowId>(against.for_windows, 1, kPageAfterWindows) : kPageAfterWindows;

  const auto count = [&](Spell& spell, bool is_bad) {
    if (is_bad) return spell.add_harmed(1);
    if (second != Second::unsure) spell.add_good(1, recovery_);
  };
  count(all_, is_harmed(second));
  count(troubles_, second == Second::troubled);

  if (all_.harmed == 0) {
    kind_ = host_ = "";
  } else if (!stays_named && is_finding(report.kind) && (!report.is_lead || report.has_failed())) {
    kind_ = report.kind;
    host_ = report.host();
  }
  return is_harmed(second);
}

WindowId HarmClock::seconds(Nanos now, bool is_running) const {
  return was_well_ ? 0 : seconds_of(all_, now, is_running);
}

std::optional<HarmClock::Page> HarmClock::page(Nanos now, bool is_running) const {
  const WindowId harmed_for = seconds_of(all_, now, is_running);
  if (harmed_for == 0 || !is_due(seconds_of(troubles_, now, is_running))) return std::nullopt;
  return Page{harmed_for, kind_.empty() ? "unknown" : kind_, host_};
}

WindowId HarmClock::seconds_of(const Spell& spell, Nanos now, bool is_running) const {
  if (is_running) return spell.harmed;
  const WindowId gone_for = std::max<WindowId>(window_at(now) - window_ - 1, 0);
  if (gone_for > (was_down_ || was_restarting_ ? kDownWindows : recovery_ - spell.good_in_a_row)) return 0;
  return spell.harmed + (was_down_ ? gone_for : 0);
}

void HarmClock::Spell::add_harmed(WindowId windows) {
  harmed += windows;
  good_in_a_row = 0;
}

void HarmClock::Spell::add_good(WindowId windows, WindowId recovery) {
  good += windows;
  good_in_a_row += windows;
  if (good_in_a_row >= recovery || good > kMostGoodPerHarmed * harmed) *this = {};
}

}  // namespace holdup::api
