#pragma once

#include <map>
#include <memory>
#include <tuple>

#include "analysis/engine.hpp"
#include "holder/exchange.hpp"

namespace holdup::holder {

// Answers the engine's questions about slices. A slice stays in memory while questions keep coming, within a budget;
// forgetting one costs time only.
class Answerer {
 public:
  Answerer(cluster::Context& context, Exchange& exchange, std::size_t budget_bytes);

 private:
  using Loaded = std::shared_ptr<analysis::Slice>;
  using Id = std::tuple<StreamId, SliceId, std::uint64_t>;  // the last is the manifest's digest
  struct Entry {
    Loaded slice;  // null while it is loading
    std::vector<wire::Promise<Loaded>> waiters;
    Nanos asked_at = 0;
  };

  wire::Task<cluster::Ask::Reply> answer(cluster::Ask request);
  wire::Task<> load(Id id, cluster::SliceManifest manifest, std::uint32_t workers);
  void evict();
  wire::Task<> evict_periodically();

  cluster::Context& context_;
  Exchange& exchange_;
  std::size_t budget_bytes_;
  std::map<Id, Entry> entries_;
  wire::Scope scope_;
};

}  // namespace holdup::holder
