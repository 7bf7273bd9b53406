#include "assembler/sealer.hpp"

#include <algorithm>

#include "assembler/backlog.hpp"
#include "assembler/bare_attendance.hpp"
#include "assembler/manifest_maker.hpp"
#include "assembler/turns.hpp"
#include "base/assert.hpp"
#include "base/limits.hpp"
#include "cluster/acceptance.hpp"
#include "cluster/asking_order.hpp"
#include "cluster/inability.hpp"
#include "cluster/seats.hpp"
#include "cluster/table_copy.hpp"

namespace holdup::assembler {
namespace {

using cluster::JobRecord;

constexpr Nanos kPollTimeout = kSecond;
// Most windows are in within moments, and the rest are waiting out a grace of seconds.
constexpr Nanos kFirstPause = 10 * kMillisecond;
constexpr Nanos kLongestPause = 100 * kMillisecond;
// A poll costs every holder time for each source, and frequent ones would slow the arrivals that they wait for.
constexpr Nanos kPausePerSource = 20 * kMicrosecond;
constexpr Nanos kPausePerJob = 100 * kMicrosecond;
// There may be hundreds of jobs that are only waiting for the grace to end.
constexpr Nanos kLongestRest = 500 * kMillisecond;
// Unpublished manifests stay in the ledger, so a long stall in analysis stalls sealing too.
constexpr std::ptrdiff_t kMaxUnpublished = 120;
constexpr std::size_t kMaxUnpublishedKeys = kMaxUnpublished * kMaxWorkers;
// With this many, a report is waiting for analysis and not for the job, so a late source may as well have more time.
constexpr std::ptrdiff_t kAnalysisBacklog = 6;

std::ptrdiff_t unpublished(const cluster::Job& job) {
  return std::distance(job.manifests.upper_bound(job.head), job.manifests.end());
}

// Whether every slice of the next window has a quorum of such seats.
bool has_quorums(const JobRecord& job, const wire::Span& span, const std::function<bool(const wire::Seat&)>& counts) {
  return std::ranges::all_of(span.parts_of(job.stream, job.next), [&](const wire::Span::Part& part) {
    return std::ranges::count_if(part.holders, counts) >= span.quorum();
  });
}

// Whether a source could still deliver the next window.
bool has_its_holders(const cluster::LedgerState& ledger, const JobRecord& job, const wire::Span& span) {
  return has_quorums(job, span, [&](const wire::Seat& seat) { return occupant(ledger, job, seat, job.next) != 0; });
}

// Whether so many of its holders have restarted or left that, for a time, no source could.
bool was_interrupted(const cluster::LedgerState& ledger, const JobRecord& job, const wire::Span& span) {
  return !has_quorums(job, span, [&](const wire::Seat& seat) { return ledger.occupied(seat); });
}

// Whether an outage began before the next window could be sealed, or a restore has lost its time.
bool was_cluster_away(const cluster::LedgerState& ledger, const JobRecord& job, const wire::Span& span) {
  return job.next <= ledger.restored_through || was_interrupted(ledger, job, span) || ledger.was_away_at(job.next);
}

// Takes a step that reads the window's statements, and gives nothing once that is given up. It has all its data, so a
// failure is tried again at once.
template <class Step>
auto unless_given_up(cluster::CrashRecord& crashes, StreamId stream, WindowId window, const Step& step)
    -> std::optional<decltype(step())> {
  for (int tries = 0; tries < cluster::kFailuresToGiveUp; ++tries) {
    try {
      return cluster::attempt(crashes, cluster::chore_of(stream, cluster::Chore::sealing), window, step);
    } catch (const cluster::Unable&) {
      break;
    } catch (const Error& error) {
      spdlog::warn("the sealing of window {} failed: {}", window, error.what());
    }
  }
  return std::nullopt;
}

// With nobody known to have run or been vouched for, a window waits the whole grace.
cluster::Replies<cluster::Poll> without_assurance(cluster::Replies<cluster::Poll> replies) {
  for (auto& [peer, reply] : replies) {
    reply.elastic.clear();
    reply.steady.clear();
  }
  return replies;
}

}  // namespace

Sealer::Sealer(cluster::Context& context, std::string job) : context_(context), name_(std::move(job)) {}

bool Sealer::is_current(const Record& record) const { return job() && job()->record->revision == record->revision; }

bool Sealer::due(WindowId open) const {
  const cluster::Job* known = job();
  if (!known || known->record->is_closed()) return false;
  std::size_t keys = 0;
  for (auto each = known->manifests.upper_bound(known->head); each != known->manifests.end(); ++each)
    keys += each->second->keys.size();
  if (unpublished(*known) >= kMaxUnpublished || keys >= kMaxUnpublishedKeys) return false;
  return known->record->next < open && known->record->next <= context_.ledger().spans_end();
}

wire::Task<> Sealer::step(Turnstile& turnstile) {
  const Record record = job()->record;
  all_in_at_.reset();
  waits_blindly_ = false;
  awaited_.grace_used = 0;  // the last step may have been cut short
  const auto sources = std::ssize(job()->table->current().sources);
  StepLog steps(context_, name_, record->next);
  Nanos pause = std::clamp(sources * kPausePerSource + std::ssize(context_.ledger().jobs) * kPausePerJob, kFirstPause,
                           kLongestPause);
  for (; is_current(record); pause = std::min(pause + pause / 8, kLongestPause)) {
    steps.begin("polling");
    const Turnstile::Pass pass = co_await turnstile.enter(work_of(context_, job()));
    if (is_current(record) && context_.mirror.takes_reports()) co_await attempt(record, steps);
    pass.set(true);
    steps.waited_for(context_.mirror.takes_reports() ? describe(awaited_) : "the ledger");
    const Nanos rest = std::max(pause, std::min(std::exchange(awaited_.grace_left, 0), kLongestRest));
    if (is_current(record)) co_await wire::sleep(context_.loop, rest);
  }
  steps.end("sealed");
  awaited_ = {};
}

wire::Task<> Sealer::attempt(Record record, StepLog& steps) {
  const cluster::Ref<wire::Span> span = context_.ledger().span_from(record->next);
  if (!span) co_return;
  if (span->first > record->next || cluster::may_be_sealed_by_old_peer(context_.ledger(), *record, *span)) {
    JobRecord rewritten = *record;
    rewritten.next = std::max(record->next, span->first);  // nobody took segments in a hole
    co_await context_.mirror.commit(job()->change(name_, rewritten, *job()->table));
    co_return;
  }
  const bool all_in = co_await poll(record, span);
  if (!all_in || leaves_to_another(*record)) co_return;
  steps.begin("fencing");
  const std::optional<Fenced> fenced = co_await fence(context_, record, record->next, span, awaited_.peers, steps);
  if (!fenced || !is_current(record)) co_return;
  steps.begin("committing");
  const Attendance attendance = co_await call_roll(span, *fenced);
  if (!is_current(record)) co_return;
  ledger::Transaction transaction = decide(*span, *fenced, attendance);
  const bool seals = transaction.writes.back().key == cluster::keys::manifest(name_, record->next);
  const bool committed = co_await context_.mirror.commit(std::move(transaction));
  if (committed && seals) ++context_.counters.windows_sealed;
}

wire::Task<bool> Sealer::poll(Record record, cluster::Ref<wire::Span> span) {
  const cluster::Ref<cluster::SourceTable> table = job()->table;
  const bool hurried = unpublished(*job()) < kAnalysisBacklog;
  const auto judge = [&](const cluster::Replies<cluster::Poll>& replies) {
    const auto in_full = [&] {
      return assembler::awaited(context_.ledger(), *record, *table, *span, replies, hurried);
    };
    if (!waits_blindly_) {
      if (auto found = unless_given_up(context_.crashes, record->stream, record->next, in_full))
        return *std::move(found);
      waits_blindly_ = true;
    }
    return assembler::awaited(context_.ledger(), *record, {.runs = {{}}}, *span, without_assurance(replies), hurried);
  };
  const auto enough = [&](const cluster::Replies<cluster::Poll>& replies) { return judge(replies).peers.empty(); };
  const cluster::Poll request{{}, record->stream, record->next, awaited_.grace_used};
  const auto holders = span->peers_of(record->stream, record->next);
  const auto is_spare = [&](const wire::Address& peer) {
    return cluster::is_spare(*span, record->stream, record->next, peer);
  };
  const auto replies =
      co_await cluster::canvass<cluster::Poll>(context_, holders, request, kPollTimeout, enough, nullptr, is_spare);
  awaited_ = judge(replies);
  co_return is_current(record) && awaited_.empty();
}

bool Sealer::leaves_to_another(const JobRecord& record) {
  if (!all_in_at_) all_in_at_ = context_.loop.now();
  return context_.loop.now() < *all_in_at_ + head_start(job()->table->current().lives.size()) &&
         context_.roll.rank(record.stream + record.next) > 0;
}

wire::Task<Attendance> Sealer::call_roll(cluster::Ref<wire::Span> span, const Fenced& fenced) const {
  const cluster::LedgerState& ledger = context_.ledger();
  const Record record = job()->record;
  FencedWindow window{.window = record->next,
                      .previous = record->decided,
                      .statements = fenced.statements,
                      .segments = delivered_in(fenced.slices),
                      .deliverable = has_its_holders(ledger, *record, *span),
                      .given_up = fenced.given_up,
                      .polled = awaited_.elastic,
                      .belated = ledger.was_planned_late(record->next) || was_interrupted(ledger, *record, *span)};
  const bool is_large = std::max(window.segments.size(), job()->table->current().lives.size()) >= kLargeJobWorkers;
  auto call = [table = job()->table, window = std::move(window), &crashes = context_.crashes, stream = record->stream] {
    auto attendance = unless_given_up(crashes, stream, window.window, [&] { return take_attendance(*table, window); });
    if (attendance) return *std::move(attendance);
    return cluster::attempt(crashes, cluster::chore_of(stream, cluster::Chore::bare_sealing), window.window,
                            [&] { return take_bare_attendance(*table, window); });
  };
  if (!is_large) co_return call();
  co_return co_await wire::offload(context_.loop, wire::Lane::analysis, std::move(call));
}

ledger::Transaction Sealer::decide(const wire::Span& span, const Fenced& fenced, const Attendance& attendance) const {
  const cluster::LedgerState& ledger = context_.ledger();
  const cluster::Job& known = *job();
  JobRecord record = *known.record;
  HOLDUP_ASSERT(!record.is_closed() && record.sealed <= record.decided);
  const bool reported = attendance.reported;
  const WindowId window = record.decided = record.next++;
  if (reported) record.sealed = window;
  // The hello that opened the job may be in a later window.
  const bool ends = attendance.over && record.last == JobRecord::kOpen && window > record.opened;
  if (ends) record.last = ledger.spans_end();
  if (!attendance.over) record.last = JobRecord::kOpen;

  ledger::Transaction transaction = known.change(name_, record, attendance.table);
  transaction.conditions.push_back({cluster::keys::kBoots, fenced.boots_revision});
  if (ends) transaction.conditions.push_back({cluster::keys::kPlan, ledger.plan_revision});
  if (reported) {
    const auto before = known.manifests.find(window - 1);
    cluster::Manifest manifest = make_manifest(name_, record.stream, fenced.slices, attendance,
                                               before == known.manifests.end() ? nullptr : before->second.get(),
                                               cluster::shed_of(ledger, record.stream).slices);
    manifest.previous = known.record->sealed;
    manifest.table = cluster::copy_table(known, window, attendance.table);
    manifest.spec.given_up = fenced.given_up;
    manifest.spec.cluster_away = was_cluster_away(ledger, *known.record, span);
    manifest.spec.ordered_objectives = known.ordered_objectives;
    cluster::take_acceptance(known, manifest.spec, transaction);
    transaction.writes.push_back({cluster::keys::manifest(name_, window), pack(manifest)});
  }
  return transaction;
}

}  // namespace holdup::assembler
