#include "holder/admitted.hpp"

#include <fmt/format.h>

#include "base/error.hpp"
#include "base/limits.hpp"
#include "cluster/statements.hpp"

namespace holdup::holder {

void Admitted::add(const segment::Header& header, std::string_view segment, const Limits& limits) {
  const std::size_t place = header.slice % kSlicesPerWindow;
  const auto bit = static_cast<Slices>(1U << place);
  const auto known = workers_.find(header.key.worker);
  Worker newcomer;
  Worker& worker = known == workers_.end() ? newcomer : known->second;
  const bool first = worker.slices_of_first == 0 || worker.first == header.key.incarnation;
  const auto later = first ? later_incarnations_.end() : later_incarnations_.find(header.key);
  const Slices had = first ? worker.slices_of_first : later == later_incarnations_.end() ? Slices{0} : later->second;
  if ((had & bit) != 0) return;
  if (had == 0 && incarnations_ >= limits.incarnations) {
    throw Error(fmt::format("the job is over its limit of {} opened workers in a second", limits.incarnations));
  }
  if (known == workers_.end() && workers_.size() == kMaxWorkers) throw Error(cluster::too_many_workers());
  Worker::Sent& sent = worker.sent[place];
  analysis::Load load = loads_[place];
  load.add(segment, sent.segments, sent.events);
  if (load.events > kMaxSliceEvents) {
    throw Error(fmt::format("the job is over its limit of {} events in 100 ms", kMaxSliceEvents));
  }
  if (analysis::slice_peak_bytes(limits.workers, load) > limits.slice_bytes) {
    throw Error(fmt::format("100 ms of the job would take over {} MiB to analyse: give the peers more memory",
                            limits.slice_bytes / kMiB));
  }
  ++sent.segments;
  sent.events += load.events - loads_[place].events;
  loads_[place] = load;
  if (first) worker.first = header.key.incarnation;
  (first ? worker.slices_of_first : later_incarnations_[header.key]) |= bit;
  if (known == workers_.end()) workers_.emplace(header.key.worker, newcomer);
  incarnations_ += had == 0 ? 1 : 0;
  ++segments_;
  bytes_ += segment.size();
}

}  // namespace holdup::holder
