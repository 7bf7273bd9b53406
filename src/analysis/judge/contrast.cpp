#include "analysis/judge/contrast.hpp"

namespace holdup::analysis {
namespace {

constexpr std::int64_t kFewMessages = 20;

// Among a few instances, one or two that have slowed down as well would hide the suspect. They are left out if some
// other is as fast as the operator has always been.
void drop_fellow_sufferers(std::vector<std::int64_t>& costs, const Habit& habit) {
  constexpr std::size_t kFew = 7;
  const auto slowed = [&](std::int64_t cost) { return ratio(cost, habit.cost) >= percent(120); };
  if (costs.size() > kFew || habit.windows < 3 || std::ranges::count_if(costs, slowed) > 2) return;
  if (ratio(std::ranges::min(costs), habit.cost) <= percent(108)) std::erase_if(costs, slowed);
}

void add_other(Contrast& c, const Case& now, const Workload& load, const Instance& instance) {
  c.costs.push_back(instance.cost());
  if (now.members[instance.worker].absence != Member::Absence::none) return;
  c.works.push_back(instance.work);
  c.sizes.push_back(instance.size());
  c.times.push_back(instance.time);
  c.longest_runs.push_back(instance.longest_run);
  c.busy.push_back(load.busy[instance.worker]);
  c.mail.push_back(now.seen.workers[instance.worker].total(&WorkerSummary::addressed));
}

// Work whose output is buffered can look like a filler, but more of it comes with more messages.
bool gets_more_mail(const Case& now, const Workload& load, const Group& group, const Contrast& c) {
  const std::int64_t mail = standing_of(now, load, group).addressed / std::ssize(group);
  return mail >= kFewMessages + times(quantile(c.mail, percent(75)), percent(130));
}

// The stages in which the group's workers spend most time.
std::set<const Stage*> roles_of(const Workload& load, const Group& group) {
  std::set<const Stage*> roles;
  for (const WorkerId worker : group) {
    const Stage* role = nullptr;
    for (const auto& [op, stage] : load.stages) {
      const Instance* instance = stage.find(worker);
      if (instance != nullptr && !load.fillers.contains(op) &&
          (role == nullptr || instance->time > role->find(worker)->time))
        role = &stage;
    }
    if (role != nullptr) roles.insert(role);
  }
  return roles;
}

}  // namespace

Evidence Contrast::cost_evidence(const History& before) const {
  std::vector<std::int64_t> nanos;
  std::ranges::transform(costs, std::back_inserter(nanos), to_nanos);
  Evidence evidence = compare(stage->cost_measure(), to_nanos(ours.cost()), nanos);
  if (const auto habit = before.habits.find(op); habit != before.habits.end())
    evidence.past = to_nanos(habit->second.cost);
  return evidence;
}

Evidence Contrast::work_evidence() const {
  const auto whole = [](std::int64_t work) { return (work + Instance::kParts / 2) / Instance::kParts; };
  std::vector<std::int64_t> others;
  std::ranges::transform(works, std::back_inserter(others), whole);
  return compare(stage->counts_records ? "records" : "runs", whole(ours.work), others);
}

std::vector<Contrast> contrast(const Case& now, const Workload& load, const Group& group) {
  // Workers in other roles may give the same name to other work, such as a snapshot of far less state.
  const std::set<const Stage*> roles = roles_of(load, group);
  const auto is_like = [&](const Instance& other) {
    return !group.contains(other.worker) &&
           std::ranges::any_of(roles, [&](const Stage* role) { return role->find(other.worker) != nullptr; });
  };
  std::vector<Contrast> contrasts;
  for (const auto& entry : load.stages) {
    const Stage& stage = entry.second;
    const auto members = std::ranges::count_if(group, [&](WorkerId worker) { return stage.find(worker) != nullptr; });
    if (members == 0 || std::ranges::none_of(stage.instances, is_like)) continue;
    if (roles.size() > 1 && !roles.contains(&stage)) continue;  // the members' own are not alike
    Contrast c{.op = entry.first, .stage = &stage, .instances = static_cast<int>(members)};
    for (const Instance& instance : stage.instances) {
      if (group.contains(instance.worker)) {
        c.ours.add(instance);
      } else if (is_like(instance)) {
        add_other(c, now, load, instance);
      }
    }
    if (const auto habit = now.before.habits.find(c.op); habit != now.before.habits.end())
      drop_fellow_sufferers(c.costs, habit->second);
    c.ours.time /= members;
    c.ours.work /= members;
    c.ours.runs /= members;
    c.typical_cost = median(c.costs);
    c.typical_work = c.works.empty() ? c.ours.work : median(c.works);
    c.typical_runs = stage.typical(&Instance::runs);
    c.filler = load.fillers.contains(c.op) && !gets_more_mail(now, load, group, c);
    contrasts.push_back(std::move(c));
  }
  return contrasts;
}

Standing standing_of(const Case& now, const Workload& load, const Group& group) {
  Standing standing;
  for (const WorkerId worker : group) {
    const WorkerFacts& facts = now.seen.workers[worker];
    standing.share = std::min(kOne, standing.share + times(load.shares[worker], now.members[worker].dilution));
    standing.busy = std::max(standing.busy, load.busy[worker]);
    standing.addressed += facts.total(&WorkerSummary::addressed);
    standing.received += facts.total(&WorkerSummary::received);
    standing.sent += facts.total(&WorkerSummary::sent);
  }
  return standing;
}

bool stands_out(std::int64_t value, std::vector<std::int64_t> like) {
  if (like.empty()) return false;
  const std::size_t allowed = like.size() >= 24 ? 3 : like.size() >= 8 ? 2 : like.size() >= 4 ? 1 : 0;
  std::ranges::sort(like, std::greater());
  const std::int64_t runner_up = like[allowed];
  return ratio(value, runner_up) >= percent(110) && value - runner_up >= runner_up - median(like);
}

std::int64_t deviations(std::int64_t value, std::vector<std::int64_t> like) {
  const std::int64_t typical = median(like);
  for (std::int64_t& other : like) other = std::abs(other - typical);
  return (value - typical) / std::max({median(like), typical / 100, std::int64_t{1}});
}

}  // namespace holdup::analysis
