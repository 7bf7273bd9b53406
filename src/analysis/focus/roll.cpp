#include "analysis/focus/roll.hpp"

#include <numeric>

#include "analysis/side_by_side.hpp"

namespace holdup::analysis {
namespace {

// The first two columns have the steps between the numbers, and the ages in the focus plus one.
constexpr std::size_t kNumberColumn = 0, kAgeColumn = 1, kFirstMemberColumn = 2;

// Stored reports hold these by position, so a new one goes at the end.
void for_each_roll_field(auto visit) {
  std::size_t column = kFirstMemberColumn;
  std::apply(
      [&](auto... fields) { (visit(column++, fields), ...); },
      std::tuple(&Member::life, &Member::incarnations, &Member::silent_slices, &Member::heard_in_silence, &Member::crew,
                 &Member::left_over, &Member::in_flight, &Member::unseen_for, &Member::ran_unrecorded,
                 &Member::written_off, &Member::unclaimed, &Member::unclaimed_for, &Member::surplus));
}

// Each value, and then how often it repeats.
void add_to_runs(std::vector<std::int64_t>& runs, std::int64_t value) {
  if (!runs.empty() && runs.end()[-2] == value) return void(++runs.back());
  runs.insert(runs.end(), {value, 1});
}

std::vector<std::int64_t> expand_runs(const std::vector<std::int64_t>& runs) {
  std::vector<std::int64_t> values;
  for (std::size_t i = 0; i + 1 < runs.size(); i += 2) {
    // An elastic job has rows for workers that have left, too.
    const auto room = static_cast<std::int64_t>(kMissedWindows * std::size_t{kMaxWorkers} - values.size());
    if (runs[i] < 0 || runs[i] > kMaxAmount || runs[i + 1] <= 0 || runs[i + 1] > room)
      throw Error("the previous report is malformed: its roll is out of range");
    values.insert(values.end(), runs[i + 1], runs[i]);
  }
  return values;
}

// A worker's main operator, if it ran any, and whether it marks outputs.
using LentRole = std::pair<std::int64_t, bool>;

LentRole lent_role_of(const WorkerFacts& worker, const Member& member) {
  const OpUse* use = worker.main_use();
  return {use == nullptr ? -1 : std::int64_t{use->op}, member.life == Life::marking};
}

}  // namespace

std::string pack_roll(const Numbering& numbering, std::span<const Member* const> members, const FocusAges& focus) {
  std::vector<std::vector<std::int64_t>> columns(kFirstMemberColumn);
  auto next = focus.begin();
  for (WorkerId last = 0; const WorkerId number : numbering.numbers()) {
    add_to_runs(columns[kNumberColumn], number - std::exchange(last, number));
    add_to_runs(columns[kAgeColumn], next != focus.end() && next->first == number ? 1 + next++->second : 0);
  }
  for_each_roll_field([&](std::size_t /*column*/, auto field) {
    std::vector<std::int64_t>& runs = columns.emplace_back();
    for (const Member* member : members) add_to_runs(runs, static_cast<std::int64_t>(member->*field));
  });
  return pack(columns);
}

Roll::Roll(std::string_view packed) : columns_(unpack<std::vector<std::vector<std::int64_t>>>(packed)) {
  for (std::vector<std::int64_t>& column : columns_) column = expand_runs(column);
  const auto is_uneven = [&](const auto& column) { return column.size() != columns_.front().size(); };
  if (columns_.size() < kFirstMemberColumn || std::ranges::any_of(columns_, is_uneven))
    throw Error("the previous report is malformed: its roll is uneven");
  std::vector<WorkerId> numbers(columns_[kNumberColumn].begin(), columns_[kNumberColumn].end());
  std::partial_sum(numbers.begin(), numbers.end(), numbers.begin());
  numbering_ = Numbering(numbers);
  if (numbering_.numbers() != numbers) throw Error("the previous report is malformed: its roll is out of order");
}

FocusAges Roll::focus() const {
  FocusAges ages;
  for (WorkerId id = 0; id < numbering_.size(); ++id) {
    const std::int64_t age = std::min<std::int64_t>(columns_[kAgeColumn][id], kMostSlices);
    if (age > 0) ages.emplace_hint(ages.end(), numbering_.number(id), age - 1);
  }
  return ages;
}

void Roll::fill_in(std::span<Member> members) const {
  for_each_roll_field([&]<class Field>(std::size_t column, Field Member::*field) {
    for (WorkerId id = 0; column < columns_.size() && id < members.size(); ++id)
      members[id].*field = static_cast<Field>(columns_[column].at(id));
  });
}

// The lender is one that has long been in the focus for no reason of its own, such as one of the sample. Of its groups,
// only those of most of the job are likely to be the borrower's too. The others stay, with no number, to show that
// its collectives are nested.
void lend_habits(const Observation& seen, const FocusAges& focus, std::span<Member> members) {
  if (focus.empty()) return;
  std::vector<bool> has_its_own(members.size());
  std::map<LentRole, std::pair<int, Habits>> lenders;  // each with its age
  std::map<std::uint32_t, std::size_t> group_sizes;
  for (const auto& [number, age] : focus) {
    const std::optional<WorkerId> id = seen.numbering.index(number);
    if (!id) continue;
    has_its_own[*id] = true;
    const Member& member = members[*id];
    if (!member.is_alive() || member.silent_slices > 0) continue;
    for (const std::uint32_t group : member.groups) ++group_sizes[group];
    const LentRole role = lent_role_of(seen.workers[*id], member);
    for (const LentRole& borrower : {role, LentRole(-1, role.second)}) {
      auto& lender = lenders.try_emplace(borrower, age, member).first->second;
      if (age > lender.first) lender = {age, member};
    }
  }
  for (auto& [role, lender] : lenders)
    std::ranges::replace_if(
        lender.second.groups, [&](std::uint32_t group) { return 2 * group_sizes[group] <= focus.size(); }, kNoPeer);
  for_each_worker(seen.workers.size(), [&](WorkerId id) {
    if (has_its_own[id] || !members[id].is_alive()) return;
    const LentRole role = lent_role_of(seen.workers[id], members[id]);
    auto lender = lenders.find(role);
    if (lender == lenders.end()) lender = lenders.find({-1, role.second});
    if (lender != lenders.end()) static_cast<Habits&>(members[id]) = lender->second.second;
  });
}

}  // namespace holdup::analysis
