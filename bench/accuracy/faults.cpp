#include "faults.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace holdup::accuracy {
namespace {

using std::to_string;
using MaybeInjection = std::optional<Injection>;
using Links = std::vector<std::pair<WorkerId, WorkerId>>;

constexpr double kLeastFactor = 1.25, kMostFactor = 6;
constexpr double kLeastDelay = 0.8 * kMillisecond, kMostDelay = 150.0 * kMillisecond;

Answer in_work(const char* kind, WorkerId worker) {
  Answer answer = on_worker(kind, worker);
  answer["op"] = name_of(Op::work);
  return answer;
}

Injection slowed(const WorkerSet& workers, Op op, Answer right) {
  return {{Effect::slow, workers, {}, op}, kLeastFactor, kMostFactor, {std::move(right)}};
}

MaybeInjection straggler(const Site& site) {
  return slowed(only(site.victim), Op::work, in_work("slow_worker", site.victim));
}
MaybeInjection slow_thread(const Site& site) {
  return slowed(only(site.victim), Op::none, on_worker("slow_worker", site.victim));
}

MaybeInjection slow_process(const Site& site) {
  const Layout& layout = site.job.layout;
  if (layout.process_of(site.victim).count() < 2 || layout.process_of(site.victim) == layout.host_of(site.victim)) {
    return std::nullopt;
  }
  return slowed(layout.process_of(site.victim), Op::none,
                {{"kind", "slow_worker"}, {"process", layout.process_name(site.victim)}, {"worker", ""}});
}

MaybeInjection slow_host(const Site& site) {
  const Layout& layout = site.job.layout;
  const WorkerSet host = layout.host_of(site.victim);
  const std::size_t inside = std::ranges::count_if(site.job.suspects, [&host](WorkerId id) { return host[id]; });
  if (layout.process_of(site.victim) == host || 2 * inside >= site.job.suspects.size()) return std::nullopt;
  return slowed(host, Op::none,
                {{"kind", "slow_worker"}, {"host", layout.host_name(site.victim)}, {"process", ""}, {"worker", ""}});
}

// Where every worker runs every operator, a slower one leaves a job that looks as even as it did.
MaybeInjection slow_operator(const Site& site) {
  WorkerSet all;
  for (const WorkerId id : site.job.suspects) all.set(id);
  Injection injection = slowed(all, Op::work, on_operator(Op::work));
  injection.evident = site.job.staged;
  return injection;
}

// With no like to compare it with, a slow hub is both a slow worker and a slow stage.
MaybeInjection slow_hub(const Site& site) {
  if (!site.job.hub) return std::nullopt;
  Injection injection = slowed(only(*site.job.hub), Op::merge, on_operator(Op::merge));
  injection.right.push_back(on_worker("slow_worker", *site.job.hub));
  return injection;
}

MaybeInjection hot_keys(const Site& site) {
  if (!site.job.keyed) return std::nullopt;
  return Injection{{Effect::skew, only(site.victim)}, kLeastFactor, kMostFactor, {in_work("skew", site.victim)}};
}

MaybeInjection pauses(const Site& site) {
  return Injection{{Effect::pause, only(site.victim)},
                   0.04 * kPausePeriod,
                   0.6 * kPausePeriod,
                   {on_worker("slow_worker", site.victim)}};
}

// A stop that finds the worker waiting looks like a hitch in its network.
MaybeInjection stops(const Site& site) {
  MaybeInjection injection = pauses(site);
  injection->fault.effect = Effect::stop;
  injection->tolerated.push_back(on_worker("slow_network", site.victim));
  return injection;
}

Links links_in_use(const Site& site, const WorkerSet& senders, const WorkerSet& receivers) {
  Links links;
  for (WorkerId from = 0; from < site.job.layout.workers(); ++from) {
    for (WorkerId to = 0; senders[from] && to < site.job.layout.workers(); ++to) {
      if (receivers[to] && site.healthy.receivers[from][to]) links.emplace_back(from, to);
    }
  }
  return links;
}

// A verdict is right if, of the links in use, it covers just those that the fault does. The narrowest comes first.
MaybeInjection on_network(const Site& site, Effect effect, const WorkerSet& senders, const WorkerSet& receivers) {
  const Links links = links_in_use(site, senders, receivers);
  if (links.empty()) return std::nullopt;
  const double most = std::max(kMostDelay, 2 * static_cast<double>(site.job.step));
  Injection injection{{effect, senders, receivers}, kLeastDelay, most};
  const auto consider = [&](const WorkerSet& from, const WorkerSet& to, Answer answer) {
    if (links_in_use(site, from, to) == links) injection.right.push_back(std::move(answer));
  };
  const auto [from, to] = links.front();
  consider(only(from), only(to), on_link("slow_link", from, to));
  consider(only(from), ~only(from), on_worker("slow_network", from));
  consider(~only(to), only(to), on_worker("slow_network", to));
  const Layout& layout = site.job.layout;
  if (const WorkerSet near = layout.host_of(from), far = layout.host_of(to); site.named && near != far) {
    consider(near, far,
             {{"kind", "slow_link"}, {"from_host", layout.host_name(from)}, {"to_host", layout.host_name(to)}});
    consider(near, ~near, {{"kind", "slow_network"}, {"host", layout.host_name(from)}, {"worker", ""}});
    consider(~far, far, {{"kind", "slow_network"}, {"host", layout.host_name(to)}, {"worker", ""}});
  }
  if (links.size() == 1) {
    injection.mirrored = on_link("slow_link", to, from);
    injection.needs_true_clocks = !site.healthy.receivers[to][from];
  }
  return injection;
}

template <Effect effect>
MaybeInjection one_link(const Site& site) {
  return site.feeder ? on_network(site, effect, only(*site.feeder), only(site.victim)) : std::nullopt;
}

template <bool whole_host, bool outward>
MaybeInjection network_card(const Site& site) {
  const WorkerSet inside = whole_host ? site.job.layout.host_of(site.victim) : only(site.victim);
  return on_network(site, Effect::delay, outward ? inside : ~inside, outward ? ~inside : inside);
}

MaybeInjection between_hosts(const Site& site) {
  const Layout& layout = site.job.layout;
  if (!site.feeder || layout.host_of(site.victim)[*site.feeder]) return std::nullopt;
  return on_network(site, Effect::delay, layout.host_of(*site.feeder), layout.host_of(site.victim));
}

MaybeInjection frozen(const Site& site) {
  return Injection{{Effect::freeze, only(site.victim)}, 0, 0, {on_worker("silent_worker", site.victim)}};
}

MaybeInjection dead_link(const Site& site) {
  if (!site.feeder) return std::nullopt;
  return Injection{{Effect::drop, only(*site.feeder), only(site.victim)},
                   0,
                   0,
                   {on_link("stalled", *site.feeder, site.victim)},
                   {on_link("slow_link", *site.feeder, site.victim)}};
}

MaybeInjection deadlock(const Site& site) {
  const std::vector<WorkerId>& all = site.job.suspects;
  const WorkerId other = site.feeder ? *site.feeder : site.victim == all.front() ? all.back() : all.front();
  const std::string cycle = to_string(std::min(other, site.victim)) + "," + to_string(std::max(other, site.victim));
  return Injection{
      {Effect::deadlock, only(site.victim) | only(other)}, 0, 0, {{{"kind", "stalled"}, {"cycle", cycle}}}};
}

constexpr FaultKind kKinds[] = {
    {"straggler", straggler},
    {"slow-thread", slow_thread},
    {"slow-process", slow_process, true},
    {"slow-host", slow_host, true},
    {"slow-operator", slow_operator},
    {"slow-hub", slow_hub},
    {"hot-keys", hot_keys},
    {"pauses", pauses},
    {"stops", stops},
    {"link-latency", one_link<Effect::delay>},
    {"link-bandwidth", one_link<Effect::throttle>},
    {"worker-net-out", network_card<false, true>},
    {"worker-net-in", network_card<false, false>},
    {"host-net-out", network_card<true, true>, true},
    {"host-net-in", network_card<true, false>, true},
    {"between-hosts", between_hosts, true},
    {"frozen", frozen, false, true},
    {"dead-link", dead_link, false, true},
    {"deadlock", deadlock, false, true},
};

}  // namespace

Answer on_worker(const char* kind, WorkerId worker) { return {{"kind", kind}, {"worker", to_string(worker)}}; }
Answer on_link(const char* kind, WorkerId from, WorkerId to) {
  return {{"kind", kind}, {"from", to_string(from)}, {"to", to_string(to)}};
}
Answer on_operator(Op op) { return {{"kind", "slow_operator"}, {"op", name_of(op)}}; }

bool matches_any(const std::vector<Answer>& patterns, const Answer& answer) {
  const auto agrees = [&answer](const auto& field) {
    const auto found = answer.find(field.first);
    return (found != answer.end() ? found->second : "") == field.second;
  };
  return std::ranges::any_of(patterns, [&](const Answer& pattern) { return std::ranges::all_of(pattern, agrees); });
}

std::string describe(const Answer& answer) {
  std::string text = answer.at("kind");
  for (const auto& [field, value] : answer) {
    if (field != "kind" && !value.empty()) text += fmt::format(" {}={}", field, value);
  }
  return text;
}

std::optional<WorkerId> feeder_of(WorkerId victim, const Layout& layout, const History& healthy, Random& random) {
  WorkerSet feeders = healthy.feeders[victim] & ~only(victim);
  if (const WorkerSet remote = feeders & ~layout.host_of(victim); remote.any()) feeders = remote;
  return feeders.none() ? std::nullopt : std::optional(random.one_of(members(feeders)));
}

std::span<const FaultKind> fault_kinds() { return kKinds; }

const FaultKind& fault_kind(std::string_view name) { return *std::ranges::find(kKinds, name, &FaultKind::name); }

}  // namespace holdup::accuracy
