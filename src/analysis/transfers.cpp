#include "analysis/transfers.hpp"

#include <bit>

namespace holdup::analysis {
namespace {

// A sender's chunks grow by this many receives each.
constexpr std::size_t kChunkStep = 34;

}  // namespace

void Sends::index() const {
  slots_ = arena_->take<std::uint32_t>(std::bit_ceil(2 * sends_.size() + 1));
  std::ranges::fill(slots_, 0);
  for (std::uint32_t number = 0; const Send& send : sends_) {
    std::uint32_t& slot = slots_[slot_of(send.to, send.ch, send.seq)];
    ++number;
    if (slot == 0) slot = number;
  }
}

void Traffic::grow(Sender& sender) {
  const auto chunk = sender.chunks.emplace_back(arena_.take<Receive>(kChunkStep * (sender.chunks.size() + 1)));
  sender.next = chunk.data();
  sender.end = chunk.data() + chunk.size();
}

void Traffic::add(const segment::EventColumns& events, std::span<const Receive> to_match) {
  for (const auto& [kind, first, size] : events.groups) {
    if (!segment::is_message(kind)) continue;
    const std::span<std::int64_t> counts = kind == segment::Kind::send ? addressed_ : heard_;
    for (const WorkerId peer : events.fields.peers.subspan(first, size)) {
      if (peer < counts.size()) ++counts[peer];
    }
  }
  receives_ += to_match.size();
  for (const Receive& receive : to_match) {
    Sender& sender = senders_[receive.from];
    if (sender.next == sender.end) grow(sender);
    *sender.next++ = receive;
    __builtin_prefetch(sender.next + 2, 1);
  }
}

}  // namespace holdup::analysis
