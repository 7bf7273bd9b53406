#include "analysis/slice/transfers.hpp"

namespace holdup::analysis {
namespace {

// A sender's chunks grow by this many receives each.
constexpr std::size_t kChunkStep = 34;

}  // namespace

void Traffic::count_sends(std::span<const WorkerId> to) {
  std::int64_t* const addressed = addressed_.data();
#pragma GCC unroll 4
  for (const WorkerId worker : to) ++addressed[worker];
}

std::int64_t Traffic::add_receives(WorkerId to, const segment::Fields& columns, std::span<const Ticket> tickets,
                                   const Offset* offsets, const std::uint32_t* stretches) {
  const segment::Fields fields = columns;
  const std::span<Sender> senders = senders_;
  std::int64_t count = std::ssize(tickets);
  for (std::size_t i = 0; i < tickets.size(); ++i) {
    const std::size_t place = place_of(tickets[i]);
    const WorkerId from = fields.peers[place];
    if (from >= senders.size()) [[unlikely]] {
      --count;
      continue;
    }
    Sender& sender = senders[from];
    if (sender.next == sender.end) [[unlikely]]
      grow(from);
    Receive* const next = sender.next;
    __builtin_prefetch(next + 4, 1);
    const Note note{fields.gaps[place]};
    sender.next = next + note.wanted();  // with no branch
    ++sender.heard;
    next->seq = fields.values[place];
    next->ch = fields.labels[place];
    next->offset = offsets[i];
    next->stretch = stretches[i];
    next->note = note;
    next->to = to;
  }
  return count;
}

std::vector<std::span<const Receive>> Traffic::receives(WorkerId from) const {
  std::vector<std::span<const Receive>> pieces = chunks_[from];
  if (!pieces.empty()) pieces.back() = {pieces.back().data(), senders_[from].next};
  return pieces;
}

void Traffic::grow(WorkerId from) {
  const std::span<Receive> chunk = arena_.take<Receive>(kChunkStep * (chunks_[from].size() + 1));
  chunks_[from].emplace_back(chunk);
  senders_[from].next = chunk.data();
  senders_[from].end = chunk.data() + chunk.size();
}

}  // namespace holdup::analysis
