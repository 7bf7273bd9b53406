#include "analysis/slice/sends.hpp"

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

OpenSends::OpenSends(const Sends& sends, Rooms& rooms) : size_(sends.size()), ids_(rooms.ids.take(size_).data()) {
  auto& columns = rooms.columns;
  segment::with_best_instructions(
      [size = size_, ids = ids_, to = sends.to.unpack(columns[0]).data(), ch = sends.ch.unpack(columns[1]).data(),
       low = sends.seq.low.unpack(columns[2]).data(), high = sends.seq.high.unpack(columns[3]).data()] {
        // As four equal words, which the compiler can interleave with vectors.
        using Word = std::uint32_t __attribute__((may_alias));
        auto* const words = reinterpret_cast<Word*>(ids);
        HOLDUP_INDEPENDENT_TURNS
        for (std::size_t send = 0; send < size; ++send) {
          words[4 * send] = to[send];
          words[4 * send + 1] = ch[send];
          words[4 * send + 2] = low[send];
          words[4 * send + 3] = high[send];
        }
      });
  offsets_ = sends.offset.unpack(columns[0]).data();
}

SendIndex::SendIndex(const OpenSends& sends, std::size_t chains_per_send, Room<>& room)
    : shift_(std::countl_zero(std::uint64_t{chains_per_send * sends.size() + 1})) {
  const std::size_t chains = (UINT64_MAX >> shift_) + 1;
  firsts_ = room.take(chains + sends.size()).data();
  nexts_ = firsts_ + chains;
  segment::with_best_instructions([sends, chains, shift = shift_, firsts = firsts_, nexts = nexts_] {
    std::fill_n(firsts, chains, kNoSend);
#pragma GCC unroll 4
    for (std::size_t send = sends.size(); send-- > 0;)
      nexts[send] = std::exchange(firsts[chain_of(sends.id(send), shift)], send);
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
