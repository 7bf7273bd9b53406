#pragma once

#include <map>
#include <memory>
#include <tuple>

#include "analysis/engine.hpp"
#include "holder/exchange.hpp"

namespace holdup::holder {

// Answers the engine's questions about slices. A slice stays in memory, within a budget, until its window is published
// and questions have stopped coming; forgetting one costs time only.
class Answerer {
 public:
  Answerer(cluster::Context& context, Exchange& exchange, std::size_t budget_bytes);

  wire::Task<cluster::Ask::Reply> answer(cluster::Ask request);
  // Whether the slice is in memory, or on its way there.
  bool knows(const cluster::SliceManifest& slice) const;
  // Whether another slice would fit without pushing out one that a report to come needs.
  bool has_room() const;

 private:
  class RememberingSlice;
  using Loaded = std::shared_ptr<RememberingSlice>;
  using Id = std::tuple<StreamId, SliceId, std::uint64_t>;  // the last is the manifest's digest
  struct Entry {
    Loaded slice;  // null while it is loading
    std::vector<wire::Promise<Loaded>> waiters;
    Nanos asked_at = 0;
  };

  wire::Task<> load(Id id, cluster::SliceManifest manifest, std::uint32_t workers);
  void evict();
  wire::Task<> evict_periodically();

  cluster::Context& context_;
  Exchange& exchange_;
  std::size_t budget_bytes_;
  std::size_t usual_bytes_ = budget_bytes_ / 4 * 3;  // only slices that are being asked about may take more
  std::size_t bytes_ = 0;  // at most: as of the last eviction, and what answers have added since
  std::map<Id, Entry> entries_;
  wire::Scope scope_;
};

}  // namespace holdup::holder
