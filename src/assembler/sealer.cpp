#include "assembler/sealer.hpp"

#include <algorithm>

#include "assembler/registrar.hpp"

namespace holdup::assembler {
namespace {

using cluster::JobRecord;
using cluster::Phase;

constexpr Nanos kPollTimeout = kSecond;
// Most windows are in within moments, and the rest are waiting out a grace of seconds.
constexpr Nanos kFirstPause = 10 * kMillisecond;
constexpr Nanos kLongestPause = 100 * kMillisecond;
// A poll costs every holder time for each worker, and frequent ones would slow the arrivals that they wait for.
constexpr Nanos kPausePerWorker = 20 * kMicrosecond;
constexpr std::uint32_t kSilentWindowsToClose = 60;
// Unpublished manifests stay in the ledger, so a long stall in analysis stalls sealing too.
constexpr std::ptrdiff_t kMaxUnpublished = 120;
// With this many, a report is waiting for analysis and not for the job, so a late source may as well have more time.
constexpr std::ptrdiff_t kAnalysisBacklog = 6;

std::ptrdiff_t unpublished(const cluster::Job& job) {
  return std::distance(job.manifests.upper_bound(job.head), job.manifests.end());
}

bool all_left(const JobRecord& job) { return job.left.count() == job.workers; }

// Notes who left in the window, and who lacked a segment.
void take_attendance(JobRecord& job, const Fenced& fenced) {
  job.silent = {};
  for (const Stock& stock : fenced.slices) {
    cluster::BitSet present;
    cluster::BitSet continuing;
    for (const auto& [key, entry] : stock.entries()) {
      present.set(key.worker);
      if (!entry.final) continuing.set(key.worker);
    }
    for (WorkerId worker = 0; worker < job.workers; ++worker) {
      if (present.has(worker)) {
        job.left.set(worker, !continuing.has(worker));
      } else if (!job.left.has(worker)) {
        job.silent.set(worker);
      }
    }
  }
  job.empty_windows = fenced.empty() ? job.empty_windows + 1 : 0;
}

bool is_over(const JobRecord& job) { return all_left(job) || job.empty_windows >= kSilentWindowsToClose; }

}  // namespace

Sealer::Sealer(cluster::Context& context, std::string job) : context_(context), name_(std::move(job)) {}

Sealer::Record Sealer::record() const {
  const cluster::Job* job = context_.ledger().job(name_);
  return job ? job->record : nullptr;
}

bool Sealer::due() const {
  const cluster::Job* job = context_.ledger().job(name_);
  if (!job || job->record->phase == Phase::closed) return false;
  if (unpublished(*job) >= kMaxUnpublished) return false;
  const JobRecord& record = *job->record;
  return record.phase == Phase::closing || is_over(record) ||
         (record.next < context_.open_window() && record.next <= context_.ledger().spans_end());
}

wire::Task<> Sealer::step() {
  const Record job = record();
  const auto unchanged = [&] { return record() && record()->revision == job->revision; };
  const Nanos first_pause = std::clamp(job->workers * kPausePerWorker, kFirstPause, kLongestPause);
  for (Nanos pause = first_pause; unchanged(); pause = std::min(pause + pause / 8, kLongestPause)) {
    if (context_.mirror.fresh()) co_await attempt(job);
    if (unchanged()) co_await wire::sleep(context_.loop, pause);
  }
  awaited_ = {};
}

wire::Task<> Sealer::attempt(Record job) {
  const bool closing = job->phase == Phase::closing;
  if (!closing && is_over(*job)) {
    co_await context_.mirror.commit(begin_closing(context_.ledger(), name_, *job));
    co_return;
  }
  const cluster::Ref<wire::Span> span = context_.ledger().span_from(job->next);
  JobRecord changed = *job;
  if (closing && job->next > job->last) {
    changed.phase = Phase::closed;
  } else if (span->first > job->next) {
    changed.next = span->first;  // nobody took segments in a hole
  } else {
    if (!closing && !co_await arrived(job, span)) co_return;
    const std::optional<Fenced> fenced = co_await fence(context_, job, job->next, span, awaited_.peers);
    if (!fenced) co_return;
    // Until its successor began, a generation whose workers had not left is reported as silent.
    const bool may_end = closing && fenced->empty() && (all_left(*job) || job->next >= job->successor);
    std::optional<bool> ends = false;
    if (may_end) ends = co_await rest_is_empty(job);
    if (!ends) co_return;
    if (!*ends) {
      if (co_await context_.mirror.commit(seal(job, *fenced))) ++context_.counters.windows_sealed;
      co_return;
    }
    changed.phase = Phase::closed;
  }
  co_await context_.mirror.commit(change(job, changed));
}

wire::Task<bool> Sealer::arrived(Record job, cluster::Ref<wire::Span> span) {
  const cluster::Job* known = context_.ledger().job(name_);
  const bool hurried = !known || unpublished(*known) < kAnalysisBacklog;
  const auto all_in = [&](const cluster::Replies<cluster::Poll>& replies) {
    return assembler::awaited(context_.ledger(), *job, *span, replies, hurried).peers.empty();
  };
  const cluster::Poll request{{}, job->stream, job->next};
  const auto holders = holders_of(*span, job->stream, job->next);
  const auto replies = co_await cluster::canvass<cluster::Poll>(context_, holders, request, kPollTimeout, all_in);
  awaited_ = assembler::awaited(context_.ledger(), *job, *span, replies, hurried);
  const bool all_arrived = awaited_.empty();
  co_return all_arrived;
}

wire::Task<std::optional<bool>> Sealer::rest_is_empty(Record job) {
  if (known_not_empty_.first == job->stream && known_not_empty_.second > job->next) co_return false;
  for (WindowId window = job->next + 1; window <= job->last; ++window) {
    // The spans that it needs are kept only until the record moves on, which also fails this attempt's commit.
    const cluster::Ref<wire::Span> span = context_.ledger().span_from(window);
    if (!span) co_return std::nullopt;
    window = std::max(window, span->first);
    const std::optional<Fenced> fenced = co_await fence(context_, job, window, span, awaited_.peers);
    if (!fenced) co_return std::nullopt;
    if (fenced->empty()) continue;
    known_not_empty_ = {job->stream, window};
    co_return false;
  }
  co_return true;
}

ledger::Transaction Sealer::change(const Record& from, const JobRecord& to) const {
  return {{{cluster::keys::job(name_), from->revision}}, {{cluster::keys::job(name_), pack(to)}}};
}

ledger::Transaction Sealer::seal(const Record& job, const Fenced& fenced) const {
  // Look-ups stop at the generation's start, and at a hole.
  const cluster::Job* known = context_.ledger().job(name_);
  const bool continues = known && job->next > job->first && known->manifests.contains(job->next - 1);
  const WindowId earliest = continues ? known->manifests.at(job->next - 1)->spec.earliest : job->next;

  cluster::Manifest manifest{
      {name_, job->generation, job->workers, job->next, earliest, fenced.given_up}, job->stream, job->sealed};
  std::array<cluster::Checksums, kSlicesPerWindow> checksums;
  std::ranges::transform(fenced.slices, checksums.begin(), &Stock::checksums);
  manifest.set_segments(checksums);
  for (const Stock& stock : fenced.slices) {
    for (const auto& [key, entry] : stock.entries()) manifest.events += entry.events;
  }

  JobRecord sealed = *job;
  sealed.sealed = sealed.next++;
  take_attendance(sealed, fenced);
  ledger::Transaction transaction = change(job, sealed);
  transaction.writes.push_back({cluster::keys::manifest(name_, job->next), pack(manifest)});
  return transaction;
}

}  // namespace holdup::assembler
