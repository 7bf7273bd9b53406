#include "api/routes.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "api/words.hpp"

namespace holdup::api {

std::shared_ptr<void> Slots::take() {
  std::shared_ptr<void> slot(nullptr, [this](void*) { --taken_; });
  if (++taken_ > count_) {
    throw Refusal(Code::too_many_requests, fmt::format("a peer serves at most {} {} at once", count_, what_));
  }
  return slot;
}

void Call::require_current() const {
  if (!status.current) throw Refusal(Code::unavailable, "this peer has not caught up: " + status.why_not_ready);
  if (status.cells.own != 0 && status.cells.others.empty())
    throw Refusal(Code::unavailable, "this peer's cell has yet to hear from the others");
  if (!job.empty() && !status.serves(job))
    throw Refusal(Code::unavailable, fmt::format("no peer that keeps the reports of job '{}' answers", job));
  if (services.backend.reports().mending()) {
    throw Refusal(Code::unavailable, "this peer found damage in its reports, and is fetching them again");
  }
  if (status.job(job) == nullptr || has_aged_out(job)) return;
  if (newest_held() < std::max(services.served.newest(job), request.number(kRelayedMark).value_or(0)))
    throw Refusal(Code::unavailable, fmt::format("this peer has yet to fetch the latest report of job '{}'", job));
}

WindowId Call::newest_held() const {
  const auto range = services.backend.reports().range(job);
  return range ? range->last : 0;
}

bool Call::is_local() const { return request.number("local").value_or(0) != 0; }

bool Call::is_for_own_cell() const {
  const std::optional<std::int64_t> cell = request.number(kCellMark);
  const cluster::CellNumber own = std::max<cluster::CellNumber>(status.cells.own, 1);
  if (cell && *cell != 0 && *cell != own)
    throw Refusal(Code::unavailable, fmt::format("this peer is of cell {}, and not of cell {}", own, *cell));
  return cell.has_value();
}

bool Call::has_ended(const std::string& name) const {
  const peer::JobState* state = status.job(name);
  return state != nullptr && !state->running;
}

bool Call::has_aged_out(const std::string& name) const {
  const peer::JobState* state = status.job(name);
  return state != nullptr && !state->running && state->published != 0 && is_stale(state->published, status.time) &&
         status.serves(name) && !services.backend.reports().range(name);
}

Windows Call::asked() const {
  const Windows asked{request.number("from").value_or(0), request.number("to").value_or(kLastWindow)};
  if (asked.from > asked.to) throw Refusal(Code::bad_request, "'from' is later than 'to'");
  return asked;
}

Windows Call::held() const {
  store::ReportStore& reports = services.backend.reports();
  if (const auto range = reports.range(job)) return {range->first, range->last};
  if (has_aged_out(job)) throw Refusal(Code::gone, all_aged_out(job));
  if (status.job(job) != nullptr) {
    throw Refusal(Code::not_found, fmt::format("job '{}' has no report yet", job));
  }
  const cluster::CellsView& cells = status.cells;
  if (cells.own != 0 && (!cells.joined || std::ranges::any_of(cells.others, &cluster::CellState::is_lost))) {
    throw Refusal(Code::unavailable,
                  fmt::format("job '{}' is not in this peer's cell, which has not heard from all the others", job));
  }
  std::set<std::string> names;
  for (const auto& range : reports.jobs()) names.insert(range.job);
  for (const peer::JobState& other : status.jobs) {
    if (!status.serves(other.job)) names.insert(other.job);
  }
  throw Refusal(Code::not_found, no_such_job(job, {names.begin(), names.end()}));
}

Windows Call::asked_and_held() const {
  const Windows wanted = asked(), have = held();
  if (wanted.overlaps(have)) return {std::max(wanted.from, have.from), std::min(wanted.to, have.to)};
  throw Refusal(wanted.to < have.from ? Code::gone : Code::not_found, no_reports_then(job, have));
}

}  // namespace holdup::api
