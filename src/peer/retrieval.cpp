#include "peer/retrieval.hpp"

#include <algorithm>

#include "assembler/stock.hpp"

namespace holdup::peer {
namespace {

// Long enough for an export whose peer has died to go on at another.
constexpr Nanos kHoldFor = 30 * kSecond;
constexpr Nanos kCallTimeout = 2 * kSecond;
// An export's client takes a few seconds of silence for a dead peer.
constexpr Nanos kLongestRest = kSecond;

}  // namespace

Retrieval::Retrieval(cluster::Context& context, store::SegmentStore& store, holder::Exchange& exchange)
    : context_(context), store_(store), exchange_(exchange) {
  context.router.on<cluster::Hold>([this](cluster::Hold request) { return take(request); });
  scope_.spawn(expire_periodically());
}

wire::Task<std::vector<Blob>> Retrieval::load(cluster::SliceManifest slice, Purpose purpose) {
  const Nanos began = context_.loop.now();
  std::vector<Blob> segments = co_await exchange_.load(slice);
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
  const auto replies = co_await cluster::canvass<cluster::ListSegments>(context_, peers, request, kCallTimeout, whole);
  Coverage result{.whole = whole(replies), .alone = replies.size() <= 1 && context_.ledger().peers.size() > 1};
  for (const auto& [peer, reply] : replies)
    result.evicted_through.insert(window_of(std::max(reply.evicted_through, reply.evicted_out_of_turn)));
  co_return result;
}

void Retrieval::hold(std::uint64_t id, SliceId first, SliceId end) {
  for (const auto& [peer, record] : context_.ledger().peers) {
    if (context_.roll.health(peer)) wire::call(context_.network, peer, cluster::Hold{{}, id, first, end}, kCallTimeout);
  }
}

wire::Task<cluster::Hold::Reply> Retrieval::take(cluster::Hold request) {
  if (request.first < request.end) {
    leases_[request.id] = {request.first, request.end, context_.loop.now() + kHoldFor};
  } else {
    leases_.erase(request.id);
  }
  tell_store();
  co_return cluster::Hold::Reply{};
}

void Retrieval::tell_store() {
  std::vector<std::pair<SliceId, SliceId>> ranges;
  ranges.reserve(leases_.size());
  for (const auto& [id, lease] : leases_) ranges.emplace_back(lease.first, lease.end);
  store_.spare(std::move(ranges));
}

wire::Task<> Retrieval::expire_periodically() {
  for (;;) {
    co_await wire::sleep(context_.loop, kSecond);
    if (std::erase_if(leases_, [&](const auto& each) { return each.second.until < context_.loop.now(); }) > 0) {
      tell_store();
    }
  }
}

}  // namespace holdup::peer
