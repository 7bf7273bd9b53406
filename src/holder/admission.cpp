#include "holder/admission.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/limits.hpp"
#include "cluster/seats.hpp"
#include "cluster/statements.hpp"
#include "segment/envelope.hpp"
#include "segment/names.hpp"

namespace holdup::holder {
namespace {

using wire::PutStatus;

constexpr Nanos kHeardFor = 2 * kSecond;
// Ahead of a job's next report. It is well past the grace, and the windows that are analysed at once.
constexpr WindowId kDistantWindows = 15;
// With more windows sealed than are analysed at once, a job's reports need none of its open ones for now.
constexpr WindowId kStalledWindows = 8;
// Of one window. A source for each of the most workers needs half of this, and a fence's reply has room for it.
constexpr std::size_t kMaxStatementBytes = 8 * kMiB;
constexpr std::size_t kStatementMargin = 256 * kKiB;
// Each holder counts only what it takes itself, and a segment is acknowledged by any quorum of them. So if each takes
// this part of what can be analysed, all that is acknowledged can be.
std::size_t holders_part(std::size_t slice_bytes, const wire::Span& span) {
  return slice_bytes / wire::holders_to_tolerate(span.tolerate) * span.quorum();
}
// A window's manifest lists the incarnations that any holder took, and should leave room in the ledger for the
// report. But every job may restart within a window.
constexpr std::size_t most_incarnations(std::size_t workers, std::size_t seats) {
  constexpr std::size_t kManifestKeys = 72'000;
  return std::max(2 * workers, kManifestKeys / seats);
}

// Throws Error if the job's table would have too many.
void count_lives(Filed& filed, const wire::Statement& statement) {
  std::size_t& known = filed.lives[statement.source];
  const std::size_t more = statement.lives.size() - std::min(known, statement.lives.size());
  if (filed.admitted_lives + more > wire::kMaxStatedLives) throw Error(cluster::too_many_workers());
  filed.admitted_lives += more;
  known += more;
}

std::string notice_for(const cluster::SourceTable& table, wire::SourceId id) {
  const wire::Launch& present = table.current().launch;
  for (const cluster::Run& run : table.runs) {
    const auto source = run.sources.find(id);
    if (source == run.sources.end()) continue;
    if (run.untracked) {
      return fmt::format(
          "the job has had too many silent or dismissed processes to list, so its reports are partial. Worker {} "
          "stands for them",
          run.untracked->worker);
    }
    if (!source->second.set_aside) continue;
    if (run.launch.run != present.run && run.began < table.current().began) return "a later run of this job has begun";
    if (run.launch.workers == present.workers) {
      return "another launch of this job is running these workers: stop one, or give them different names";
    }
    if (present.is_elastic()) {
      return fmt::format("the job is elastic, with workers = 0, and this process says {}", run.launch.workers);
    }
    return fmt::format("the job is running with {} workers, and this process says {}{}", present.workers,
                       run.launch.workers, run.launch.is_elastic() ? ", which means elastic" : "");
  }
  return "";
}

}  // namespace

Admission::Admission(cluster::Context& context, store::SegmentStore& store, Committer& committer, OpenStreams& streams,
                     OnWhole on_whole)
    : context_(context), store_(store), committer_(committer), streams_(streams), on_whole_(std::move(on_whole)) {
  context.router.on<wire::Put>([this](wire::Put request) { return put(std::move(request)); });
}

PutStatus Admission::status_of(StreamId id, SliceId slice, WorkerId worker) {
  if (!context_.mirror.loaded()) return PutStatus::retry;
  const OpenStream* stream = streams_.find(id);
  if (stream == nullptr) return streams_.is_gone(id) ? PutStatus::closed : PutStatus::retry;
  const cluster::JobRecord& job = *stream->record;
  const WindowId window = window_of(slice);
  if (slice < stream->fenced_before || window <= job.decided) return PutStatus::sealed;
  if (job.is_closed() || !job.takes(window)) return PutStatus::closed;
  const auto span = context_.ledger().span_from(window);
  if (!span) return PutStatus::retry;
  if (span->first > window) return PutStatus::sealed;
  // The source may have read that the job now begins earlier.
  if (window < job.next) return job.may_reach_back() ? PutStatus::retry : PutStatus::sealed;
  const wire::Seat& self = context_.self;
  const wire::Seat* seat = span->seat_of(self.peer, id, slice, span->shard_of(id, worker));
  if (seat == nullptr || !context_.roll.own_health().accepting) return PutStatus::absent;
  const bool must_wait =
      !context_.ledger().is_latest(self) || cluster::may_have_unseen_seals(context_.ledger(), *stream->record, *span);
  if (*seat != self && must_wait) return PutStatus::retry;
  return cluster::occupant(context_.ledger(), job, *seat, window) == self.boot ? PutStatus::stored : PutStatus::absent;
}

PutStatus Admission::admit_segment(const wire::Put& request, const Committer::Item& item, Batch& batch) {
  const WorkerId worker = item.header.key.worker;
  const std::uint32_t workers = std::min(request.workers, kMaxWorkers);
  if (!wire::Launch{.workers = workers}.may_have(worker))
    throw Error(fmt::format("worker {} is not one of the job's {}", worker, workers));
  const SliceId slice = item.header.slice;
  std::optional<Clearance>& cleared = batch.cleared;
  const std::uint64_t bytes = batch.bytes + item.bytes.size();
  if (!cleared || cleared->slice != slice || cleared->shard != cleared->span->shard_of(item.stream, worker) ||
      bytes > cleared->bytes) {
    if (const PutStatus status = status_of(item.stream, slice, worker); status != PutStatus::stored) return status;
    OpenStream& stream = streams_[item.stream];
    const Nanos heard_until = stream.heard_until[worker] = context_.loop.now() + kHeardFor;
    const bool has_room = cleared && window_of(cleared->slice) == window_of(slice) && bytes <= cleared->bytes;
    const auto left = has_room ? cleared->bytes - bytes : room_after(stream, window_of(slice), bytes);
    if (!left) return PutStatus::retry;
    const auto span = context_.ledger().span_of(window_of(slice));
    cleared = {&stream, span, slice, span->shard_of(item.stream, worker), bytes + *left, heard_until};
  }
  cleared->stream->heard_until[worker] = cleared->heard_until;
  OpenWindow& open = cleared->stream->windows[window_of(slice)];
  open.admitted.add(item.header, item.bytes.view(),
                    {workers, holders_part(context_.memory.slices, *cleared->span),
                     most_incarnations(workers == 0 ? kMaxWorkers : workers, cleared->span->seats.size())});
  ++open.slices[slice % kSlicesPerWindow].syncing;
  batch.items.push_back(item);
  batch.bytes += item.bytes.size();
  return PutStatus::stored;
}

PutStatus Admission::admit_statement(const Committer::Item& item, Batch& batch) {
  wire::Statement statement = cluster::open_envelope(item.bytes.view());
  segment::check_given_name(statement.launch.run, "the run");
  if (const PutStatus status = status_of(item.stream, item.header.slice, item.header.key.worker);
      status != PutStatus::stored)
    return status;
  Filed& filed = streams_[item.stream].windows[window_of(item.header.slice)].filed;
  if (!filed.envelopes.contains(item.header.key)) {
    if (filed.admitted_bytes + item.bytes.size() > kMaxStatementBytes) {
      throw Error(fmt::format("the job's processes have over {} MiB to state in a second", kMaxStatementBytes / kMiB));
    }
    if (statement.launch.is_elastic()) count_lives(filed, statement);
    filed.admitted_bytes += item.bytes.size();
  }
  filed.arrival_at = context_.loop.now();
  batch.items.push_back(item);
  batch.bytes += item.bytes.size();
  batch.statements.push_back(std::move(statement));
  return PutStatus::stored;
}

// Only reports free room, and they come in order. A source that is ahead must leave some for those that are behind.
std::optional<std::uint64_t> Admission::room_after(OpenStream& stream, WindowId window, std::uint64_t bytes) {
  const cluster::JobRecord& record = *stream.record;
  const cluster::Job* job = context_.ledger().job(stream.name);
  const bool all_published = job != nullptr && job->manifests.upper_bound(job->head) == job->manifests.end();
  const bool is_distant = job != nullptr && (window > job->first_unpublished() + kDistantWindows ||
                                             record.next > job->first_unpublished() + kStalledWindows);
  const Claim claim = all_published && window == record.next ? Claim::urgent
                      : is_distant                           ? Claim::distant
                                                             : Claim::usual;
  const std::uint64_t due = stream.bytes_due_before(window, *context_.ledger().span_of(window), context_.self);
  if (const auto left = committer_.room_after(record.stream, bytes + due, claim)) return left;
  const bool stuck =
      all_published && store_.room_for(record.stream, Claim::urgent) < (claim == Claim::urgent ? bytes : 1);
  stream.grace.lacked_room(context_.loop.now(), window, record.next, stuck);
  return std::nullopt;
}

// Whatever else stands in the way is told when the segments come.
bool Admission::lacks_room_for(StreamId id, const wire::Put::Offer& offer) {
  return offer.segments > 0 && status_of(id, offer.slice, offer.worker) == PutStatus::stored &&
         !room_after(streams_[id], window_of(offer.slice), std::min<std::uint64_t>(offer.bytes, kMaxSegmentBytes));
}

wire::Task<wire::Put::Reply> Admission::put(wire::Put request) {
  wire::Put::Reply reply{.no_room = lacks_room_for(request.stream, request.offer)};
  if (reply.no_room) context_.counters.segments_deferred += request.offer.segments;
  Batch segments, statements;
  std::vector<std::size_t> counted;
  for (auto* places : {&counted, &segments.places}) places->reserve(request.blobs.size());
  segments.items.reserve(request.blobs.size());
  reply.statuses.reserve(request.blobs.size());
  for (const Blob& blob : request.blobs) {
    const std::size_t place = reply.statuses.size();
    counted.push_back(place);
    try {
      const Committer::Item item{request.stream, segment::verify_stored(blob.view()), blob};
      const bool is_statement = segment::is_envelope(item.header.key);
      if (is_statement) counted.pop_back();
      reply.statuses.push_back(is_statement ? admit_statement(item, statements)
                                            : admit_segment(request, item, segments));
      if (reply.statuses.back() == PutStatus::stored) (is_statement ? statements : segments).places.push_back(place);
    } catch (const Error& error) {
      reply.statuses.push_back(PutStatus::invalid);
      if (reply.reason.empty()) reply.reason = error.what();
    }
  }
  // Both are queued before either is awaited, since a fence waits only for what is queued.
  std::vector<std::pair<const Batch*, wire::Promise<Committer::Appended>>> appends;
  if (!segments.items.empty())
    appends.emplace_back(&segments, committer_.append(segments.items, Committer::Origin::source));
  if (!statements.items.empty()) {
    // Copies may overdraw the store, but wait behind repair.
    const bool has_room = store_.room_for(request.stream) > segments.bytes + statements.bytes + kStatementMargin;
    const auto origin = has_room ? Committer::Origin::source : Committer::Origin::copy;
    appends.emplace_back(&statements, committer_.append(statements.items, origin));
  }
  for (const auto& [batch, appended] : appends) {
    const Committer::Appended result = co_await appended;
    if (result == Committer::Appended::synced) {
      batch == &segments ? note_segments_synced(request.stream, *batch)
                         : note_statements_synced(request.stream, *batch);
      continue;
    }
    streams_[request.stream].grace.fell_behind(context_.loop.now());
    for (const std::size_t place : batch->places) {
      reply.statuses[place] = result == Committer::Appended::full ? PutStatus::retry : PutStatus::absent;
    }
  }
  std::uint64_t late_bytes = 0;  // or an overload in which all come too late would seem to be over
  for (const std::size_t place : counted) {
    count(reply.statuses[place]);
    if (reply.statuses[place] == PutStatus::sealed) late_bytes += request.blobs[place].size();
  }
  time_delivery(request, segments.bytes + late_bytes + bytes_kept_waiting(request));
  if (const OpenStream* stream = streams_.find(request.stream)) {
    reply.open_from = first_slice(stream->record->decided + 1);
    reply.notice = notice_for(*stream->table, request.source);
  }
  co_return reply;
}

void Admission::note_segments_synced(StreamId id, const Batch& batch) {
  context_.counters.bytes_stored += batch.bytes;
  const Nanos now = context_.loop.now();
  for (const Committer::Item& item : batch.items) {
    context_.counters.events_stored += item.header.events;
    OpenStream* stream = streams_.find(id);
    if (stream == nullptr) continue;
    const SliceId slice = item.header.slice;
    stream->grace.took_segment(now, window_of(slice), stream->record->opened);
    const auto window = stream->windows.find(window_of(slice));
    if (window == stream->windows.end()) continue;
    OpenSlice& open = window->second.slices[slice % kSlicesPerWindow];
    const bool whole =
        --open.syncing == 0 && stream->senders > 0 && window->second.admitted.load(slice).segments >= stream->senders;
    if (whole && !std::exchange(open.whole, true)) on_whole_(stream->name, slice);
  }
}

void Admission::note_statements_synced(StreamId id, const Batch& batch) {
  OpenStream* stream = streams_.find(id);
  for (std::size_t i = 0; stream != nullptr && i < batch.items.size(); ++i) {
    const WindowId filed_under = window_of(batch.items[i].header.slice);
    // A backlog's watermarks queue behind its later segments.
    if (batch.statements[i].kind == wire::Statement::Kind::watermark)
      stream->grace.took_segment(context_.loop.now(), filed_under, stream->record->opened);
    const auto window = stream->windows.find(filed_under);
    if (window != stream->windows.end())
      window->second.filed.add(window->first, batch.items[i].bytes, batch.statements[i]);
  }
}

// While reports are due it is they that will free room, and if they are only stalled, shedding would not help.
std::uint64_t Admission::bytes_kept_waiting(const wire::Put& request) {
  const OpenStream* stream = request.offer.segments == 0 ? nullptr : streams_.find(request.stream);
  const cluster::Job* job = stream == nullptr ? nullptr : context_.ledger().job(stream->name);
  return job == nullptr || job->head < job->record->sealed ? 0 : request.offer.bytes * request.offer.segments;
}

void Admission::time_delivery(const wire::Put& request, std::uint64_t bytes) {
  if (request.ready_at <= 0 || bytes == 0 || !context_.delivery_times.wanted(request.stream)) return;
  if (const auto time = context_.roll.time()) {
    const Nanos took = std::max<Nanos>(time->now - request.ready_at, 1);
    context_.delivery_times.note(
        request.stream, request.source,
        {context_.loop.now(), took, static_cast<std::int64_t>(std::min<std::uint64_t>(bytes, kMaxFrameBytes))});
  }
}

void Admission::count(PutStatus status) {
  cluster::Counters& counters = context_.counters;
  ++(status == PutStatus::stored    ? counters.segments_stored
     : status == PutStatus::invalid ? counters.segments_invalid
     : status == PutStatus::sealed  ? counters.segments_late
                                    : counters.segments_deferred);
}

}  // namespace holdup::holder
