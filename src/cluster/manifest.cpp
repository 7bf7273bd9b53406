#include "cluster/manifest.hpp"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/hash.hpp"
#include "base/limits.hpp"

namespace holdup::cluster {
namespace {

std::uint64_t digest_in_order(const std::vector<std::uint64_t>& checksums) { return hash(pack(checksums)); }

}  // namespace

std::uint64_t digest_of(const Checksums& checksums) {
  std::vector<std::uint64_t> values;
  for (const auto& [key, checksum] : checksums) values.push_back(checksum);
  return digest_in_order(values);
}

SliceManifest manifest_of(StreamId stream, SliceId slice, std::span<const segment::Header> segments) {
  SliceManifest manifest{stream, slice};
  std::vector<std::uint64_t> checksums;
  for (const segment::Header& header : segments) {
    manifest.keys.push_back({header.key});
    checksums.push_back(header.checksum);
  }
  manifest.digest = digest_in_order(checksums);
  return manifest;
}

void Manifest::set_segments(const std::array<Checksums, kSlicesPerWindow>& slices) {
  std::vector<segment::Key> all, more;
  for (const Checksums& slice : slices) {
    more.clear();
    std::ranges::set_union(all, std::views::keys(slice), std::back_inserter(more));
    all.swap(more);
  }
  keys.clear();
  for (const segment::Key& key : all) keys.push_back({key});
  for (int i = 0; i < kSlicesPerWindow; ++i) {
    members[i] = {};
    auto next = slices[i].begin();
    for (std::size_t k = 0; k < keys.size(); ++k) {
      const bool has = next != slices[i].end() && next->first == keys[k];
      members[i].set(k, has);
      next += has ? 1 : 0;
    }
    digests[i] = digest_of(slices[i]);
  }
}

SliceManifest Manifest::slice(SliceId id) const {
  const auto i = static_cast<std::size_t>(id - first_slice(spec.window));
  SliceManifest result{stream, id, {}, digests.at(i)};
  for (std::size_t k = 0; k < keys.size(); ++k) {
    if (members[i].has(k)) result.keys.push_back(keys[k]);
  }
  return result;
}

std::uint32_t Manifest::workers() const {
  if (!spec.is_elastic()) return spec.workers;
  std::set<WorkerId> all(spec.silent.begin(), spec.silent.end());
  for (const SegmentKey& key : keys) all.insert(all.end(), key.worker);
  return all.size();
}

Manifest Manifest::of_set_aside() const {
  const WorkerId highest = set_aside.back().first.worker;
  const std::uint32_t workers = spec.is_elastic() || highest >= kMaxWorkers ? 0 : highest + 1;
  Manifest other{{spec.job, spec.generation, workers, spec.window, spec.window}, stream};
  for (const auto& [key, slices] : set_aside) {
    for (unsigned i = 0; i < kSlicesPerWindow; ++i) other.members[i].set(other.keys.size(), (slices & 1U << i) != 0);
    other.keys.push_back(key);
  }
  for (std::size_t i = 0; i < other.digests.size(); ++i) other.digests[i] = set_aside_digests.at(i);
  return other;
}

std::vector<SegmentKey> Manifest::stored(SliceId id) const {
  std::vector<SegmentKey> all = slice(id).keys;
  const auto place = static_cast<unsigned>(id - first_slice(spec.window));
  for (const auto& [key, slices] : set_aside) {
    if ((slices & 1U << place) != 0) all.push_back(key);
  }
  std::ranges::sort(all, std::less<segment::Key>());
  return all;
}

}  // namespace holdup::cluster
