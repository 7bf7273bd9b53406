#include "assembler/opening.hpp"

#include <algorithm>

#include "assembler/attendance.hpp"
#include "assembler/planner.hpp"
#include "cluster/seats.hpp"

namespace holdup::assembler {
namespace {

using cluster::JobRecord;

WindowId first_wanted(const wire::Statement& hello, WindowId now, const JobRecord& record) {
  return std::max({hello.window, now - Planner::kReachBackWindows, record.decided + 1, record.earliest});
}

// Those of the spans from that window on which the boots that they name have left.
std::vector<wire::Seat> left_seats(const cluster::LedgerState& ledger, WindowId from) {
  std::vector<wire::Seat> left;
  for (auto span = ledger.span_from(from); span; span = ledger.span_from(span->last + 1)) {
    for (const wire::Seat& seat : span->seats) {
      if (!ledger.occupied(seat) && std::ranges::count(left, seat) == 0) left.push_back(seat);
    }
  }
  return left;
}

// For a seat that has been left, and has none of the job's segments.
void pass_on(const cluster::LedgerState& ledger, const wire::Seat& seat, JobRecord& record) {
  if (const std::uint64_t heir = occupant(ledger, record, seat, record.first); heir != 0) {
    record.heirs.emplace(seat.boot, heir);
  } else {
    record.vacant.push_back(seat);
  }
}

// Touching `plan` fails any trimming of spans that was decided without these windows in view.
ledger::Transaction touching_plan(ledger::Transaction transaction) {
  transaction.writes.push_back({cluster::keys::kPlan, ""});
  return transaction;
}

// Nothing of a closed job's is acknowledged and undecided, so it may begin anywhere.
ledger::Transaction reopen(const cluster::LedgerState& ledger, const std::string& name, const cluster::Job& job,
                           JobRecord record, cluster::SourceTable table, WindowId first, WindowId now) {
  record.first = record.next = first;
  record.last = JobRecord::kOpen;
  record.opened = now;
  record.vacant.clear();
  record.heirs.clear();
  for (const wire::Seat& seat : left_seats(ledger, first)) pass_on(ledger, seat, record);
  table.reopened = true;
  table.empty_windows = kLeaseWindows;  // its old losses call for no more reports
  return touching_plan(job.change(name, record, table));
}

}  // namespace

ledger::Transaction create_job(const cluster::LedgerState& ledger, const std::string& name, StreamId stream,
                               const wire::Statement& hello, WindowId now, const std::optional<store::Published>& last,
                               WindowId earliest) {
  const JobRecord record{
      .stream = stream, .decided = ledger.expired, .sealed = last ? last->window : 0, .earliest = earliest};
  const cluster::SourceTable table{.generation = last ? unpack<cluster::Manifest>(last->manifest).spec.generation : 0,
                                   .runs = {{.launch = hello.launch}}};
  ledger::Transaction transaction = reopen(ledger, name, {}, record, table, first_wanted(hello, now, record), now);
  // Among thousands of jobs that begin in one second, two may well draw the same.
  transaction.conditions.push_back({cluster::keys::stream(stream), 0});
  transaction.writes.push_back({cluster::keys::stream(stream), ""});
  if (last) {
    transaction.writes.push_back({cluster::keys::head(name), pack(last->window)});
    transaction.writes.push_back({cluster::keys::report(name, last->window), pack(*last)});
  }
  return transaction;
}

ledger::Transaction open_job(const cluster::LedgerState& ledger, const std::string& name, const wire::Statement& hello,
                             WindowId now, WindowId earliest) {
  const cluster::Job& job = *ledger.job(name);
  JobRecord record = *job.record;
  record.earliest = std::max(record.earliest, earliest);
  const WindowId first = first_wanted(hello, now, record);
  if (record.is_closed()) return reopen(ledger, name, job, record, *job.table, first, now);
  if (record.last != JobRecord::kOpen) {
    record.last = JobRecord::kOpen;
    record.opened = now;
    return job.change(name, record, *job.table);
  }
  if (!record.may_reach_back() || first >= record.first) return {};
  // A seat in the windows that it has had all along may have taken segments before it was left.
  const std::vector<wire::Seat> used = left_seats(ledger, record.first);
  record.first = record.next = first;
  for (const wire::Seat& seat : left_seats(ledger, first)) {
    if (std::ranges::count(used, seat) == 0) pass_on(ledger, seat, record);
  }
  return touching_plan(job.change(name, record, *job.table));
}

}  // namespace holdup::assembler
