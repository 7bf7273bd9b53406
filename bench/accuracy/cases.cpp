#include "cases.hpp"

#include <fmt/format.h>

#include "base/hash.hpp"

namespace holdup::accuracy {
namespace {

constexpr Level kMild{"mild", 1.3}, kSevere{"severe"};
constexpr Level kLevels[] = {kMild, kMild, {"double", 2.2}, kSevere};
constexpr Timing kTimings[] = {Timing::bounded, Timing::bounded, Timing::bounded, Timing::bounded,
                               Timing::always,  Timing::always,  Timing::moving,  Timing::paired};
constexpr WorkerId kTuningSizes[] = {4, 6, 8, 12, 12, 16, 16, 24, 24, 48, 96};
constexpr WorkerId kHeldOutSizes[] = {5, 7, 10, 14, 14, 18, 20, 20, 32, 60, 100};
constexpr WorkerId kThreeHosts = 12;  // workers
constexpr std::string_view kFaultsUnderConditions[] = {"straggler", "straggler",    "hot-keys",
                                                       "pauses",    "link-latency", "worker-net-out"};

// A case's draws depend only on what it is, so that adding a shape or a fault leaves the other cases as they were.
Case draw(const Selection& selection, std::uint32_t round, Case drawn) {
  const std::string identity = fmt::format("{} {} {} {} {}", selection.held_out, round, drawn.shape->name,
                                           drawn.fault_name(), drawn.condition->name);
  drawn.seed = static_cast<std::uint32_t>(hash(identity, static_cast<std::uint64_t>(drawn.timing)));
  Random random(drawn.seed, ~0U);
  const bool needs_hosts = drawn.fault != nullptr && drawn.fault->needs_hosts;
  do {
    drawn.size = drawn.shape->scale * random.one_of(selection.held_out ? kHeldOutSizes : kTuningSizes);
  } while (needs_hosts && drawn.size < kThreeHosts);
  drawn.outputs = random.chance(0.6) || drawn.condition->needs_outputs;
  drawn.records = random.chance(0.7);
  drawn.named = random.chance(0.7) || needs_hosts;
  if (drawn.fault == nullptr) return drawn;
  const bool fixed = drawn.fault->for_good || drawn.timing == Timing::lasting;
  drawn.level = fixed ? kSevere : random.one_of(kLevels);
  if (!fixed && drawn.condition == conditions().data()) drawn.timing = random.one_of(kTimings);
  return drawn;
}

void add_round(const Selection& selection, std::uint32_t round, const Shape& shape, std::vector<Case>& cases) {
  const auto add = [&](const Case& outline) { cases.push_back(draw(selection, round, outline)); };
  for (const Condition& condition : conditions()) {
    add({&shape, nullptr, &condition});
    if (selection.healthy_hours > 0) continue;
    if (&condition == conditions().data()) {
      for (const FaultKind& fault : fault_kinds()) add({&shape, &fault, &condition});
      add({&shape, &fault_kind("straggler"), &condition, {}, Timing::lasting});
    } else {
      Random random(cases.back().seed, 0);
      add({&shape, &fault_kind(random.one_of(kFaultsUnderConditions)), &condition});
    }
  }
}

}  // namespace

std::string_view name_of(Timing timing) {
  constexpr std::string_view kNames[] = {"bounded", "always", "moving", "paired", "lasting"};
  return kNames[static_cast<std::size_t>(timing)];
}

std::string Case::instrumentation() const {
  return fmt::format("{}outputs,{}records", outputs ? "" : "no-", records ? "" : "no-");
}

std::string Case::name() const {
  const std::string how = fault != nullptr ? fmt::format(",{},{}", level.name, name_of(timing)) : "";
  return fmt::format("{}/{}{}/{}/w{},{},{}names/{:08x}", shape->name, fault_name(), how, condition->name, size,
                     instrumentation(), named ? "" : "no-", seed);
}

std::vector<Case> select_cases(const Selection& selection) {
  std::vector<Case> cases;
  const auto wants_more = [&](std::uint32_t round) {
    const double hours = static_cast<double>(std::ssize(cases) * kHealthyLength) / (3600.0 * kSecond);
    return selection.healthy_hours > 0 ? hours < selection.healthy_hours
                                       : round < selection.first_round + selection.rounds;
  };
  for (std::uint32_t round = selection.first_round; wants_more(round); ++round) {
    for (const Shape& shape : selection.held_out ? held_out_shapes() : tuning_shapes()) {
      add_round(selection, round, shape, cases);
    }
  }
  return cases;
}

}  // namespace holdup::accuracy
