#include "cluster/listed.hpp"

#include <bit>
#include <cstring>

namespace holdup::cluster {
namespace {

static_assert(std::endian::native == std::endian::little);

struct [[gnu::packed]] ListedBytes {
  static constexpr std::uint32_t kFinal = 1U << 31U;

  std::uint32_t worker, incarnation;
  std::uint64_t checksum;
  std::uint32_t events;  // and kFinal
};

}  // namespace

std::string ListedSegments::encode() const {
  std::string bytes(size() * sizeof(ListedBytes), '\0');
  char* next = bytes.data();
  for (const ListedSegment& each : *this) {
    const ListedBytes raw{each.key.worker, each.key.incarnation, each.checksum,
                          each.events | (each.final ? ListedBytes::kFinal : 0)};
    std::memcpy(std::exchange(next, next + sizeof raw), &raw, sizeof raw);
  }
  return bytes;
}

void ListedSegments::decode(std::string_view bytes) {
  if (bytes.size() % sizeof(ListedBytes) != 0) throw Error("a list of segments is cut short");
  clear();
  reserve(bytes.size() / sizeof(ListedBytes));
  for (ListedBytes raw{}; !bytes.empty(); bytes.remove_prefix(sizeof raw)) {
    std::memcpy(&raw, bytes.data(), sizeof raw);
    const segment::Key key{raw.worker, raw.incarnation};
    if (!empty() && key <= back().key) throw Error("a list of segments is out of order");
    push_back({{key}, raw.checksum, (raw.events & ListedBytes::kFinal) != 0, raw.events & ~ListedBytes::kFinal});
  }
}

}  // namespace holdup::cluster
