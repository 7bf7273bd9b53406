// The slices of a small job's window, on the peer that analyses it. One task then answers round after round of the
// window's questions, with no calls and no queues: those would cost more than the answers.
#pragma once

#include "analysis/allowance.hpp"
#include "cluster/mirror.hpp"
#include "store/segment_store.hpp"

namespace holdup::assembler {

// One thread at a time.
class LocalSlices {
 public:
  using Manifests = std::map<WindowId, cluster::Ref<cluster::Manifest>>;

  // `workers` is as in the asking window's spec.
  LocalSlices(store::SegmentStore& store, Manifests manifests, std::uint32_t workers)
      : store_(store), manifests_(std::move(manifests)), workers_(workers) {}

  // Takes the inquiry on until it is done, or asks about slices that this disk does not have whole. Returns those.
  // Throws Outgrown if the window is not small after all.
  std::vector<cluster::SliceManifest> answer(analysis::Inquiry& inquiry, analysis::Allowance& allowance);
  // Throws likewise.
  void add(SliceId id, std::vector<Blob> segments);
  // The earliest slice that has been asked about, if that is before this one.
  SliceId reach(SliceId from) const { return std::min(from, reach_); }

 private:
  struct Held {
    std::size_t peak_bytes = 0;
    std::unique_ptr<analysis::Slice> slice;
  };

  bool read(const cluster::SliceManifest& manifest);

  store::SegmentStore& store_;
  const Manifests manifests_;
  const std::uint32_t workers_;
  std::map<SliceId, Held> held_;
  std::size_t segment_bytes_ = 0;
  SliceId reach_ = std::numeric_limits<SliceId>::max();
};

}  // namespace holdup::assembler
