#include "suspicions.hpp"

#include <algorithm>

namespace holdup::accuracy::grammar {
namespace {

constexpr Nanos kSuspectedIn = 3 * kSecond;

// The right answers that have a place, without their kinds.
std::vector<Answer> right_places(const Trouble& trouble) {
  std::vector<Answer> places = trouble.right;
  for (Answer& place : places) place.erase("kind");
  std::erase_if(places, [](const Answer& place) {
    return std::ranges::all_of(place, [](const auto& field) { return field.second.empty(); });
  });
  return places;
}

}  // namespace

Suspicions& Suspicions::operator+=(const Suspicions& other) {
  for (const auto share : {&Suspicions::first, &Suspicions::verdict, &Suspicions::in_health})
    this->*share += other.*share;
  return *this;
}

Suspicions mark_suspects(const Exam& exam, const std::vector<Verdict>& verdicts) {
  Suspicions marks;
  WindowId last_owed = -1;
  for (WindowId at = 0; at < std::ssize(exam.due); ++at) {
    if (exam.due[at].period == Period::healthy) marks.in_health.add(!verdicts[at].suspects.empty());
    if (exam.due[at].owed) last_owed = at;
  }
  const std::vector<Answer> places = right_places(exam.trouble);
  if (last_owed < 0 || exam.standing() || places.empty()) return marks;

  // A fault in a machine may be listed by any worker, process or host that has it.
  const Layout& layout = exam.plan.job.layout;
  const bool in_machines = named_by(places.front(), layout).any();
  const auto is_right = [&](const Answer& answer) {
    return matches_any(places, answer) || (in_machines && (named_by(answer, layout) & exam.trouble.culprits).any());
  };
  const Nanos harmed = window_start(exam.harmed), from = harmed < exam.onset + kWindowLength ? exam.onset : harmed;
  const WindowId first = window_at(from + std::max(kSuspectedIn, 2 * exam.plan.job.step + 2 * kSecond)) - 1;
  bool suspected = true, named = true;
  for (WindowId at = std::min(first, last_owed); at <= last_owed; ++at) {
    if (at > first && !exam.due[at].owed && exam.due[at].period != Period::faulty) continue;
    suspected &= !verdicts[at].suspects.empty() && is_right(verdicts[at].suspects.front());
    named &= is_right(verdicts[at].answer);
  }
  marks.first.add(suspected);
  marks.verdict.add(named);
  return marks;
}

}  // namespace holdup::accuracy::grammar
