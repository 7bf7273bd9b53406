#include "analysis/transfers.hpp"

namespace holdup::analysis {
namespace {

// A sender's chunks grow by this many receives each.
constexpr std::size_t kChunkStep = 34;

}  // namespace

std::int64_t Traffic::count(const segment::EventColumns& events) {
  std::int64_t received = 0;
  for (const auto& [kind, first, size] : events.groups) {
    if (!segment::is_message(kind)) continue;
    const std::span<std::int64_t> counts = kind == segment::Kind::send ? addressed_ : heard_;
    std::int64_t strays = 0;
#pragma GCC unroll 4
    for (const WorkerId peer : events.fields.peers.subspan(first, size)) {
      if (peer < counts.size()) [[likely]] {
        ++counts[peer];
      } else {
        ++strays;
      }
    }
    if (kind == segment::Kind::recv) received += size - strays;
  }
  return received;
}

std::vector<std::span<const Receive>> Traffic::receives(WorkerId from) const {
  std::vector<std::span<const Receive>> pieces = chunks_[from];
  if (!pieces.empty()) pieces.back() = {pieces.back().data(), rooms_[from].next};
  return pieces;
}

void Traffic::grow(WorkerId from) {
  const std::span<Receive> chunk = arena_.take<Receive>(kChunkStep * (chunks_[from].size() + 1));
  chunks_[from].emplace_back(chunk);
  rooms_[from] = {chunk.data(), chunk.data() + chunk.size()};
}

}  // namespace holdup::analysis
