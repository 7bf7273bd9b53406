#include "assembler/local_slices.hpp"

#include "analysis/cost.hpp"
#include "assembler/grouping.hpp"

namespace holdup::assembler {
namespace {

// These slices are outside the budget for slices, so long names or a long look back go the usual way.
constexpr std::size_t kMostLocalSegmentBytes = 2 * kMiB;

}  // namespace

void LocalSlices::add(SliceId id, std::vector<Blob> segments) {
  const analysis::Load load = analysis::load_of(segments);
  segment_bytes_ += load.bytes;
  if (segment_bytes_ > kMostLocalSegmentBytes) throw analysis::Outgrown{};
  held_[id] = {analysis::slice_peak_bytes(workers_, load),
               std::make_unique<analysis::Slice>(id, workers_, std::move(segments))};
}

bool LocalSlices::read(const cluster::SliceManifest& manifest) {
  const std::vector<segment::Key> keys(manifest.keys.begin(), manifest.keys.end());
  std::vector<Blob> segments = store_.read(manifest.stream, manifest.slice, keys, kMostLocalSegmentBytes);
  cluster::Checksums checksums;
  std::size_t bytes = 0;
  for (const Blob& segment : segments) {
    const segment::Header header = segment::peek(segment.view());
    checksums[header.key] = header.checksum;
    bytes += segment.size();
  }
  if (bytes >= kMostLocalSegmentBytes) throw analysis::Outgrown{};
  if (cluster::digest_of(checksums) != manifest.digest) return false;
  add(manifest.slice, std::move(segments));
  return true;
}

std::vector<cluster::SliceManifest> LocalSlices::answer(analysis::Inquiry& inquiry, analysis::Allowance& allowance) {
  while (!inquiry.questions().empty()) {
    std::vector<cluster::SliceManifest> lacking;
    for (const analysis::Question& question : inquiry.questions()) {
      reach_ = std::min(reach_, question.slice);
      if (held_.contains(question.slice)) continue;
      const cluster::Manifest& window = *manifests_.at(window_of(question.slice));
      if (!is_small(window)) throw analysis::Outgrown{};
      cluster::SliceManifest manifest = window.slice(question.slice);
      if (!read(manifest)) lacking.push_back(std::move(manifest));
    }
    if (!lacking.empty()) return lacking;
    std::vector<std::string> answers;
    for (const analysis::Question& question : inquiry.questions()) {
      const Held& held = held_.at(question.slice);
      answers.push_back(analysis::Allowance(held.peak_bytes).spend([&] { return held.slice->answer(question.bytes); }));
    }
    allowance.spend([&] { inquiry.accept(answers); });
  }
  held_.clear();
  return {};
}

}  // namespace holdup::assembler
