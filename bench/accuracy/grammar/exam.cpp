#include "exam.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "vitals.hpp"

namespace holdup::accuracy::grammar {
namespace {

constexpr double kHealthyChance = 0.15, kStandingChance = 0.15, kDistortedChance = 0.2;
constexpr double kFewLosses = 4;  // a second
constexpr int kSizings = 4, kPlacings = 4;
// The harm that a fault is sized for. The last means as large as its kind gets.
constexpr double kAims[] = {1.1, 1.4, 1.4, 1.6, 2.3, 2.3, 3, HUGE_VAL};

Nanos span_of(const Plan& plan, double seconds, double steps) {
  return std::max(static_cast<Nanos>(seconds * kSecond), window_start(windows_for(plan, steps)));
}

void choose_trouble(Exam& exam, const History& healthy, Random& random) {
  std::vector<const TroubleKind*> kinds;
  for (const TroubleKind& kind : trouble_kinds()) kinds.insert(kinds.end(), kind.weight, &kind);
  while (exam.kind == nullptr) {
    const TroubleKind* kind = random.one_of(kinds);
    for (int tries = 0; tries < kPlacings && exam.kind == nullptr; ++tries) {
      const Role& role = random.one_of(exam.plan.roles);
      const std::optional<Trouble> made =
          kind->make({exam.plan, healthy, role, role.first + random.below(role.width), random});
      if (!made) continue;
      exam.kind = kind;
      exam.trouble = *made;
    }
  }
}

std::vector<Fault> timed(std::vector<Fault> faults, double size, Nanos from, Nanos until) {
  for (Fault& fault : faults) {
    if (fault.size == 0) fault.size = size;
    fault.from = from;
    fault.until = until;
  }
  return faults;
}

// About the least size that does the harm aimed at, by bisection on short runs.
double size_for(const Exam& exam, double aim) {
  const Plan& plan = exam.plan;
  double low = exam.trouble.least, high = exam.trouble.most;
  const Windows seen{windows_for(plan, 2), windows_for(plan, 2) + std::max<WindowId>(2, windows_for(plan, 3))};
  for (int round = 0; round < kSizings && low < high && std::isfinite(aim); ++round) {
    const double size = std::sqrt(low * high);
    const History history =
        World::simulate(plan.job, timed(exam.trouble.faults, size, 0, kNever), exam.seed,
                        window_start(seen.end) + (plan.job.in_steps ? 3 * plan.job.step : 0), false);
    const Performance with = mean(record_of(history, seen.end), seen), without = mean(exam.without, seen);
    (harm(heeded(plan, with), heeded(plan, without)) >= aim ? high : low) = size;
  }
  return high;
}

// Only those that were caught can be blamed, and the whole stage only if all were.
void note_hung(Exam& exam, const WorkerSet& hung) {
  Trouble& trouble = exam.trouble;
  if (trouble.faults[0].effect != Effect::hang || hung == trouble.faults[0].workers) return;
  for (const WorkerId id : members(hung)) trouble.right.push_back(on_worker("slow_worker", id));
}

// A few losses may all fall on one link, and cannot show that the others are lossy too.
void note_losses(Exam& exam, const History& history) {
  Trouble& trouble = exam.trouble;
  if (trouble.faults[0].effect != Effect::lossy) return;
  double losses = 0;
  for (const WorkerId id : members(trouble.faults[0].workers)) {
    for (const History::Usage& usage : history.usage[id]) losses += usage.retransmissions;
  }
  const auto lasted = static_cast<double>(std::min(exam.until, exam.length) - exam.onset) / kSecond;
  if (losses < kFewLosses * lasted)
    trouble.right.insert(trouble.right.end(), trouble.tolerated.begin(), trouble.tolerated.end());
}

// From the start, a culprit shows only beside others that are at least as many.
bool has_its_like(const Exam& exam) {
  const Fault& fault = exam.trouble.faults[0];
  return fault.receivers.any() || std::ranges::all_of(exam.plan.roles, [&fault](const Role& role) {
           return 2 * (role.workers() & fault.workers).count() <= role.width;
         });
}

// Flaws in the telemetry, of kinds that leave the fault as plain as it was. The hand-written suite has the harder ones.
void distort(Exam& exam, Random& random) {
  std::vector<std::string_view> names{"odd-events"};
  const bool slows = exam.kind == nullptr || exam.kind->course <= Course::begins;
  const bool on_network = exam.kind != nullptr && exam.trouble.faults[0].receivers.any();
  if (!on_network) names.insert(names.end(), {"clocks-off", "clocks-drift"});
  const Role& role = random.one_of(exam.plan.roles);
  const WorkerId bystander = role.first + role.width - 1;
  const bool stands_by = role.width >= 4 && (exam.plan.job.layout.host_of(bystander) & exam.trouble.culprits).none();
  if (slows && !on_network && stands_by) names.insert(names.end(), {"events-lost", "restart"});
  const Condition& condition = *std::ranges::find(conditions(), random.one_of(names), &Condition::name);
  const auto moment = static_cast<Nanos>(random.between(0.15, 0.8) * static_cast<double>(exam.length));
  condition.distort(exam.trial.recorded, {exam.plan.job.layout, bystander, moment, random});
  exam.plan.words.push_back(fmt::format("telemetry: {}", condition.name));
}

}  // namespace

WindowId windows_for(const Plan& plan, double steps) {
  return static_cast<WindowId>(std::ceil(steps * static_cast<double>(plan.job.step) / kWindowLength));
}

std::optional<Exam> set_exam(std::uint64_t seed, const Wanted& wanted) {
  Random random(seed, ~2U);
  Exam exam{.seed = seed, .plan = draw_plan(random)};
  Plan& plan = exam.plan;
  const bool healthy = random.chance(kHealthyChance);
  const Nanos onset = span_of(plan, random.between(7, 13), 8) + random.below(kWindowLength);
  const Nanos until = onset + span_of(plan, random.between(10, 14), 14);
  const WindowId graded = window_at(until + span_of(plan, 8, 8));
  const WindowId windows = graded + windows_for(plan, plan.job.in_steps ? 4 : 1);
  exam.length = window_start(windows);
  make_untidy(plan, exam.length, random);
  if (healthy && !wanted(exam.name())) return std::nullopt;

  History history = World::simulate(plan.job, {}, seed, exam.length, healthy);
  exam.without = record_of(history, graded);
  if (!healthy) {
    choose_trouble(exam, history, random);
    if (!wanted(exam.name())) return std::nullopt;
    const bool standing = random.chance(kStandingChance) && exam.kind->course == Course::any && has_its_like(exam);
    exam.onset = standing ? 0 : onset;
    exam.until = standing || exam.kind->course == Course::for_good ? kNever : until;
    exam.trouble.faults = timed(exam.trouble.faults, size_for(exam, random.one_of(kAims)), exam.onset, exam.until);
    history = World::simulate(plan.job, exam.trouble.faults, seed, exam.length, true);
    note_hung(exam, history.hung);
    note_losses(exam, history);
  }
  exam.with = record_of(history, graded);
  work_out_dues(exam, healthy ? 0 : history.felt_until[0]);

  if (plan.vitals) add_vitals(history, plan, exam.trouble.faults, random);
  exam.trial = {
      .layout = plan.job.layout, .named = plan.named, .recorded = std::move(history.trace), .windows = windows};
  if (!plan.outputs) drop_outputs(exam.trial.recorded);
  if (!plan.records) drop_records(exam.trial.recorded);
  if (random.chance(kDistortedChance)) distort(exam, random);
  return exam;
}

}  // namespace holdup::accuracy::grammar
