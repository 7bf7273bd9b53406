// What the reports owe in each window, from how the job did with and without its fault.
#include <algorithm>

#include "exam.hpp"

namespace holdup::accuracy::grammar {
namespace {

constexpr WindowId kTwofoldWindows = 2, kFifthWindows = 4;  // of harm, until an answer is owed
constexpr double kSteps = 3;                                // or this many, if that is later
constexpr double kUnharmed = 1.1;

class Dues {
 public:
  explicit Dues(Exam& exam)
      : exam_(exam),
        plan_(exam.plan),
        due_(exam.due),
        windows_(std::ssize(exam.without)),
        whole_(inside({exam.onset, exam.until})),
        usual_(median(exam.without, {0, exam.onset > 0 ? window_at(exam.onset) : windows_})) {}

  void work_out(Nanos felt_until) {
    due_.resize(windows_);
    for (const Performance& seen : exam_.without) {
      unrest_.push_back(against(usual_, seen));
      heeded_unrest_.push_back(against(heeded(plan_, usual_), heeded(plan_, seen)));
    }
    if (exam_.kind != nullptr) {
      place_periods(felt_until);
      for (exam_.harmed = whole_.first; exam_.harmed < whole_.end && due_[exam_.harmed].harm < kFifth;) ++exam_.harmed;
      exam_.spells.empty() ? place_debts() : place_spells();
    }
    for (WindowId window = 0; window < windows_; ++window) {
      const WindowId before = std::max<WindowId>(0, window - 1), earlier = std::max<WindowId>(0, window - 2);
      due_[window].troubled = std::min(unrest_[before], std::max(unrest_[earlier], unrest_[window])) >= kTwofold;
      const bool calm = std::max(unrest_[before], unrest_[window]) < kFifth && !in_outage(plan_, window);
      if (due_[window].period == Period::healthy && calm && window >= windows_for(plan_, 2))
        due_[window].health = Health::fine;
    }
  }

 private:
  Windows inside(const Spell& spell) const {
    return {window_at(spell.from + kWindowLength - 1), std::min(windows_, window_at(spell.until))};
  }

  // Less input is not a slower job.
  double against(const Performance& usual, const Performance& seen) const {
    return plan_.paced ? latency_harm(seen, usual) : harm(seen, usual);
  }

  // The job must do worse than it would have, and worse than it used to.
  double visible_harm(WindowId window) const {
    const Performance with = heeded(plan_, exam_.with[window]), without = heeded(plan_, exam_.without[window]);
    const Performance usual = heeded(plan_, usual_);
    const double cut = std::min(throughput_harm(with, without), plan_.paced ? HUGE_VAL : throughput_harm(with, usual));
    return std::max(cut, std::min(latency_harm(with, without), latency_harm(with, usual)));
  }

  // The harm that stands out from the worst that the healthy job does for as many windows.
  double bar(double level, WindowId count) const {
    for (auto first = heeded_unrest_.begin(); first + count <= heeded_unrest_.end(); ++first) {
      level = std::max(level, kAboutFifth * *std::min_element(first, first + count));
    }
    return level;
  }

  bool harmed_for(WindowId window, WindowId count, double level) const {
    return window - count + 1 >= whole_.first && std::all_of(&due_[window - count + 1], &due_[window] + 1,
                                                             [level](const Due& due) { return due.harm >= level; });
  }

  void place_periods(Nanos felt_until) {
    WindowId well = std::min(windows_, window_at(felt_until + kWindowLength - 1));
    const auto unwell = [&](WindowId window) {
      const Performance &with = exam_.with[window], &without = exam_.without[window];
      const bool catching_up = plan_.paced && with.throughput > kFifth * without.throughput;
      return catching_up || harm(with, without) >= kUnharmed;
    };
    while (well < windows_ && unwell(well)) ++well;
    const WindowId released = well + windows_for(plan_, 2);
    if (released < windows_) exam_.recovered = well;
    for (WindowId window = window_at(exam_.onset); window < std::min(released, windows_); ++window) {
      due_[window].period = window < whole_.end ? Period::faulty : Period::draining;
      due_[window].harm = visible_harm(window);
    }
  }

  // Steps are as long as they are measured to be: under the fault, unless it stops them.
  WindowId first_owed() const {
    const Record& record = exam_.kind->course <= Course::begins ? exam_.with : exam_.without;
    const double nominal = plan_.roles[0].width * static_cast<double>(kSecond) / static_cast<double>(plan_.job.step);
    const double stretch = plan_.job.in_steps ? std::clamp(nominal / mean(record, whole_).throughput, 1.0, 100.0) : 1;
    const WindowId lag = windows_for(plan_, kSteps * stretch);
    return whole_.first + (exam_.standing() ? std::max(kFifthWindows, 2 * lag) : lag) - 1;
  }

  void place_debts() {
    const double twofold = bar(kTwofold, kTwofoldWindows), fifth = bar(kFifth, kFifthWindows);
    for (WindowId window = first_owed(); window < whole_.end; ++window) {
      Due& due = due_[window];
      due.twofold = harmed_for(window, kTwofoldWindows, twofold);
      const bool goes_on = window > 0 && due_[window - 1].owed && due.harm >= fifth;
      due.owed = due.twofold || goes_on || harmed_for(window, kFifthWindows, fifth);
      if (due.owed) due.health = health_at(window);
    }
  }

  // Each spell has deadlines of its own. Between them the fault may be named or not.
  void place_spells() {
    for (WindowId window = whole_.first; window < whole_.end; ++window) due_[window].period = Period::draining;
    for (const Spell& spell : exam_.spells) {
      whole_ = inside(spell);
      for (WindowId window = whole_.first; window < whole_.end; ++window) due_[window].period = Period::faulty;
      place_debts();
    }
  }

  Health health_at(WindowId window) const {
    const Performance& now = exam_.with[window];
    const bool no_results = plan_.outputs && std::isinf(now.latency);
    if (exam_.standing()) return Health::any;
    if (exam_.trouble.faults[0].effect == Effect::input && !no_results) return Health::any;
    if (exam_.kind->course <= Course::begins)
      return no_results || due_[window].harm >= 4 ? Health::harmed : Health::slower;
    const bool idle = mean(exam_.with, {window - 1, window + 1}).throughput == 0;
    return idle ? Health::stopped : Health::harmed;
  }

  Exam& exam_;
  const Plan& plan_;
  std::vector<Due>& due_;
  WindowId windows_;
  Windows whole_;                               // wholly inside the fault, or the spell in hand
  Performance usual_;                           // before it
  std::vector<double> unrest_, heeded_unrest_;  // by window: how much worse than usual the job does without it
};

}  // namespace

void work_out_dues(Exam& exam, Nanos felt_until) { Dues(exam).work_out(felt_until); }

}  // namespace holdup::accuracy::grammar
