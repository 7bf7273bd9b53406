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

  // Surveys a slice that seems whole, if this peer expects the question, so that it need not wait for the window's
  // close. Should the slice be sealed with other segments, the work is wasted.
  void look_ahead(const std::string& name, SliceId slice);

 private:
  class RememberingSlice;
  using Loaded = std::shared_ptr<RememberingSlice>;
  using Id = std::tuple<StreamId, SliceId, std::uint64_t>;  // the last is the manifest's digest
  struct Entry {
    Loaded slice;  // null while it is loading
    std::vector<wire::Promise<Loaded>> waiters;
    Nanos asked_at = 0;
  };

  wire::Task<cluster::Ask::Reply> answer(cluster::Ask request);
  wire::Task<> survey(cluster::SliceManifest manifest, std::uint32_t workers);
  wire::Task<> load(Id id, cluster::SliceManifest manifest, std::uint32_t workers);
  // Of the slices whose windows have no report yet.
  std::size_t awaited_bytes() const;
  void evict();
  wire::Task<> evict_periodically();

  cluster::Context& context_;
  Exchange& exchange_;
  std::size_t budget_bytes_;
  std::size_t bytes_ = 0;  // at most: as of the last eviction, and what answers have added since
  std::map<Id, Entry> entries_;
  wire::Scope scope_;
};

}  // namespace holdup::holder
