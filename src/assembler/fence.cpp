#include "assembler/fence.hpp"

#include <algorithm>

#include "cluster/asking_order.hpp"
#include "cluster/statements.hpp"
#include "segment/envelope.hpp"

namespace holdup::assembler {
namespace {

using Replies = cluster::Replies<cluster::ListSegments>;

constexpr Nanos kFenceTimeout = 3 * kSecond;

using FencedPart = wire::Span::Part;

struct Ballot {
  int holders = 0, quorum = 0;
  int votes = 0, answers = 0, given_up = 0;

  bool carried() const { return votes >= quorum || answers == holders; }
  bool is_decided() const { return carried() || answers + given_up == holders; }
};

// Whether the holder knows of a segment of the part that it cannot read, and that no other has.
bool hides_last_copy(const cluster::ListSegments::Reply& holder, StreamId stream, const wire::Span& span,
                     const FencedPart& part, const Replies& replies) {
  const Stock stock(part.slice, replies);
  return std::ranges::any_of(holder.unreadable[part.slice % kSlicesPerWindow], [&](const segment::Key& key) {
    return span.shard_of(stream, key.worker) == part.shard && !stock.entries().contains(key);
  });
}

// Null unless the peer's latest boot has answered, as another might still take segments.
const cluster::ListSegments::Reply* answer_of(const wire::Address& peer, const Replies& replies,
                                              const cluster::LedgerState& ledger) {
  const auto found = replies.find(peer);
  return found != replies.end() && ledger.is_latest({peer, found->second.boot}) ? &found->second : nullptr;
}

Ballot ballot(const cluster::Context& context, const cluster::JobRecord& job, const wire::Span& span,
              const FencedPart& part, const Replies& replies) {
  const WindowId window = window_of(part.slice);
  const std::size_t place = part.slice % kSlicesPerWindow;
  int excused = 0;
  const auto excuse = [&](const cluster::ListSegments::Reply& holder) {
    return context.open_window() > window + kBlindPatienceWindows &&
           !hides_last_copy(holder, job.stream, span, part, replies) && ++excused <= span.tolerate;
  };
  Ballot result{static_cast<int>(part.holders.size()), span.quorum()};
  for (const wire::Seat& seat : part.holders) {
    const cluster::ListSegments::Reply* answer = answer_of(seat.peer, replies, context.ledger());
    // What it took during this boot is all in view, whatever it cannot read of earlier ones.
    const bool votes = answer != nullptr && answer->boot == job.first_boot(seat) && answer->intact[place];
    if (votes || job.is_vacant(seat)) {
      ++result.answers;
      ++result.votes;
    } else if (answer != nullptr && (!answer->blind[place] || excuse(*answer))) {
      ++result.answers;
    } else if (context.ledger().gave_up(seat.peer, window)) {
      ++result.given_up;
    }
  }
  return result;
}

// The slice's own holders first, since that is where its segments will be looked for.
std::vector<wire::Address> copy_targets(const cluster::Context& context, const wire::Holders& holders) {
  std::vector<wire::Address> peers = context.roll.responsive_peers();
  std::ranges::stable_partition(
      peers, [&](const wire::Address& peer) { return std::ranges::count(holders, peer, &wire::Seat::peer) > 0; });
  return peers;
}

// Whether all that is left in the stock has the copies that its span promised.
wire::Task<bool> secure(cluster::Context& context, StreamId stream, Stock& stock, wire::Holders holders, Ballot result,
                        Stock::Wanted wanted) {
  const Stock::Copied copied = co_await stock.copy(context, stream, copy_targets(context, holders), wanted);
  // With every vote, a segment on less than a quorum is known never to have been acknowledged, so sealing need not wait
  // for room. Otherwise another copy may be on a holder that is away, or may have been on a disk that was lost.
  const bool needless = copied == Stock::Copied::no_room && result.votes == result.holders;
  if (needless) stock.drop_those_under(result.quorum);
  co_return needless || copied == Stock::Copied::yes;
}

// Nothing if one was damaged on its way.
std::optional<std::vector<wire::Statement>> statements_in(const Replies& replies) try {
  std::set<segment::Key> seen;
  std::vector<wire::Statement> statements;
  for (const auto& [peer, reply] : replies) {
    for (const Blob& envelope : reply.blobs) {
      if (seen.insert(segment::verify_stored(envelope.view()).key).second) {
        statements.push_back(cluster::open_envelope(envelope.view()));
      }
    }
  }
  return statements;
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace

bool has_all_statements(const cluster::Context& context, const cluster::JobRecord& job, WindowId window,
                        const wire::Span& span, const Replies& replies) {
  return std::ranges::all_of(span.parts_of(job.stream, window), [&](const FencedPart& part) {
    return part.slice != segment::envelope_slice(window) || ballot(context, job, span, part, replies).is_decided();
  });
}

wire::Task<std::optional<Fenced>> fence(cluster::Context& context, cluster::Ref<cluster::JobRecord> job,
                                        WindowId window, cluster::Ref<wire::Span> span,
                                        std::set<wire::Address>& awaited, StepLog& steps) {
  const StreamId stream = job->stream;
  const SliceId first = first_slice(window);
  const std::vector<FencedPart> parts = span->parts_of(stream, window);
  const auto decided = [&](const Replies& replies) {
    return std::ranges::all_of(
        parts, [&](const FencedPart& part) { return ballot(context, *job, *span, part, replies).is_decided(); });
  };
  std::set<wire::Address> holders = span->peers_of(stream, window);
  const cluster::ListSegments request{{}, stream, window, true, context.ledger().revision};
  wire::Address slowest;
  const auto is_spare = [&](const wire::Address& peer) { return cluster::is_spare(*span, stream, window, peer); };
  const Replies replies = co_await cluster::canvass<cluster::ListSegments>(context, holders, request, kFenceTimeout,
                                                                           decided, &slowest, is_spare);
  if (!decided(replies)) {
    std::erase_if(holders, [&](const wire::Address& peer) {
      const cluster::ListSegments::Reply* answer = answer_of(peer, replies, context.ledger());
      return answer != nullptr && std::ranges::count(answer->blind, true) == 0;
    });
    awaited = std::move(holders);
    co_return std::nullopt;
  }

  steps.waited_for("peer " + slowest);
  steps.begin("copying");
  auto statements = statements_in(replies);
  if (!statements) co_return std::nullopt;
  Fenced fenced{.statements = std::move(*statements), .boots_revision = context.ledger().boots_revision};
  std::vector<wire::Task<bool>> copies;  // side by side: after a holder's death they are most of the window
  std::array<std::map<wire::Shard, Stock>, kSlicesPerWindow> lacking;
  const cluster::Redundancy redundancy(context.ledger());
  const Stock::Wanted wanted{.copies = std::min(span->quorum(), redundancy.copies())};
  const auto shard_of = [&](WorkerId worker) { return span->shard_of(stream, worker); };
  for (int i = 0; i < kSlicesPerWindow; ++i) {
    fenced.slices[i] = Stock(first + i, replies);
    lacking[i] = fenced.slices[i].take_those_under(wanted.copies, redundancy, shard_of);
  }
  for (const FencedPart& part : parts) {
    const Ballot result = ballot(context, *job, *span, part, replies);
    fenced.given_up = fenced.given_up || !result.carried();
    if (auto& stocks = lacking[part.slice - first]; stocks.contains(part.shard))
      copies.push_back(secure(context, stream, stocks.at(part.shard), part.holders, result, wanted));
  }
  const std::vector<bool> secured = co_await wire::gather(context.loop, std::move(copies));
  if (std::ranges::count(secured, false) > 0) co_return std::nullopt;
  for (int i = 0; i < kSlicesPerWindow; ++i) {
    for (const auto& [shard, stock] : lacking[i]) fenced.slices[i].put_back(stock);
  }
  co_return fenced;
}

}  // namespace holdup::assembler
