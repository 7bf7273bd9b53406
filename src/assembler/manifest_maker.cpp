#include "assembler/manifest_maker.hpp"

#include <algorithm>

#include "assembler/shed_window.hpp"

namespace holdup::assembler {

std::map<segment::Key, Delivered> delivered_in(const WindowStock& slices) {
  std::map<segment::Key, Delivered> segments;
  for (unsigned i = 0; i < kSlicesPerWindow; ++i) {
    auto next = segments.begin();  // most slices have the same keys
    for (const auto& [key, entry] : slices[i].entries()) {
      if (next == segments.end() || next->first != key) next = segments.try_emplace(next, key);
      Delivered& delivered = (next++)->second;
      delivered.slices |= 1U << i;
      if (entry.final) delivered.ends |= 1U << i;
      delivered.events[i] = entry.events;
    }
  }
  return segments;
}

cluster::Manifest make_manifest(const std::string& job, StreamId stream, const WindowStock& slices,
                                const Attendance& attendance, const cluster::Manifest* before, int slices_shed) {
  cluster::Manifest manifest{attendance.spec, stream};
  manifest.spec.job = job;
  manifest.expired_sources = attendance.expired;
  manifest.replaced_sources = attendance.replaced;
  // Look-ups stop at the generation's start, and at a window with no report.
  const bool continues =
      before != nullptr && before->stream == stream && before->spec.generation == manifest.spec.generation;
  manifest.spec.earliest = continues ? before->spec.earliest : manifest.spec.window;

  std::array<cluster::Checksums, kSlicesPerWindow> checksums, others;
  for (unsigned i = 0; i < kSlicesPerWindow; ++i) {
    checksums[i].reserve(slices[i].entries().size());
    for (const auto& [key, entry] : slices[i].entries()) {
      const auto aside = attendance.set_aside.find(key);
      const bool analysed = aside == attendance.set_aside.end() || (aside->second & 1U << i) == 0;
      (analysed ? checksums : others)[i][key] = entry.checksum;
      manifest.events += analysed ? entry.events : 0;
    }
  }
  manifest.set_segments(checksums);
  for (const auto& [key, aside] : attendance.set_aside) manifest.set_aside.push_back({{key}, aside});
  if (!manifest.set_aside.empty())
    std::ranges::transform(others, std::back_inserter(manifest.set_aside_digests), cluster::digest_of);
  manifest.spec = with_slices_shed(manifest, slices_shed, slices);
  return manifest;
}

}  // namespace holdup::assembler
