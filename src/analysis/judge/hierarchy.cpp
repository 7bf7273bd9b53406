#include "analysis/judge/hierarchy.hpp"

#include <ranges>
#include <set>

#include "analysis/judge/cause.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kMostFindings = 24, kPiecesKept = 32;

// All links are slow if at most one in this many is not.
constexpr int kFewExceptions = 16;

// Where one worker is; or a set of workers, whose fields match those here that are not kNobody.
struct End {
  int worker = kNobody, process = kNobody, host = kNobody;

  bool has(const End& one) const {
    return one.worker == kNobody ||
           ((worker == kNobody || worker == one.worker) && (process == kNobody || process == one.process) &&
            (host == kNobody || host == one.host));
  }
};

// A witness with its ends at hand, as every search goes over all of them.
struct Placed {
  const Witness* witness = nullptr;
  End a, b;
};

struct Whole {
  Culprit culprit;
  End from, to;
  bool both_ways = false;
  bool between_hosts = from.host != kNobody || to.host != kNobody;
  Ratio slow = 0, quick = 0;  // the weight of its pieces that testify for it, and against

  bool covers(const Placed& piece) const {
    const auto& [witness, a, b] = piece;
    if (b.worker != kNobody && between_hosts && a.host == b.host) return false;
    return (from.has(a) && to.has(b)) || (both_ways && from.has(b) && to.has(a));
  }
};

// If not, only the whole network has them both.
bool are_neighbours(const Placed& one, const Placed& other) {
  const auto meet = [](const End& x, const End& y) {
    return x.host != kNobody      ? x.host == y.host
           : x.process != kNobody ? x.process == y.process
                                  : x.worker != kNobody && x.worker == y.worker;
  };
  return meet(one.a, other.a) || meet(one.a, other.b) || meet(one.b, other.a) || meet(one.b, other.b);
}

// From the smallest to the largest.
std::vector<Whole> wholes_of(const Case& now, PieceId piece) {
  using enum Trouble;
  const auto [a, b] = piece;
  const Member& near = now.members[a];
  std::vector<Whole> wholes;
  if (b == kNobody) {
    wholes.push_back({{slow_worker, a}, {a}});
    if (near.process != kNobody) {
      wholes.push_back(
          {{.kind = slow_worker, .process = near.names.process, .host = near.names.host}, {.process = near.process}});
    }
    if (near.host != kNobody && !now.on_one_host)
      wholes.push_back({{.kind = slow_worker, .host = near.names.host}, {.host = near.host}});
    return wholes;
  }
  const auto add = [&](End from, End to, const Culprit& way, const Culprit& sender, const Culprit& receiver) {
    wholes.insert(wholes.end(), {{way, from, to},
                                 {way, from, to, true},
                                 {sender, from},
                                 {receiver, {}, to},
                                 {sender, from, {}, true},
                                 {receiver, {}, to, true}});
  };
  add({a}, {b}, {slow_link, a, b}, {slow_network, a}, {slow_network, b});
  const Member& far = now.members[b];
  if (near.host != kNobody && far.host != kNobody && near.host != far.host) {
    add({.host = near.host}, {.host = far.host},
        {.kind = slow_link, .host = near.names.host, .to_host = far.names.host},
        {.kind = slow_network, .host = near.names.host}, {.kind = slow_network, .host = far.names.host});
  }
  wholes.push_back({{slow_network}, {}, {}, false, near.host != kNobody && near.host != far.host});
  return wholes;
}

Ratio weight_of(const Finding& finding) { return finding.excess + finding.off_path; }

// Those of equal weight stay in their order.
std::vector<Placed> heaviest_first(const Case& now, const std::vector<Witness>& pieces) {
  const auto end_of = [&](int id) {
    return id == kNobody ? End() : End{id, now.members[id].process, now.members[id].host};
  };
  std::vector<Placed> placed;
  placed.reserve(pieces.size());
  for (const Witness& piece : pieces) placed.push_back({&piece, end_of(piece.id.first), end_of(piece.id.second)});
  const auto weight = [](const Placed& piece) {
    return piece.witness->finding ? weight_of(*piece.witness->finding) : 0;
  };
  const auto weightless = std::ranges::stable_partition(
      placed, [](Ratio own) { return own > 0; }, weight);
  std::ranges::stable_sort(placed.begin(), weightless.begin(), std::greater(), weight);
  return placed;
}

// Workers that are slow side by side cost the job little more than the slowest would if it had all of the path.
Ratio most_lost_to(const Finding& finding) {
  const Evidence& evidence = finding.evidence;
  const Ratio lost = evidence.measure == "held_percent"    ? beyond(100 - evidence.typical, 100 - evidence.value)
                     : evidence.measure.starts_with("ns_") ? beyond(evidence.value, evidence.typical)
                                                           : kOne;
  return std::clamp(times(lost, kGross), std::min(finding.excess, kOne), kOne);
}

void absorb(Finding& whole, const Finding& part, Ratio most) {
  for (const auto field : {&Finding::excess, &Finding::fresh, &Finding::since_start, &Finding::off_path}) {
    whole.*field = std::min(most, whole.*field + part.*field);
  }
}

// Whether workers on other machines are in runs, or have just ended some, that are at least a quarter as long.
bool has_long_runs_elsewhere(const Case& now, const Finding& overdue) {
  return std::ranges::count_if(now.seen.ids(), [&](WorkerId id) {
           const WorkerFacts& worker = now.seen.workers[id];
           const Nanos longest = std::max(worker.longest_run(), now.seen.running_for(worker));
           return kManyRuns * longest >= overdue.evidence.value * kMillisecond && worker.main_use() != nullptr &&
                  now.seen.ops[worker.main_use()->op] == overdue.op &&
                  !now.share_a_machine({id, kNobody}, overdue.witness);
         }) > 0;
}

}  // namespace

Finding& Witness::as_pausing(const Case& now, Nanos length) {
  const OpUse* use = now.seen.workers.at(id.first).main_use();
  if (!finding) {
    finding = std::make_unique<Finding>(Finding{.witness = id,
                                                .op = use == nullptr ? "" : now.seen.ops[use->op],
                                                .evidence{"pause_us", length / kMicrosecond}});
  }
  return *finding;
}

std::vector<Finding> explain(const Case& now, const std::vector<Witness>& pieces) {
  std::vector<Placed> left = heaviest_first(now, pieces);
  std::vector<Finding> findings;
  while (!left.empty() && left.front().witness->finding && findings.size() < kMostFindings) {
    const Witness& seed = *left.front().witness;
    Finding finding = *seed.finding;
    // Neighbours are within a few percent of their past by chance, so they cannot share so small a change.
    const bool is_new =
        2 * (finding.fresh + finding.off_path) > finding.excess && seed.fresh_slowness >= log_of(kNotable);
    const auto slowness = is_new ? &Witness::fresh_slowness : &Witness::slowness;
    const Nanos delay = finding.evidence.value * kMicrosecond;
    const auto shares_it = [&](const Witness* other) {
      if (other->at_most > 0)
        return other->streams && other->at_most >= delay && other->at_most <= times(delay, kNotable);
      // One that was timed as the fault began has some of it in its usual.
      const bool as_slow =
          other->slowness + log_of(kNotable) >= seed.slowness && other->fresh_slowness >= log_of(kOverdue);
      const bool takes_turns =
          seed.recent_slowness > 0 && other->recent_slowness >= times(seed.recent_slowness, kAlike);
      return other == &seed || as_slow || takes_turns ||
             other->*slowness >= times(std::max(seed.*slowness, log_of(kNotable)), kAlike);
    };
    // A fault that strikes now and then spares most pieces, so they count for little against it.
    const bool fitful =
        finding.fitful || (seed.id.second != kNobody && loses_packets(now.seen.workers[seed.id.first].vitals));
    std::vector<Whole> wholes = wholes_of(now, seed.id);
    for (const Placed& piece : left) {
      const Witness* other = piece.witness;
      const bool slow = shares_it(other),
                 quick = !slow && (other->at_most == 0 || times(other->at_most, kNotable) < delay);
      for (Whole& whole : std::span(wholes).last(are_neighbours(left.front(), piece) ? wholes.size() : 1)) {
        if (!whole.covers(piece)) continue;
        whole.slow += slow ? other->weight : 0;
        whole.quick += quick ? (fitful ? other->weight / 4 : other->weight) : 0;
      }
    }
    // Two ends that are slow at once are two faults, as long as some links are quick.
    auto best = std::ranges::max_element(wholes, {}, [&](const Whole& whole) {
      const bool refuted = whole.culprit.is_everywhere() && kFewExceptions * whole.quick > whole.slow;
      return std::pair(refuted ? -kMaxAmount : whole.slow - whole.quick, now.accuses(whole.culprit));
    });
    // A pair that is slow both ways may be all the network that one end has. Then the fault is that end's.
    if (best->both_ways && best->culprit.kind == Trouble::slow_link) {
      const auto has_more = [&](const Whole& end) {
        return std::ranges::any_of(left,
                                   [&](const Placed& piece) { return end.covers(piece) && !best->covers(piece); });
      };
      if (has_more(best[3]) != has_more(best[4])) best += has_more(best[3]) ? 4 : 3;
    }
    const Whole& whole = *best;
    finding.both_ways = whole.both_ways;
    finding.culprit = whole.culprit;
    finding.slowness = seed.slowness;
    Ratio most = most_lost_to(finding);
    std::erase_if(left, [&](const Placed& piece) {
      const Witness* other = piece.witness;
      if (!whole.covers(piece) || !shares_it(other)) return false;
      if (other != &seed && other->finding) {
        most = std::max(most, most_lost_to(*other->finding));
        absorb(finding, *other->finding, most);
      }
      if (++finding.members <= static_cast<int>(kPiecesKept)) finding.pieces.push_back(other->id);
      return true;
    });
    findings.push_back(std::move(finding));
  }
  return findings;
}

std::vector<Finding> explain_overdue(const Case& now, const std::vector<Finding>& runs) {
  Finding whole = runs.front();
  const auto stage = now.before.stages.find(whole.op);
  // Those whose events are still to come may hang too.
  const auto is_late = [&](const auto& instance) { return now.seen.is_among(now.seen.spec.late, instance.first); };
  const std::ptrdiff_t instances =
      stage == now.before.stages.end()
          ? 0
          : stage->second.usual_workers - std::ranges::count_if(stage->second.instances, is_late);
  const auto in_stage = std::ranges::count(runs, whole.op, &Finding::op);
  const Member& first = now.members.at(whole.witness.first);
  const auto all_share = [&](int Member::*place) {
    const auto beside = [&](const Finding& run) { return now.members.at(run.witness.first).*place == first.*place; };
    return first.*place != kNobody && runs.size() > 1 && std::ranges::all_of(runs, beside);
  };
  // Machines do not hang at the same moment, but what their runs call does.
  const auto [least, most] =
      std::ranges::minmax(runs | std::views::transform([](const Finding& run) { return run.evidence.value; }));
  // It then catches the runs that are under way, which began up to a run apart.
  std::set<int> hosts;
  for (const Finding& run : runs) hosts.insert(now.members.at(run.witness.first).host);
  const Nanos apart = kSliceLength + (std::ssize(hosts) >= kManyRuns ? whole.evidence.typical * kMillisecond : 0);
  const bool at_once = (in_stage > 1 || runs.size() > 2) && (most - least) * kMillisecond <= apart &&
                       first.host != kNobody && !all_share(&Member::host);
  // A restless stage's workers take turns at such runs.
  const bool in_turn =
      stage != now.before.stages.end() && stage->second.restless && has_long_runs_elsewhere(now, whole);
  if (in_turn) whole.members = std::max(whole.members, stage->second.usual_workers);
  if (at_once || in_turn || (2 * in_stage > instances && (in_stage >= instances || !all_share(&Member::host)))) {
    whole.culprit = {.kind = Trouble::slow_operator, .op = whole.op};
  } else if (all_share(&Member::host) || all_share(&Member::process)) {
    whole.culprit = {.kind = Trouble::slow_worker,
                     .process = all_share(&Member::process) ? first.names.process : "",
                     .host = first.names.host};
  } else {
    return runs;
  }
  whole.members = std::max(whole.members, static_cast<int>(runs.size()));
  for (const Finding& run : std::span(runs).subspan(1).first(std::min(runs.size(), kPiecesKept) - 1))
    whole.pieces.push_back(run.witness);
  return {whole};
}

}  // namespace holdup::analysis
