// A small segment store on a simulated disk.
#pragma once

#include <gmock/gmock.h>

#include "sim/parts/disk.hpp"
#include "store/samples.hpp"

namespace holdup::store::test {

class Segments : public testing::Test {
 protected:
  using Appended = SegmentStore::Appended;
  static constexpr std::uint64_t kBudget = 512 * kKiB;

  Appended append(SliceId slice) { return store->append(std::array{item(slice, 0), item(slice, 1)}); }
  // Returns the first slice that was not taken.
  SliceId fill(SliceId slice) {
    while (append(slice) == Appended::synced) ++slice;
    return slice;
  }
  void reopen() { store.emplace(disk, kBudget); }
  // All else is retired, as under the greatest want of room.
  void need_only(const std::map<StreamId, SliceId>& keep_from) {
    store->protect(keep_from);
    retire_before(std::numeric_limits<WindowId>::max());
  }
  void retire_before(WindowId window) { store->retire({.shared_floor = window}); }
  SliceId first_held(SliceId slice = 1) {
    while (store->list(kStream, slice).headers.empty()) ++slice;
    return slice;
  }
  Appended copy(SliceId slice, WorkerId worker = 0) {
    return store->append(std::array{item(slice, worker)}, SegmentStore::Origin::copy);
  }
  // As a holder does.
  bool offer(StreamId stream, SliceId slice, WorkerId workers, Claim claim, std::uint32_t events = 3) {
    std::vector<SegmentStore::Item> items;
    std::uint64_t bytes = 0;
    for (WorkerId worker = 0; worker < workers; ++worker) {
      items.push_back(item(slice, worker, events));
      items.back().stream = stream;
      bytes += items.back().bytes.size();
    }
    return bytes <= store->room_for(stream, claim) && store->append(items) == Appended::synced;
  }

  sim::Random random{1};
  sim::Disk disk{random};
  std::optional<SegmentStore> store{std::in_place, disk, kBudget};
};

}  // namespace holdup::store::test
