#include "assembler/registrar.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "analysis/cost.hpp"
#include "base/limits.hpp"
#include "cluster/keepers.hpp"
#include "wire/memory_pool.hpp"

namespace holdup::assembler {
namespace {

using cluster::JobRecord;
using cluster::Phase;
using wire::JoinStatus;

constexpr WindowId kOldestStartWindows = 60;
constexpr std::size_t kRetiredRuns = 8;

wire::Join::Reply refuse(std::string reason) { return {.status = JoinStatus::refused, .reason = std::move(reason)}; }
wire::Join::Reply defer(std::string reason) { return {.status = JoinStatus::retry, .reason = std::move(reason)}; }

bool same_run(const wire::Join& request, const JobRecord& job) {
  return request.run == job.run && request.workers == job.workers;
}

std::string run_name(const std::string& run, std::uint32_t workers) { return fmt::format("{}/{}", workers, run); }

bool was_replaced(const wire::Join& request, const JobRecord& job) {
  if (request.closed != 0 && (!same_run(request, job) || job.successor != 0)) return true;
  return std::ranges::count(job.retired_runs, run_name(request.run, request.workers)) > 0;
}

std::vector<wire::Seat> vacant_seats(const cluster::LedgerState& ledger, WindowId from) {
  std::vector<wire::Seat> vacant;
  for (auto span = ledger.span_from(from); span; span = ledger.span_from(span->last + 1)) {
    for (const wire::Seat& seat : span->seats) {
      if (!ledger.occupied(seat) && std::ranges::count(vacant, seat) == 0) vacant.push_back(seat);
    }
  }
  return vacant;
}

// Reports may outlast the ledger's memory of their job.
std::optional<store::Published> latest_report(const cluster::Replies<cluster::Recall>& replies, WindowId expired) {
  std::optional<store::Published> last;
  for (const auto& [peer, reply] : replies) {
    for (const store::Published& report : reply.reports) {
      if (report.window <= expired && (!last || report.window > last->window)) last = report;
    }
  }
  return last;
}

JobRecord closed_after(const std::optional<store::Published>& last) {
  if (!last) return {.phase = Phase::closed};
  return {.generation = unpack<cluster::Manifest>(last->manifest).spec.generation,
          .phase = Phase::closed,
          .sealed = last->window};
}

JobRecord retire(JobRecord job, WindowId successor) {
  job.successor = successor;
  // An unnamed run cannot be told from its own restart.
  if (!job.run.empty()) job.retired_runs.push_back(run_name(job.run, job.workers));
  if (job.retired_runs.size() > kRetiredRuns) job.retired_runs.erase(job.retired_runs.begin());
  return job;
}

}  // namespace

ledger::Transaction begin_closing(const cluster::LedgerState& ledger, const std::string& job, JobRecord record) {
  record.phase = Phase::closing;
  record.last = ledger.spans_end();
  return {{{cluster::keys::job(job), ledger.job(job)->record->revision}, {cluster::keys::kPlan, ledger.plan_revision}},
          {{cluster::keys::job(job), pack(record)}}};
}

Registrar::Registrar(cluster::Context& context) : context_(context) {
  context.router.on<wire::Join>([this](wire::Join request) { return join(std::move(request)); });
}

wire::Task<wire::Join::Reply> Registrar::join(wire::Join request) {
  ledger::Transaction change;
  wire::Join::Reply reply = decide(request, std::nullopt, change);
  // A thousand sources join at once, and one commit serves them all.
  if (change.writes.empty() || !changing_.insert(request.job).second) co_return reply;
  if (context_.ledger().expired != 0 && !context_.ledger().job(request.job)) {
    const cluster::Recall recall{.job = request.job, .last = true};
    const auto replies = co_await cluster::recall_forgotten(context_, recall);
    if (!replies) {
      changing_.erase(request.job);
      co_return defer("the peers that may have this job's earlier reports do not answer");
    }
    change = {};
    decide(request, latest_report(*replies, context_.ledger().expired), change);
  }
  if (!change.writes.empty()) co_await context_.mirror.commit(std::move(change));
  changing_.erase(request.job);
  co_return decide(request, std::nullopt, change);
}

wire::Join::Reply Registrar::decide(const wire::Join& request, const std::optional<store::Published>& last,
                                    ledger::Transaction& change) {
  if (request.job.empty() || std::max(request.job.size(), request.run.size()) > kMaxNameBytes) {
    return refuse(fmt::format("a job's name must have 1 to {} bytes, and its run no more", kMaxNameBytes));
  }
  if (request.workers == 0 || request.workers > kMaxWorkers) {
    return refuse(fmt::format("a job must have 1 to {} workers", kMaxWorkers));
  }
  const cluster::LedgerState& ledger = context_.ledger();
  const WindowId now = context_.open_window();
  if (!context_.mirror.fresh() || now == 0 || ledger.spans_end() < now) return defer("the cluster is not ready");

  const cluster::Job* known = ledger.job(request.job);
  const JobRecord old = known ? JobRecord(*known->record) : closed_after(last);
  if (known && was_replaced(request, old)) return refuse("a later run of this job has begun");
  if (old.phase == Phase::open && same_run(request, old))
    return {JoinStatus::joined, old.stream, first_slice(old.next)};
  // A run that died before it could join is not known as retired, and its Join may come late.
  if (old.phase == Phase::open && request.began < old.began) return defer("a later run of this job is running");
  if (analysis::least_window_bytes(request.workers) > wire::MemoryPool::largest(context_.memory.windows)) {
    return defer(fmt::format("a peer with {} MiB of memory cannot analyse a job of {} workers",
                             context_.memory.total / kMiB, request.workers));
  }
  if (request.first_window > now + 1) return defer("the job's first window is yet to come");
  const WindowId wanted = std::max(request.first_window, now - kOldestStartWindows);
  if (old.phase == Phase::open) change = begin_closing(ledger, request.job, retire(old, wanted));
  if (old.phase != Phase::closed) return defer("the job's previous generation is being closed");

  const auto running = [](const auto& job) { return job.second.record->phase != Phase::closed; };
  if (static_cast<std::size_t>(std::ranges::count_if(ledger.jobs, running)) >= kMaxRunningJobs) {
    return defer(fmt::format("the cluster is running its limit of {} jobs", kMaxRunningJobs));
  }
  const WindowId first = std::max(wanted, (known ? old.sealed : ledger.expired) + 1);
  const JobRecord fresh{.generation = old.generation + 1,
                        .stream = cluster::make_stream(now, context_.loop.random()),
                        .run = request.run,
                        .workers = request.workers,
                        .first = first,
                        .next = first,
                        .sealed = old.sealed,
                        .retired_runs = old.retired_runs,
                        .began = std::min(request.began, window_start(now + 1)),
                        .vacant = vacant_seats(ledger, first)};
  // Touching `plan` fails any trimming of spans that was decided without this generation in view.
  change = {{{cluster::keys::job(request.job), known ? known->record->revision : 0}},
            {{cluster::keys::job(request.job), pack(fresh)}, {cluster::keys::kPlan, ""}}};
  if (!known && last) {
    change.writes.push_back({cluster::keys::head(request.job), pack(last->window)});
    change.writes.push_back({cluster::keys::report(request.job, last->window), pack(*last)});
  }
  return defer("the job's generation is being recorded");
}

}  // namespace holdup::assembler
