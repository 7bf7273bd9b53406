#include "holder/open_streams.hpp"

#include <algorithm>

#include "cluster/statements.hpp"
#include "segment/envelope.hpp"

namespace holdup::holder {
namespace {

// A stream this old that a fresh mirror lacks has been forgotten. Calling one gone by mistake costs only a hello.
constexpr WindowId kStreamNewsWindows = 3;
// Every poll carries those of later windows, so no further window is looked at once there are so many.
constexpr std::size_t kHindsightVouches = kMaxWorkers / 4;

}  // namespace

void Filed::add(WindowId window, const Blob& envelope, const wire::Statement& statement) {
  const Blob copy{std::string(envelope.view())};  // or it would keep the segments of its request in memory
  if (!envelopes.emplace(segment::peek(copy.view()).key, copy).second) return;
  if (statement.kind != wire::Statement::Kind::watermark) notices.push_back(copy);
  if (!statement.is_own()) return;
  (statement.closes(window) && !statement.provisional ? closed : greeted).insert(statement.source);
  const auto has_ended = [](const wire::Life& life) { return life.state == wire::LifeState::ended; };
  if (statement.kind == wire::Statement::Kind::goodbye && std::ranges::all_of(statement.lives, has_ended)) {
    finished.insert(statement.source);
  }
  if (statement.launch.is_elastic()) return cluster::turnout_of(elastic, statement.launch).add(statement);
  const auto known = std::ranges::find(steady, statement.launch, [](const auto& each) { return each.first; });
  cluster::BitSet& workers =
      (known != steady.end() ? *known : steady.emplace_back(statement.launch, cluster::BitSet())).second;
  if (!statement.closes(window)) return;
  for (const wire::Life& life : statement.lives) {
    if (life.state == wire::LifeState::running && life.began <= window_start(window)) workers.set(life.worker);
  }
}

void OpenStream::follow(const cluster::Job& job) {
  record = job.record;
  table = job.table;
  if (std::exchange(first, record->first) != record->first) grace_begun_before = 0;
  windows.erase(windows.begin(), windows.upper_bound(record->decided));
}

// Until the table has a source, all that the job declared are expected.
void OpenStream::count_senders(Nanos now) {
  std::erase_if(heard_until, [now](const auto& entry) { return entry.second <= now; });
  const auto runs_unheard = [this](const auto& entry) {
    return entry.second.until == 0 && !heard_until.contains(entry.first);
  };
  const std::size_t sending = heard_until.size() + std::ranges::count_if(table->current().lives, runs_unheard);
  senders = std::max<std::uint64_t>(sending, table->reopened ? table->current().launch.workers : 0);
}

std::uint64_t OpenStream::bytes_due_before(WindowId window, const wire::Span& span, const wire::Seat& holder) const {
  const double share = span.share_of(holder.peer, record->stream);
  const auto usual_segments = static_cast<std::uint64_t>(share * static_cast<double>(senders * kSlicesPerWindow));
  std::uint64_t due = usual_segments * static_cast<std::uint64_t>(window - record->next);
  std::uint64_t segments = 0, bytes = 0;
  for (const auto& [id, open] : windows) {
    if (id >= record->next && id < window) due -= std::min(open.admitted.segments(), usual_segments);
    segments += open.admitted.segments();
    bytes += open.admitted.bytes();
  }
  return segments == 0 ? 0 : due * (bytes / segments);
}

std::vector<cluster::Turnout> OpenStream::turnouts(WindowId window) const {
  std::vector<cluster::Turnout> all;
  if (windows.contains(window)) all = windows.at(window).filed.elastic;
  const auto is_later = [close = window_start(window + 1)](const wire::Vouch& vouch) {
    return std::max(vouch.began, vouch.until) >= close;
  };
  for (auto each = windows.upper_bound(window); each != windows.upper_bound(window + kHindsightWindows); ++each) {
    for (const cluster::Turnout& later : each->second.filed.elastic) {
      cluster::Hindsight& hindsight = cluster::turnout_of(all, later.launch).hindsight;
      if (hindsight.vouches.size() >= kHindsightVouches) continue;
      std::ranges::copy_if(later.vouches, std::back_inserter(hindsight.vouches), is_later);
      // Every poll carries the newcomers, so they are only those that the window could be waiting for.
      std::map<WorkerId, wire::Vouch> blocks;
      for (const wire::Vouch& vouch : later.vouches) {
        if (vouch.began < window_start(window + 1)) blocks[vouch.first] = vouch;
      }
      for (const auto& [id, presence] : later.sources) {
        const WorkerId worker = *presence.workers.begin();
        if (presence.first_window > window && wire::find_block(blocks, worker) != blocks.end())
          hindsight.newcomers.insert(worker);
      }
    }
  }
  return all;
}

OpenStreams::OpenStreams(cluster::Context& context, store::SegmentStore& store) : context_(context), store_(store) {
  // A job's progress only lets go of segments, which can wait for the next `follow_ledger`.
  context.mirror.on_change([this] {
    const cluster::Mirror::Change& change = context_.mirror.last_change();
    const auto progressed = [this](const std::string& name) { return follow_progress(name); };
    if (change.beyond_jobs || !std::ranges::all_of(change.jobs, progressed)) follow_ledger();
  });
}

OpenStream* OpenStreams::find(StreamId id) {
  const auto found = streams_.find(id);
  return found != streams_.end() && found->second.record ? &found->second : nullptr;
}

bool OpenStreams::is_gone(StreamId id) const {
  const auto is_its_job = [&](const auto& job) { return job.second.record->stream == id; };
  const bool old = context_.mirror.fresh() && cluster::birth_of(id) + kStreamNewsWindows < context_.open_window();
  return old || std::ranges::any_of(context_.ledger().jobs, is_its_job);
}

// The store says which there are. Only those of an earlier boot have to be read from its disk.
wire::Task<std::vector<Blob>> OpenStreams::envelopes_of(StreamId id, WindowId window) {
  const SliceId slice = segment::envelope_slice(window);
  const auto& windows = streams_[id].windows;
  const auto open = windows.find(window);
  std::vector<Blob> envelopes;
  std::vector<segment::Key> unread;
  for (const segment::Header& header : store_.list(id, slice).headers) {
    if (!segment::is_envelope(header.key)) continue;
    if (open != windows.end() && open->second.filed.envelopes.contains(header.key)) {
      envelopes.push_back(open->second.filed.envelopes.at(header.key));
    } else {
      unread.push_back(header.key);
    }
  }
  if (unread.empty()) co_return envelopes;
  const auto read = [&store = store_, id, slice, unread] { return store.read(id, slice, unread); };
  const std::vector<Blob> rest = co_await wire::offload(context_.loop, wire::Lane::disk, read, id);
  envelopes.insert(envelopes.end(), rest.begin(), rest.end());
  co_return envelopes;
}

wire::Task<> OpenStreams::recall(StreamId id, WindowId first, WindowId last) {
  for (WindowId window = first; window <= last && find(id) != nullptr; ++window) {
    window = std::max(window, find(id)->record->next);
    const cluster::Ref<wire::Span> span = context_.ledger().span_from(window);
    if (!span) break;
    window = std::max(window, span->first);
    const wire::Seat* seat = span->seat_of(context_.self.peer, id, segment::envelope_slice(window));
    if (window > last || seat == nullptr || *seat == context_.self || find(id)->windows[window].is_recalled) continue;
    const bool is_all_in_view = !store_.has_unread_logs();
    const std::vector<Blob> envelopes = co_await envelopes_of(id, window);
    if (find(id) == nullptr || window < find(id)->record->next) continue;
    OpenWindow& open = find(id)->windows[window];
    for (const Blob& envelope : envelopes) {
      if (open.filed.envelopes.contains(segment::peek(envelope.view()).key)) continue;
      open.filed.add(window, envelope, cluster::open_envelope(envelope.view()));
      open.filed.admitted_bytes += envelope.size();
    }
    open.is_recalled = is_all_in_view;
  }
}

bool OpenStreams::follow_progress(const std::string& name) {
  const cluster::Job* job = context_.ledger().job(name);
  OpenStream* stream = job != nullptr && job->needed_from() ? find(job->record->stream) : nullptr;
  if (stream != nullptr) stream->follow(*job);
  return stream != nullptr;
}

void OpenStreams::follow_ledger() {
  const cluster::LedgerState& ledger = context_.ledger();
  for (auto& [id, stream] : streams_) stream.record = nullptr;
  std::map<StreamId, SliceId> keep_from;
  for (const auto& [name, job] : ledger.jobs) {
    const std::optional<WindowId> needed = job.needed_from();
    if (!needed) continue;
    for (const auto& [window, manifest] : job.manifests) {
      if (manifest->stream == job.record->stream) break;  // formats 1 and 2 had a stream for each generation
      keep_from[manifest->stream] = first_slice(*needed);
    }
    keep_from[job.record->stream] = first_slice(*needed);
    OpenStream& stream = streams_[job.record->stream];
    stream.follow(job);
    stream.name = name;
  }
  store_.protect(keep_from);
  // A fence on a stream that the mirror has yet to show must outlast the wait.
  std::erase_if(streams_,
                [&](const auto& entry) { return !entry.second.record && entry.second.fenced_at <= ledger.revision; });
}

}  // namespace holdup::holder
