// A manifest fixes which segments make up a window. Once it is committed, the window's report is decided.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "analysis/engine.hpp"
#include "analysis/records.hpp"
#include "base/flat_map.hpp"
#include "cluster/bit_set.hpp"
#include "segment/segment.hpp"

namespace holdup::cluster {

// For guessing the size of segments from their events.
inline constexpr std::uint64_t kUsualEventBytes = 3;

struct SegmentKey : segment::Key {
  MSGPACK_DEFINE(worker, incarnation)
};

// The sealed segments of one slice.
struct SliceManifest {
  StreamId stream = 0;
  SliceId slice = 0;
  analysis::Records<SegmentKey> keys;  // in order
  std::uint64_t digest = 0;
  MSGPACK_DEFINE(stream, slice, keys, digest)
};

// The checksum of each segment of a slice.
using Checksums = FlatMap<segment::Key, std::uint64_t>;
std::uint64_t digest_of(const Checksums& checksums);
// Of these segments, which are in order.
SliceManifest manifest_of(StreamId stream, SliceId slice, std::span<const segment::Header> segments);

struct Manifest {
  analysis::WindowSpec spec;
  StreamId stream = 0;
  WindowId previous = 0;  // the job's window before this one, in any generation; 0 if none
  std::vector<SegmentKey> keys;
  std::array<BitSet, kSlicesPerWindow> members;  // which of `keys` each slice has
  std::array<std::uint64_t, kSlicesPerWindow> digests{};
  std::uint64_t events = 0;  // tells how much memory its analysis takes
  // Segments that are counted and kept, but not analysed, each with a bit for each slice.
  std::vector<std::pair<SegmentKey, std::uint16_t>> set_aside;
  std::vector<std::uint64_t> set_aside_digests;  // of each slice, if there are any
  std::vector<std::uint64_t> expired_sources;    // whose workers are the spec's `expired`
  // Only beside a report that could not name the one before, as no peer gave that: its digest, as in its Receipt.
  std::uint64_t lost_previous = 0;
  std::vector<std::uint64_t> replaced_sources;  // that later windows list, and do not wait for
  WindowId surviving_previous = 0;   // with `lost_previous`: the report that it went on from instead, if any was left
  std::optional<std::string> table;  // see table_copy.hpp

  void set_segments(const std::array<Checksums, kSlicesPerWindow>& slices);
  SliceManifest slice(SliceId id) const;
  // How many its analysis has to allow for.
  std::uint32_t workers() const;
  // As if only what was set aside had been sealed. There must be some.
  Manifest of_set_aside() const;
  // The keys of `slice`, and those that are set aside, in order.
  std::vector<SegmentKey> stored(SliceId id) const;
  MSGPACK_DEFINE(spec, stream, previous, keys, members, digests, events, set_aside, expired_sources, set_aside_digests,
                 lost_previous, replaced_sources, surviving_previous, table)
};

}  // namespace holdup::cluster
