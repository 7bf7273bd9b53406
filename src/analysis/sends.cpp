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

void OpenSends::open(const Sends& sends) {
  to_ = sends.to.unpack(rooms_[0]);
  ch_ = sends.ch.unpack(rooms_[1]);
  seq_low_ = sends.seq.low.unpack(rooms_[2]);
  seq_high_ = sends.seq.high.unpack(rooms_[3]);
  offset_ = sends.offset.unpack(rooms_[4]);
}

void SendIndex::fill(const OpenSends& sends) {
  shift_ = std::countl_zero(static_cast<std::uint32_t>(2 * sends.size() + 1));
  nexts_.resize(std::max(nexts_.size(), sends.size()));
  segment::with_best_instructions([&, shift = shift_, nexts = nexts_.data(), size = sends.size()] {
    firsts_.assign((UINT32_MAX >> shift) + 1, kNoSend);
    std::uint32_t* const firsts = firsts_.data();
#pragma GCC ivdep
    for (std::size_t send = 0; send < size; ++send) nexts[send] = chain_of(sends.id(send), shift);
#pragma GCC unroll 4
    for (std::size_t send = size; send-- > 0;) nexts[send] = std::exchange(firsts[nexts[send]], send);
  });
}

std::uint32_t SendFinder::find(const SendId& id) {
  const Sends& sends = *sends_;
  if (!index_ && effort_ > kScansPerIndex * sends.size()) {
    OpenSends open;
    open.open(sends);
    index_.emplace().fill(open);
  }
  if (index_) return index_->find(sends, id);
  effort_ += sends.size();
  thread_local Room<> room;
  const std::span<const WorkerId> to = sends.to.unpack(room);
  for (std::size_t send = 0; (send = find_from(to, send, id.to)) < sends.size(); ++send) {
    if (sends.seq.low[send] == low_half(id.seq) && sends.id(send) == id) return send;
    effort_ += kScansPerIndex;
  }
  return kNoSend;
}

}  // namespace holdup::analysis
