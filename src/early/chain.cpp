#include "early/chain.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "analysis/report/early_answer.hpp"
#include "assembler/backlog.hpp"
#include "assembler/fence.hpp"
#include "base/assert.hpp"
#include "cluster/inability.hpp"
#include "early/ask_around.hpp"
#include "early/quiet.hpp"
#include "segment/envelope.hpp"
#include "wire/backlog.hpp"

namespace holdup::early {
namespace {

// By then nearly every window is sealed, unless it waits for someone. A large job takes longer to deliver and to seal.
constexpr Nanos kUsualSeal = 400 * kMillisecond, kUsualSealPerWorker = 50 * kMicrosecond;
// A window that lacks too many is looked at again: often while they may yet turn out to be quiet, and then seldom.
constexpr Nanos kLookAgainAfter = 90 * kMillisecond, kLookAgainAtLeisure = 490 * kMillisecond;
// A result or report is due every window. After this long without either, the latest says nothing of the present.
constexpr Nanos kStandsFor = 2250 * kMillisecond;
// A chain that leads leaps again when it is further behind than this.
constexpr WindowId kLongestLag = 2 * wire::kLeadInWindows;
constexpr Nanos kRebuildEvery = 10 * kSecond;
// A source that is always late never catches up, and the chain would learn nothing of its workers.
constexpr Nanos kLongestStray = 60 * kSecond;

constexpr std::ptrdiff_t kQueueOfReports = 3;
// A late source that catches up also leaves a queue, for a moment.
constexpr Nanos kLongestQueue = kSecond;
constexpr Nanos kRestUnderLoad = 10 * kSecond, kRestAfterFailure = 190 * kMillisecond;

Nanos usual_seal_of(const cluster::Job& job) {
  return kUsualSeal + kUsualSealPerWorker * std::ssize(job.table->current().lives) / kSoonest * kSoonest;
}

// Whether its windows wait out the grace even when every source has delivered.
bool waits_in_any_case(const cluster::Job& job) { return job.table->awaits_only_workers(); }

bool has_queue(const cluster::Job& job) {
  return std::distance(job.manifests.upper_bound(job.head), job.manifests.end()) >= kQueueOfReports;
}

// A job that is launched again under the same `run` stays in its generation, but none of its workers' lives go on.
bool share_a_launch(const cluster::Manifest& earlier, const cluster::Manifest& later) {
  const auto goes_on = [&](const cluster::SegmentKey& key) { return std::ranges::binary_search(later.keys, key); };
  return earlier.spec.generation == later.spec.generation && std::ranges::any_of(earlier.keys, goes_on);
}

// Up to that one, each with its span.
using Undecided = std::vector<std::pair<WindowId, cluster::Ref<wire::Span>>>;
Undecided undecided_through(const cluster::LedgerState& ledger, const cluster::JobRecord& job, WindowId window) {
  Undecided all;
  for (auto span = ledger.span_from(job.next); span && span->first <= window; span = ledger.span_from(span->last + 1)) {
    for (WindowId each = std::max(job.next, span->first); each <= std::min(span->last, window); ++each)
      all.emplace_back(each, span);
  }
  return all;
}

// Those that may have their statements.
void add_holders(const Undecided& windows, StreamId stream, std::set<wire::Address>& holders) {
  for (const auto& [window, span] : windows) {
    for (wire::Shard shard = 0, end = span->shards(stream); shard < end; ++shard) {
      for (const wire::Seat& seat : span->holders(stream, segment::envelope_slice(window), shard))
        holders.insert(seat.peer);
    }
  }
}

}  // namespace

Chain::Chain(cluster::Context& context, assembler::Gate& gate, cluster::Bodies& bodies, std::string job,
             OnPresent on_present)
    : context_(context), gate_(gate), bodies_(bodies), name_(std::move(job)), on_present_(std::move(on_present)) {}

Nanos Chain::since_close(WindowId window) const {
  const auto time = context_.roll.time();
  return time ? time->now - window_start(window + 1) : 0;
}

bool Chain::has_quiet() const { return !drafts_.empty() && !drafts_.rbegin()->second->spec.quiet.empty(); }

WindowId Chain::newest(const cluster::Job& job) const {
  const auto time = context_.roll.time();
  return time ? window_at(time->now - (waits_in_any_case(job) || has_quiet() ? kSoonest : usual_seal_of(job))) - 1 : 0;
}

void Chain::note_reports() {
  const cluster::Job& known = *job();
  if (std::exchange(head_, known.head) != known.head && known.head < latest_.window)
    stands_until_ = context_.loop.now() + kStandsFor;
  const bool leads = assembler::has_backlog(known, context_.open_window()) || (leads_ && has_queue(known));
  if (std::exchange(leads_, leads) == leads) return;
  resting_until_ = 0;
  queued_since_.reset();
  strayed_ = !leads;
}

Glimpse::Reply Chain::latest(WindowId after) const {
  const bool is_recent = latest_.window >= context_.open_window() - 1 - wire::kBacklogWindows;
  const bool stands = is_recent && (leads_ || context_.loop.now() < stands_until_);
  return latest_.window > after && stands ? latest_ : Glimpse::Reply{};
}

bool Chain::is_current() const { return job() != nullptr && through_ >= newest(*job()); }

bool Chain::is_spent() const { return context_.loop.now() >= std::max(stands_until_, resting_until_); }

void Chain::start_from_report() {
  through_ = accepted_in_ = leapt_to_ = 0;
  report_ = {};
  drafts_.clear();
  strayed_ = false;
  started_at_ = context_.loop.now();
}

void Chain::follow_ledger(const cluster::Job& job) {
  if (std::exchange(stream_, job.record->stream) != job.record->stream || through_ <= job.head) start_from_report();
  while (!drafts_.empty() && drafts_.begin()->first <= job.head) {
    const auto draft = drafts_.extract(drafts_.begin());
    const auto sealed = job.manifests.find(draft.key());
    strayed_ |= sealed == job.manifests.end() || sealed->second->digests != draft.mapped()->digests ||
                sealed->second->spec.generation != draft.mapped()->spec.generation;
  }
  if (leads_) keep_up(job);
}

// Until it has analysed a window, it aims at the present afresh, since sources send only that ahead of their backlog.
void Chain::keep_up(const cluster::Job& job) {
  const WindowId present = std::max(newest(job) + 1 - wire::kLeadInWindows, job.first_unpublished());
  if (has_begun() ? through_ < newest(job) - kLongestLag : through_ + 1 < present) {
    leapt_to_ = present;
    through_ = present - 1;
  }
  drafts_.erase(drafts_.begin(), drafts_.lower_bound(through_ - analysis::kHorizonWindows));
}

// Peers share their threads evenly among the jobs, so a job whose early work is too much delays its own reports first.
bool Chain::is_pressed(const cluster::Job& job) {
  if (cluster::shed_of(context_.ledger(), stream_).slices > 0) return true;
  const Nanos now = context_.loop.now();
  if (leads_ || !has_queue(job)) {
    queued_since_.reset();
    return false;
  }
  if (!queued_since_) queued_since_ = now;
  resting_until_ = now + (now - *queued_since_ >= kLongestQueue ? kRestUnderLoad : kLookAgainAfter);
  return true;
}

bool Chain::is_due() {
  const cluster::Job* known = job();
  if (known == nullptr) return false;
  follow_ledger(*known);
  if (is_pressed(*known) || context_.loop.now() < resting_until_) return false;
  const WindowId window = target(*known);
  return known->record->takes(window) && window <= newest(*known) &&
         (leads_ || !assembler::has_backlog(*known, context_.open_window()));
}

Manifests Chain::manifests_before(WindowId window) const {
  Manifests all = drafts_;
  if (const cluster::Job* known = job())
    all.insert(known->manifests.lower_bound(window - analysis::kHorizonWindows), known->manifests.end());
  all.erase(all.lower_bound(window), all.end());
  return all;
}

wire::Task<std::optional<Draft>> Chain::look_at(WindowId window) {
  const cluster::Job known = *job();
  const cluster::Ref<wire::Span> span = context_.ledger().span_of(window);
  if (!span) co_return std::nullopt;
  const WindowId next = known.record->next, first = std::max({next, leapt_to_, window - wire::kBacklogWindows});
  const cluster::ListSegments request{
      .stream = stream_, .window = window, .statements_from = next, .watermarks_from = first};
  const Undecided undecided = undecided_through(context_.ledger(), *known.record, window);
  std::set<wire::Address> holders = span->peers_of(stream_, window);
  add_holders(undecided, stream_, holders);
  Listings listings = co_await ask_around(context_, std::move(holders), request);
  const bool has_every_hello = std::ranges::all_of(undecided, [&](const auto& each) {
    return assembler::has_all_statements(context_, *known.record, each.first, *each.second, listings);
  });

  Manifests earlier = manifests_before(window);
  auto make = [drafter = drafter_, name = name_, known, first, window, listings = std::move(listings),
               before = earlier[window - 1], &crashes = context_.crashes] {
    return cluster::attempt(crashes, cluster::chore_of(known.record->stream, cluster::Chore::early_answer), window,
                            [&] { return drafter->draft(name, known, first, window, listings, before.get()); });
  };
  Draft draft = co_await wire::offload(context_.loop, wire::Lane::analysis, std::move(make), stream_);
  analysis::WindowSpec& spec = draft.manifest.spec;
  draft.may_lack_members = draft.has_vacancies && !has_every_hello;
  const bool is_soon = since_close(window) < usual_seal_of(known);
  if (is_soon && (draft.may_lack_members || !draft.reported || (!spec.late.empty() && !has_quiet())))
    co_return std::nullopt;
  if (!draft.reported) co_return draft;
  if (draft.manifest.keys.empty()) co_return std::nullopt;

  Quiet quiet = co_await find_quiet(context_, draft);
  spec.quiet = std::move(quiet.workers);
  if (is_soon && spec.quiet != spec.late) co_return std::nullopt;
  // A window is analysed once, and says most once it is known who has stopped.
  if (quiet.is_pending && since_close(window) < kWindowLength) co_return std::nullopt;
  // Nothing could be shown yet, and more is sure to come. So it is when the whole cluster is slow to take segments.
  if (analysis::are_too_many_absent(spec.late.size() - spec.quiet.size(), draft.manifest.workers()))
    co_return std::nullopt;
  co_return draft;
}

wire::Task<> Chain::look_past(WindowId window) {
  const cluster::Job* known = job();
  if (known == nullptr || known->record->stream != stream_) co_return;
  const WindowId later = newest(*known);
  if (later <= window || later < known->record->next || !known->record->takes(later)) co_return;
  const std::optional<Draft> draft = co_await look_at(later);
  if (draft && draft->reported) overtaken_before_ = later;
}

wire::Task<bool> Chain::extend(cluster::Ref<cluster::Manifest> manifest, bool may_lack_members) {
  const WindowId window = manifest->spec.window;
  HOLDUP_ASSERT(window > through_ && window > job()->head);
  Manifests manifests = manifests_before(window);
  manifests[window] = manifest;
  const auto reported = job()->manifests.find(job()->head);
  const bool is_relaunched = reported != job()->manifests.end() && !share_a_launch(*reported->second, *manifest);
  Setting setting{[own = report_] { return own; }, leads_ || is_relaunched, may_lack_members};
  if (leads_ && on_present_) setting.on_answer = std::bind_front(on_present_, name_);
  if (report_.empty() && job()->head != 0) {
    const cluster::Bodies::Found head = co_await bodies_.find(job()->reports.at(job()->head));
    if (!head.report) co_return false;
    setting.previous = [head] { return head.report->report(); };
  }
  std::optional<Result> result = co_await analyse(context_, gate_, std::move(manifests), std::move(setting));
  if (!result) co_return false;

  through_ = window;
  report_ = std::move(result->report);
  drafts_[window] = manifest;
  looks_harmed_ = result->looks_harmed;
  if (window >= latest_.window && !result->answer.empty()) {
    latest_ = {window, std::move(result->answer)};
    stands_until_ = context_.loop.now() + kStandsFor;
  }
  co_return true;
}

// The reports may overtake the chain at any wait.
wire::Task<bool> Chain::extend_until(WindowId window) {
  for (const StreamId stream = stream_;;) {
    const cluster::Job* known = job();
    if (known == nullptr || known->record->stream != stream) co_return false;
    follow_ledger(*known);
    const auto sealed = known->manifests.upper_bound(std::max(through_, known->head));
    if (sealed == known->manifests.end() || sealed->first >= window) co_return true;
    const WindowId next = sealed->first;
    const bool extended = co_await extend(sealed->second);
    if (!extended && (job() == nullptr || job()->head < next)) co_return false;
  }
}

wire::Task<bool> Chain::extend_through(Draft draft) {
  const WindowId window = draft.manifest.spec.window;
  const bool is_next = co_await extend_until(window + 1);
  if (!is_next) co_return false;
  if (std::max(through_, job()->head) >= window) co_return true;
  if (!draft.reported) {
    through_ = window;
    co_return true;
  }
  const WindowId accepted_in = job()->accepted_in;
  draft.manifest.spec.accepted = accepted_in > accepted_in_ && accepted_in <= window;
  const auto manifest = std::make_shared<cluster::Stored<cluster::Manifest>>();
  static_cast<cluster::Manifest&>(*manifest) = std::move(draft.manifest);
  const bool extended = co_await extend(manifest, draft.may_lack_members);
  if (extended && manifest->spec.accepted) accepted_in_ = accepted_in;
  co_return extended;
}

wire::Task<> Chain::advance() {
  const WindowId window = target(*job());
  looks_harmed_ = false;
  std::optional<Draft> draft;
  bool passes = window < job()->record->next;
  try {
    if (!passes) draft = co_await look_at(window);
    passes |= !draft && window < overtaken_before_;
    if (!passes && !draft) co_await look_past(window);
  } catch (const Error& error) {
    spdlog::debug("cannot list window {} of job {:?}: {}", window, name_, error.what());
  } catch (const cluster::Unable&) {
    spdlog::debug("cannot draft window {} of job {:?}", window, name_);
  }
  const auto rest = [&](Nanos while_fresh) {
    const bool is_fresh = leads_ || since_close(window) < cluster::Hearing::kQuietAfter + kUsualSeal;
    resting_until_ = context_.loop.now() + (is_fresh ? while_fresh : kLookAgainAtLeisure);
  };
  if (passes) {
    const bool extended = co_await extend_until(window + 1);
    if (!extended) co_return rest(kRestAfterFailure);
    through_ = std::max(through_, window);
    if (leads_ || window < job()->record->next) co_return;
    strayed_ = true;
    may_rebuild_at_ = context_.loop.now() + kRebuildEvery;  // it would only pass over the same windows again
    co_return;
  }
  if (!draft && window < overtaken_before_) co_return;  // its events may have come with those, so it gets one more look
  if (!draft) co_return rest(kLookAgainAfter);
  const bool any_late = !draft->manifest.spec.late.empty();
  const bool extended = co_await extend_through(std::move(*draft));
  if (!extended) co_return rest(kRestAfterFailure);
  rebuild_if_due(any_late);
}

// One that leads would forget all but the last windows, so it is rebuilt only while it has little more than those.
void Chain::rebuild_if_due(bool any_late) {
  const Nanos now = context_.loop.now();
  strayed_ |= any_late;
  if (!strayed_ || now < (any_late ? started_at_ + kLongestStray : may_rebuild_at_)) return;
  if (leads_ && through_ > leapt_to_ + kLongestLag) return;
  may_rebuild_at_ = now + kRebuildEvery;
  start_from_report();
}

}  // namespace holdup::early
