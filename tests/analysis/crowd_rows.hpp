// Judges a real job again from the rows of its reports, for runs whose events were too many to keep.
#pragma once

#include <istream>

#include "analysis/report/report.hpp"
#include "analysis/script.hpp"

namespace holdup::analysis::crowd {

inline constexpr OpId kEnrich = 0, kRest = 1;

// A row has a worker's busy time and its share of the path in thousandths, its records in hundreds, and what each cost
// in `enrich`, in tens of nanoseconds. Rows lack messages, outputs and runs, so all workers are given the same.
inline void read_row(std::istream& rows, WorkerId id, Nanos latency, Observation& seen) {
  constexpr int kRuns = 200, kMessages = 50;
  std::int64_t busy = 0, share = 0, hundreds = 0, cost = 0;
  rows >> busy >> share >> hundreds >> cost;
  const std::int64_t records = 100 * hundreds;
  const Nanos enrich = std::min(ms(busy), Nanos{10 * cost * records});
  WorkerFacts& worker = seen.workers[id];
  worker.names = {.process = "process-" + std::to_string(id), .host = "machine-" + std::to_string(id)};
  for (int place = 0; WorkerSummary & slice : worker.slices) {
    slice = {.present = true, .born = true, .activity = segment::Activity::wait, .since = seen.end()};
    slice.period_since = seen.end();
    slice.lives_in = slice.lives_out = 1;
    slice.partner = 0;
    slice.events = slice.sent = slice.received = slice.addressed = slice.heard = kMessages;
    slice.outputs = place++ % 2;
    slice.busy = ms(busy) / kSlicesPerWindow;
  }
  for (const auto& [op, time] : {std::pair(kEnrich, enrich), std::pair(kRest, ms(busy) - enrich)})
    worker.uses.push_back({id, op, time, 0, time, 2 * time / kRuns, records, kRuns});
  worker.results = {id, records, kSlicesPerWindow / 2, records, latency, latency, latency};
  const Account account{Activity::run, id, kEnrich};
  if (share > 0) seen.lanes[0].charges[account] = {.account = account, .time = ms(share)};
}

// Before each window's rows comes its latency in milliseconds.
inline std::vector<Json> judge_again(std::istream& rows, WorkerId workers) {
  std::vector<Json> all;
  std::string previous;
  for (std::int64_t latency_ms = 0; rows >> latency_ms;) {
    const WindowId window = kFirstWindow + static_cast<WindowId>(all.size());
    Observation seen;
    seen.spec = {.job = "job", .workers = workers, .window = window, .earliest = kFirstWindow, .stated = true};
    seen.ops = {"enrich", "rest"};
    seen.workers.resize(workers);
    seen.lanes.push_back({.votes = 1, .carried = ms(latency_ms) > kWindowLength ? 1 : 0, .length = 1000 * latency_ms});
    seen.numbering = Numbering::up_to(workers);
    for (WorkerId id = 0; id < workers; ++id) read_row(rows, id, ms(latency_ms), seen);
    previous = write_report(seen, previous);
    all.push_back(Json::parse(previous));
  }
  return all;
}

}  // namespace holdup::analysis::crowd
