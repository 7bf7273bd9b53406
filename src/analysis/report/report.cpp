#include "analysis/report/report.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <numeric>
#include <set>

#include "analysis/report/wording.hpp"
#include "analysis/walk/tally.hpp"
#include "base/hash.hpp"
#include "base/limits.hpp"
#include "segment/names.hpp"

namespace holdup::analysis {
namespace {

using Json = nlohmann::ordered_json;
using Kind = Culprit::Kind;

constexpr std::size_t kPathEntries = 32, kBlockedEntries = 16, kOperators = 32, kEdges = 48, kTraceSteps = 64;

// Printed with the fewest digits that read back the same, which are the ratio's own.
double decimal(Ratio value) { return static_cast<double>(value) / kOne; }

template <class T>
void put_unless_empty(Json& object, const char* key, const T& value) {
  if (value != T()) object[key] = value;
}

// Sorts by the first of each pair, largest first, and keeps `count`.
template <class Key>
void keep_largest(std::vector<std::pair<std::int64_t, Key>>& entries, std::size_t count) {
  keep_first(entries, count,
             [](const auto& a, const auto& b) { return std::tie(b.first, a.second) < std::tie(a.first, b.second); });
}

Json account_json(const Case& now, const Account& account) {
  constexpr std::array kNames{"run", "message", "buffered", "collective", "input", "unknown", "other"};
  Json entry{{"kind", kNames.at(static_cast<std::size_t>(account.activity))}};
  switch (account.activity) {
    case Activity::run:
      entry["worker"] = account.subject;
      entry["op"] = now.seen.ops.at(account.object);
      break;
    case Activity::message:
      entry["from"] = account.subject;
      entry["to"] = account.object;
      break;
    case Activity::buffered:
    case Activity::unknown:
      entry["worker"] = account.subject;
      break;
    case Activity::collective:
      entry["group"] = account.subject;
      break;
    default:
      break;
  }
  return entry;
}

// Rounds the running total, so that the shares sum to exactly 1.
Json path_json(const Case& now) {
  std::vector<std::pair<Nanos, Account>> entries;
  Nanos whole = 0;
  for (const auto& [account, charge] : now.path.charges) {
    whole += charge.time;
    if (account.activity != Activity::other) entries.emplace_back(charge.time, account);
  }
  keep_largest(entries, kPathEntries - 1);
  Nanos rest = whole;
  for (const auto& [time, account] : entries) rest -= time;
  entries.emplace_back(rest, Account{Activity::other});
  Nanos sum = 0;
  Ratio given = 0;
  for (auto& [amount, account] : entries) {
    sum += amount;
    amount = (scale(sum, 2 * kOne, whole) + 1) / 2 - given;
    given += amount;
  }
  keep_largest(entries, kPathEntries);

  Json path = Json::array();
  for (const auto& [share, account] : entries) {
    if (share == 0) break;
    Json& entry = path.emplace_back(account_json(now, account));
    entry["share"] = decimal(share);
    if (account.activity != Activity::message) continue;
    if (const Charge& charge = now.path.charges.at(account); charge.slowest_delay >= 0) {
      entry["slowest"] = {
          {"ch", charge.slowest_ch}, {"seq", charge.slowest_seq}, {"delay_us", charge.slowest_delay / kMicrosecond}};
    }
  }
  return path;
}

Json blocked_json(const Case& now) {
  std::vector<std::pair<Ratio, std::tuple<WorkerId, WorkerId, OpId>>> entries;
  for (const auto& [key, time] : now.path.blocked) {
    if (of_window(time) > 0) entries.emplace_back(of_window(time), key);
  }
  keep_largest(entries, kBlockedEntries);
  Json blocked = Json::array();
  for (const auto& [share, key] : entries) {
    const auto [worker, on, op] = key;
    blocked.push_back({{"worker", worker}, {"op", now.seen.ops.at(op)}, {"on", on}, {"share", decimal(share)}});
  }
  return blocked;
}

Json chain_json(const Case& now, const Verdict& verdict) {
  Json chain = Json::array();
  for (const Hop& hop : trace_chain(now, verdict.findings.empty() ? nullptr : &verdict.findings.front().finding)) {
    chain.push_back({{"worker", hop.worker}, {"op", now.seen.ops.at(hop.op)}, {"share", decimal(hop.share)}});
  }
  return chain;
}

void put_speed(Json& entry, const OpUse& use) {
  if (use.done_records == 0) return;
  entry["records"] = use.done_records;
  entry["ns_per_record"] = use.done_time / use.done_records;
}

Json operators_json(const Case& now) {
  std::vector<OpUse> sums(now.seen.ops.size());
  std::vector<std::int64_t> instances(sums.size());
  const std::vector<Nanos> on_path = now.path.op_times(sums.size());
  for (const WorkerFacts& worker : now.seen.workers) {
    for (const OpUse& use : worker.uses) {
      ++instances[use.op];
      sums[use.op].busy += use.busy;
      sums[use.op].done_time += use.done_time;
      sums[use.op].done_records = bounded(sums[use.op].done_records + use.done_records);
    }
  }

  std::vector<std::pair<Ratio, std::pair<Nanos, OpId>>> order;
  for (OpId op = 0; op < sums.size(); ++op) {
    if (instances[op] > 0) order.push_back({of_window(on_path[op]), {-sums[op].busy, op}});
  }
  keep_largest(order, kOperators);
  Json operators = Json::array();
  for (const auto& [share, key] : order) {
    const OpId op = key.second;
    operators.push_back({{"op", now.seen.ops[op]},
                         {"share", decimal(share)},
                         {"workers", instances[op]},
                         {"busy", decimal(of_window(sums[op].busy / instances[op]))}});
    put_speed(operators.back(), sums[op]);
  }
  return operators;
}

Json edges_json(const Case& now) {
  std::vector<std::pair<std::int64_t, std::pair<OpId, OpId>>> entries;
  std::int64_t all = 0;
  for (const auto& [ops, messages] : now.seen.edges) {
    entries.emplace_back(messages, ops);
    all += messages;
  }
  keep_largest(entries, kEdges);
  Json edges = Json::array();
  for (const auto& [messages, ops] : entries) {
    edges.push_back({{"from_op", now.seen.ops[ops.first]},
                     {"to_op", now.seen.ops[ops.second]},
                     {"traffic", decimal(ratio(messages, all))}});
  }
  return edges;
}

Json trace_json(const Case& now) {
  std::vector<Step> steps = now.path.steps;
  coarsen(steps, kTraceSteps);
  Json trace = Json::array();
  for (const Step& step : steps) {
    if (step.begin / kMicrosecond == step.end / kMicrosecond) continue;
    Json& entry = trace.emplace_back(account_json(now, step.account));
    entry["start_us"] = step.begin / kMicrosecond;
    entry["end_us"] = step.end / kMicrosecond;
  }
  return trace;
}

// A report must fit in one ledger transaction once it is compressed, when a name that recurs costs next to nothing.
void shorten_names(Json& workers) {
  constexpr std::size_t kDistinctNamesBytes = 512 * kKiB;
  std::vector<std::string*> names;
  std::set<std::string_view> distinct;
  for (Json& worker : workers) {
    for (Json& field : worker) {
      if (field.is_string()) distinct.insert(*names.emplace_back(field.get_ptr<std::string*>()));
    }
  }
  std::size_t room = kMaxNameBytes;
  const auto add = [&](std::size_t sum, std::string_view name) { return sum + std::min(name.size(), room); };
  while (std::accumulate(distinct.begin(), distinct.end(), std::size_t{0}, add) > kDistinctNamesBytes) {
    room -= room / 8 + 1;
  }
  for (std::string* name : names) {
    if (name->size() > room) *name = segment::clean_name(name->substr(0, room));
  }
}

Json workers_json(const Case& now) {
  Json workers = Json::array();
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    const WorkerFacts& facts = now.seen.workers[id];
    const Member& member = now.members[id];
    Json& entry = workers.emplace_back(Json::object());
    entry["worker"] = id;
    entry["events"] = facts.total(&WorkerSummary::events);
    entry["busy"] = decimal(of_window(facts.total(&WorkerSummary::busy)));
    entry["share"] = decimal(member.share);
    if (const OpUse* use = facts.main_use()) {
      put_unless_empty(entry, "op", now.seen.ops[use->op]);
      put_speed(entry, *use);
    }
    put_unless_empty(entry, "name", member.names.worker);
    put_unless_empty(entry, "process", member.names.process);
    put_unless_empty(entry, "host", member.names.host);
    Nanos offset = 0;
    for (const WorkerSummary& slice : facts.slices) offset = slice.born ? slice.clock_offset : offset;
    put_unless_empty(entry, "clock_offset_us", offset / kMicrosecond);
    put_unless_empty(entry, "ended", member.life == Life::ended);
  }
  shorten_names(workers);
  return workers;
}

// A worker is listed once, for its own gap if it has one.
void add_refused(Json& missing, const WindowSpec& spec) {
  std::map<WorkerId, Json> listed;
  for (const WorkerId id : spec.refused) listed[id] = {{"worker", id}, {"reason", "refused"}};
  for (const Json& entry : missing) listed[entry.at("worker")] = entry;
  missing.clear();
  for (auto& [id, entry] : listed) missing.push_back(std::move(entry));
}

void put_gaps(Json& report, const Case& now) {
  Json missing = Json::array();
  std::vector<WorkerId> conflicts;
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    const WorkerFacts& facts = now.seen.workers[id];
    if (facts.ever(&WorkerSummary::conflict)) conflicts.push_back(id);
    const Member::Absence absence = now.members[id].absence;
    if (absence == Member::Absence::none) continue;
    missing.push_back({{"worker", id}, {"reason", absence == Member::Absence::silent ? "silent" : "dropped"}});
    put_unless_empty(missing.back(), "events", facts.total(&WorkerSummary::lost_events));
  }
  add_refused(missing, now.seen.spec);
  report["complete"] = missing.empty() && !now.seen.spec.given_up;
  report["missing"] = std::move(missing);
  put_unless_empty(report, "given_up", now.seen.spec.given_up);
  if (const Unanalysed why = now.seen.spec.unanalysed; why != Unanalysed::no) {
    report["unanalysed"] = why == Unanalysed::too_large ? "too_large" : "fault";
  }
  put_unless_empty(report, "conflicts", conflicts);
}

void put_culprit(Json& verdict, const Case& now, const Finding& finding) {
  const Culprit& culprit = finding.culprit;
  if (culprit.to != kNobody) {
    verdict["from"] = culprit.worker;
    verdict["to"] = culprit.to;
  } else if (!culprit.to_host.empty()) {
    verdict["from_host"] = culprit.host;
    verdict["to_host"] = culprit.to_host;
  } else if (culprit.worker != kNobody) {
    const segment::Names& names = now.members.at(culprit.worker).names;
    verdict["worker"] = culprit.worker;
    put_unless_empty(verdict, "name", names.worker);
    put_unless_empty(verdict, "process", names.process);
    put_unless_empty(verdict, "host", names.host);
  } else {
    put_unless_empty(verdict, "process", culprit.process);
    put_unless_empty(verdict, "host", culprit.host);
  }
  const bool in_an_op = culprit.kind == Kind::slow_worker || culprit.kind == Kind::skew;
  if ((in_an_op && culprit.worker != kNobody) || culprit.kind == Kind::slow_operator) verdict["op"] = finding.op;
  put_unless_empty(verdict, "cycle", finding.cycle);
  if (finding.message.size() == 2) {
    verdict["ch"] = finding.message[0];
    verdict["seq"] = finding.message[1];
  }
}

Json finding_json(const Case& now, const Track& track) {
  constexpr std::array kNames{"slow_worker",   "skew",          "slow_link", "slow_network",
                              "silent_worker", "slow_operator", "stalled"};
  const Finding& finding = track.finding;
  const Words words = describe(now, finding);
  Json verdict{{"kind", kNames.at(static_cast<std::size_t>(finding.culprit.kind))}};
  put_culprit(verdict, now, finding);
  verdict["share"] = decimal(finding.share);
  verdict["text"] = words.text;
  verdict["advice"] = words.advice;
  verdict["restart_helps"] = words.restart_helps;
  verdict["windows"] = track.windows;
  if (finding.excess > 0 && finding.excess < kOne) verdict["excess"] = decimal(finding.excess);
  if (finding.gain >= percent(105)) verdict["gain"] = decimal(finding.gain / 100 * 100);
  put_unless_empty(verdict, "direction_unsure", finding.direction_unsure);
  Json& list = verdict["evidence"] = Json::array();
  for (const Evidence& evidence : finding.evidence) {
    list.push_back({{"measure", evidence.measure}, {"value", evidence.value}, {"typical", evidence.typical}});
    put_unless_empty(list.back(), "others", evidence.others);
    put_unless_empty(list.back(), "past", evidence.past);
  }
  return verdict;
}

Json verdict_json(const Case& now, const Verdict& verdict) {
  if (!verdict.findings.empty()) {
    Json first = finding_json(now, verdict.findings.front());
    if (verdict.findings.size() > 1) first["second"] = finding_json(now, verdict.findings[1]);
    return first;
  }
  const Words words = describe_calm(now, verdict);
  Json calm{{"kind", verdict.unknown ? "unknown" : "none"}};
  if (!verdict.unknown) calm["saturated"] = verdict.saturated;
  calm["text"] = words.text;
  calm["advice"] = words.advice;
  return calm;
}

// No path starts in waits that have not ended. If they are for a silent worker, that time was not spent on input.
void charge_silence(Finding& finding, PathFacts& path) {
  if (finding.culprit.kind != Kind::silent_worker) return;
  Charge& unknown = path.charges[{Activity::unknown, finding.witness}];
  unknown.time += std::exchange(path.charges[{Activity::input}].time, 0);
  finding.share = of_window(unknown.time);
}

std::string compose(const Observation& seen, const Precedent& precedent, Verdict (*judge)(const Case&)) {
  const WindowSpec& spec = seen.spec;
  Case now(seen, precedent);
  Verdict verdict = judge(now);
  if (!verdict.findings.empty()) charge_silence(verdict.findings.front().finding, now.path);

  Json report{{"version", kReportVersion},
              {"engine", kEngine},
              {"job", spec.job},
              {"generation", spec.generation},
              {"window", spec.window}};
  report["start_ms"] = window_start(spec.window) / kMillisecond;
  report["end_ms"] = seen.end() / kMillisecond;
  put_gaps(report, now);
  report["events"] = seen.total(&WorkerSummary::events);
  report["verdict"] = verdict_json(now, verdict);
  report["path"] = path_json(now);
  report["blocked"] = blocked_json(now);
  report["chain"] = chain_json(now, verdict);
  report["operators"] = operators_json(now);
  report["edges"] = edges_json(now);
  report["trace"] = trace_json(now);
  report["workers"] = workers_json(now);
  report["state"] = to_state(verdict.next);
  report["previous"] = precedent.digest;

  std::string bytes = report.dump(-1, ' ', false, Json::error_handler_t::replace);
  bytes.pop_back();
  return fmt::format(R"({},"digest":"{:016x}"}})", bytes, hash(bytes));
}

}  // namespace

// A judge's bug would strike on every peer and at every try, and so hold up all of the job's later reports. Other
// failures, such as a lack of memory, must not decide what a report says.
std::string write_report(const Observation& seen, std::string_view previous) {
  const Precedent precedent = read_precedent(previous, seen.spec);
  if (seen.spec.unanalysed != Unanalysed::no) return compose(seen, precedent, abstain);
  try {
    return compose(seen, precedent, reach_verdict);
  } catch (const std::logic_error&) {
    return compose(seen, precedent, abstain);
  }
}

}  // namespace holdup::analysis
