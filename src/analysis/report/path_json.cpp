#include "analysis/report/path_json.hpp"

#include "analysis/walk/tally.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kPathEntries = 32, kBlockedEntries = 16, kOperators = 32, kEdges = 48, kTraceSteps = 64;

// Sorts by the first of each pair, largest first, and keeps `count`.
template <class Key>
void keep_largest(std::vector<std::pair<std::int64_t, Key>>& entries, std::size_t count) {
  keep_first(entries, count,
             [](const auto& a, const auto& b) { return std::tie(b.first, a.second) < std::tie(a.first, b.second); });
}

std::string_view op_name(const Case& now, OpId op) { return split_op(now.seen.ops.at(op)).op; }

void write_account(const Case& now, const Account& account, JsonWriter& json) {
  constexpr std::array kNames{"run", "message", "buffered", "collective", "input", "unknown", "other"};
  json.string("kind", kNames.at(static_cast<std::size_t>(account.activity)));
  switch (account.activity) {
    case Activity::run:
      json.number("worker", now.seen.number(account.subject));
      json.string("op", op_name(now, account.object));
      json.string_if_any("dependency", split_op(now.seen.ops[account.object]).system);
      break;
    case Activity::message:
      json.number("from", now.seen.number(account.subject));
      json.number("to", now.seen.number(account.object));
      break;
    case Activity::buffered:
    case Activity::unknown:
      json.number("worker", now.seen.number(account.subject));
      break;
    case Activity::collective:
      json.number("group", account.subject);
      break;
    default:
      break;
  }
}

// Rounds the running total, so that the shares sum to exactly 1.
void write_shares(const Case& now, JsonWriter& json) {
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

  json.open_array("path");
  for (const auto& [share, account] : entries) {
    if (share == 0) break;
    json.open_object();
    write_account(now, account, json);
    json.decimal("share", share);
    const Charge* charge = account.activity == Activity::message ? &now.path.charges.at(account) : nullptr;
    if (charge != nullptr && charge->slowest_delay >= 0) {
      json.open_object("slowest");
      json.number("ch", charge->slowest_ch);
      json.number("seq", charge->slowest_seq);
      json.number("delay_us", charge->slowest_delay / kMicrosecond);
      json.close_object();
    }
    json.close_object();
  }
  json.close_array();
}

void write_blocked(const Case& now, const Blocked& waits, JsonWriter& json) {
  std::vector<std::pair<Ratio, std::tuple<WorkerId, WorkerId, OpId>>> entries;
  for (const auto& [key, time] : waits) {
    if (of_window(time) > 0) entries.emplace_back(of_window(time), key);
  }
  keep_largest(entries, kBlockedEntries);
  json.open_array("blocked");
  for (const auto& [share, key] : entries) {
    const auto [worker, on, op] = key;
    json.open_object();
    json.number("worker", now.seen.number(worker));
    json.string("op", op_name(now, op));
    json.number("on", now.seen.number(on));
    json.decimal("share", share);
    json.close_object();
  }
  json.close_array();
}

void write_chain(const Case& now, std::span<const Hop> hops, JsonWriter& json) {
  json.open_array("chain");
  for (const Hop& hop : hops) {
    json.open_object();
    json.number("worker", now.seen.number(hop.worker));
    json.string("op", op_name(now, hop.op));
    json.decimal("share", hop.share);
    json.close_object();
  }
  json.close_array();
}

void write_operators(const Case& now, JsonWriter& json) {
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
    if (instances[op] > 0 && split_op(now.seen.ops[op]).system.empty())
      order.push_back({of_window(on_path[op]), {-sums[op].busy, op}});
  }
  keep_largest(order, kOperators);
  json.open_array("operators");
  for (const auto& [share, key] : order) {
    const OpId op = key.second;
    json.open_object();
    json.string("op", now.seen.ops[op]);
    json.decimal("share", share);
    json.number("workers", instances[op]);
    json.decimal("busy", of_window(sums[op].busy / instances[op]));
    write_speed(sums[op], json);
    json.close_object();
  }
  json.close_array();
}

void write_edges(const Case& now, JsonWriter& json) {
  std::vector<std::pair<std::int64_t, std::pair<OpId, OpId>>> entries;
  std::int64_t all = 0;
  for (const auto& [ops, messages] : now.seen.edges) {
    entries.emplace_back(messages, ops);
    all += messages;
  }
  keep_largest(entries, kEdges);
  json.open_array("edges");
  for (const auto& [messages, ops] : entries) {
    json.open_object();
    json.string("from_op", op_name(now, ops.first));
    json.string("to_op", op_name(now, ops.second));
    json.decimal("traffic", ratio(messages, all));
    json.close_object();
  }
  json.close_array();
}

void write_trace(const Case& now, JsonWriter& json) {
  std::vector<Step> steps = now.path.steps;
  coarsen(steps, kTraceSteps);
  json.open_array("trace");
  for (const Step& step : steps) {
    if (step.begin / kMicrosecond == step.end / kMicrosecond) continue;
    json.open_object();
    write_account(now, step.account, json);
    json.number("start_us", step.begin / kMicrosecond);
    json.number("end_us", step.end / kMicrosecond);
    json.close_object();
  }
  json.close_array();
}

}  // namespace

void write_path(const Case& now, const Blocked& blocked, std::span<const Hop> chain, JsonWriter& json) {
  write_shares(now.job(), json);
  write_blocked(now, blocked, json);
  write_chain(now, chain, json);
  write_operators(now.job(), json);
  write_edges(now.job(), json);
  write_trace(now.job(), json);
}

void write_speed(const OpUse& use, JsonWriter& json) {
  if (use.done_records == 0) return;
  json.number("records", use.done_records);
  json.number("ns_per_record", use.done_time / use.done_records);
}

}  // namespace holdup::analysis
