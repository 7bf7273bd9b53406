#include "early/chain.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "analysis/report/early_answer.hpp"
#include "base/assert.hpp"
#include "cluster/inability.hpp"
#include "early/ask_around.hpp"
#include "early/quiet.hpp"

namespace holdup::early {
namespace {

// By then nearly every window is sealed, unless it waits for someone. A large job takes longer to deliver and to seal.
constexpr Nanos kUsualSeal = 400 * kMillisecond, kUsualSealPerWorker = 50 * kMicrosecond;
// A window that lacks too many is looked at again: often while they may yet turn out to be quiet, and then seldom.
constexpr Nanos kLookAgainAfter = 90 * kMillisecond, kLookAgainAtLeisure = 490 * kMillisecond;
// A result or report is due every window. After this long without either, the latest says nothing of the present.
constexpr Nanos kStandsFor = 2250 * kMillisecond;
// Reports that are further behind are not waiting for a source.
constexpr WindowId kLongestLead = 10;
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

}  // namespace

Chain::Chain(cluster::Context& context, assembler::Gate& gate, cluster::Bodies& bodies, std::string job)
    : context_(context), gate_(gate), bodies_(bodies), name_(std::move(job)) {}

Nanos Chain::since_close(WindowId window) const {
  const auto time = context_.roll.time();
  return time ? time->now - window_start(window + 1) : 0;
}

void Chain::note_reports() {
  const WindowId head = job()->head;
  if (std::exchange(head_, head) != head && head < latest_.window) stands_until_ = context_.loop.now() + kStandsFor;
}

Glimpse::Reply Chain::latest(WindowId after) const {
  return latest_.window > after && context_.loop.now() < stands_until_ ? latest_ : Glimpse::Reply{};
}

bool Chain::is_spent() const { return context_.loop.now() >= std::max(stands_until_, resting_until_); }

void Chain::start_from_report() {
  through_ = accepted_in_ = 0;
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
}

// Peers share their threads evenly among the jobs, so a job whose early work is too much delays its own reports first.
bool Chain::is_pressed(const cluster::Job& job) {
  if (cluster::shed_of(context_.ledger(), stream_).slices > 0) return true;
  const Nanos now = context_.loop.now();
  if (std::distance(job.manifests.upper_bound(job.head), job.manifests.end()) < kQueueOfReports) {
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
  return known->record->takes(window) && known->record->next >= context_.open_window() - kLongestLead &&
         since_close(window) >= (waits_in_any_case(*known) ? kSoonest : usual_seal_of(*known));
}

Manifests Chain::manifests_before(WindowId window) const {
  Manifests all = drafts_;
  if (job() != nullptr) all.insert(job()->manifests.begin(), job()->manifests.end());
  all.erase(all.lower_bound(window), all.end());
  return all;
}

wire::Task<std::optional<Draft>> Chain::look_at(WindowId window) {
  const cluster::Job known = *job();
  const cluster::Ref<wire::Span> span = context_.ledger().span_of(window);
  if (!span) co_return std::nullopt;
  const cluster::ListSegments request{.stream = stream_, .window = window, .statements_from = known.record->next};
  std::set<wire::Address> holders = span->peers_of(stream_, window);
  Listings listings = co_await ask_around(context_, std::move(holders), request);

  Manifests earlier = manifests_before(window);
  auto make = [drafter = drafter_, name = name_, known, window, listings = std::move(listings),
               before = earlier[window - 1], &crashes = context_.crashes] {
    return cluster::attempt(crashes, cluster::chore_of(known.record->stream, cluster::Chore::early_answer), window,
                            [&] { return drafter->draft(name, known, window, listings, before.get()); });
  };
  Draft draft = co_await wire::offload(context_.loop, wire::Lane::analysis, std::move(make), stream_);
  analysis::WindowSpec& spec = draft.manifest.spec;
  if (since_close(window) < usual_seal_of(known) && (!spec.late.empty() || !draft.reported)) co_return std::nullopt;
  if (!draft.reported) co_return draft;
  if (draft.manifest.keys.empty()) co_return std::nullopt;

  spec.quiet = co_await find_quiet(context_, draft);
  // Nothing could be shown yet, and more is sure to come. So it is when the whole cluster is slow to take segments.
  if (analysis::are_too_many_absent(spec.late.size() - spec.quiet.size(), draft.manifest.workers()))
    co_return std::nullopt;
  co_return draft;
}

wire::Task<bool> Chain::extend(cluster::Ref<cluster::Manifest> manifest) {
  const WindowId window = manifest->spec.window;
  HOLDUP_ASSERT(window > through_ && window > job()->head);
  std::function<std::string()> previous = [own = report_] { return own; };
  Manifests manifests = manifests_before(window);
  manifests[window] = manifest;
  if (report_.empty() && job()->head != 0) {
    const cluster::Bodies::Found head = co_await bodies_.find(job()->reports.at(job()->head));
    if (!head.report) co_return false;
    previous = [head] { return head.report->report(); };
  }
  std::optional<Result> result = co_await analyse(context_, gate_, std::move(manifests), std::move(previous));
  if (!result) co_return false;

  through_ = window;
  report_ = std::move(result->report);
  drafts_[window] = manifest;
  if (window >= latest_.window && !result->answer.empty()) {
    latest_ = {window, std::move(result->answer)};
    stands_until_ = context_.loop.now() + kStandsFor;
  }
  co_return true;
}

// Windows that are sealed and not yet published come first. Their reports may overtake the chain at any wait.
wire::Task<bool> Chain::extend_through(Draft draft) {
  const WindowId window = draft.manifest.spec.window;
  for (;;) {
    const cluster::Job* known = job();
    if (known == nullptr || known->record->stream != draft.manifest.stream) co_return false;
    follow_ledger(*known);
    if (std::max(through_, known->head) >= window) co_return true;
    const auto sealed = known->manifests.upper_bound(std::max(through_, known->head));
    if (sealed == known->manifests.end()) break;
    const WindowId next = sealed->first;
    const bool extended = co_await extend(sealed->second);
    if (!extended && (job() == nullptr || job()->head < next)) co_return false;
  }
  if (!draft.reported) {
    through_ = window;
    co_return true;
  }
  const WindowId accepted_in = job()->accepted_in;
  draft.manifest.spec.accepted = accepted_in > accepted_in_ && accepted_in <= window;
  const auto manifest = std::make_shared<cluster::Stored<cluster::Manifest>>();
  static_cast<cluster::Manifest&>(*manifest) = std::move(draft.manifest);
  const bool extended = co_await extend(manifest);
  if (extended && manifest->spec.accepted) accepted_in_ = accepted_in;
  co_return extended;
}

wire::Task<> Chain::advance() {
  const WindowId window = target(*job());
  std::optional<Draft> draft;
  try {
    draft = co_await look_at(window);
  } catch (const Error& error) {
    spdlog::debug("cannot list window {} of job {:?}: {}", window, name_, error.what());
  } catch (const cluster::Unable&) {
    spdlog::debug("cannot draft window {} of job {:?}", window, name_);
  }
  const auto rest = [&](Nanos while_fresh) {
    const bool is_fresh = since_close(window) < cluster::Hearing::kQuietAfter + kUsualSeal;
    resting_until_ = context_.loop.now() + (is_fresh ? while_fresh : kLookAgainAtLeisure);
  };
  if (!draft) co_return rest(kLookAgainAfter);
  const bool any_late = !draft->manifest.spec.late.empty();
  const bool extended = co_await extend_through(std::move(*draft));
  if (!extended) co_return rest(kRestAfterFailure);

  const Nanos now = context_.loop.now();
  strayed_ |= any_late;
  if (!strayed_ || now < (any_late ? started_at_ + kLongestStray : may_rebuild_at_)) co_return;
  may_rebuild_at_ = now + kRebuildEvery;
  start_from_report();
}

}  // namespace holdup::early
