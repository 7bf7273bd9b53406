#include "analysis/judge/slow_collectives.hpp"

#include "analysis/judge/cause.hpp"
#include "analysis/judge/tcp_trouble.hpp"

namespace holdup::analysis {

std::optional<Finding> find_slow_collectives(const Case& now, const Symptom& symptom,
                                             const std::vector<Finding>& suspects, Past& next) {
  WorkPast& past = next.work;
  const Nanos inside = past.in_collectives = now.smooth(past.in_collectives, now.path.time_in(Activity::collective));
  if (!symptom.is_slower() || !symptom.halted.empty() || past.usual_in_collectives == 0) return std::nullopt;
  const Nanos due =
      times(past.usual_in_collectives, std::clamp(symptom.throughput.value_or(kOne), percent(1), kOne)) + 1;
  const Ratio excess = of_window(inside - due);
  const auto lacks_cpu = [&](WorkerId id) {
    return now.members[id].entries.known && is_short_of_machine(now, id, inside - due);
  };
  // Without vital signs, a member that lacks CPU shows only in its runs.
  const auto comes_first = [&](const Finding& other) {
    return is_measured_by_tcp(other) || (other.culprit.is_accused() && 2 * other.fresh >= excess);
  };
  if (inside < std::max(times(due, kGross), past.usual_in_collectives) || 2 * excess < symptom.harm ||
      std::ranges::any_of(now.seen.ids(), lacks_cpu) || std::ranges::any_of(suspects, comes_first))
    return std::nullopt;
  return Finding{.culprit{Trouble::slow_network},
                 .evidence{.measure = "collective_percent", .value = ratio(inside, due) / 100, .past = 100},
                 .pieces{{kNobody, kNobody}},
                 .excess = excess,
                 .fresh = excess,
                 .since_start = excess,
                 .slowness = log_of(ratio(inside, due)),
                 .guessed = true};
}

void learn_collectives(const Case& now, Past& next) {
  Nanos& usual = next.work.usual_in_collectives;
  usual = now.learn(usual, next.work.in_collectives, usual == 0 ? 0 : next.lessons);
}

}  // namespace holdup::analysis
