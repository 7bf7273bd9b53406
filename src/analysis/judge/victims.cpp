#include "analysis/judge/victims.hpp"

#include "analysis/judge/cause.hpp"
#include "analysis/judge/tcp_trouble.hpp"

namespace holdup::analysis {
namespace {

// The workers of the job's own process that the finding's wait is for, if it is for one.
std::vector<WorkerId> servers_of(const Case& now, const Finding& finding) {
  std::vector<WorkerId> servers;
  const std::string_view system = split_op(finding.op).system;
  for (const WorkerId id : now.seen.ids()) {
    const std::string& process = now.members[id].names.process;
    if (!process.empty() && system.ends_with(" " + process)) servers.push_back(id);
  }
  return servers;
}

bool is_on_network(const Case& now, int worker, const Finding& network) {
  const std::string& host = now.members.at(worker).names.host;
  return network.culprit.is_everywhere() ||
         (!host.empty() && (host == network.culprit.host || host == network.culprit.to_host));
}

bool is_off_its_core(const WorkerFacts& worker) {
  return of_window(worker.vitals.cpu_ns.value_or(0) + time_stopped(worker, true).value_or(0)) < kExplains;
}

// Round trips that a busy host could have lengthened keep nobody waiting for long.
bool is_grave(const Finding& network) {
  return is_measured_by_tcp(network) &&
         (network.cause == Cause::packet_loss || network.evidence.value * kMicrosecond >= kScheduling);
}

// What would break the cycle may be on its way through that network, for as long as TCP can hold it back.
bool may_break_by_itself(const Case& now, const Finding& deadlock, const Finding& network) {
  const std::vector<int>& cycle = deadlock.cycle;
  const auto is_there = [&](int worker) { return is_on_network(now, worker, network); };
  const auto is_apart = [&](int worker) { return now.members.at(worker).host != now.members.at(cycle.front()).host; };
  return is_grave(network) && deadlock.evidence.value * kMillisecond < kLongestBackOff &&
         std::ranges::any_of(cycle, is_there) && std::ranges::any_of(cycle, is_apart);
}

}  // namespace

bool waits_for_network(const Case& now, const Finding& finding, const Finding& network) {
  const int waiter = finding.witness.first;
  if (waiter == kNobody) return false;
  if (!finding.cycle.empty()) return may_break_by_itself(now, finding, network);
  const Trouble kind = finding.culprit.kind;
  if (finding.certain) {
    const auto reaches = [&](PieceId way) { return now.share_a_machine(way, finding.witness); };
    const bool awaits_answers = kind == Trouble::starved && now.members.at(waiter).receives;
    return (kind == Trouble::slow_worker || kind == Trouble::stalled || awaits_answers) &&
           (finding.cause == Cause::blocked || is_off_its_core(now.seen.workers.at(waiter))) &&
           std::ranges::any_of(network.pieces, reaches);
  }
  const bool is_there = is_on_network(now, waiter, network);
  if (const std::vector<WorkerId> servers = servers_of(now, finding); !servers.empty())
    return kind == Trouble::slow_dependency && (is_there || is_on_network(now, static_cast<int>(servers[0]), network));
  // A long run may have been blocked in the window before the one in which it ends.
  const auto was_blocked = [&](const Track& track) {
    return finding.cause == Cause::unknown && track.finding().cause == Cause::blocked &&
           track.finding().overlaps(finding);
  };
  return is_there && finding.culprit.is_accused() &&
         (finding.cause == Cause::blocked || std::ranges::any_of(now.before.tracks, was_blocked));
}

void put_down_to_network(const Case& now, std::vector<Finding>& suspects) {
  std::vector<Finding> networks;
  std::ranges::copy_if(suspects, std::back_inserter(networks), is_grave);
  for (const Track& track : now.before.tracks) {
    if (track.accused && is_grave(track.finding())) networks.push_back(track.finding());
  }
  Ratio waited = 0;
  std::set<std::string> drawn_out;
  std::erase_if(suspects, [&](const Finding& suspect) {
    const auto is_its_cause = [&](const Finding& network) { return waits_for_network(now, suspect, network); };
    if (is_standing(suspect) || std::ranges::none_of(networks, is_its_cause)) return false;
    waited = std::max(waited, suspect.fresh);
    drawn_out.insert(suspect.op);
    return true;
  });
  // Their waits make their stages busier too.
  std::erase_if(suspects, [&](const Finding& suspect) {
    return suspect.evidence.measure == "work_percent" && drawn_out.contains(suspect.culprit.op);
  });
  if (const auto network = std::ranges::find_if(suspects, is_grave); network != suspects.end())
    network->excess = network->fresh = network->since_start = std::max(network->excess, waited);
}

void put_down_to_servers(const Case& now, std::span<const Finding> suspects, std::vector<Finding>& findings) {
  for (Finding& finding : findings) {
    if (finding.culprit.kind != Trouble::slow_dependency) continue;
    const std::vector<WorkerId> servers = servers_of(now, finding);
    if (servers.empty()) continue;
    const auto is_in_trouble = [&](WorkerId id) {
      return !now.members[id].is_whole() || is_short_of_machine(now, id, kWindowLength);
    };
    const auto is_their_fault = [&](const Finding& suspect) {
      return suspect.culprit.kind == Trouble::slow_worker && is_in_machine(suspect.cause) &&
             std::ranges::count(servers, suspect.witness.first) > 0;
    };
    if (std::ranges::none_of(servers, is_in_trouble)) {
      const segment::Names& names = now.members[servers.front()].names;
      finding.culprit = {.kind = Trouble::slow_network, .process = names.process, .host = names.host};
      finding.cause = Cause::unknown;
    } else if (const auto slow = std::ranges::find_if(suspects, is_their_fault); slow != suspects.end()) {
      const Ratio cost = finding.certain ? kOne : finding.cost;
      finding = *slow;
      finding.cost = cost;
    } else {
      finding.culprit = {.kind = Trouble::slow_dependency, .op = finding.op};
      finding.members = std::max(finding.members, 2);  // so that the one that waits is not named
      finding.guessed = true;
    }
  }
  const auto repeats = std::ranges::unique(findings, [](const Finding& a, const Finding& b) {
    return a.culprit == b.culprit && (a.culprit.in_network() || a.witness == b.witness);
  });
  findings.erase(repeats.begin(), repeats.end());
}

}  // namespace holdup::analysis
