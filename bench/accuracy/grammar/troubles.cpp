#include "troubles.hpp"

#include <algorithm>
#include <sstream>

namespace holdup::accuracy::grammar {
namespace {

using Maybe = std::optional<Trouble>;
using Answers = std::vector<Answer>;

constexpr double kLeastTimes = 1.2, kMostTimes = 10;

void append(Answers& to, const Answers& more) { to.insert(to.end(), more.begin(), more.end()); }

// Every worker, process and host that lies wholly inside `set`.
Answers within(const char* kind, const WorkerSet& set, const Layout& layout) {
  Answers answers;
  const auto add = [&](const WorkerSet& place, const Answer& answer) {
    if ((place & ~set).none() && std::ranges::count(answers, answer) == 0) answers.push_back(answer);
  };
  for (const WorkerId id : members(set)) {
    add(layout.host_of(id), {{"kind", kind}, {"host", layout.host_name(id)}, {"process", ""}, {"worker", ""}});
    add(layout.process_of(id), {{"kind", kind}, {"process", layout.process_name(id)}, {"worker", ""}});
    add(only(id), on_worker(kind, id));
  }
  return answers;
}

Answer in_op(const char* kind, WorkerId worker, Op op) {
  Answer answer = on_worker(kind, worker);
  answer["op"] = name_of(op);
  return answer;
}

const Layout& layout_of(const Target& at) { return at.plan.job.layout; }

// A stage that lies wholly on slow machines has no like, and is as fairly called slow itself.
Trouble on_machines(const Target& at, Effect effect, const WorkerSet& set, double least, double most) {
  Trouble trouble{{{effect, set}}, least, most, set, within("slow_worker", set, layout_of(at))};
  for (const Role& role : at.plan.roles) {
    if ((role.workers() & set).none()) continue;
    ((role.workers() & ~set).none() ? trouble.right : trouble.tolerated).push_back(on_operator(role.op));
  }
  return trouble;
}

Trouble slow_machines(const Target& at, const WorkerSet& set) {
  return on_machines(at, Effect::slow, set, kLeastTimes, kMostTimes);
}

Maybe one_instance(const Target& at) {
  Trouble trouble{{{Effect::slow, only(at.victim), {}, at.role.op}},
                  kLeastTimes,
                  kMostTimes,
                  only(at.victim),
                  {in_op("slow_worker", at.victim, at.role.op)}};
  (at.role.width == 1 ? trouble.right : trouble.tolerated).push_back(on_operator(at.role.op));
  return trouble;
}

// A thread that is off its core inside a run may as fairly be said to wait for something outside.
Maybe because(Why why, const Target& at, Maybe trouble) {
  if (!trouble) return trouble;
  trouble->faults[0].why = why;
  if (why != Why::blocked || !at.plan.vitals) return trouble;
  for (Answer answer : Answers(trouble->right)) {
    answer["kind"] = "slow_dependency";
    trouble->right.push_back(answer);
  }
  return trouble;
}

Why on_or_off_cpu(const Target& at) { return at.random.chance(0.5) ? Why::cpu : Why::blocked; }

Maybe straggling(const Target& at) { return at.role.width > 1 ? one_instance(at) : std::nullopt; }
Maybe lone_instance(const Target& at) { return at.role.width == 1 ? one_instance(at) : std::nullopt; }
Maybe whole_thread(const Target& at) { return slow_machines(at, only(at.victim)); }

Maybe whole_process(const Target& at) {
  const WorkerSet process = layout_of(at).process_of(at.victim);
  return at.plan.named && process.count() > 1 ? Maybe(slow_machines(at, process)) : std::nullopt;
}

Maybe whole_host(const Target& at) {
  const WorkerSet host = layout_of(at).host_of(at.victim);
  return at.plan.named && host != layout_of(at).process_of(at.victim) ? Maybe(slow_machines(at, host)) : std::nullopt;
}

// Up to half of the hosts.
Maybe several_hosts(const Target& at) {
  const Layout& layout = layout_of(at);
  const std::uint32_t hosts = std::ranges::max(layout.host) + 1;
  if (hosts < 4) return std::nullopt;
  WorkerSet set = layout.host_of(at.victim);
  for (std::uint32_t more = 1 + at.random.below(hosts / 2 - 1); more > 0; --more) {
    set |= layout.host_of(at.random.one_of(members(~set & ~(~WorkerSet() << layout.workers()))));
  }
  return 2 * (set & at.role.workers()).count() <= at.role.width ? Maybe(slow_machines(at, set)) : std::nullopt;
}

Maybe whole_stage(const Target& at) {
  if (at.role.width == 1) return std::nullopt;
  return Trouble{
      {{Effect::slow, at.role.workers(), {}, at.role.op}}, kLeastTimes, kMostTimes, {}, {on_operator(at.role.op)}};
}

// Several turns fit in a window, so no worker is worth naming.
Maybe rotating(const Target& at) {
  if (at.role.width < 4 || (at.plan.job.in_steps && at.plan.job.step > 100 * kMillisecond)) return std::nullopt;
  Maybe trouble = whole_stage(at);
  trouble->faults[0].turn = std::min(at.plan.job.step, 100 * kMillisecond);
  trouble->most = 6;
  trouble->right.push_back({{"kind", "unexplained"}});
  return trouble;
}

// Without records, a step's one longer run could be either more work or slower work.
Maybe hot_key(const Target& at) {
  if (!at.role.keyed || at.role.width < 2) return std::nullopt;
  Trouble trouble{{{Effect::skew, only(at.victim), {}, at.role.op}},
                  1.5,
                  kMostTimes,
                  only(at.victim),
                  {in_op("skew", at.victim, at.role.op)},
                  {on_operator(at.role.op)}};
  if (at.plan.job.in_steps && !at.plan.records) trouble.right.push_back(in_op("slow_worker", at.victim, at.role.op));
  for (const Role& next : at.role.in_line) {
    trouble.right.push_back(in_op("skew", next.first + at.victim - at.role.first, next.op));
    trouble.culprits.set(next.first + at.victim - at.role.first);
  }
  return trouble;
}

Maybe multiplying(const Target& at) {
  if (at.role.feeds.empty()) return std::nullopt;
  Trouble trouble{{{Effect::multiply, at.role.workers(), {}, at.role.op}}, 1.5, 20, {}, {on_operator(at.role.op)}};
  for (const Op op : at.role.feeds) trouble.right.push_back(on_operator(op));
  return trouble;
}

Maybe pausing(const Target& at) {
  return because(Why::blocked, at,
                 on_machines(at, Effect::pause, only(at.victim), 0.04 * kPausePeriod, 0.7 * kPausePeriod));
}

// A stop that finds a worker waiting looks like a hitch in its network.
Maybe process_stops(const Target& at, Why why, Nanos period) {
  const WorkerSet set = layout_of(at).process_of(at.victim);
  Trouble trouble =
      on_machines(at, Effect::stop, set, 0.04 * static_cast<double>(period), 0.7 * static_cast<double>(period));
  trouble.faults[0].period = period;
  if (!at.plan.vitals) append(trouble.tolerated, within("slow_network", set, layout_of(at)));
  return because(why, at, trouble);
}

Maybe stopping(const Target& at) { return process_stops(at, Why::paused, milliseconds(at.random.between(400, 900))); }
Maybe over_quota(const Target& at) {
  return at.plan.vitals ? process_stops(at, Why::quota, 100 * kMillisecond) : std::nullopt;
}
Maybe collecting(const Target& at) {
  if (!at.plan.vitals || !at.plan.managed) return std::nullopt;
  return process_stops(at, Why::collector, milliseconds(at.random.between(200, 900)));
}

// Without vital signs, these are the same as a slow thread, process or host.
Maybe slowed_by(Why why, const Target& at, const WorkerSet& set) {
  return at.plan.vitals ? because(why, at, slow_machines(at, set)) : std::nullopt;
}
Maybe stolen(const Target& at) { return slowed_by(Why::steal, at, layout_of(at).host_of(at.victim)); }
Maybe swapping(const Target& at) { return slowed_by(Why::memory, at, layout_of(at).process_of(at.victim)); }
Maybe blocking(const Target& at) { return at.plan.vitals ? because(Why::blocked, at, straggling(at)) : std::nullopt; }

// Its threads also wake late.
Maybe with_rival(const Target& at) {
  const WorkerSet set = at.random.chance(0.5) ? only(at.victim) : layout_of(at).host_of(at.victim);
  Maybe trouble = slowed_by(Why::rival, at, set);
  if (trouble) trouble->faults.push_back({Effect::queued, set, {}, Op::none, at.random.between(1, 4) * kMillisecond});
  return trouble;
}

Answer on_postgres(Answer answer, Op op) {
  answer.insert({{"op", name_of(op)}, {"dependency", name_of(Op::postgres)}});
  return answer;
}

Maybe dependency_of_one(const Target& at) {
  const WorkerSet process = layout_of(at).process_of(at.victim);
  if (!at.role.calls || (at.role.workers() & ~process).none()) return std::nullopt;
  Trouble trouble{{{Effect::remote, process, {}, at.role.op}},
                  1.5,
                  3 * kMostTimes,
                  process,
                  {},
                  {on_postgres({{"kind", "slow_dependency"}, {"worker", ""}, {"process", ""}}, at.role.op)}};
  for (const Answer& place : within("slow_dependency", process, layout_of(at)))
    trouble.right.push_back(on_postgres(place, at.role.op));
  return trouble;
}

// With all callers in one process, that may be named too.
Maybe dependency_of_all(const Target& at) {
  if (!at.role.calls) return std::nullopt;
  const Answer anywhere = on_postgres({{"kind", "slow_dependency"}}, at.role.op);
  Trouble trouble{
      {{Effect::remote, at.role.workers(), {}, at.role.op}}, 1.5, 3 * kMostTimes, {}, {anywhere}, {anywhere}};
  if ((at.role.workers() & ~layout_of(at).process_of(at.victim)).any())
    trouble.right[0].insert({{"worker", ""}, {"process", ""}});
  return trouble;
}

// A fault of the fixed suite.
Maybe borrowed(const Target& at, std::string_view name) {
  const FaultKind& kind = fault_kind(name);
  const std::optional<WorkerId> feeder = feeder_of(at.victim, layout_of(at), at.healthy, at.random);
  if (!feeder) return std::nullopt;
  const std::optional<Injection> made = kind.inject({at.plan.job, at.healthy, at.plan.named, at.victim, feeder});
  if (!made || made->right.empty()) return std::nullopt;
  return Trouble{{made->fault}, made->least,    made->most, made->fault.workers | made->fault.receivers,
                 made->right,   made->tolerated};
}

// Any one of its links, or either end's network, is a fair first guess.
Maybe on_links(const Target& at, std::string_view name) {
  Maybe trouble = borrowed(at, name);
  if (!trouble) return trouble;
  const Fault& fault = trouble->faults[0];
  for (const WorkerId from : members(fault.workers & ~(~WorkerSet() << layout_of(at).workers()))) {
    for (const WorkerId to : members(fault.receivers & at.healthy.receivers[from])) {
      trouble->tolerated.push_back(on_link("slow_link", from, to));
    }
  }
  return trouble;
}

Maybe late_link(const Target& at) { return on_links(at, "link-latency"); }
Maybe narrow_link(const Target& at) { return on_links(at, "link-bandwidth"); }
Maybe host_to_host(const Target& at) { return on_links(at, "between-hosts"); }

// The far end of a link is to blame only if that is a right answer too.
Maybe on_card(const Target& at, const WorkerSet& inside, std::string_view name) {
  Maybe trouble = on_links(at, name);
  if (!trouble) return trouble;
  trouble->culprits = inside;
  for (const Answer& answer : trouble->right) {
    if (answer.at("kind") == "slow_network") trouble->culprits |= named_by(answer, layout_of(at));
  }
  append(trouble->right, within("slow_network", inside, layout_of(at)));
  return trouble;
}

Maybe worker_card(const Target& at) {
  return on_card(at, only(at.victim), at.random.chance(0.5) ? "worker-net-out" : "worker-net-in");
}
Maybe host_card(const Target& at) {
  return on_card(at, layout_of(at).host_of(at.victim), at.random.chance(0.5) ? "host-net-out" : "host-net-in");
}

Maybe losing_packets(const Target& at) {
  Maybe trouble = on_card(at, layout_of(at).host_of(at.victim), "host-net-out");
  if (!trouble) return trouble;
  trouble->faults[0].effect = Effect::lossy;
  trouble->least = 0.01;
  trouble->most = 0.15;
  return trouble;
}

// Unless the rest of the job misses something of theirs, workers that stop are like workers whose events are lost.
bool would_be_missed(const Target& at, const WorkerSet& set) {
  WorkerSet rest;
  for (const Role& role : at.plan.roles) rest |= role.workers() & ~set;
  const auto feeds_rest = [&](WorkerId id) { return (at.healthy.receivers[id] & rest).any(); };
  return (set & (at.healthy.in_collectives | at.healthy.granters)).any() ||
         std::ranges::any_of(members(set), feeds_rest);
}

Maybe freezing(const Target& at) {
  const WorkerSet set = at.random.chance(0.5) ? only(at.victim) : layout_of(at).process_of(at.victim);
  if (!would_be_missed(at, set)) return std::nullopt;
  Trouble trouble{{{Effect::freeze, set}}, 0, 0, set, within("silent_worker", set, layout_of(at))};
  append((at.healthy.in_collectives & set).any() ? trouble.right : trouble.tolerated,
         within("stalled", set, layout_of(at)));
  return trouble;
}

// Its events stop with its messages, unless they travel by another network.
Maybe cut_off(const Target& at) {
  const Layout& layout = layout_of(at);
  const WorkerSet host = layout.host_of(at.victim);
  if (2 * host.count() >= layout.workers() || !would_be_missed(at, host)) return std::nullopt;
  Trouble trouble{{{Effect::freeze, host}}, 0, 0, host};
  if (at.plan.collectives || at.plan.job.never_idle.any() || at.random.chance(0.6)) {
    trouble.right = within("silent_worker", host, layout);
  } else {
    trouble.faults = {{Effect::drop, host, ~host}, {Effect::drop, ~host, host}};
    for (WorkerId from = 0; from < layout.workers(); ++from) {
      for (const WorkerId to : members(at.healthy.receivers[from] & (host[from] ? ~host : host))) {
        trouble.right.push_back(on_link("stalled", from, to));
      }
    }
  }
  append(trouble.right, within("slow_network", host, layout));
  append(trouble.right, within("stalled", host, layout));
  return trouble;
}

// Workers that never wait do not show what they lack.
Maybe dead_way(const Target& at) { return at.plan.job.never_idle.any() ? std::nullopt : borrowed(at, "dead-link"); }
Maybe deadlocked(const Target& at) { return borrowed(at, "deadlock"); }

Maybe endless_run(const Target& at) {
  Maybe trouble = one_instance(at);
  trouble->faults[0].effect = Effect::hang;
  trouble->least = trouble->most = 0;
  trouble->tolerated.push_back(on_worker("stalled", at.victim));
  return because(on_or_off_cpu(at), at, trouble);
}

// Whoever is caught first may be named until the rest are.
Maybe endless_stage(const Target& at) {
  if (at.role.width == 1) return std::nullopt;
  const Trouble trouble{
      {{Effect::hang, at.role.workers(), {}, at.role.op}},    0, 0, at.role.workers(), {on_operator(at.role.op)},
      within("slow_worker", at.role.workers(), layout_of(at))};
  return because(on_or_off_cpu(at), at, trouble);
}

Maybe absent_member(const Target& at) {
  if (!at.plan.collectives || at.role.first != 0) return std::nullopt;
  const double ends = at.random.below(2);
  Trouble trouble{{{Effect::absent, only(at.victim)}}, ends, ends, only(at.victim), {on_worker("stalled", at.victim)}};
  (ends > 0 ? trouble.right : trouble.tolerated)
      .push_back(on_worker(ends > 0 ? "silent_worker" : "starved", at.victim));
  return trouble;
}

// Only the outputs that stop tell it from less input.
Maybe quiet_source(const Target& at) {
  if (!at.role.source || at.role.width < 2 || !at.plan.outputs || !at.plan.watermarks) return std::nullopt;
  return Trouble{{{Effect::input, only(at.victim)}},
                 0,
                 0,
                 only(at.victim),
                 {on_worker("starved", at.victim), on_worker("stalled", at.victim)}};
}

// It stops, or falls to a thirtieth.
Maybe no_input(const Target& at) {
  if (!at.role.source) return std::nullopt;
  const WorkerSet sources = at.plan.sources();
  const double left = at.random.chance(0.7) ? 0 : 0.03;
  Trouble trouble{{{Effect::input, sources}}, left, left, sources, {{{"kind", "starved"}}}};
  if (sources.count() > 1) trouble.right[0]["worker"] = "";
  trouble.tolerated = {{{"kind", "starved"}}};
  return trouble;
}

Maybe serial_phase(const Target& at) {
  if (at.plan.family != "steps" || at.role.first != 0 || at.plan.job.step > 500 * kMillisecond) return std::nullopt;
  const double length = at.random.between(3.5, 7) * kSecond;
  return Trouble{{{Effect::serial, only(0)}},
                 length,
                 length,
                 only(0),
                 {on_operator(Op::save)},
                 {on_worker("slow_worker", 0), on_worker("stalled", 0)}};
}

// The partition runs on whichever worker is free, so no machine is at fault.
template <Effect effect>
Maybe in_one_partition(const Target& at) {
  if (!at.plan.hot_partition || !at.role.scales) return std::nullopt;
  // Its task must end a few times while the fault lasts, to be seen to move.
  const double most = std::clamp(2.0 * kSecond / static_cast<double>(at.plan.job.step), 4.0, 3 * kMostTimes);
  Trouble trouble{{{effect, at.role.workers(), {}, at.role.op}}, 2, most, {}, {on_operator(at.role.op)}};
  for (const std::string& partition : {std::to_string(*at.plan.hot_partition), std::string()})
    trouble.right.push_back(
        {{"kind", "skew"}, {"partition", partition}, {"worker", ""}, {"process", ""}, {"host", ""}});
  trouble.tolerated = {{{"kind", "skew"}}};
  return trouble;
}

// Fewer workers harm only a job that has input to keep up with.
Maybe scaled_down(const Target& at) {
  if (at.plan.element != Element::rescale || !at.plan.paced || !at.role.scales || at.role.width < 4)
    return std::nullopt;
  const WorkerId kept = 1 + at.random.below(at.role.width / 2);
  Trouble trouble{{{Effect::away, Role{.first = at.role.first + kept, .width = at.role.width - kept}.workers()}}};
  for (const Role& role : at.plan.roles) {
    if (role.first == at.role.first) trouble.right.push_back(on_operator(role.op));
  }
  return trouble;
}

// Every host loses the same part of its cores, so no machine stands out and no code is dearer.
template <Why why>
Maybe on_all_hosts(const Target& at) {
  Maybe trouble = slowed_by(why, at, Role{.width = layout_of(at).workers()}.workers());
  if (trouble) trouble->culprits &= ~at.plan.singled_out;
  return trouble;
}

Maybe collecting_for_seconds(const Target& at) {
  if (!at.plan.vitals || !at.plan.managed) return std::nullopt;
  return process_stops(at, Why::collector, milliseconds(at.random.between(2500, 4000)));
}

Maybe very_hot_key(const Target& at) {
  Maybe trouble = at.plan.records && at.plan.job.step <= 200 * kMillisecond ? hot_key(at) : std::nullopt;
  if (trouble) trouble->least = trouble->most = at.random.between(kMostTimes, 3 * kMostTimes);
  return trouble;
}

constexpr TroubleKind kLookalikeTroubles[] = {
    {"heavier-operator", straggling, Course::begins},
    {"slow-thread", whole_thread, Course::begins},
    {"all-cores-stolen", on_all_hosts<Why::steal>, Course::begins},
    {"all-have-rivals", on_all_hosts<Why::rival>, Course::begins},
    {"long-collections", collecting_for_seconds, Course::begins, 4},
    {"very-hot-key", very_hot_key, Course::begins},
};

template <Maybe (*make)(const Target&), std::int64_t least, std::int64_t most>
Maybe of_size(const Target& at) {
  Maybe trouble = make(at);
  if (trouble) trouble->least = trouble->most = at.random.between(least, most);
  return trouble;
}

Maybe stopping_each_second(const Target& at) { return process_stops(at, Why::paused, kSecond); }

// A smaller fault does no more than the worst of hundreds of machines does anyway.
constexpr TroubleKind kLargeCrowdTroubles[] = {
    {"slow-thread", of_size<whole_thread, 6, 10>, Course::begins},
    {"hot-keys", of_size<hot_key, 6, 10>, Course::begins},
    {"rival", of_size<with_rival, 6, 10>, Course::begins},
    {"paused", of_size<stopping_each_second, 500 * kMillisecond, 800 * kMillisecond>, Course::begins, 1},
    {"link-latency", of_size<late_link, 200 * kMillisecond, 500 * kMillisecond>, Course::begins, 1},
    {"worker-network", of_size<worker_card, 100 * kMillisecond, 250 * kMillisecond>, Course::begins, 1},
    {"frozen", freezing, Course::for_good, 1},
};

constexpr TroubleKind kTroublesOfPools[] = {
    {"hot-partition", in_one_partition<Effect::heavy>, Course::begins, 24},
    {"costly-partition", in_one_partition<Effect::costly>, Course::begins, 12},
    {"scaled-down", scaled_down, Course::begins, 24},
};

constexpr TroubleKind kTroubles[] = {
    {"straggler", straggling, Course::any, 4},
    {"slow-thread", whole_thread},
    {"slow-process", whole_process, Course::any, 3},
    {"slow-host", whole_host, Course::any, 3},
    {"several-hosts", several_hosts, Course::any, 3},
    {"slow-operator", whole_stage, Course::begins},
    {"slow-hub", lone_instance, Course::begins, 4},
    {"rotating", rotating, Course::begins, 4},
    {"hot-keys", hot_key, Course::any, 3},
    {"input-multiplies", multiplying, Course::begins, 4},
    {"pauses", pausing},
    {"paused", stopping, Course::any, 3},
    {"rival", with_rival, Course::any, 4},
    {"stolen-core", stolen, Course::any, 3},
    {"quota", over_quota, Course::any, 4},
    {"blocked", blocking, Course::any, 4},
    {"short-of-memory", swapping, Course::any, 3},
    {"collector", collecting, Course::any, 8},
    {"dependency-of-one", dependency_of_one, Course::any, 10},
    {"dependency-of-all", dependency_of_all, Course::begins, 10},
    {"link-latency", late_link},
    {"link-bandwidth", narrow_link},
    {"worker-network", worker_card},
    {"host-network", host_card},
    {"between-hosts", host_to_host},
    {"packet-loss", losing_packets, Course::any, 3},
    {"frozen", freezing, Course::for_good},
    {"cut-off", cut_off, Course::for_good},
    {"dead-link", dead_way, Course::for_good},
    {"deadlock", deadlocked, Course::for_good, 1},
    {"endless-run", endless_run, Course::stops},
    {"endless-stage", endless_stage, Course::stops, 1},
    {"absent-member", absent_member, Course::for_good, 8},
    {"quiet-source", quiet_source, Course::stops, 6},
    {"no-input", no_input, Course::stops, 5},
    {"serial-phase", serial_phase, Course::stops, 3},
};

}  // namespace

std::span<const TroubleKind> trouble_kinds(Element element) {
  if (element == Element::lookalike) return kLookalikeTroubles;
  if (element == Element::large_crowd) return kLargeCrowdTroubles;
  return kTroubles;
}
std::span<const TroubleKind> trouble_kinds_of_pools() { return kTroublesOfPools; }

WorkerSet named_by(const Answer& answer, const Layout& layout) {
  const auto field = [&answer](const char* name) { return answer.contains(name) ? answer.at(name) : ""; };
  WorkerSet named;
  for (const char* name : {"worker", "from", "to", "cycle"}) {
    std::istringstream list(field(name));
    for (std::string number; std::getline(list, number, ',');) named.set(std::stoul(number));
  }
  if (named.any()) return named;
  for (WorkerId id = 0; id < layout.workers(); ++id) {
    const std::string host = layout.host_name(id);
    named[id] = field("process").empty()
                    ? host == field("host") || host == field("from_host") || host == field("to_host")
                    : layout.process_name(id) == field("process");
  }
  return named;
}

}  // namespace holdup::accuracy::grammar
