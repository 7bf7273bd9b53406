#include "analysis/sends.hpp"

#include <bit>
#include <cwchar>
#include <utility>

#include "segment/vectors.hpp"

namespace holdup::analysis {
namespace {

// Indexing a send costs about as much as passing this many in a scan, and so does a closer look at one.
constexpr std::size_t kScansPerIndex = 24;

// Like std::find, but the C library's search uses vectors.
std::size_t find_from(std::span<const std::uint32_t> numbers, std::size_t from, std::uint32_t wanted) {
  static_assert(sizeof(wchar_t) == sizeof wanted);
  if (from == numbers.size()) return from;
  const auto* first = reinterpret_cast<const wchar_t*>(numbers.data());
  const wchar_t* found = std::wmemchr(first + from, static_cast<wchar_t>(wanted), numbers.size() - from);
  return found == nullptr ? numbers.size() : found - first;
}

}  // namespace

OpenSends::OpenSends(const Sends& sends, Rooms& rooms)
    : size_(sends.size()),
      to_(sends.to.unpack(rooms[0]).data()),
      ch_(sends.ch.unpack(rooms[1]).data()),
      seq_low_(sends.seq.low.unpack(rooms[2]).data()),
      seq_high_(sends.seq.high.unpack(rooms[3]).data()),
      offset_(sends.offset.unpack(rooms[4]).data()) {}

SendIndex::SendIndex(const OpenSends& sends, std::size_t chains_per_send, Room<>& room)
    : shift_(std::countl_zero(static_cast<std::uint32_t>(chains_per_send * sends.size() + 1))) {
  const std::size_t chains = (UINT32_MAX >> shift_) + 1;
  firsts_ = room.take(chains + sends.size()).data();
  nexts_ = firsts_ + chains;
  segment::with_best_instructions([sends, chains, shift = shift_, firsts = firsts_, nexts = nexts_] {
    std::fill_n(firsts, chains, kNoSend);
    HOLDUP_INDEPENDENT_TURNS
    for (std::size_t send = 0; send < sends.size(); ++send) nexts[send] = chain_of(sends.id(send), shift);
#pragma GCC unroll 4
    for (std::size_t send = sends.size(); send-- > 0;) nexts[send] = std::exchange(firsts[nexts[send]], send);
  });
}

std::uint32_t SendFinder::find(const SendId& id) {
  const Sends& sends = *sends_;
  if (!index_ && effort_ > kScansPerIndex * sends.size()) {
    thread_local OpenSends::Rooms rooms;
    index_.emplace(OpenSends(sends, rooms), 1, index_room_);
  }
  if (index_) return index_->find_from(index_->first_like(id), sends, id);
  effort_ += sends.size();
  thread_local Room<> room;
  // The wider column is likely to tell more of them apart.
  const bool by_seq = sends.seq.low.width() > sends.to.width();
  const std::span<const std::uint32_t> column = (by_seq ? sends.seq.low : sends.to).unpack(room);
  const std::uint32_t wanted = by_seq ? low_half(id.seq) : id.to;
  for (std::size_t send = 0; (send = find_from(column, send, wanted)) < sends.size(); ++send) {
    if (sends.is(send, id)) return send;
    effort_ += kScansPerIndex;
  }
  return kNoSend;
}

}  // namespace holdup::analysis
