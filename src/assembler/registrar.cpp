#include "assembler/registrar.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "analysis/cost.hpp"
#include "assembler/grouping.hpp"
#include "assembler/opening.hpp"
#include "assembler/planner.hpp"
#include "base/limits.hpp"
#include "cluster/canvass.hpp"
#include "cluster/keepers.hpp"
#include "cluster/seats.hpp"
#include "cluster/statements.hpp"
#include "segment/envelope.hpp"
#include "segment/names.hpp"
#include "wire/memory_pool.hpp"

namespace holdup::assembler {
namespace {

using wire::HelloStatus;
using wire::PutStatus;

// A hello that has lost a race is decided afresh for this long, as its source would ask again only after its window
// may have been sealed.
constexpr Nanos kPersistFor = 300 * kMillisecond;
constexpr Nanos kPutAgainAfter = 10 * kMillisecond;
// The source may have stopped waiting by then, but a slow disk must not keep it from ever being registered.
constexpr Nanos kHelloPutTimeout = 3 * kSecond;
// With these, a job's table has room in the ledger beside a manifest.
constexpr std::size_t kMaxSources = 2 * kMaxWorkers, kMaxLaunches = 16;
// Each opening fails the planner's commit (opening.cpp), so openings make way when the spans are this near their end.
constexpr Nanos kLeastPlannedAhead = 500 * kMillisecond;
constexpr const char* kHoldersInDoubt = "the holders of the job's first windows are slow to answer";

wire::Hello::Reply defer(std::string reason) { return {.status = HelloStatus::retry, .reason = std::move(reason)}; }

wire::Hello::Reply keep_out(const Admit::Reply& decision) {
  return {.reason = decision.reason,
          .over_limit = decision.lasting,
          .unadmitted = decision.waits,
          .turn_in = decision.turn_in};
}

Admit request_for(const wire::Hello& hello, const wire::Statement& statement) {
  const std::uint32_t workers = statement.launch.workers;
  const auto processes = static_cast<std::uint32_t>(workers / std::max<std::size_t>(statement.lives.size(), 1));
  return {{}, hello.job, workers, statement.window, 0, hello.was_refused, std::max(processes, 1U)};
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

bool is_running(const cluster::Job* job) { return job != nullptr && job->record->last == cluster::JobRecord::kOpen; }

// A launcher's first word opens no job. An amendment or a manager's word needs a report, to begin a page or to end one.
bool opens_job(const wire::Statement& statement, const cluster::Job* job) {
  if (statement.amends()) return job != nullptr;
  if (statement.kind != wire::Statement::Kind::status) return statement.is_own();
  return job != nullptr || statement.status == wire::JobStatus::down;
}

// Whether an elastic job has no room for a new source's workers. Those that have lately stopped count too.
bool is_full(const cluster::Job* job, const wire::Statement& statement) {
  if (job == nullptr || !statement.launch.is_elastic()) return false;
  const auto run = std::ranges::find(job->table->runs, statement.launch, &cluster::Run::launch);
  if (run == job->table->runs.end() || run->sources.contains(statement.source)) return false;
  const auto is_new = [&](const wire::Life& life) {
    return life.state == wire::LifeState::running && !run->lives.contains(life.worker);
  };
  return run->lives.size() + std::ranges::count_if(statement.lives, is_new) > kMaxWorkers;
}

}  // namespace

Registrar::Registrar(cluster::Context& context, AdmissionControl& admission, cells::Routing& routing)
    : context_(context), admission_(admission), routing_(routing) {
  context.router.on<wire::Hello>([this](wire::Hello request) { return hello(std::move(request)); });
  context.router.on<wire::Introduction>([this](wire::Introduction caller) { return note_refusal(std::move(caller)); });
}

wire::Task<wire::Hello::Reply> Registrar::hello(wire::Hello request) {
  Filing filing{.job = request.job, .deadline = context_.loop.now() + kPersistFor};
  // What was damaged on its way may be sent again.
  for (const Blob& blob : request.blobs) segment::verify_stored(blob.view());
  try {
    if (request.job.empty()) throw Error("the job needs a name");
    segment::check_given_name(request.job, "the job's name");
    if (request.blobs.size() != 1) throw Error("a hello must have one statement");
    filing.envelope = request.blobs.front();
    filing.statement = cluster::open_envelope(filing.envelope.view());
    segment::check_given_name(filing.statement.launch.run, "the run");
    if (filing.statement.kind == wire::Statement::Kind::watermark) throw Error("a watermark is not a hello");
  } catch (const Error& error) {
    co_return wire::Hello::Reply{.status = HelloStatus::refused, .reason = error.what()};
  }
  const Admit admit = request_for(request, filing.statement);
  const bool opens = opens_job(filing.statement, context_.ledger().job(filing.job));
  if (!routing_.is_home(filing.job) && (opens || routing_.cell_of(filing.job) != 0)) {
    const cells::PlaceJob placing{{}, admit};
    const cells::Routing::Route route = co_await routing_.place(placing);
    if (route.refusal) co_return keep_out(*route.refusal);
    if (!route.cell.empty()) co_return wire::Hello::Reply{.reason = "the job is in another cell", .cell = route.cell};
  }
  if (!opens) {
    if (!context_.mirror.fresh()) co_return defer("the cluster is not ready");
    if (!routing_.is_home(filing.job)) co_return defer("this cell does not know which cell has the job");
    if (!is_running(context_.ledger().job(filing.job))) co_return co_await note_stop(filing);
    co_return co_await file(filing);
  }
  if (is_full(context_.ledger().job(filing.job), filing.statement)) {
    co_return wire::Hello::Reply{.reason = cluster::too_many_workers(), .over_limit = true};
  }
  if (!has_place(context_.ledger().job(filing.job), context_.open_window())) {
    if (std::string reason = obstacle(filing); !reason.empty()) co_return keep_out(admit.put_off(std::move(reason)));
    const Admit::Reply decision = co_await admission_.admit(admit);
    if (!decision.admitted) co_return keep_out(decision);
    filing.earliest = std::min(decision.earliest, context_.open_window());
  }
  std::string reason = co_await open(filing);
  if (!reason.empty()) co_return defer(std::move(reason));
  co_return co_await file(filing);
}

wire::Task<wire::Hello::Reply> Registrar::note_stop(const Filing& filing) {
  const wire::Statement& stop = filing.statement;
  for (;;) {
    const cluster::Job* job = context_.ledger().job(filing.job);
    if (job == nullptr || stop.kind != wire::Statement::Kind::stop) break;
    const auto has_it = [&](const cluster::Run& run) {
      return run.sources.contains(stop.source) && run.sources.at(stop.source).died_by == 0;
    };
    if (std::ranges::none_of(job->table->absent, has_it)) break;
    if (context_.loop.now() >= filing.deadline) co_return defer("the job's roster is being changed");
    cluster::SourceTable table = *job->table;
    std::ranges::find_if(table.absent, has_it)->sources.at(stop.source).died_by = stop.stopped_at;
    const bool committed = co_await context_.mirror.commit(job->change(filing.job, *job->record, table));
    if (committed) break;
    co_await wire::sleep(context_.loop, kPutAgainAfter);
  }
  co_return wire::Hello::Reply{.status = HelloStatus::filed};
}

wire::Task<wire::Introduction::Reply> Registrar::note_refusal(wire::Introduction caller) {
  const cluster::Job* job = context_.ledger().job(caller.job);
  const WindowId now = context_.open_window();
  if (!is_running(job) || now == 0) co_return {};
  const cluster::Run& run = job->table->current();
  if (!run.sources.contains(caller.source) || run.sources.at(caller.source).is_refused) co_return {};
  const wire::Statement refusal{.kind = wire::Statement::Kind::refusal,
                                .source = caller.source,
                                .launch = run.launch,
                                .window = now,
                                .deadline = now + wire::kHelloWindows};
  const Filing filing{caller.job, segment::enclose(now, pack(refusal)), refusal, context_.loop.now() + kPersistFor};
  co_await file(filing);
  co_return {};
}

std::string Registrar::obstacle(const Filing& filing) const {
  const cluster::LedgerState& ledger = context_.ledger();
  const WindowId now = context_.open_window();
  if (!context_.mirror.fresh() || now == 0 || ledger.spans_end() < now) return "the cluster is not ready";
  // After the clock has stepped back, a source holds its goodbye in a window that is planned and yet to come.
  if (filing.statement.window > std::max(now + 1, ledger.spans_end())) return "the job's first window is yet to come";
  if (filing.statement.deadline < now) return "the hello was too long on its way";

  const cluster::Job* job = ledger.job(filing.job);
  const wire::Launch& launch = filing.statement.launch;
  const bool is_planner_behind = window_start(ledger.spans_end() + 1) < context_.roll.time()->now + kLeastPlannedAhead;
  if (is_planner_behind && (job == nullptr || job->record->is_closed())) return "the next windows are being planned";
  if (is_running(job)) {
    const std::vector<cluster::Run>& runs = job->table->runs;
    std::size_t sources = 0;
    for (const cluster::Run& run : runs) {
      if (run.sources.contains(filing.statement.source)) return "";
      sources += run.sources.size();
    }
    if (sources >= kMaxSources) return fmt::format("the job has its limit of {} processes", kMaxSources);
    if (std::ranges::count(runs, launch, &cluster::Run::launch) > 0) return "";
    const std::size_t launches = std::ranges::count_if(runs, [](const auto& run) { return !run.sources.empty(); });
    if (launches >= kMaxLaunches) return fmt::format("the job has its limit of {} launches at once", kMaxLaunches);
  }
  if (analysis::least_window_bytes(launch.workers) <= wire::MemoryPool::largest(context_.memory.windows)) return "";
  return fmt::format("a peer with {} MiB of memory cannot analyse a job of {} workers", context_.memory.total / kMiB,
                     launch.workers);
}

wire::Task<std::string> Registrar::open(const Filing& filing) {
  for (;;) {
    if (std::string reason = obstacle(filing); !reason.empty()) co_return reason;
    const bool known = context_.ledger().job(filing.job) != nullptr;
    ledger::Transaction change;
    if (known) {
      const auto hello = within_reach(filing, context_.ledger().job(filing.job)->record->stream);
      if (!hello) co_return kHoldersInDoubt;
      change = open_job(context_.ledger(), filing.job, *hello, context_.open_window(), filing.earliest);
      if (change.writes.empty()) co_return "";
    }
    if (context_.loop.now() >= filing.deadline) co_return "the job is being opened";
    // A thousand sources say hello at once, and one commit serves them all.
    if (const auto [waiters, first] = changing_.try_emplace(filing.job); !first) {
      const wire::Promise<bool> done = waiters->second.emplace_back();
      context_.loop.after(filing.deadline - context_.loop.now(), [done] { done.set(false); });
      co_await done;
      continue;
    }
    std::string hindrance;
    if (known) {
      co_await context_.mirror.commit(std::move(change));
    } else {
      hindrance = co_await create(filing);
    }
    const auto changed = changing_.extract(filing.job);
    for (const wire::Promise<bool>& waiter : changed.mapped()) waiter.set(true);
    if (!hindrance.empty()) co_return hindrance;
  }
}

std::optional<wire::Statement> Registrar::within_reach(const Filing& filing, StreamId stream) const {
  const cluster::LedgerState& ledger = context_.ledger();
  const auto responsive = [this](const wire::Address& peer) { return context_.roll.responsive(peer); };
  const auto live = [this](const wire::Address& peer) { return context_.roll.health(peer).has_value(); };
  // A seat that was left for good before the job opens is vacant, and votes.
  const auto has_quorums = [&](WindowId window, const auto& is_there) {
    const cluster::Ref<wire::Span> span = ledger.span_of(window);
    const auto votes = [&](const wire::Seat& seat) {
      return cluster::occupant(ledger, {}, seat, window) == 0 || is_there(seat.peer);
    };
    const auto has_quorum = [&](const wire::Span::Part& part) {
      return std::ranges::count_if(part.holders, votes) >= span->quorum();
    };
    return !span || std::ranges::all_of(span->seats, votes) ||
           std::ranges::all_of(span->parts_of(stream, window), has_quorum);
  };
  wire::Statement hello = filing.statement;
  const cluster::Job* job = ledger.job(filing.job);
  const bool has_windows = job != nullptr && !job->record->is_closed();
  // While not even the present has its holders, the cluster waits for them, and so does the job's backlog.
  if ((has_windows && !job->record->may_reach_back()) || !has_quorums(ledger.spans_end(), responsive)) return hello;
  const WindowId earliest = std::max(hello.window, context_.open_window() - Planner::kReachBackWindows);
  for (WindowId window = (has_windows ? job->record->first : ledger.spans_end()) - 1; window >= earliest; --window) {
    if (has_quorums(window, responsive)) continue;
    if (has_quorums(window, live)) return std::nullopt;
    hello.window = window + 1;
    break;
  }
  return hello;
}

wire::Task<std::string> Registrar::create(const Filing& filing) {
  std::optional<store::Published> last;
  if (context_.ledger().expired != 0) {
    const cluster::Recall recall{.job = filing.job, .last = true};
    const auto replies = co_await cluster::recall_forgotten(context_, recall);
    if (!replies) co_return "the peers that may have this job's earlier reports do not answer";
    last = latest_report(*replies, context_.ledger().expired);
  }
  const WindowId now = context_.open_window();
  if (now == 0 || context_.ledger().job(filing.job) != nullptr) co_return "";
  const StreamId stream = stream_for(filing.job, now, context_.loop.random());
  const std::optional<wire::Statement> hello = within_reach(filing, stream);
  if (!hello) co_return kHoldersInDoubt;
  if (!routing_.is_home(filing.job)) co_return "the job is being placed";
  co_await context_.mirror.commit(
      routing_.while_home(create_job(context_.ledger(), filing.job, stream, *hello, now, last, filing.earliest)));
  co_return "";
}

wire::Task<wire::Hello::Reply> Registrar::file(const Filing& filing) {
  for (WindowId window = filing.statement.window;;) {
    const cluster::Job* job = context_.ledger().job(filing.job);
    if (job == nullptr) break;
    const StreamId stream = job->record->stream;
    window = std::max(window, job->record->next);
    const cluster::Ref<wire::Span> span = context_.ledger().span_from(window);
    if (!span) break;
    window = std::max(window, span->first);
    if (window > filing.statement.deadline) break;
    const PutStatus status = co_await put(filing, stream, span, window);
    if (status == PutStatus::stored) co_return wire::Hello::Reply{HelloStatus::filed, stream, window};
    if (status == PutStatus::sealed) {
      ++window;
    } else if (context_.loop.now() < filing.deadline) {
      co_await wire::sleep(context_.loop, kPutAgainAfter);  // the holders may have yet to read the job
    } else {
      break;
    }
  }
  co_return defer("too few of the job's holders are taking events");
}

wire::Task<PutStatus> Registrar::put(const Filing& filing, StreamId stream, cluster::Ref<wire::Span> span,
                                     WindowId window) {
  const cluster::Ref<cluster::JobRecord> record = context_.ledger().job(filing.job)->record;
  std::set<wire::Address> peers;
  for (const wire::Seat& seat : span->holders(stream, segment::envelope_slice(window))) {
    if (occupant(context_.ledger(), *record, seat, window) != 0) peers.insert(seat.peer);
  }
  if (std::ssize(peers) < span->quorum()) co_return PutStatus::sealed;
  const auto count = [](const cluster::Replies<wire::Put>& replies, PutStatus status) {
    return std::ranges::count_if(replies,
                                 [&](const auto& reply) { return reply.second.statuses == std::vector{status}; });
  };
  // A holder that is away is not waited for, as the others may have to be asked again, or for the next window.
  const auto enough = [&](const cluster::Replies<wire::Put>& replies) {
    const auto is_done = [&](const wire::Address& peer) {
      return replies.contains(peer) || !context_.roll.responsive(peer);
    };
    return count(replies, PutStatus::stored) >= span->quorum() || std::ranges::all_of(peers, is_done);
  };
  const wire::Put request{stream,
                          {segment::enclose(window, segment::contents_of(filing.envelope.view()))},
                          filing.statement.launch.workers};
  const auto replies = co_await cluster::canvass<wire::Put>(context_, peers, request, kHelloPutTimeout, enough);
  if (count(replies, PutStatus::stored) >= span->quorum()) co_return PutStatus::stored;
  const auto refusals = count(replies, PutStatus::sealed) + count(replies, PutStatus::absent);
  const bool hopeless = count(replies, PutStatus::sealed) > 0 || std::ssize(peers) - refusals < span->quorum();
  co_return hopeless ? PutStatus::sealed : PutStatus::retry;
}

}  // namespace holdup::assembler
