#include <ranges>

#include "analysis/judge/tcp_trouble.hpp"
#include "analysis/report/teller.hpp"
#include "analysis/window/host_pairs.hpp"

namespace holdup::analysis {
namespace {

constexpr const char* kMayBePauses = "The messages are not all equally late, so check too whether the receiver pauses.";

class NetworkTeller : Teller {
 public:
  explicit NetworkTeller(const Teller& teller) : Teller(teller) {}

  Words write() const {
    if (evidence_.measure == "silent_ms") return abandoned_link();
    if (is_measured_by_tcp(finding_)) return tcp_trouble();
    return culprit_.kind == Trouble::slow_link ? slow_link() : slow_network();
  }

 private:
  std::string delays() const {
    return fmt::format("take {}{}, against {} on other links{}.{}", duration(evidence_.value * kMicrosecond),
                       finding_.fitful ? " on average" : "", duration(evidence_.typical * kMicrosecond),
                       on_path(", and are"),
                       finding_.direction_unsure ? " The clocks show only the round trip, so the direction is unsure."
                       : finding_.both_ways      ? " The way back is slow too."
                                                 : "");
  }
  std::string network_hint() const {
    const bool counted = now_.seen.workers.at(finding_.witness.first).vitals.retransmissions.has_value();
    if (finding_.cause == Cause::packet_loss)
      return counted ? " It is losing packets."
                     : fmt::format(" The delays are those of lost packets. {}", kMayBePauses);
    return finding_.fitful || finding_.cause == Cause::unknown ? fmt::format(" {}", kMayBePauses) : "";
  }
  const char* unless_hinted(const char* restart) const { return network_hint().empty() ? restart : ""; }

  // Whether another link that leaves the sender, or that reaches the receiver, has shown itself to be quicker.
  bool is_cleared(bool sender) const {
    const auto is_at = [&](WorkerId id, int end) {
      return culprit_.worker != kNobody ? static_cast<int>(id) == end
                                        : now_.members[id].host == now_.members.at(end).host;
    };
    return std::ranges::any_of(now_.seen.links | std::views::values, [&](const LinkDelays& link) {
      const bool from = is_at(link.from, finding_.witness.first), to = is_at(link.to, finding_.witness.second);
      const bool leaves_end = sender ? from && !to && !is_at(link.to, finding_.witness.first)
                                     : to && !from && !is_at(link.from, finding_.witness.second);
      return leaves_end && 2 * link.least < evidence_.value * kMicrosecond;
    });
  }

  // Where one end's other links carry nothing, or only messages that wait their turn, it may be as slow on all.
  std::string doubt_about_extent(const std::string& from, const std::string& to) const {
    const bool sender = is_cleared(true), receiver = is_cleared(false);
    if (sender && receiver) return "";
    return fmt::format(" No other link {} has shown itself to be quick, so the fault may reach further.",
                       sender     ? "to " + to
                       : receiver ? "from " + from
                                  : fmt::format("from {} or to {}", from, to));
  }

  Words slow_link() const {
    const bool hosts = culprit_.worker == kNobody;
    const std::string from = hosts ? culprit_.host : name(culprit_.worker),
                      to = hosts ? culprit_.to_host : name(culprit_.to);
    return {fmt::format("Messages from {} to {} {}", from, to, delays()),
            fmt::format("Check the network from {} to {}.{}{}", hosts ? from : located(now_, culprit_.worker),
                        hosts ? to : located(now_, culprit_.to), doubt_about_extent(from, to), network_hint()),
            unless_hinted("Neither end is slow, so a restart is unlikely to help.")};
  }

  Words abandoned_link() const {
    return {fmt::format("For {}, no answer from {} has reached {}, and the others get its share of {}.", waited(),
                        name(culprit_.worker), name(culprit_.to), op()),
            fmt::format("Check the connection between {} and {}, both ways. If it works, look for a hot key.",
                        located(now_, culprit_.worker), located(now_, culprit_.to))};
  }

  // "TCP sends 8% of its packets from a to b again, against 0% between other hosts."
  std::string tcp_figures(const std::string& where) const {
    const bool lossy = counts_lost_packets(finding_);
    const auto figure = [&](std::int64_t value) {
      return lossy ? fmt::format("{:g}%", static_cast<double>(value) / 10) : duration(value * kMicrosecond);
    };
    const std::string others =
        evidence_.like > 0 ? fmt::format(" and {} between other hosts", figure(evidence_.typical)) : "";
    return fmt::format(fmt::runtime(lossy ? "TCP loses {} of its packets {}, against {} before{}."
                                          : "TCP's round trip is {} {}, against {} before{}."),
                       figure(evidence_.value), where, figure(evidence_.past), others);
  }

  Words tcp_trouble() const {
    const bool one_way = counts_lost_packets(finding_) && !finding_.both_ways;
    const std::string& host = culprit_.host;
    if (culprit_.is_link()) {
      const std::string where =
          fmt::format(fmt::runtime(one_way ? "from {} to {}" : "between {} and {}"), host, culprit_.to_host);
      return {tcp_figures(where),
              fmt::format("Check the network {}. Nothing shows which end is at fault, so check both cards.", where),
              "A restart helps only if it moves the work off that link."};
    }
    if (culprit_.is_everywhere()) {
      return {fmt::format("The network is slow between {} pairs of hosts. At the worst, {}", finding_.members,
                          tcp_figures("there")),
              "No one machine is at fault. Check what the hosts share, such as a switch, and what else uses it.",
              kNoRestart};
    }
    const bool inward = now_.members.at(finding_.witness.second).names.host == host;
    return {
        fmt::format("The network of {} is slow. {}{}", host,
                    tcp_figures(fmt::format("{} {}",
                                            !one_way ? "to and from"
                                            : inward ? "into"
                                                     : "out of",
                                            host)),
                    finding_.guessed ? " Too little shows that the other hosts are spared, so they may not be." : ""),
        fmt::format("Check the network card and switch port of {}.", host),
        "A restart helps only if it moves the work to another host."};
  }

  Words slow_network() const {
    if (evidence_.measure == "collective_percent") {
      return {
          fmt::format(
              "Collectives take {} their usual time after all have entered, and are on {} of the critical path.",
              factor(evidence_.value, evidence_.past), in_percent(share_)),
          fmt::format("No member is seen to be slow. Check the network between them, and whether they send more than "
                      "before. {} So the events do not show which link is slow, if any is.",
                      pairs_of_hosts(now_.seen).empty()
                          ? "No TCP traffic between their hosts was measured, and RDMA is not measured at all."
                          : "TCP between their hosts is no worse than usual for its load, but RDMA is not measured."),
          "A restart helps only if it moves the work off that link."};
    }
    if (culprit_.is_everywhere()) {
      return {
          fmt::format("Messages are slow on all of the job's links: the worst take {}{}.",
                      duration(evidence_.value * kMicrosecond), on_path(", and they are")),
          "No one machine is at fault. Check what the links share: the network, a proxy, or the engine's buffering.",
          kNoRestart};
    }
    const bool host = culprit_.worker == kNobody;
    const std::string who = host ? culprit_.host : name(culprit_.worker);
    return {fmt::format("Messages on {} link{} of {} {}", finding_.members, finding_.members == 1 ? "" : "s", who,
                        delays()),
            fmt::format("Check the network card and switch port of {}.{}",
                        host ? culprit_.host : located(now_, culprit_.worker), network_hint()),
            unless_hinted("A restart helps only if it moves the work to another host.")};
  }
};

}  // namespace

Words tell_of_network(const Teller& teller) { return NetworkTeller(teller).write(); }

}  // namespace holdup::analysis
