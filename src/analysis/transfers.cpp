#include "analysis/transfers.hpp"

#include <bit>

namespace holdup::analysis {
namespace {

// A sender's chunks grow by this many receives each.
constexpr std::size_t kChunkStep = 34;

}  // namespace

Sends::Index::Index(std::span<const Send> sends, std::span<std::uint32_t> room)
    : sends_(sends.data()), shift_(std::countl_zero(std::uint64_t{2 * sends.size() + 1})) {
  const std::span<std::uint32_t> firsts = room.first((UINT64_MAX >> shift_) + 1);
  std::ranges::fill(firsts, kNone);
  firsts_ = firsts.data();
  nexts_ = room.subspan(firsts.size()).data();
  const Index self = *this;  // which the stores below cannot touch
  for (std::size_t i = sends.size(); i-- > 0;) {
    nexts_[i] = std::exchange(firsts[self.chain_of(sends[i].to, sends[i].ch, sends[i].seq)], i);
  }
}

std::vector<std::span<const Receive>> Traffic::Worker::receives() const {
  std::vector<std::span<const Receive>> pieces = chunks_;
  if (!pieces.empty()) pieces.back() = {pieces.back().data(), next_};
  return pieces;
}

void Traffic::grow(Worker& sender) {
  const std::span<Receive> chunk = arena_.take<Receive>(kChunkStep * (sender.chunks_.size() + 1));
  sender.chunks_.emplace_back(chunk);
  sender.next_ = chunk.data();
  sender.end_ = chunk.data() + chunk.size();
}

}  // namespace holdup::analysis
