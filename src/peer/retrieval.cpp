#include "peer/retrieval.hpp"

#include <algorithm>

#include "assembler/stock.hpp"
#include "base/hash.hpp"
#include "cluster/keepers.hpp"

namespace holdup::peer {
namespace {

constexpr Nanos kCallTimeout = 2 * kSecond;
// An export's client takes a few seconds of silence for a dead peer.
constexpr Nanos kLongestRest = kSecond;

}  // namespace

Retrieval::Retrieval(cluster::Context& context, store::SegmentStore& store, holder::Exchange& exchange)
    : context_(context), store_(store), exchange_(exchange) {}

wire::Task<std::vector<Blob>> Retrieval::load(cluster::SliceManifest slice, Purpose purpose) {
  const Nanos began = context_.loop.now();
  std::vector<Blob> segments = co_await exchange_.load(slice, purpose == Purpose::glance);
  const bool perishable = store_.room_for(slice.stream) < store_.usage().budget_bytes / 4;
  const Nanos rest = std::min(context_.rest_after(context_.loop.now() - began), kLongestRest);
  if (rest > 0 && !(purpose == Purpose::pin && perishable)) co_await wire::sleep(context_.loop, rest);
  co_return segments;
}

wire::Task<Coverage> Retrieval::coverage(cluster::Manifest manifest, SliceId from) {
  const SliceId first = first_slice(manifest.spec.window);
  const auto whole = [&](const cluster::Replies<cluster::ListSegments>& replies) {
    for (SliceId slice = std::max(first, from); slice < first + kSlicesPerWindow; ++slice) {
      const cluster::SliceManifest wanted = manifest.slice(slice);
      assembler::Stock stock(slice, replies);
      stock.keep_only(wanted.keys);
      if (stock.entries().size() < wanted.keys.size()) return false;
    }
    return true;
  };
  const cluster::ListSegments request{{}, manifest.stream, manifest.spec.window};
  std::set<wire::Address> peers;
  for (const auto& [peer, record] : context_.ledger().peers) {
    if (context_.roll.health(peer)) peers.insert(peer);
  }
  Coverage result;
  const cluster::Ref<cluster::Retention> retention = context_.ledger().retention;
  result.last_retired.insert(retention->shared_floor - 1);
  for (const auto& [stream, floor] : retention->floors) {
    if (floor.job == 0 || floor.job == hash(manifest.spec.job)) result.last_retired.insert(floor.window - 1);
  }
  cluster::Replies<cluster::ListSegments> replies;
  if (!retention->is_retired(manifest.stream, manifest.spec.window)) {
    replies = co_await cluster::canvass<cluster::ListSegments>(context_, peers, request, kCallTimeout, whole);
    std::vector<wire::Address> unheard;
    std::ranges::copy_if(cluster::keepers(context_), std::back_inserter(unheard),
                         [&](const wire::Address& peer) { return !replies.contains(peer); });
    result.out_of_reach = cluster::Redundancy(context_.ledger()).enough(unheard) ||
                          (!unheard.empty() && (replies.size() <= 1 || !context_.mirror.fresh()));
  }
  result.whole = whole(replies);
  co_return result;
}

void Retrieval::lease(const Lease& lease, StreamId stream) {
  std::set<StreamId> streams{stream};
  if (const cluster::Job* job = context_.ledger().job(lease.job)) {
    streams.insert(job->record->stream);
  }
  leases_.take(lease.id, streams, lease.first, lease.last, lease.time);
}

}  // namespace holdup::peer
