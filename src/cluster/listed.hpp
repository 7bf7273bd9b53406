// What a peer lists of a slice. A large job's window has 300,000 of these, so they travel as one run of bytes.
#pragma once

#include "cluster/manifest.hpp"

namespace holdup::cluster {

struct ListedSegment {
  SegmentKey key;
  std::uint64_t checksum = 0;
  bool final = false;
  std::uint32_t events = 0;
  MSGPACK_DEFINE(key, checksum, final, events)
};

// In the order of their keys.
struct ListedSegments : std::vector<ListedSegment> {
  std::string encode() const;
  // Throws Error unless the bytes hold whole segments, in order.
  void decode(std::string_view bytes);

  template <class Packer>
  void msgpack_pack(Packer& packer) const {
    packer.pack(encode());
  }
  void msgpack_unpack(const msgpack::object& packed) { decode(packed.as<std::string_view>()); }
};

}  // namespace holdup::cluster
