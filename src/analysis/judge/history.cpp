#include "analysis/judge/history.hpp"

#include <nlohmann/json.hpp>

namespace holdup::analysis {

// NOLINTBEGIN(bugprone-macro-parentheses)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Culprit, kind, worker, to, process, host, to_host, op)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Evidence, measure, value, typical, others, past)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Finding, culprit, strength, witness, witness_to, op, share, excess, gain, like,
                                   members, evidence, run_pause, direction_unsure, both_ways, may_be_wider, fitful,
                                   cycle, message)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Track, finding, strengths, windows, accused, unseen, lasted, depth)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SlowLink, from, to, delay, steady, unseen, needed, all_slow)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Undelivered, from, to, ch, seq, age, interval, next_in_line, passed_over,
                                   in_mid_channel, overtaken, alone)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Arrears, messages, due)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Habit, cost, longest_run, busy, work, fullest, counts_records, instances, windows)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Scatter, cost, size, samples)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Lead, op, worker, trait, odds, level, unseen)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PooledOp, time, records, runs)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Pool, ops, shares, busy, windows)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(History, age, at_work, most_events, lives, voices, quiet, usual_quiet, fans, shared,
                                   crews, arrears, tracks, recovering, debts, backlogged, pauses, spells, slow_links,
                                   usual_delays, usual_remote, habits, scatters, leads, fillers, pool, step, outputs,
                                   paced, busy)
// NOLINTEND(bugprone-macro-parentheses)

namespace {

Precedent read(const nlohmann::json& report, const WindowSpec& spec) {
  check_report_version(report.at("version"));
  Precedent precedent{report.at("digest")};
  const nlohmann::json& workers = report.at("workers");
  if (report.at("generation") != spec.generation || workers.size() != spec.workers) return precedent;
  for (const nlohmann::json& worker : workers) {
    precedent.names.push_back({worker.value("name", ""), worker.value("process", ""), worker.value("host", "")});
  }
  const nlohmann::json& state = report.at("state");
  if (report.at("engine") == kEngine && report.at("window") == spec.window - 1) precedent.history = state;
  precedent.history.lives = state.value("lives", "");
  return precedent;
}

}  // namespace

void check_report_version(std::int64_t version) {
  if (version <= kReportVersion) return;
  throw Error("the report is in format version " + std::to_string(version) + ", and this build reads version " +
              std::to_string(kReportVersion));
}

Precedent read_precedent(std::string_view report, const WindowSpec& spec) {
  Precedent precedent;
  try {
    if (!report.empty()) precedent = read(nlohmann::json::parse(report), spec);
  } catch (const nlohmann::json::exception& error) {
    throw Error(std::string("the previous report is malformed: ") + error.what());
  }
  precedent.names.resize(spec.workers);
  precedent.history.lives.resize(spec.workers, static_cast<char>(Life::unborn));
  precedent.history.voices.resize(spec.workers, static_cast<char>(Voice::none));
  precedent.history.quiet.resize(spec.workers, '0');
  precedent.history.usual_quiet.resize(spec.workers, '0');
  return precedent;
}

nlohmann::ordered_json to_state(const History& history) { return nlohmann::json(history); }

}  // namespace holdup::analysis
