#pragma once

#include "holder/exchange.hpp"
#include "peer/retrieval_types.hpp"

namespace holdup::peer {

// Gets the raw events of published windows, for exports and pins, with what is left after the analysis.
class Retrieval {
 public:
  Retrieval(cluster::Context& context, store::SegmentStore& store, holder::Exchange& exchange);

  // See api::Backend.
  wire::Task<std::vector<Blob>> load(cluster::SliceManifest slice, Purpose purpose);
  wire::Task<Coverage> coverage(cluster::Manifest manifest, SliceId from);
  void hold(std::uint64_t id, SliceId first, SliceId end);

 private:
  struct Lease {
    SliceId first = 0, end = 0;
    Nanos until = 0;
  };

  wire::Task<cluster::Hold::Reply> take(cluster::Hold request);
  void tell_store();
  wire::Task<> expire_periodically();

  cluster::Context& context_;
  store::SegmentStore& store_;
  holder::Exchange& exchange_;
  std::map<std::uint64_t, Lease> leases_;
  wire::Scope scope_;
};

}  // namespace holdup::peer
