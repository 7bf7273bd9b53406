#include "analysis/judge/collectives.hpp"

#include "analysis/judge/dead_links.hpp"

namespace holdup::analysis {
namespace {

class Collectives : WaitGraph {
 public:
  explicit Collectives(const WaitGraph& waits) : WaitGraph(waits) {}

  // Those in the group's wait hold nobody up. Of the rest, one that waits in another group only passes the blame on.
  std::vector<Finding> absent() const {
    std::map<std::uint32_t, Nanos> open;
    for (const WorkerId id : workers_) {
      if (last(id).activity != Doing::wait_group) continue;
      Nanos& waited = open.try_emplace(last(id).peer, kMaxAmount).first->second;
      waited = std::min(waited, waiting(id));
    }
    const auto is_open = [&](std::uint32_t group) { return open.contains(group) && open.at(group) >= now_.overdue(); };
    std::vector<std::pair<Nanos, Finding>> ranked;
    for (const WorkerId id : workers_) {
      const Member& member = now_.members[id];
      const auto group = std::ranges::find_if(member.groups, is_open);
      if (group == member.groups.end() || last(id).activity == Doing::wait_group || !member.is_whole()) continue;
      if (member.busy >= kCollapsed) return {};
      if (last(id).expected.is_told()) continue;  // it says what keeps it away
      // The member that stopped first holds up those that wait for its messages.
      const Nanos stopped = member.is_alive() ? std::max(waiting(id), member.entries.since() / 2) : kMaxAmount;
      ranked.emplace_back(stopped, root_of_waits(Trouble::stalled, static_cast<int>(id), kNobody, open.at(*group)))
          .second.detail = {*group};
    }
    if (ranked.empty() || now_.longest_running >= kPatience / 2) return {};
    const Finding& first =
        std::ranges::max_element(ranked, {}, [&](const auto& entry) {
          return std::tuple(entry.first == kMaxAmount, is_truant(entry.second.witness.first), entry.first);
        })->second;
    const auto stopped_before = [&](const Undelivered& m) {
      return m.awaited && m.cut_off && waiting(m.to) > waiting(first.witness.first);
    };
    if (is_truant(first.witness.first) && std::ranges::none_of(now_.arrears.messages, stopped_before)) return {first};
    if (now_.members[first.witness.first].is_alive() && awaits_a_message(first.witness.first)) return {};
    // A member that lacks a message from another member, or one like others that it took, did not stay away by choice.
    const Undelivered* lost = likeliest_lost(*this, true);
    if (lost == nullptr || !now_.members[first.witness.first].is_alive()) return {first};
    const std::vector<std::uint32_t>&senders = now_.members[lost->from].groups,
          &receivers = now_.members[lost->to].groups;
    const bool same_team = std::ranges::find_first_of(senders, receivers) != senders.end();
    return same_team || lost->passed_over || lost->awaited || lost->cut_off ? std::vector<Finding>()
                                                                            : std::vector{first};
  }

  // Every member is in a collective, and none ends. The fewest that are in another than the rest are the odd ones.
  std::vector<Finding> mismatched() const {
    std::map<std::pair<std::uint32_t, OpId>, std::vector<WorkerId>> entered;  // by group and call
    Nanos waited = kMaxAmount;
    for (const WorkerId id : workers_) {
      if (!halted(id) || now_.members[id].groups.empty()) continue;
      if (!now_.members[id].is_whole() || last(id).activity != Doing::wait_group) return {};
      entered[{last(id).peer, last(id).op}].push_back(id);
      waited = std::min(waited, waiting(id));
    }
    if (entered.empty() || waited < now_.overdue() || may_lack_a_member()) return {};
    const auto size_of = [](const auto& entry) { return entry.second.size(); };
    const auto& [call, members] = *std::ranges::max_element(entered, {}, size_of);
    const std::uint32_t group = call.first;
    Finding finding = root_of_waits(Trouble::stalled, kNobody, kNobody, waited);
    std::size_t fewest = members.size();
    for (const auto& [other, strays] : entered) {
      const auto stray = std::ranges::find_if(
          strays, [&](WorkerId id) { return std::ranges::count(now_.members[id].groups, group) > 0; });
      if (stray == strays.end() || strays.size() >= fewest) continue;
      fewest = strays.size();
      finding = root_of_waits(Trouble::stalled, static_cast<int>(*stray), kNobody, waited);
    }
    finding.detail = {group};
    return {finding};
  }

 private:
  // Until collectives have shown who their members are, a worker that is at work may be on its way to its first.
  bool may_lack_a_member() const {
    const auto is_on_its_way = [](const Member& member) { return member.groups.empty() && member.busy >= kAlike; };
    return std::ranges::any_of(now_.members, is_on_its_way) &&
           std::ranges::none_of(now_.members, [](const Member& member) { return member.entries.is_regular(); });
  }
};

}  // namespace

std::vector<Finding> find_absent_member(const WaitGraph& waits) { return Collectives(waits).absent(); }
std::vector<Finding> find_mismatched_collective(const WaitGraph& waits) { return Collectives(waits).mismatched(); }

}  // namespace holdup::analysis
