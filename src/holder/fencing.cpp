#include "holder/fencing.hpp"

#include <algorithm>

#include "segment/envelope.hpp"

namespace holdup::holder {

Fencing::Fencing(cluster::Context& context, store::SegmentStore& store, Committer& committer, OpenStreams& streams,
                 std::function<bool()> is_ahead)
    : context_(context), store_(store), committer_(committer), streams_(streams), is_ahead_(std::move(is_ahead)) {
  context.router.on<cluster::ListSegments>([this](cluster::ListSegments request) { return list(request); });
}

wire::Task<cluster::ListSegments::Reply> Fencing::list(cluster::ListSegments request) {
  if (is_ahead_() || ((request.fence || request.statements_from != 0) && context_.ledger().revision == 0))
    throw Error("this peer may have reports that the ledger lacks");
  cluster::ListSegments::Reply reply{.boot = context_.self.boot};
  if (request.fence) {
    OpenStream& stream = streams_[request.stream];
    const SliceId end = first_slice(request.window + 1);
    stream.fenced_before = std::max(stream.fenced_before, end);
    stream.fenced_at = std::max(stream.fenced_at, request.revision);
    co_await committer_.settle(request.stream, end);
    reply.blobs = co_await streams_.envelopes_of(request.stream, request.window);
  } else if (request.statements_from != 0) {
    co_await streams_.recall(request.stream, request.statements_from, request.window);
  }
  if (const OpenStream* stream = streams_.find(request.stream);
      stream && !request.fence && request.statements_from != 0) {
    for (const auto& [window, open] : stream->windows) {
      if (window < request.statements_from || window > request.window) continue;
      if (window < request.watermarks_from) {
        std::ranges::copy(open.filed.notices, std::back_inserter(reply.blobs));
      } else {
        for (const auto& [key, envelope] : open.filed.envelopes) reply.blobs.push_back(envelope);
      }
    }
  }
  reply.sheds = store_.sheds(request.stream, first_slice(request.window));
  for (int i = 0; i < kSlicesPerWindow; ++i) {
    const auto listing = store_.list(request.stream, first_slice(request.window) + i);
    reply.intact[i] = listing.intact;
    reply.blind[i] = listing.blind;
    for (const segment::Key& key : listing.unreadable) {
      if (!segment::is_envelope(key)) reply.unreadable[i].push_back({key});
    }
    for (const segment::Header& header : listing.headers) {
      if (!segment::is_envelope(header.key))
        reply.slices[i].push_back({{header.key}, header.checksum, header.final, header.events});
    }
  }
  co_return reply;
}

}  // namespace holdup::holder
