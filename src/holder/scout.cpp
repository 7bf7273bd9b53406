#include "holder/scout.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "holder/first_asked.hpp"

namespace holdup::holder {
namespace {

constexpr Nanos kAdvanceEvery = 100 * kMillisecond;
// Early answers ask about the windows that close while the next report waits out its grace.
constexpr WindowId kWindowsAhead = cluster::kGrace / kWindowLength + 1;
constexpr int kSurveysAhead = 2;  // of one job

// Such a job's windows are analysed with no questions.
bool is_grouped(const cluster::LedgerState& ledger, const cluster::Job& job) {
  return !ledger.spans.empty() && ledger.spans.rbegin()->second->group_of(job.record->stream);
}

}  // namespace

Scout::Scout(cluster::Context& context, Exchange& exchange, Answerer& answerer)
    : context_(context), exchange_(exchange), answerer_(answerer) {
  scope_.spawn(advance_periodically());
}

void Scout::note_whole(const std::string& name, SliceId slice) {
  if (!context_.mirror.loaded() || is_grouped(context_.ledger(), *context_.ledger().job(name))) return;
  trail_of(name, *context_.ledger().job(name)).slices.try_emplace(slice);
  advance(name);
}

Scout::Trail& Scout::trail_of(const std::string& name, const cluster::Job& job) {
  Trail& trail = trails_[name];
  if (std::exchange(trail.stream, job.record->stream) != job.record->stream) trail.slices.clear();
  for (auto sealed = job.manifests.upper_bound(std::max(trail.sealed, job.head)); sealed != job.manifests.end();
       ++sealed) {
    trail.sealed = sealed->first;
    for (int i = 0; i < kSlicesPerWindow; ++i) trail.slices.try_emplace(first_slice(trail.sealed) + i);
  }
  trail.slices.erase(trail.slices.begin(), trail.slices.lower_bound(first_slice(job.first_unpublished())));
  return trail;
}

void Scout::advance(const std::string& name) {
  const cluster::Job* job = context_.ledger().job(name);
  if (job == nullptr || !context_.mirror.loaded()) return;
  Trail& trail = trail_of(name, *job);
  for (auto& [slice, taken_up] : trail.slices) {
    if (window_of(slice) > job->first_unpublished() + kWindowsAhead || trail.surveys >= kSurveysAhead) return;
    if (taken_up || !is_asked_first(context_, trail.stream, slice)) continue;
    taken_up = true;
    const auto sealed = job->manifests.find(window_of(slice));
    const bool is_sealed = sealed != job->manifests.end() && sealed->second->stream == trail.stream;
    if (is_sealed && slice < sealed->second->spec.earliest_slice()) continue;
    auto manifest = is_sealed ? sealed->second->slice(slice) : exchange_.held(trail.stream, slice);
    const WorkerId workers = is_sealed ? sealed->second->spec.workers : job->table->current().launch.workers;
    cluster::Ask request{{}, std::move(manifest), workers, analysis::first_question(), true, window_of(slice)};
    if (answerer_.knows(request)) continue;
    ++trail.surveys;
    scope_.spawn(survey(name, std::move(request)));
  }
}

wire::Task<> Scout::survey(std::string name, cluster::Ask request) {
  try {
    co_await answerer_.answer(std::move(request));
  } catch (const std::exception& error) {
    spdlog::debug("cannot survey a slice ahead: {}", error.what());
  }
  co_await wire::sleep(context_.loop, 0);  // a refusal comes back inside `advance`
  --trails_.at(name).surveys;
  advance(name);
}

wire::Task<> Scout::advance_periodically() {
  for (;;) {
    co_await wire::sleep(context_.loop, kAdvanceEvery);
    for (const auto& [name, job] : context_.ledger().jobs) {
      if (!is_grouped(context_.ledger(), job) && job.needed_from()) advance(name);
    }
    std::erase_if(trails_, [&](const auto& entry) {
      const cluster::Job* job = context_.ledger().job(entry.first);
      return (job == nullptr || !job->needed_from()) && entry.second.surveys == 0;
    });
  }
}

}  // namespace holdup::holder
