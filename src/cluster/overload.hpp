// What peers know of a job that may be too much for the cluster. assembler/shedder.hpp decides what to do about it.
#pragma once

#include "cluster/mirror.hpp"
#include "cluster/roll.hpp"

namespace holdup::cluster {

// A job with fewer events in a window never sheds, as that would free nothing.
inline constexpr std::uint64_t kLeastShedWeight = 500'000;

// As of the latest span.
wire::Shed shed_of(const LedgerState& ledger, StreamId stream);

// What the live peers say of the job, leaving out what one slow peer could cause, since work goes round that one.
Strain strain_of(const LedgerState& ledger, const Roll& roll, StreamId stream);

// How long the latest segments of large jobs have taken from each source to this peer's answer.
class DeliveryTimes {
 public:
  struct Delivery {
    Nanos at = 0, took = 0;
    std::int64_t bytes = 0;
  };

  bool wanted(StreamId stream) const { return latest_.contains(stream); }
  void note(StreamId stream, wire::SourceId source, Delivery delivery) { latest_.at(stream)[source] = delivery; }
  // The time that the sources of a third of the job took at least, or 0 if none has lately delivered. A few sources may
  // have most of a job's events, and one with a poor link is no overload. The stream is `wanted` from now on.
  Nanos typical(StreamId stream, Nanos now);
  // How long ago the newest delivery came that took so long or more.
  Nanos age_of(StreamId stream, Nanos took, Nanos now) const;
  void forget(StreamId stream) { latest_.erase(stream); }

 private:
  std::map<StreamId, std::map<wire::SourceId, Delivery>> latest_;
};

}  // namespace holdup::cluster
