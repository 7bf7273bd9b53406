// Which `cause` and `restart_helps` are right for a fault, given what the trace holds.
#include <algorithm>

#include "troubles.hpp"

namespace holdup::accuracy::grammar {
namespace {

// Whether the fault has an instance of some operator to itself, and leaves another alone.
bool spares_its_like(const Plan& plan, const Fault& fault) {
  return std::ranges::any_of(plan.roles, [&fault](const Role& role) {
    return (fault.op == Op::none || fault.op == role.op) && (role.workers() & fault.workers).any() &&
           (role.workers() & ~fault.workers).any();
  });
}

// A slow core may or may not be thought to last. Without records, more CPU time could also be more work.
Diagnosis of_cpu_time(const Plan& plan, const Fault& fault) {
  if (fault.effect == Effect::hang) return {{"stuck"}, false};
  if (fault.turn > 0) return {{}, false};
  if (fault.op != Op::none && fault.workers.count() > 1) return {{"more_work", "unknown"}, false};
  if (!plan.records || !spares_its_like(plan, fault)) return {{"slow_core", "more_work", "unknown"}};
  return fault.op == Op::none ? Diagnosis{{"slow_core"}} : Diagnosis{{"slow_core", "unknown"}};
}

Diagnosis of_lost_time(const Plan& plan, const Fault& fault) {
  switch (fault.why) {
    case Why::rival:
      return {{"cpu_contention"}, true};
    case Why::steal:
      return {{"slow_core"}};
    case Why::quota:
      return {{"cpu_quota"}, false};
    case Why::blocked:
      return {{"blocked"}, false};
    case Why::memory:
      return {{"memory"}, false};
    case Why::paused:
      return {{"paused"}, true};
    case Why::collector:
      return {{"garbage_collection"}, true};
    case Why::cpu:
      break;
  }
  return of_cpu_time(plan, fault);
}

// Only counted records can show that the same work takes longer there.
Diagnosis of_events_alone(const Plan& plan, const Fault& fault) {
  const bool on_stage = fault.op != Op::none && fault.workers.count() > 1;
  if (!plan.records || (on_stage && fault.effect == Effect::slow)) return {{}, false};
  const bool all_compared =
      std::ranges::none_of(plan.roles, [&fault](const Role& role) { return (role.workers() & ~fault.workers).none(); });
  return fault.effect == Effect::slow && all_compared ? Diagnosis{{}, true} : Diagnosis{};
}

}  // namespace

Diagnosis diagnose(const Plan& plan, const Trouble& trouble) {
  if (plan.element == Element::two_faults) return {};
  const Fault& fault = trouble.faults[0];
  const auto known = [&plan](const char* cause) {
    return plan.vitals ? Diagnosis{{cause}, false} : Diagnosis{{}, false};
  };
  if (plan.element == Element::lookalike && plan.vitals && fault.effect == Effect::slow) {
    Diagnosis diagnosis = of_lost_time(plan, fault);
    // No restart helps where every host suffers, or where the core is as quick as ever in other operators.
    const bool spares_operators = fault.op != Op::none && std::ranges::count_if(plan.roles, [&](const Role& role) {
                                                            return (role.workers() & fault.workers).any();
                                                          }) > 1;
    if (fault.workers.count() > 1 || spares_operators) diagnosis.restart_helps = false;
    return diagnosis;
  }
  switch (fault.effect) {
    case Effect::slow:
    case Effect::pause:
    case Effect::stop:
    case Effect::hang:
      return plan.vitals ? of_lost_time(plan, fault) : of_events_alone(plan, fault);
    case Effect::skew:
    case Effect::multiply:
    case Effect::heavy:
      if (plan.records || !plan.vitals) return known("more_work");
      return fault.effect == Effect::skew && plan.job.in_steps ? of_cpu_time(plan, fault)
                                                               : Diagnosis{{"more_work", "unknown"}, false};
    case Effect::delay:
      return known("latency");
    case Effect::throttle:
      return known("bandwidth");
    case Effect::lossy:
      return known("packet_loss");
    case Effect::freeze:
      return {};
    default:
      return {{}, false};
  }
}

}  // namespace holdup::accuracy::grammar
