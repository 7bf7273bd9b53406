#include "exam.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "../print.hpp"
#include "everyday.hpp"
#include "rescale.hpp"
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

using Chosen = std::pair<const TroubleKind*, Trouble>;
using Suits = std::function<bool(const TroubleKind&, const Trouble&)>;

Chosen choose_trouble(const Plan& plan, const History& healthy, Random& random, const Suits& suits) {
  std::vector<const TroubleKind*> kinds;
  for (const TroubleKind& kind : trouble_kinds(plan.element)) kinds.insert(kinds.end(), kind.weight, &kind);
  if (plan.element == Element::tasks || plan.element == Element::rescale) {
    for (const TroubleKind& kind : trouble_kinds_of_pools()) kinds.insert(kinds.end(), kind.weight, &kind);
  }
  for (;;) {
    const TroubleKind* kind = random.one_of(kinds);
    for (int tries = 0; tries < kPlacings; ++tries) {
      const Role& role = random.one_of(plan.roles);
      const std::optional<Trouble> made =
          kind->make({plan, healthy, role, role.first + random.below(role.width), random});
      if (made && suits(*kind, *made)) return {kind, *made};
    }
  }
}

// Only a fault that slows the job can creep, flap or have company, and only one whose size is a factor can creep.
bool can_have(Element element, const TroubleKind& kind, const Trouble& trouble) {
  if (!is_fault(element)) return true;
  const Fault& fault = trouble.faults[0];
  if (kind.course > Course::begins || fault.turn > 0 || fault.effect == Effect::lossy) return false;
  constexpr Effect kFactors[] = {Effect::slow, Effect::skew, Effect::remote, Effect::multiply};
  return element != Element::creeping || (trouble.faults.size() == 1 && std::ranges::count(kFactors, fault.effect) > 0);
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
double size_for(const Exam& exam, const Trouble& trouble, double aim) {
  const Plan& plan = exam.plan;
  double low = trouble.least, high = trouble.most;
  const Windows seen{windows_for(plan, 2), windows_for(plan, 2) + std::max<WindowId>(2, windows_for(plan, 3))};
  for (int round = 0; round < kSizings && low < high && std::isfinite(aim); ++round) {
    const double size = std::sqrt(low * high);
    const History history =
        World::simulate(plan.job, timed(trouble.faults, size, 0, kNever), exam.seed,
                        window_start(seen.end) + (plan.job.in_steps ? 3 * plan.job.step : 0), false);
    const Performance with = mean(record_of(history, seen.end), seen), without = mean(exam.without, seen);
    (harm(heeded(plan, with), heeded(plan, without)) >= aim ? high : low) = size;
  }
  return high;
}

// It grows by the same factor each second. The last stair comes first, to stand for the fault.
void let_creep(Exam& exam) {
  const Fault full = exam.trouble.faults[0];
  exam.trouble.faults.clear();
  for (Nanos until = full.until; until > full.from; until -= kSecond) {
    Fault& stair = exam.trouble.faults.emplace_back(full);
    stair.size = std::pow(full.size, seconds(until - full.from) / seconds(full.until - full.from));
    stair.from = std::max(full.from, until - kSecond);
    stair.until = until;
  }
  exam.plan.words.push_back(fmt::format("the fault creeps up for {:.0f} s", seconds(full.until - full.from)));
}

void let_flap(Exam& exam, Random& random) {
  const std::vector<Fault> steady = std::exchange(exam.trouble.faults, {});
  const Nanos on = milliseconds(random.between(3500, 7000)), off = milliseconds(random.between(1500, 4000));
  for (Nanos from = exam.onset; from + on <= exam.until; from += on + off) {
    exam.spells.push_back({from, from + on});
    std::ranges::copy(timed(steady, 0, from, from + on), std::back_inserter(exam.trouble.faults));
  }
  exam.until = exam.spells.back().until;
  exam.plan.words.push_back(
      fmt::format("the fault is on for {:.1f} s and off for {:.1f} s", seconds(on), seconds(off)));
}

// How the job does between the onset and the end, under these faults.
Performance under(const Exam& exam, const std::vector<Fault>& faults) {
  const Windows seen{window_at(exam.onset) + 1, window_at(exam.until)};
  const History history = World::simulate(exam.plan.job, faults, exam.seed, exam.length, false);
  return heeded(exam.plan, mean(record_of(history, seen.end), seen));
}

// A fault of another kind, on other hosts. One that costs under half as much as the other is only a near answer.
void add_second(Exam& exam, const History& healthy, double aim, Random& random) {
  Trouble& first = exam.trouble;
  WorkerSet taken;
  for (const WorkerId id : members(first.culprits)) taken |= exam.plan.job.layout.host_of(id);
  auto [kind, second] = choose_trouble(exam.plan, healthy, random, [&](const TroubleKind& its, const Trouble& other) {
    const Fault &one = first.faults[0], &two = other.faults[0];
    return can_have(Element::two_faults, its, other) && one.effect != two.effect &&
           (one.receivers.none() || two.receivers.none()) && (other.culprits & taken).none();
  });
  second.faults = timed(second.faults, size_for(exam, second, aim), exam.onset, exam.until);
  const Performance neither = under(exam, {}), with_first = under(exam, first.faults),
                    with_second = under(exam, second.faults);
  const auto add = [](auto& to, const auto& more) { to.insert(to.end(), more.begin(), more.end()); };
  add(first.faults, second.faults);
  const Performance both = under(exam, first.faults);
  // What a fault costs alone or on top of the other, up to twofold.
  const auto excess = [&](const Performance& alone, const Performance& other) {
    return std::clamp(std::max(harm(alone, neither), harm(both, other)), 1.0, kTwofold) - 1;
  };
  const double first_excess = excess(with_first, with_second), second_excess = excess(with_second, with_first);
  if (2 * first_excess < second_excess) add(first.tolerated, std::exchange(first.right, {}));
  add(2 * second_excess < first_excess ? first.tolerated : first.right, second.right);
  add(first.tolerated, second.tolerated);
  first.culprits |= second.culprits;
  exam.plan.words.push_back(fmt::format("a second fault: {}", kind->name));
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

// Flaws in the telemetry, of kinds that leave the fault as plain as it was. The fixed suite has the harder ones.
void distort(Exam& exam, Random& random) {
  std::vector<std::string_view> names{"odd-events"};
  const bool slows = exam.kind == nullptr || exam.kind->course <= Course::begins;
  const bool on_network =
      std::ranges::any_of(exam.trouble.faults, [](const Fault& fault) { return fault.receivers.any(); });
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

// No answer is owed meanwhile. Afterwards an all-clear is as wrong as ever.
void shed_around(Exam& exam, WindowId onset, Random& random) {
  Trial& trial = exam.trial;
  trial.shed = 5 + static_cast<int>(random.below(5));
  trial.shed_in = {onset - 1 - random.below(4), onset + 3 + random.below(10)};
  for (WindowId window = trial.shed_in.first; window < trial.shed_in.end; ++window) exam.due[window].owed = false;
}

Grammar draw_grammar(std::uint64_t seed) {
  constexpr std::pair<Grammar, std::uint32_t> kPercentages[] = {{Grammar::wider, 8},   {Grammar::everyday, 6},
                                                                {Grammar::crowd, 12},  {Grammar::tasks, 8},
                                                                {Grammar::rescale, 4}, {Grammar::lasting, 2}};
  std::uint32_t drawn = Random(seed, ~4U).below(100);
  for (const auto& [grammar, percentage] : kPercentages) {
    if (drawn < percentage) return grammar;
    drawn -= percentage;
  }
  return Grammar::plain;
}

// From a stream of its own, so that a seed plays the same job whatever it tells.
Tells draw_tells(std::uint64_t seed, Element element, unsigned percentage) {
  Random random(seed, ~5U);
  Tells tells{random.below(100) < percentage, random.below(100) < percentage, random.below(100) < percentage};
  tells.tasks &= element != Element::many_operators;  // which moves runs away from their tasks
  return tells;
}

// The elements from `one_message` on are drawn from a stream of their own, so that the other seeds keep their jobs.
Element draw_element(Grammar grammar, std::uint64_t seed, Random& random) {
  constexpr auto kEveryday = static_cast<std::size_t>(Element::phases);
  constexpr auto kApart = static_cast<std::size_t>(Element::one_message);
  constexpr auto kEnd = static_cast<std::size_t>(Element::crowd);
  if (grammar == Grammar::plain) return Element::none;
  if (grammar == Grammar::interludes)
    return random.one_of(std::array{Element::long_checkpoints, Element::batches, Element::blind_spell});
  if (grammar == Grammar::changes)
    return random.one_of(
        std::array{Element::two_chores, Element::larger_batches, Element::queries, Element::shed_spell});
  if (grammar >= Grammar::crowd)
    return static_cast<Element>(kEnd + static_cast<std::size_t>(grammar) - static_cast<std::size_t>(Grammar::crowd));
  if (grammar == Grammar::wider) return static_cast<Element>(1 + random.below(kEveryday - 1));
  const std::size_t any = kEveryday + Random(seed, ~3U).below(kEnd - kEveryday);
  return static_cast<Element>(any >= kApart ? any : kEveryday + random.below(kApart - kEveryday));
}

// Seconds of healthy work before the usual few, for the element to show or to be over.
double lead_of(Element element) {
  constexpr Element kSlow[] = {Element::cold_worker, Element::idle_stage,     Element::rare_outputs,
                               Element::timers,      Element::lost_telemetry, Element::thin_partition};
  if (element == Element::past_outage || element == Element::long_checkpoints || element == Element::batches) return 35;
  if (element == Element::two_chores) return 45;
  if (element == Element::larger_batches || element == Element::queries) return 28;
  if (element == Element::rescale || element == Element::shed_spell || element == Element::large_crowd) return 5;
  return element == Element::ten_minutes ? 200 : std::ranges::count(kSlow, element) > 0 ? 20 : 0;
}

}  // namespace

WindowId windows_for(const Plan& plan, double steps) {
  return static_cast<WindowId>(std::ceil(steps * static_cast<double>(plan.job.step) / kWindowLength));
}

bool in_outage(const Plan& plan, WindowId window) {
  return plan.outage_until > 0 && window >= window_at(plan.outage_from) &&
         window <= window_at(plan.outage_until) + windows_for(plan, 2);
}

std::optional<Exam> set_exam(std::uint64_t seed, Grammar grammar, const Wanted& wanted, unsigned telling) {
  if (grammar == Grammar::mixed) grammar = draw_grammar(seed);
  Random random(seed, ~2U);
  const auto element = draw_element(grammar, seed, random);
  Exam exam{.seed = seed, .plan = draw_plan(random, element)};
  Plan& plan = exam.plan;
  plan.job.tells = draw_tells(seed, element, telling);
  const bool healthy = random.chance(kHealthyChance) && !is_fault(element);
  add_everyday_ways(plan, random);
  const double longer = element == Element::creeping || element == Element::flapping ? 2.5
                        : element == Element::ten_minutes                            ? 33
                        : element > Element::two_chores                              ? 2.5
                        : element >= Element::long_checkpoints                       ? 4
                        : element == Element::lasting                                ? 18
                                                                                     : 1;
  const Nanos onset = span_of(plan, lead_of(element) + random.between(7, 13), 8) + random.below(kWindowLength);
  const Nanos until = onset + span_of(plan, longer * random.between(10, 14), std::min(longer, 2.5) * 14);
  const WindowId graded = window_at(until + span_of(plan, 8, 8));
  const WindowId windows = graded + windows_for(plan, plan.job.in_steps ? 4 : 1);
  exam.length = window_start(windows);
  make_untidy(plan, exam.length, random);
  if (healthy && !wanted(exam.name())) return std::nullopt;

  History history = World::simulate(plan.job, {}, seed, exam.length, healthy);
  exam.without = record_of(history, graded);
  if (!healthy) {
    std::tie(exam.kind, exam.trouble) =
        choose_trouble(plan, history, random, [&](const TroubleKind& kind, const Trouble& trouble) {
          return can_have(element, kind, trouble) && tests_element(plan, kind, trouble);
        });
    if (!wanted(exam.name())) return std::nullopt;
    const bool standing = random.chance(kStandingChance) && exam.kind->course == Course::any && has_its_like(exam) &&
                          (element < Element::creeping || element == Element::tasks);
    exam.onset = standing ? 0 : onset;
    exam.until = standing || exam.kind->course == Course::for_good ? kNever : until;
    const double aim = random.one_of(kAims);
    exam.trouble.faults = timed(exam.trouble.faults, size_for(exam, exam.trouble, aim), exam.onset, exam.until);
    if (element == Element::creeping) let_creep(exam);
    if (element == Element::flapping) let_flap(exam, random);
    if (element == Element::two_faults) add_second(exam, history, aim, random);
    history = World::simulate(plan.job, exam.trouble.faults, seed, exam.length, true);
    note_hung(exam, history.hung);
    note_losses(exam, history);
  }
  exam.with = record_of(history, graded);
  work_out_dues(exam, healthy ? 0 : std::ranges::max(std::span(history.felt_until).first(exam.trouble.faults.size())));

  if (plan.vitals) add_vitals(history, plan, exam.trouble.faults, random);
  exam.trial = {
      .layout = plan.job.layout, .named = plan.named, .recorded = std::move(history.trace), .windows = windows};
  if (!plan.outputs) drop_outputs(exam.trial.recorded);
  if (!plan.records) drop_records(exam.trial.recorded);
  if (grammar == Grammar::everyday) {
    add_everyday_events(exam, random);
  } else if (element == Element::rescale) {
    record_rescales(exam.trial.recorded, plan.job.quirks, exam.trouble.faults);
  } else if (element == Element::blind_spell) {
    const Nanos from = onset + milliseconds(random.between(-3000, 12'000));
    lose_all_events(exam, from, from + milliseconds(random.between(4000, 14'000)));
  } else if (element == Element::shed_spell) {
    shed_around(exam, window_at(onset), random);
  } else if (element == Element::queries) {
    exam.trial.elastic = true;
  } else if (random.chance(kDistortedChance)) {
    distort(exam, random);
  }
  return exam;
}

}  // namespace holdup::accuracy::grammar
